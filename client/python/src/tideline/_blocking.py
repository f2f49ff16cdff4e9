"""The asyncio client on a thread of its own, so that its rules are written once."""

import asyncio
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Generator, Iterable, Mapping, Sequence
from concurrent.futures import Future, wait
from contextlib import closing
from functools import partial
from typing import Any, Self, TypeVar, Unpack

from ._async import AsyncClient, Settings
from ._batcher import Batcher
from ._errors import Refused
from ._job import Job
from ._model import Entry, Page, Query, Receipt, Record, as_query, encode, entries_of
from ._reading import pages

T = TypeVar("T")


def _serve(loop: asyncio.AbstractEventLoop, client: AsyncClient, stop: asyncio.Event, ended: Future[None]) -> None:
    async def until_stopped() -> None:
        await stop.wait()
        try:
            await client.close()
        finally:
            while others := asyncio.all_tasks() - {asyncio.current_task()}:
                await asyncio.wait(others)
            await loop.shutdown_asyncgens()

    try:
        with closing(loop):
            loop.run_until_complete(until_stopped())
        ended.set_result(None)
    except Exception as failure:
        ended.set_exception(failure)


class Client:
    """A cluster's client, which any number of threads may share. Its methods are those of AsyncClient, and block."""

    def __init__(self, urls: str | Sequence[str], **settings: Unpack[Settings]) -> None:
        self._client = AsyncClient(urls, **settings)
        self._loop = asyncio.new_event_loop()
        self._process = os.getpid()
        self._lock = threading.Lock()
        self._is_closed = False
        self._ended: Future[None] = Future()
        stop = asyncio.Event()
        threading.Thread(target=_serve, args=(self._loop, self._client, stop, self._ended), name="tideline", daemon=True).start()
        # A client that is dropped gives back its thread and its connections too.
        self._stop = weakref.finalize(self, self._loop.call_soon_threadsafe, stop.set)
        self._stop.atexit = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        with self._lock:
            if self._is_closed or os.getpid() != self._process:
                return
            self._is_closed = True
        self._stop()
        self._ended.result()

    def _check_usable(self) -> None:
        if os.getpid() != self._process:
            raise RuntimeError("a client does not outlast a fork: make one in each process")
        if self._is_closed:
            raise Refused("closed", "the client has been closed")

    def _run(self, start: Callable[[], Coroutine[Any, Any, T]]) -> T:
        self._check_usable()  # After a fork the lock may be held for good.
        with self._lock:
            self._check_usable()
            future = asyncio.run_coroutine_threadsafe(start(), self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # After a KeyboardInterrupt.

    def append(self, *records: Record, if_next_offsets: Mapping[str, int] | None = None, idempotency_key: str | None = None) -> Receipt:
        return self._run(lambda: self._client.append(*records, if_next_offsets=if_next_offsets, idempotency_key=idempotency_key))

    def producer(self) -> "Producer":
        return Producer(self, Batcher(self._client._appender, self._client._sending, self._loop))

    def next_offsets(self, *streams: str) -> dict[str, int]:
        return self._run(lambda: self._client.next_offsets(*streams))

    def read(self, query: Query | str) -> Generator[Entry, None, None]:
        return self._entries(as_query(query), to_end=True)

    def follow(self, query: Query | str) -> Generator[Entry, None, None]:
        return self._entries(as_query(query), to_end=False)

    def _entries(self, query: Query, *, to_end: bool) -> Generator[Entry, None, None]:
        source = pages(self._client._cluster, query, to_end=to_end)  # The loop closes it once it is dropped.

        async def next_page() -> Page | None:
            return await anext(source, None)

        while page := self._run(next_page):
            yield from entries_of(page, query)

    def process(
        self, name: str, query: Query | str, handler: Callable[[list[Entry]], Iterable[Record] | None], *, max_entries: int = 1000
    ) -> None:
        query = as_query(query)
        job = Job(self._client._cluster, name, query, max_entries)
        while True:
            entries = list(entries_of(self._run(job.take), query))
            output = list(handler(entries) or ()) if entries else []
            self._run(partial(job.commit, output))


class Producer:
    """AsyncProducer, with methods that block."""

    def __init__(self, client: Client, batcher: Batcher) -> None:
        self._client = client
        self._batcher = batcher

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.flush()

    @property
    def saved(self) -> int:
        return self._batcher.saved

    def send(self, record: Record) -> None:
        self._client._check_usable()
        entry, size = encode(record)
        while not self._batcher.offer(entry, size):
            self._client._run(self._batcher.room)

    def flush(self) -> None:
        try:
            self._client._run(self._batcher.flush)
        except Refused:
            if not self._client._is_closed:
                raise
            wait([self._client._ended])  # The records may have been saved all the same.
            self._batcher.check_saved()
