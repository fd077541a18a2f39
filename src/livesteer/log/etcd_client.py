"""etcd's JSON interface, over several endpoints. If that refuses the client's certificate, gRPC takes its place.

A frozen member keeps its sockets open, and a follower silently drops what it forwards to a lost leader. So `call`
doesn't wait for a timeout: while there is no answer it sends the request again, to one endpoint after another, and
takes the first answer. Every request must therefore be safe to repeat.
"""

from __future__ import annotations

import asyncio
import logging
import re
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing, suppress
from typing import TYPE_CHECKING, Any

import aiohttp
import msgspec
from msgspec import Struct

from livesteer.model.cluster import Cluster, LogPlace
from livesteer.model.errors import SteeringError, Unavailable, UsageError

if TYPE_CHECKING:
    from livesteer.log.etcd_grpc import Grpc

RESEND_S = 0.15
RESEND_BYTES_PER_S = 2e6  # a large request gets longer before it is sent again
DEADLINE_S = 4.0
WATCH_SILENCE_S = 5.0

_PERMISSION_DENIED, _RESOURCE_EXHAUSTED, _UNAUTHENTICATED = 7, 8, 16
_NETWORK_ERRORS = (aiohttp.ClientError, OSError, msgspec.DecodeError)
_TLS_REFUSAL = re.compile(r"ALERT_(BAD_CERTIFICATE|CERTIFICATE_\w+|UNKNOWN_CA)|WRONG_VERSION_NUMBER")

logger = logging.getLogger(__name__)


class NoSpace(Unavailable):
    """etcd has reached its quota."""


class TooLarge(Unavailable):
    """The answer is over the 4 MiB that some releases, such as 3.4.16, allow their JSON interface."""


class Rejected(Unavailable):
    """One endpoint won't deal with this client as it is set up. Waiting won't help, but another endpoint may."""


class Pair(Struct):
    key: bytes
    value: bytes = b""


class _Header(Struct, frozen=True):
    revision: str = "0"


class Range(Struct):
    kvs: list[Pair] = []
    header: _Header = _Header()


class OperationResult(Struct):
    response_range: Range = msgspec.field(default_factory=Range)


class Transaction(Struct):
    succeeded: bool = False
    responses: list[OperationResult] = []


class _Failure(Struct):
    code: int = 0
    message: str = ""


class _Event(Struct):
    kv: Pair


class _Events(Struct):
    events: list[_Event] = []


class _Notice(Struct):
    result: _Events


def get(key: bytes, end: bytes | None = None, **options: Any) -> dict[str, Any]:
    return {"request_range": {"key": key, "range_end": end, **options}}


def put(key: bytes, value: bytes) -> dict[str, Any]:
    return {"request_put": {"key": key, "value": value}}


def delete(key: bytes, end: bytes | None = None) -> dict[str, Any]:
    return {"request_delete_range": {"key": key, "range_end": end}}


def absent(key: bytes) -> dict[str, Any]:
    return {"key": key, "target": "CREATE", "result": "EQUAL", "create_revision": 0}


def present(key: bytes) -> dict[str, Any]:
    return {**absent(key), "result": "GREATER"}


def holds(key: bytes, value: bytes) -> dict[str, Any]:
    return {"key": key, "target": "VALUE", "result": "EQUAL", "value": value}


class Etcd:
    """A client of one etcd cluster, which repeats each request at other endpoints until one answers."""

    def __init__(self, cluster: Cluster, tls: ssl.SSLContext, first: int = 0) -> None:
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls, limit=0), timeout=aiohttp.ClientTimeout(total=None)
        )
        self._cluster = cluster
        self._preferred = first % len(self.endpoints)
        self.commit_s = 0.0  # of the disks that a write waits for; each copy that is sent again costs them a sync
        self.on_late: Callable[[], None] = lambda: None  # It is called whenever a request has had no answer in time.
        self.on_full: Callable[[], None] = lambda: None
        self._headers: dict[str, str] = {}
        self._watching: aiohttp.ClientResponse | None = None
        self._grpc: Grpc | None = None

    @property
    def _place(self) -> LogPlace:
        return self._cluster.log  # which changes when a member is replaced

    @property
    def endpoints(self) -> list[str]:
        return [endpoint.rstrip("/") for endpoint in self._place.endpoints]

    @property
    def is_own(self) -> bool:
        return bool(self._place.peers)

    async def close(self) -> None:
        await self.session.close()
        if self._grpc:
            await self._grpc.close()

    async def transact(
        self, then: list[Any], when: list[Any] | None = None, otherwise: list[Any] | None = None
    ) -> Transaction:
        answer = await self.call("kv/txn", {"compare": when, "success": then, "failure": otherwise})
        return msgspec.json.decode(answer, type=Transaction)

    async def read(self, gets: list[Any]) -> Transaction:
        """As of one revision. Over its quota, etcd 3.4.16 refuses even a transaction that only reads."""
        try:
            return await self.transact(gets)
        except NoSpace:
            ranges: list[Range] = []
            for request in gets:
                request = request["request_range"] | {"revision": ranges[0].header.revision if ranges else "0"}
                ranges.append(msgspec.json.decode(await self.call("kv/range", request), type=Range))
            return Transaction(True, list(map(OperationResult, ranges)))

    async def call(self, method: str, request: Any) -> bytes:
        """The first answer from any endpoint. After Unavailable the request may still take effect."""
        body = msgspec.json.encode(request)
        resend_s = RESEND_S + 3 * self.commit_s + len(body) / RESEND_BYTES_PER_S
        loop = asyncio.get_running_loop()
        began = loop.time()
        deadline, why = began + DEADLINE_S + 2 * resend_s, "no answer"
        tries: dict[asyncio.Task[bytes], int] = {}
        endpoint, rejected = self._preferred, {}
        try:
            while loop.time() < deadline:
                tries[asyncio.create_task(self.call_one(self.endpoints[endpoint], method, body))] = endpoint
                done, _ = await asyncio.wait(tries, timeout=resend_s, return_when=asyncio.FIRST_COMPLETED)
                if not done:
                    self.on_late()
                for task in done:
                    source, error = tries.pop(task), task.exception()
                    if error is None:
                        self.prefer(source)
                        if (took_s := loop.time() - began) > resend_s:
                            logger.info("the command log took %.2f s to answer, at %s", took_s, self.endpoints[source])
                        return task.result()
                    if type(error) is Rejected:
                        rejected[source] = str(error)
                        if len(rejected) == len(self.endpoints) and not self._place.peers:
                            raise UsageError(str(error))
                    elif type(error) is not Unavailable:
                        raise error
                    why = str(error)
                endpoint = (endpoint + 1) % len(self.endpoints)
                if done and endpoint == self._preferred:  # don't spin when all refuse at once
                    await asyncio.sleep(RESEND_S / 3)
        finally:
            for task in tries:
                if not task.cancel():
                    task.exception()
        if rejected and not self._place.peers:
            raise Unavailable(f"{next(iter(rejected.values()))}. No other endpoint answers")
        raise Unavailable(f"etcd at {', '.join(self.endpoints)} can't be reached, or has no quorum ({why})")

    async def all_refuse(self) -> bool:
        """Whether every endpoint fails at once, which saves waiting for `call` to give up."""
        tries = [asyncio.wait_for(self.call_one(url, "maintenance/status", b"{}"), 1.0) for url in self.endpoints]
        return all(isinstance(it, Unavailable) for it in await asyncio.gather(*tries, return_exceptions=True))

    async def call_one(self, endpoint: str, method: str, body: bytes) -> bytes:
        """One try at one endpoint, with no timeout of its own."""
        if self._place.user and not self._headers:
            login = msgspec.json.encode({"name": self._place.user, "password": self._place.password or ""})
            answer = await self._post(endpoint, "auth/authenticate", login)
            self._headers = {"Authorization": msgspec.json.decode(answer)["token"]}
        return await self._post(endpoint, method, body)

    async def _post(self, endpoint: str, method: str, body: bytes) -> bytes:
        if self._grpc:
            try:
                return await self._grpc.post(endpoint, method, body, self._headers)
            except OSError as error:
                raise self._explain(endpoint, _Failure(error.errno or 0, str(error))) from error
        try:
            async with self.session.post(f"{endpoint}/v3/{method}", data=body, headers=self._headers) as response:
                answer = await response.read()
                if response.status == 200:
                    return answer
                if response.status == 404 and response.content_type != "application/json":
                    raise Rejected(f"{endpoint} has no JSON interface; etcd needs --enable-grpc-gateway")
                is_json = response.content_type == "application/json"
                text = answer[:200].decode(errors="replace").strip()
                failure = msgspec.json.decode(answer, type=_Failure) if is_json else _Failure(0, text)
        except _NETWORK_ERRORS as error:
            if isinstance(error, aiohttp.ClientConnectorCertificateError) or _TLS_REFUSAL.search(str(error)):
                raise Rejected(f"{endpoint}: {error}; check --etcd-ca, --etcd-cert and --etcd-key") from error
            raise Unavailable(f"{endpoint}: {error}") from error
        if "CommonName" not in failure.message:
            raise self._explain(endpoint, failure)
        self._grpc = self._grpc or self._open_grpc(endpoint)
        return await self._post(endpoint, method, body)

    def _open_grpc(self, endpoint: str) -> Grpc:
        try:
            from livesteer.log.etcd_grpc import Grpc
        except ImportError as error:
            raise UsageError(
                f"{endpoint} has authentication on, so it takes a client certificate that has a CommonName only over "
                f"gRPC; run `pip install 'livesteer[etcd]'` ({error})"
            ) from error
        return Grpc(self._place, self.endpoints)

    def _explain(self, endpoint: str, failure: _Failure) -> SteeringError:
        message = f"{endpoint}: {failure.message}"
        if failure.code == _RESOURCE_EXHAUSTED and "received message larger" in message.lower():
            return TooLarge(message)
        if failure.code == _UNAUTHENTICATED or "revision of auth store is old" in message:
            self._headers = {}  # the token has expired
        elif failure.code == _PERMISSION_DENIED or "authentication" in message or "user name is empty" in message:
            return UsageError(
                f"{message}; check `user` and `password` under `log` in cluster.json, or else the certificate's "
                "CommonName, and that user's role"
            )
        elif failure.code == _RESOURCE_EXHAUSTED and "space" in message:
            self.on_full()
            if self.is_own:
                return NoSpace(f"{message}; if the log stays at its quota, back the run up and restore it")
            return NoSpace(f"{message}; compact and defragment etcd or raise its quota, then disarm its alarm")
        return Unavailable(message)

    async def watch(self, key: bytes, end: bytes) -> AsyncIterator[Pair]:
        """What is put in a range, without end. Some may be lost or repeated."""
        body = msgspec.json.encode({"create_request": {"key": key, "range_end": end}})
        while True:
            endpoint = self.endpoints[self._preferred]
            if self._grpc:
                notices = self._grpc.watch(endpoint, body, self._headers, WATCH_SILENCE_S)
            else:
                notices = self._watch_json(endpoint, body)
            with suppress(*_NETWORK_ERRORS, ValueError):
                async with aclosing(notices):
                    async for notice in notices:
                        for event in msgspec.json.decode(notice, type=_Notice).result.events:
                            yield event.kv
            await asyncio.sleep(RESEND_S / 3)

    async def _watch_json(self, endpoint: str, body: bytes) -> AsyncGenerator[bytes, None]:
        url = f"{endpoint}/v3/watch"
        timeout = aiohttp.ClientTimeout(sock_connect=WATCH_SILENCE_S, sock_read=WATCH_SILENCE_S)
        async with self.session.post(url, data=body, headers=self._headers, timeout=timeout) as response:
            self._watching = response
            async for line in response.content:
                yield line

    def prefer_another(self) -> None:
        self.prefer((self._preferred + 1) % len(self.endpoints))

    def prefer(self, endpoint: int) -> None:
        if endpoint != self._preferred and self._watching:
            self._watching.close()  # its member may be frozen; the watch starts again at the new one
        self._preferred = endpoint


def connect(cluster: Cluster, first: int = 0) -> Etcd:
    """A client for the run's own members, or for the etcd that cluster.json names."""
    place = cluster.log
    if strays := [url for url in place.endpoints if not url.startswith(("http://", "https://"))]:
        raise UsageError(f"the etcd endpoint {strays[0]!r} must be a URL, such as https://HOST:2379")
    if place.peers:
        from livesteer.log.certificates import tls_context

        return Etcd(cluster, tls_context(cluster), first)
    try:
        tls = ssl.create_default_context(cafile=place.ca_file)
        if place.cert_file:
            tls.load_cert_chain(place.cert_file, place.key_file)
    except OSError as error:
        raise UsageError(f"cannot load the ca_file, cert_file or key_file that cluster.json names: {error}") from error
    return Etcd(cluster, tls, first)
