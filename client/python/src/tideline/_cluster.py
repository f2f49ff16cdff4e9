"""Finds the nodes, and carries a request from one to the next until it has an outcome."""

import asyncio
import json
import random
import ssl
from base64 import b64encode
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from time import monotonic

import aiohttp

from ._errors import Refused, TidelineError, Unknown, error_of
from ._model import Json, Parameters

CLUSTER_HEADER = "Tideline-Cluster"
# A frozen node never answers, so each try has a limit, which grows whenever it is reached.
FIRST_PATIENCE, PATIENCE_GROWTH, LONGEST_PATIENCE = 1.5, 1.5, 60.0
SLOW_BYTES_PER_SECOND = 4 << 20
# A quiet stream of events has a comment every 5 seconds.
LONGEST_SILENCE = 7.0
MEMBERS_LAST = 60.0

TROUBLE = (TidelineError, aiohttp.ClientError, TimeoutError, ConnectionError)


@dataclass(slots=True)
class Request:
    method: str
    path: str
    parameters: Parameters = field(default_factory=list)
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes | None = None
    """Only appends have one, and only they can end as unknown. Whatever else is sent does no harm if it is left undone."""
    wait: float = 0
    """How long a node may rightly hold the request."""


class Cluster:
    def __init__(
        self,
        urls: str | Sequence[str],
        user: str | None = None,
        password: str | None = None,
        token: str | Callable[[], str] | None = None,
        tls: ssl.SSLContext | None = None,
        timeout: float = 30,
        discover: bool = True,
    ) -> None:
        self.seeds = [url.strip().rstrip("/") for url in (urls.split(",") if isinstance(urls, str) else urls)]
        self.scheme = "https://" if all(url.startswith("https://") for url in self.seeds) else "http://"
        if not self.seeds or not all(url.startswith(self.scheme) for url in self.seeds):
            raise ValueError(f"give one or more URLs, all with http:// or all with https://, unlike {urls!r}")
        if (user is None) != (password is None) or (user is not None and token is not None):
            raise ValueError("give a user and a password, or a token")
        if self.scheme == "http://" and (user or token or tls):
            raise ValueError("a password, a token or tls needs URLs with https://")
        if not timeout > 0:
            raise ValueError("the timeout must be more than 0 seconds")
        self.nodes = random.sample(self.seeds, len(self.seeds))
        self.timeout = timeout
        self.identity: str | None = None
        self._basic = user and "Basic " + b64encode(f"{user}:{password}".encode()).decode()
        self.token = token
        self._tls = tls
        self._discovers = discover
        self._discovered_at = monotonic() - MEMBERS_LAST
        self._session: aiohttp.ClientSession | None = None
        self.is_closed = False
        self.answers: set[aiohttp.ClientResponse] = set()
        """Those that are being read. Closing the session would leave their readers waiting for ever."""

    def deadline(self) -> float:
        return monotonic() + self.timeout

    def session(self) -> aiohttp.ClientSession:
        if self.is_closed:
            raise Refused("closed", "the client has been closed")
        if self._session is None:
            self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=self._tls or True))
        return self._session

    async def close(self) -> None:
        self.is_closed = True
        for response in list(self.answers):
            response.close()
        if self._session:
            await self._session.close()

    def headers(self) -> dict[str, str]:
        headers = {CLUSTER_HEADER: self.identity} if self.identity else {}
        if self._basic:
            headers["Authorization"] = self._basic
        elif self.token:
            try:
                headers["Authorization"] = "Bearer " + (self.token() if callable(self.token) else self.token).strip()
            except Exception as cause:
                raise Refused("unauthenticated", f"there is no token: {cause!r}") from cause
        return headers

    async def discover(self, deadline: float) -> None:
        """Also finds a wrong address or password with a read, so that those never leave an append unknown."""
        if monotonic() - self._discovered_at < MEMBERS_LAST:
            return
        status = await self._carry(Request("GET", "/v1/status"), deadline if self.identity else min(deadline, self.deadline()))
        self._discovered_at = monotonic()
        members = [self.scheme + member["http"] for member in status["members"] if member["http"] and self._discovers]
        known = set(self.seeds + members)
        fresh = list(known.difference(self.nodes))
        self.nodes = [url for url in self.nodes if url in known] + random.sample(fresh, len(fresh))

    async def call(self, request: Request, deadline: float) -> Json:
        await self.discover(deadline)
        return await self._carry(request, deadline)

    async def _carry(self, request: Request, deadline: float) -> Json:
        tries = Tries(self, request, deadline)
        while True:
            try:
                async with tries.send() as response:
                    answer: Json = json.loads(await response.read())
                    return answer
            except TROUBLE as trouble:
                await tries.absorb(trouble)


class Tries:
    """The tries of one request. Once any of them may have been saved, it can only end as saved or unknown."""

    def __init__(self, cluster: Cluster, request: Request, deadline: float) -> None:
        self._cluster = cluster
        self._request = request
        self._url = ""
        self._is_in_doubt = False
        self.renew(deadline)

    def renew(self, deadline: float) -> None:
        self._deadline = deadline
        self._patience = FIRST_PATIENCE
        self._failures = 0
        self._untrusted = 0
        self._may_renew_token = callable(self._cluster.token)

    @asynccontextmanager
    async def send(self) -> AsyncIterator[aiohttp.ClientResponse]:
        """Makes one try, and gives its answer if that is a success."""
        async with await self._ask() as response:
            if self._cluster.is_closed:
                response.close()
            self._cluster.answers.add(response)
            try:
                yield response
            finally:
                self._cluster.answers.remove(response)

    async def _ask(self) -> aiohttp.ClientResponse:
        cluster, request = self._cluster, self._request
        self._url = cluster.nodes[0]
        patience = min(self._patience + len(request.body or b"") / SLOW_BYTES_PER_SECOND, max(self._deadline - monotonic(), 0.01))
        async with asyncio.timeout(patience + request.wait):
            response = await cluster.session().request(
                request.method,
                self._url + request.path,
                # The node gives up first, since it may know that nothing was saved.
                params=[*request.parameters, ("timeout", f"{patience * 0.75:.3f}s")],
                headers=cluster.headers() | request.headers,
                data=request.body,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(
                    sock_connect=patience * 0.75, sock_read=max(patience + request.wait, LONGEST_SILENCE), ceil_threshold=1e9
                ),
            )
            is_tideline = CLUSTER_HEADER in response.headers
            if response.status == 200 and is_tideline:
                cluster.identity = cluster.identity or response.headers[CLUSTER_HEADER]
                return response
            async with response:
                if is_tideline and response.content_type == "application/json":
                    raise error_of(await response.json())
                said = (await response.content.read(200)).decode(errors="replace").strip()
        may_pass = response.status >= 500 or response.status in (408, 429)
        raise Unknown("unknown" if may_pass else "not_tideline", f"{self._url} answered {response.status}, and not as Tideline: {said}")

    async def absorb(self, trouble: Exception) -> None:
        """Readies the next try, or raises the request's outcome."""
        error = self._classify(trouble)
        self._is_in_doubt |= isinstance(error, Unknown) and self._request.body is not None
        nodes = self._cluster.nodes
        may_pass = error.reason in ("unavailable", "busy", "unknown") or (error.reason == "untrusted" and self._untrusted < len(nodes))
        if error.reason == "unauthenticated" and self._may_renew_token:  # It may have expired during the try.
            may_pass, self._may_renew_token = True, False
        if may_pass:
            if nodes[0] == self._url:
                nodes.append(nodes.pop(0))
            if isinstance(trouble, TimeoutError | TidelineError):
                self._patience = min(self._patience * PATIENCE_GROWTH, LONGEST_PATIENCE)
            self._failures = min(self._failures + 1, 6)
            pause = random.uniform(0.002, 0.004) * 2**self._failures
            if monotonic() + 2 * pause < self._deadline:
                return await asyncio.sleep(pause)
        if self._is_in_doubt and isinstance(error, Refused):
            error = Unknown("unknown", f"an earlier try may have been saved, and the last was refused as {error}")
        elif not self._is_in_doubt and isinstance(error, Unknown):
            error = Refused("unavailable" if may_pass else error.reason, error.detail)
        raise error from (trouble.__cause__ if isinstance(trouble, TidelineError) else trouble)

    def _classify(self, trouble: Exception) -> TidelineError:
        if isinstance(trouble, TidelineError):
            return trouble
        detail = f"{self._url}: {str(trouble) or 'no answer in time'}"
        if isinstance(trouble, aiohttp.ClientSSLError):
            self._untrusted += 1
            return Refused("untrusted", detail)
        if isinstance(trouble, aiohttp.InvalidURL):
            return Refused("invalid", detail)
        if isinstance(trouble, aiohttp.ClientConnectorError | aiohttp.ConnectionTimeoutError):
            return Refused("unavailable", detail)
        return Unknown("unknown", detail)
