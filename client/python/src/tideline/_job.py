"""Reads from a cursor, and saves the output together with the cursor's move. See docs/cursors.md."""

import asyncio
from collections.abc import Iterable
from urllib.parse import quote

from ._appender import append_request
from ._cluster import Cluster, Request
from ._errors import TidelineError
from ._model import Json, Page, Query, Record, decode_entry, decode_removal, encode, parameters_of

# After so long the cursor is moved past other streams' entries, which keeps its lag honest.
IDLE_AFTER = 5
TROUBLE_PAUSE = 0.1
MOST_BYTES = 4 << 20


class Job:
    def __init__(self, cluster: Cluster, name: str, query: Query, max_entries: int) -> None:
        if max_entries < 1:
            raise ValueError("max_entries is at least 1")
        self._cluster = cluster
        self._name = name
        self._parameters = [*parameters_of(query), ("cursor", name), ("wait", f"{IDLE_AFTER}s"), ("limit_bytes", str(MOST_BYTES))]
        self._max_entries = self._limit = max_entries
        self._has_cursor = False
        self._move: Json = {}
        self._taken = 0

    async def take(self) -> Page:
        while True:
            if not self._has_cursor:
                self._has_cursor = (
                    await self._try(Request("PUT", "/v1/cursors/" + quote(self._name, safe=""), [("position", "0")])) is not None
                )
            elif read := await self._try(Request("GET", "/v1/read", [*self._parameters, ("limit", str(self._limit))], wait=IDLE_AFTER)):
                self._move, self._taken = read["move"], len(read["entries"])
                removed = [decode_removal(read["removed"])] if "removed" in read else []
                return [*removed, *map(decode_entry, read["entries"])]

    async def commit(self, output: Iterable[Record] | None) -> None:
        """It needs no number, since only one try can move the cursor. Whatever became of it, the cursor says what to take next."""
        if self._move["to"] <= self._move["from"]:
            return
        entries = [encode(record)[0] for record in output or ()]
        try:
            await self._try(append_request({"entries": entries, "moves": [self._move]}))
            self._limit = min(self._limit + self._limit // 16 + 1, self._max_entries)
        except TidelineError as error:
            if error.reason != "too_large" or self._taken <= 1:
                raise
            self._limit = self._taken // 2

    async def _try(self, request: Request) -> Json | None:
        """Returns None after trouble that may pass."""
        try:
            return await self._cluster.call(request, self._cluster.deadline() + request.wait)
        except TidelineError as error:
            if error.reason == "cursor_changed":
                return {}
            # A job may start before its topic. One that has never reached the cluster may have a wrong address.
            is_awaited = error.reason == "no_topic" and request.method == "GET"
            if not (self._cluster.identity and (is_awaited or error.reason in ("unknown", "unavailable", "busy", "disk_full"))):
                raise
        await asyncio.sleep(TROUBLE_PAUSE)
        return None
