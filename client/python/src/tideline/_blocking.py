"""The asyncio client on a thread of its own, so that its rules are written once."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine, Generator, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, Self, TypeVar, Unpack

from ._async import AsyncClient, Settings
from ._batcher import Batcher
from ._errors import Refused
from ._job import Job
from ._model import Entry, Page, Query, Receipt, Record, as_query, encode, entries_of
from ._reading import pages

T = TypeVar("T")


class Client:
    """A cluster's client, which any number of threads may share. Its methods are those of AsyncClient, and block."""

    def __init__(self, urls: str | Sequence[str], **settings: Unpack[Settings]) -> None:
        self._client = AsyncClient(urls, **settings)
        self._loop = asyncio.new_event_loop()
        self._process = os.getpid()
        self._lock = threading.Lock()
        self._is_closed = False
        self._thread = threading.Thread(target=self._loop.run_forever, name="tideline", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Also ends the calls of other threads, with Refused, or with Unknown if an append was on its way."""
        with self._lock:
            if self._is_closed or os.getpid() != self._process:
                return
            self._is_closed = True
        asyncio.run_coroutine_threadsafe(self._wind_down(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _wind_down(self) -> None:
        await self._client.close()
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(others)
        await self._loop.shutdown_asyncgens()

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
        return Producer(self, Batcher(self._client._appender, self._loop))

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
        self._client._run(self._batcher.flush)
