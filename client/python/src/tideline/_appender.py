"""Numbers appends, so that each is saved at most once however often it is sent."""

import asyncio
import re
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from time import monotonic

import cbor2

from ._cluster import Cluster, Request
from ._errors import Refused
from ._model import Json, Receipt

MOST_AT_ONCE = 256
LARGEST_BODY = 16 << 20
# The cluster may end a client ID that has been idle for 5.6 minutes.
LANE_LASTS = 240.0


def append_request(fields: Json) -> Request:
    body = cbor2.dumps(fields)
    if len(body) > LARGEST_BODY:  # A node would hang up on it, which would leave it unknown.
        raise Refused("too_large", f"an append has at most 8 MiB, and this has {len(body)} bytes")
    return Request("POST", "/v1/append", headers={"Content-Type": "application/cbor"}, body=body)


@dataclass(slots=True)
class Lane:
    """A client ID, which carries one append at a time, or one producer's."""

    client: str
    last_sequence: int
    used_at: float


class Appender:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._idle: list[Lane] = []
        self._places = asyncio.Semaphore(MOST_AT_ONCE)

    async def append(self, fields: Json, idempotency_key: str | None = None) -> Receipt:
        if idempotency_key is not None and not re.fullmatch("[!-~]+", idempotency_key):
            raise ValueError("an idempotency key is ASCII with no spaces, since it travels in a header")
        deadline = self._cluster.deadline()
        async with self._places:  # Those ahead end by earlier deadlines.
            if monotonic() > deadline:  # A try with no time for its answer could only end as unknown.
                raise Refused("busy", f"its time ran out behind other appends, of which {MOST_AT_ONCE} are sent at once")
            if idempotency_key is None:
                answer = await self._numbered(fields, deadline)
            else:
                request = append_request(fields)
                request.headers["Idempotency-Key"] = idempotency_key
                answer = await self._cluster.call(request, deadline)
        return Receipt(answer["index"], answer["offset"])

    @asynccontextmanager
    async def pipeline(self) -> AsyncIterator[Callable[[Json], asyncio.Task[Json]]]:
        """Gives a way to begin appends that are saved in order. None is saved after one that fails, since that leaves a gap."""
        lane = await self._take_lane(self._cluster.deadline())

        async def carry(fields: Json) -> Json:
            request = append_request(fields)
            request.parameters.append(("wait", "1s"))
            return await self._cluster.call(request, self._cluster.deadline())

        def begin(fields: Json) -> asyncio.Task[Json]:
            lane.last_sequence, lane.used_at = lane.last_sequence + 1, monotonic()
            return asyncio.create_task(carry(fields | {"client": lane.client, "sequence": lane.last_sequence}))

        yield begin
        self._idle.append(lane)

    async def _numbered(self, fields: Json, deadline: float) -> Json:
        """A lane whose append is unknown or cancelled is dropped, since its number may or may not be taken."""
        lane = await self._take_lane(deadline)
        began = monotonic()
        try:
            request = append_request(fields | {"client": lane.client, "sequence": lane.last_sequence + 1})
            answer = await self._cluster.call(request, deadline)
        except Refused as refusal:
            if refusal.reason not in ("client_retired", "not_issued", "sequence_gap", "sequence_conflict"):
                self._idle.append(lane)
            raise
        self._idle.append(Lane(lane.client, lane.last_sequence + 1, began))
        return answer

    async def _take_lane(self, deadline: float) -> Lane:
        while self._idle:
            if monotonic() - (lane := self._idle.pop()).used_at < LANE_LASTS:
                return lane
        began = monotonic()
        return Lane((await self._cluster.call(Request("POST", "/v1/clients"), deadline))["client"], 0, began)
