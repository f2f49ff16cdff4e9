import asyncio
import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import aclosing
from typing import Self, TypedDict, Unpack

from ._appender import Appender
from ._batcher import Batcher
from ._cluster import Cluster, Request
from ._job import Job
from ._model import Entry, Query, Receipt, Record, as_query, encode, entries_of
from ._reading import pages


class Settings(TypedDict, total=False):
    user: str
    password: str
    token: str | Callable[[], str]
    """A function is asked for each request, so it can renew the token. It must not block for long."""
    tls: ssl.SSLContext
    """The authority to trust, and any certificate of the client's."""
    timeout: float
    """For how many seconds a call goes on trying. The default is 30."""
    discover: bool
    """False keeps to the given URLs, for a client that cannot reach the members' own addresses."""


class AsyncClient:
    """A cluster's client, for one event loop. Calls go on through failures, and raise Refused or Unknown."""

    def __init__(self, urls: str | Sequence[str], **settings: Unpack[Settings]) -> None:
        self._cluster = Cluster(urls, **settings)
        self._appender = Appender(self._cluster)
        self._sending: set[Batcher] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Flushes the producers, and then ends the calls in progress: with Refused, or with Unknown if an append was on its way."""
        try:
            for outcome in await asyncio.gather(*(batcher.flush() for batcher in self._sending.copy()), return_exceptions=True):
                if outcome:
                    raise outcome
        finally:
            await self._cluster.close()

    async def append(
        self, *records: Record, if_next_offsets: Mapping[str, int] | None = None, idempotency_key: str | None = None
    ) -> Receipt:
        """Saves the records together and at most once, if each of those streams ends at its offset.

        With an idempotency_key, that also holds for a repeat of the call within a day, by any process of this user.
        An append that is cancelled may still be saved.
        """
        if not isinstance(if_next_offsets, Mapping | None):
            raise TypeError(f"if_next_offsets maps streams to offsets, unlike {if_next_offsets!r}")
        conditions = [{"stream": stream, "next_offset": offset} for stream, offset in (if_next_offsets or {}).items()]
        return await self._appender.append({"entries": [encode(record)[0] for record in records], "if": conditions}, idempotency_key)

    def producer(self) -> "AsyncProducer":
        return AsyncProducer(Batcher(self._appender, self._sending, asyncio.get_running_loop()))

    async def next_offsets(self, *streams: str) -> dict[str, int]:
        """Where the streams end, linearizably and at one instant."""
        end = await self._cluster.call(Request("GET", "/v1/end", [("stream", name) for name in streams]), self._cluster.deadline())
        return dict(end["next_offsets"])

    def read(self, query: Query | str) -> AsyncGenerator[Entry, None]:
        """The entries up to the present end of the log, in its order. A string names one stream."""
        return self._entries(as_query(query), to_end=True)

    def follow(self, query: Query | str) -> AsyncGenerator[Entry, None]:
        """Like read, but goes on with each new entry, through any outage."""
        return self._entries(as_query(query), to_end=False)

    async def _entries(self, query: Query, *, to_end: bool) -> AsyncGenerator[Entry, None]:
        async with aclosing(pages(self._cluster, query, to_end=to_end)) as source:
            async for page in source:
                for entry in entries_of(page, query):
                    yield entry

    async def process(
        self,
        name: str,
        query: Query | str,
        handler: Callable[[list[Entry]], Awaitable[Iterable[Record] | None]],
        *,
        max_entries: int = 1000,
    ) -> None:
        """Gives the handler each entry, and saves its output exactly once. The cursor of this name keeps the place.

        The handler may see an entry again. It runs until it is cancelled, the handler raises, or a refusal is final.
        """
        query = as_query(query)
        job = Job(self._cluster, name, query, max_entries)
        while True:
            entries = list(entries_of(await job.take(), query))
            await job.commit(await handler(entries) if entries else None)


class AsyncProducer:
    """Appends many records in order, in batches. It stops at its first failure, so what is saved has no gaps."""

    def __init__(self, batcher: Batcher) -> None:
        self._batcher = batcher

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.flush()

    @property
    def saved(self) -> int:
        """How many of the first records are known to be saved. After Unknown, some of the next may be too."""
        return self._batcher.saved

    async def send(self, record: Record) -> None:
        """Queues the record, and waits only for room."""
        entry, size = encode(record)
        while not self._batcher.offer(entry, size):
            await self._batcher.room()

    async def flush(self) -> None:
        """Waits until all that was sent is saved."""
        await self._batcher.flush()
