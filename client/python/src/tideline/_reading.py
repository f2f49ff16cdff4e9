"""Reads server-sent events, and goes on from the last one at another node."""

import json
import math
from collections.abc import AsyncGenerator

from ._cluster import TROUBLE, Cluster, Request, Tries
from ._errors import Unknown, error_of
from ._model import Page, Query, decode_entry, decode_removal, parameters_of


async def pages(cluster: Cluster, query: Query, *, to_end: bool) -> AsyncGenerator[Page, None]:
    def deadline() -> float:
        return cluster.deadline() if to_end else math.inf

    request = Request("GET", "/v1/follow", [*parameters_of(query), ("to_end", str(to_end)), ("no_gaps", "true")])
    tries = Tries(cluster, request, deadline())
    while True:
        await cluster.discover(deadline())
        try:
            async with tries.send() as response:
                arrived = bytearray()
                async for chunk in response.content.iter_any():
                    arrived += chunk
                    if (end := arrived.rfind(b"\n\n", max(len(arrived) - len(chunk) - 1, 0))) < 0:
                        continue
                    events, arrived = arrived[:end].decode().split("\n\n"), arrived[end + 2 :]
                    place = request.headers.get("Last-Event-ID")
                    page, last = _parse(events, request)
                    if page:
                        yield page
                    if request.headers.get("Last-Event-ID") != place or not (last or to_end):
                        tries.renew(deadline())
                    if last.get("event") == "end":
                        return
                    if last:
                        raise error_of(json.loads(last["data"]))
            raise Unknown("unknown", "the stream of events was cut short")
        except TROUBLE as trouble:
            await tries.absorb(trouble)


def _parse(events: list[str], request: Request) -> tuple[Page, dict[str, str]]:
    """Moves the request past the events. It also returns the one that ends the stream, if that is among them."""
    page: Page = []
    for text in events:
        event = {name: value for name, _, value in (line.partition(": ") for line in text.split("\n"))}
        match event.get("event"):
            case None if "data" in event:
                page.append(decode_entry(json.loads(event["data"])))
            case "removed":
                page.append(decode_removal(json.loads(event["data"])))
            case "end" | "problem":
                return page, event
        if "id" in event:
            request.headers["Last-Event-ID"] = event["id"]
    return page, {}
