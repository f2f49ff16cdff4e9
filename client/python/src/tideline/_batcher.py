"""Sends a producer's records in order, in a few appends at a time."""

import asyncio
import threading
from collections import deque
from dataclasses import dataclass, field
from time import monotonic

from ._appender import Appender
from ._errors import Refused
from ._model import Json

BATCH_BYTES = 4 << 20
MOST_WAITING, MOST_IN_FLIGHT = 4, 3
# Appends share the link, and on a slow one three would all run out of time. So they overlap only after one went this fast.
FAST_BYTES_PER_SECOND = 8 << 20


@dataclass(slots=True)
class Batch:
    entries: list[Json] = field(default_factory=list)
    size: int = 0


class Batcher:
    """Any thread may call offer, so a blocking producer goes to the event loop once for a batch, and not for each record."""

    def __init__(self, appender: Appender, sending: set["Batcher"], loop: asyncio.AbstractEventLoop) -> None:
        """It is among the sending while it has records on their way, or a failure that nobody has been told of."""
        self.saved = 0
        self._appender = appender
        self._loop = loop
        self._lock = threading.Lock()
        self._waiting: deque[Batch] = deque()
        self._offered = 0
        self._window = 1
        self._sending = sending
        self._failure: BaseException | None = None
        self._sender: asyncio.Task[None] | None = None
        self._progress = asyncio.Event()

    def offer(self, entry: Json, size: int) -> bool:
        """Reports whether there was room."""
        with self._lock:
            self._check_failure()
            if not self._waiting or self._waiting[-1].size + size > BATCH_BYTES:
                if len(self._waiting) == MOST_WAITING:
                    return False
                self._waiting.append(Batch())
            batch = self._waiting[-1]
            batch.entries.append(entry)
            batch.size += size
            self._offered += 1
            if self not in self._sending:
                self._sending.add(self)
                self._loop.call_soon_threadsafe(self._start)
        return True

    async def room(self) -> None:
        while len(self._waiting) == MOST_WAITING and not self._failure:
            await self._progress.wait()

    async def flush(self) -> None:
        offered = self._offered
        while self.saved < offered:
            self._check_failure()
            await self._progress.wait()

    def check_saved(self) -> None:
        """Stands in for flush once the event loop has ended."""
        if self.saved < self._offered:
            raise self._failure or Refused("closed", "the client has been closed")

    def _check_failure(self) -> None:
        if self._failure:
            self._sending.discard(self)
            raise self._failure

    def _start(self) -> None:
        self._sender = self._loop.create_task(self._send())

    async def _send(self) -> None:
        flights: deque[tuple[asyncio.Task[Json], int, float]] = deque()
        try:
            async with self._appender.pipeline() as begin:
                while True:
                    while len(flights) < self._window and (batch := self._take(is_idle=not flights)):
                        due = monotonic() + batch.size / FAST_BYTES_PER_SECOND
                        flights.append((begin({"entries": batch.entries}), len(batch.entries), due))
                    if not flights:
                        break
                    self._wake()
                    saving, count, due = flights.popleft()
                    await saving
                    self.saved += count
                    self._window = MOST_IN_FLIGHT if monotonic() < due else 1
        except Exception as failure:
            with self._lock:
                self._failure = failure
        finally:
            self._wake()
            for later, *_ in flights:
                later.cancel()
            await asyncio.gather(*(later for later, *_ in flights), return_exceptions=True)

    def _take(self, is_idle: bool) -> Batch | None:
        with self._lock:
            if self._waiting:
                return self._waiting.popleft()
            if is_idle:
                self._sending.remove(self)
            return None

    def _wake(self) -> None:
        self._progress.set()
        self._progress.clear()
