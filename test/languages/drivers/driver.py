"""Makes the calls that test/languages asks for, a line of JSON each, with no retries of its own. The argument is plain or asyncio."""

import asyncio
import json
import ssl
import sys
import threading
import time
from base64 import b64decode, b64encode
from dataclasses import asdict
from pathlib import Path
from typing import Any

from tideline import AsyncClient, Client, ConditionFailed, Entry, Query, Record, Refused, Removal, TidelineError

Json = dict[str, Any]
printing = threading.Lock()


def say(call: Json, **fields: object) -> None:
    line = json.dumps({"id": call["id"], **fields}, default=lambda data: b64encode(data).decode())
    with printing:
        print(line, flush=True)


def unbase(text: str | None) -> bytes | None:
    return None if text is None else b64decode(text)


def records_of(call: Json) -> list[Record]:
    return [
        Record(
            r["stream"],
            unbase(r["value"]),
            key=unbase(r["key"]),
            time=r.get("time"),
            headers=[(header["name"], unbase(header["value"])) for header in r.get("headers", ())],
        )
        for r in call["records"]
    ]


def query_of(call: Json) -> Query:
    def tell(removal: Removal) -> None:
        say(call, removed={"from": removal.start, "until": removal.until})

    return Query(
        call.get("streams"),
        topics=call.get("topics"),
        prefix=call.get("prefix"),
        from_index=call.get("from"),
        from_time=call.get("since"),
        from_end=call.get("latest", False),
        linearizable=True,
        on_removed=tell if call.get("skip") else None,
    )


def tell_entry(call: Json, entry: Entry) -> None:
    say(call, entry=asdict(entry) | {"headers": [{"name": name, "value": value} for name, value in entry.headers]})


def copies(call: Json, entries: list[Entry]) -> list[Record]:
    return [Record(call["into"], entry.value, key=str(entry.index)) for entry in entries for _ in range(call.get("times", 1))]


def tell_failure(call: Json, error: TidelineError) -> None:
    next_offset = error.next_offset if isinstance(error, ConditionFailed) else 0
    outcome = "refused" if isinstance(error, Refused) else "unknown"
    say(call, outcome=outcome, reason=error.reason, detail=error.detail, offset=next_offset)


def plain(log: Client, call: Json) -> None:
    began, result = time.perf_counter_ns(), {}
    try:
        match call["do"]:
            case "append":
                result = asdict(log.append(*records_of(call), if_next_offsets=call.get("if"), idempotency_key=call.get("key")))
            case "produce":
                records, producer = records_of(call), log.producer()
                try:
                    with producer:
                        for record in records * call.get("times", 1):
                            producer.send(record)
                finally:
                    say(call, saved=producer.saved)
            case "close":
                producer = log.producer()
                for record in records_of(call):
                    producer.send(record)
                for _ in range(call.get("times", 0)):
                    log.append(Record("meanwhile"))
                log.close()
                say(call, saved=producer.saved)
                producer.flush()
            case "end":
                result = {"offset": log.next_offsets(*call["streams"])[call["streams"][0]]}
            case "read" | "follow":
                for entry in (log.read if call["do"] == "read" else log.follow)(query_of(call)):
                    tell_entry(call, entry)
            case "process":
                log.process(call["key"], query_of(call), lambda entries: copies(call, entries))
        say(call, outcome="saved", took=time.perf_counter_ns() - began, **result)
    except TidelineError as error:
        tell_failure(call, error)


async def concurrent(log: AsyncClient, call: Json) -> None:
    async def handle(entries: list[Entry]) -> list[Record]:
        return copies(call, entries)

    began, result = time.perf_counter_ns(), {}
    try:
        match call["do"]:
            case "append":
                result = asdict(await log.append(*records_of(call), if_next_offsets=call.get("if"), idempotency_key=call.get("key")))
            case "produce":
                records, producer = records_of(call), log.producer()
                try:
                    async with producer:
                        for record in records * call.get("times", 1):
                            await producer.send(record)
                finally:
                    say(call, saved=producer.saved)
            case "close":
                producer = log.producer()
                for record in records_of(call):
                    await producer.send(record)
                for _ in range(call.get("times", 0)):
                    await log.append(Record("meanwhile"))
                await log.close()
                say(call, saved=producer.saved)
                await producer.flush()
            case "end":
                result = {"offset": (await log.next_offsets(*call["streams"]))[call["streams"][0]]}
            case "read" | "follow":
                async for entry in (log.read if call["do"] == "read" else log.follow)(query_of(call)):
                    tell_entry(call, entry)
            case "process":
                await log.process(call["key"], query_of(call), handle)
        say(call, outcome="saved", took=time.perf_counter_ns() - began, **result)
    except TidelineError as error:
        tell_failure(call, error)


settings = json.loads(input())
urls = settings.pop("urls")
if "ca" in settings:
    settings["tls"] = ssl.create_default_context(cafile=settings.pop("ca"))
if "cert" in settings:
    settings["tls"].load_cert_chain(settings.pop("cert"), settings.pop("key"))
if "token" in settings:
    settings["token"] = Path(settings["token"]).read_text
if sys.argv[1] == "plain":
    with Client(urls, **settings) as client:
        for line in sys.stdin:
            threading.Thread(target=plain, args=(client, json.loads(line))).start()
else:
    loop, async_client = asyncio.new_event_loop(), AsyncClient(urls, **settings)
    threading.Thread(target=loop.run_forever, daemon=True).start()
    for line in sys.stdin:
        asyncio.run_coroutine_threadsafe(concurrent(async_client, json.loads(line)), loop).add_done_callback(lambda done: done.result())
