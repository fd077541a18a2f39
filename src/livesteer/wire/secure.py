"""Opens connections on which both ends have proved who they are, before either has said anything.

Between machines that is TLS 1.3. Within one machine it is a Unix socket, for which the kernel names the user at the
other end. A listener offers both. The Unix socket is in the abstract namespace, under a name made from the keys and the
advertised address, so a dialler tries it first, and uses TLS if nobody is there or it is another user's.
"""

from __future__ import annotations

import asyncio
import errno
import hmac
import logging
import os
import socket
import ssl
import struct
import sys
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import cache, cached_property, partial
from ipaddress import ip_address
from typing import Any, TypeVar

from livesteer.model.cluster import Cluster, split_address
from livesteer.wire.tls import LARGE_RECORDS, Tls

BACKLOG = 2048
OPENING_S, OPENING_MAX = 10.0, 256  # for connections that have proved nothing yet; the oldest makes way
_LOCAL_BUFFER_BYTES = 1 << 20  # so that a window is one write and one wake
_CREDENTIALS = struct.Struct("3i")
_MEMBER = "member.livesteer.invalid"

Protocol = TypeVar("Protocol", bound=asyncio.BaseProtocol)
Result = TypeVar("Result")
Serve = Callable[[socket.socket, ssl.SSLContext | None], Awaitable[None]]
logger = logging.getLogger(__name__)
_held: dict[tuple[str, int], list[socket.socket]] = {}


class Keys:
    """How one end proves itself and checks the other. These prove nothing, and give plain TCP."""

    local_key: bytes | None = None  # names the Unix socket, if there is one

    def with_large_records(self) -> Keys:
        """A client's keys for a connection on which much comes back. They offer large records if they can."""
        return self

    def client_tls(self, host: str) -> tuple[ssl.SSLContext | None, str | None]:
        """The context, and the name to ask for."""
        return None, None

    def check(self, tls: ssl.SSLSocket | ssl.SSLObject) -> None:
        """Raises OSError if the server passed the context's checks, and is still not the one that was meant."""

    async def server_tls(self, stream: socket.socket) -> ssl.SSLContext | None:
        return None


class RunKeys(Keys):
    """For links inside the cluster. Get them from `run_keys`."""

    def __init__(self, run_id: str, secret: str, large_records: bool = False) -> None:
        self._cluster = Cluster(run_id, secret, [], [], [])
        self._large_records = large_records
        self.local_key = f"{run_id} {secret}".encode()

    def client_tls(self, host: str) -> tuple[ssl.SSLContext, str]:
        return self._client, _MEMBER

    async def server_tls(self, stream: socket.socket) -> ssl.SSLContext:
        return self._server

    @cached_property
    def _server(self) -> ssl.SSLContext:
        context = self._context(server=True)
        context.num_tickets = 0
        return context

    @cached_property
    def _client(self) -> ssl.SSLContext:
        return self._context(server=False)

    def _context(self, server: bool) -> ssl.SSLContext:
        from livesteer.wire.certificates import run_identity  # 30 ms, which a run on one machine never needs

        context = run_identity(self._cluster, "link", [_MEMBER]).context(server)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        if self._large_records:
            context.set_alpn_protocols([LARGE_RECORDS])
        return context


_run_keys = cache(RunKeys)


def run_keys(cluster: Cluster) -> RunKeys:
    return _run_keys(cluster.run_id, cluster.secret)


def tree_keys(cluster: Cluster) -> RunKeys:
    """For the tree's links and gathers' streams. Other diallers of their ports use `run_keys`."""
    return _run_keys(cluster.run_id, cluster.secret, True)


async def connect(keys: Keys, address: str, factory: Callable[[], Protocol]) -> Protocol:
    """Raises OSError, of which TLS's errors are a kind."""
    loop, (host, port) = asyncio.get_running_loop(), split_address(address)
    if not keys.local_key and not keys.client_tls(host)[0]:
        return (await loop.create_connection(factory, host, port))[1]
    if not (stream := _dial_local(keys, address)):
        transport, _ = await loop.create_connection(asyncio.Protocol, host, port)
        with ExitStack() as stack:
            stack.callback(transport.abort)
            # A listener on this machine may have started meanwhile, and the link would pay for TLS as long as it lived.
            if not (stream := _dial_local(keys, address)):
                protocol = await _start_tls(transport, keys, host, factory)
                stack.pop_all()
                return protocol
    return (await loop.create_unix_connection(factory, sock=stream))[1]


async def _start_tls(transport: asyncio.Transport, keys: Keys, host: str, factory: Callable[[], Protocol]) -> Protocol:
    if transport.is_closing():
        raise ConnectionResetError("it closed the connection")
    context, name = keys.client_tls(host)
    assert context, "keys that name a Unix socket also have TLS"
    transport.set_protocol(tls := Tls(context, name, keys.check, factory))
    tls.connection_made(transport)
    return await tls.opened()


def connect_blocking(keys: Keys, address: str, timeout_s: float) -> socket.socket:
    """A Unix socket, a TLS socket, or with no keys a plain one."""
    if stream := _dial_local(keys, address):
        stream.settimeout(timeout_s)
        return stream
    host, port = split_address(address)
    context, name = keys.client_tls(host)
    with ExitStack() as stack:
        stream = stack.enter_context(socket.create_connection((host, port), timeout_s))
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if context:
            stream = stack.enter_context(context.wrap_socket(stream, server_hostname=name))
            keys.check(stream)
            stream = _as_agreed(stream)
        stack.pop_all()
    return stream


def _as_agreed(tls: ssl.SSLSocket) -> socket.socket:
    if tls.selected_alpn_protocol() != LARGE_RECORDS:
        return tls
    from livesteer.wire.sealed import SealedSocket  # A run on one machine never loads a cipher.

    return SealedSocket(tls)


async def listen(keys: Keys, address: str, host: str | None, factory: Callable[[], asyncio.BaseProtocol]) -> Listener:
    """Serve the advertised `address`, bound to `host` if that is given. Port 0 takes any that is free."""

    async def serve(stream: socket.socket, context: ssl.SSLContext | None) -> None:
        taken = socket.socket(fileno=stream.detach())  # so that only the loop closes it, however this ends
        accept = asyncio.get_running_loop().connect_accepted_socket
        if context:
            _, tls = await accept(lambda: Tls(context, None, keys.check, factory), taken)
            await tls.opened()
        else:
            await accept(factory, taken)

    return Listener(keys, address, host, serve)


def listen_for_streams(
    keys: Keys, address: str, host: str | None, take: Callable[[socket.socket], Awaitable[None]]
) -> Listener:
    """The same, but `take` gets a non-blocking socket, for a thread to use. It keeps the socket unless it raises."""

    async def serve(stream: socket.socket, context: ssl.SSLContext | None) -> None:
        with ExitStack() as stack:
            if context:
                stream = context.wrap_socket(stream, server_side=True, do_handshake_on_connect=False)
                await when_ready(stack.enter_context(stream), stream.do_handshake)
                stream = stack.enter_context(await when_ready(stream, partial(_as_agreed, stream)))
            await take(stream)
            stack.pop_all()

    return Listener(keys, address, host, serve)


async def when_ready(stream: socket.socket, read: Callable[[], Result]) -> Result:
    """Call something that reads a non-blocking socket, until it has what it needs."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    while True:
        with suppress(BlockingIOError, ssl.SSLWantReadError):
            return read()
        readable.clear()
        loop.add_reader(stream.fileno(), readable.set)
        try:
            await readable.wait()
        finally:
            loop.remove_reader(stream.fileno())


class Listener:
    """`serve` is given each connection, and the context with which it must prove itself if it has yet to."""

    def __init__(self, keys: Keys, address: str, host: str | None, serve: Serve) -> None:
        advertised, port = split_address(address)
        self._keys, self._serve = keys, serve
        self._servers = servers = _bind(host or advertised, port)
        self.address = f"{address.rpartition(':')[0]}:{servers[0].getsockname()[1]}"
        if keys.local_key:
            try:
                name = _local_name(keys.local_key, self.address)
                servers.append(socket.create_server(name, family=socket.AF_UNIX, backlog=BACKLOG))
            except OSError as error:
                logger.warning("processes on this machine will use TLS to reach %s: %s", self.address, error)
        self.counters: Counter[str] = Counter()
        descriptors = os.sysconf("SC_OPEN_MAX")
        self._opening_max = min(OPENING_MAX, descriptors // 8) if descriptors > 0 else OPENING_MAX
        self._loop = asyncio.get_running_loop()
        self._opening: dict[asyncio.Task[None], None] = {}  # oldest first
        for server in servers:
            server.setblocking(False)
            self._watch(server)

    def close(self) -> None:
        for server in self._servers:
            self._loop.remove_reader(server.fileno())
            server.close()
        self._servers = []
        for task in self._opening:
            task.cancel()

    def _watch(self, server: socket.socket) -> None:
        if server in self._servers:
            self._loop.add_reader(server.fileno(), self._accept, server)

    def _accept(self, server: socket.socket) -> None:
        try:
            stream = server.accept()[0]
        except (BlockingIOError, ConnectionError):
            return
        except OSError as error:
            logger.warning("cannot accept connections at %s for now: %s", self.address, error)
            self._loop.remove_reader(server.fileno())
            self._loop.call_later(0.5, self._watch, server)
            return
        if len(self._opening) >= self._opening_max:
            oldest = next(iter(self._opening))
            del self._opening[oldest]
            oldest.cancel()
            self.counters["dropped_crowded_out"] += 1
        task = self._loop.create_task(self._open(stream))
        self._opening[task] = None
        task.add_done_callback(partial(self._finish, stream))

    async def _open(self, stream: socket.socket) -> None:
        stream.setblocking(False)
        async with asyncio.timeout(OPENING_S):
            if stream.family == socket.AF_UNIX:
                _check_local(stream)
                context = None
            else:
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                context = await self._keys.server_tls(stream)
            await self._serve(stream, context)

    def _finish(self, stream: socket.socket, task: asyncio.Task[None]) -> None:
        self._opening.pop(task, None)
        if task.cancelled():
            stream.close()
        elif error := task.exception():
            stream.close()
            self.counters["dropped_unproven"] += 1
            level = logging.DEBUG if isinstance(error, OSError) else logging.ERROR
            logger.log(level, "refused a connection at %s: %r", self.address, error)


def hold(host: str, port: int) -> None:
    """Keep a port for the listeners of this process's forks, also while there is none, until this process ends.

    The sockets never listen, so a dialler is refused at once. Without SO_REUSEADDR, only sockets with SO_REUSEPORT can
    listen beside them, and the kernel allows that to this user alone.
    """
    if (host, port) not in _held:
        _held[host, port] = _on_each_address(host, port, _holder)


def _holder(address: Any, family: socket.AddressFamily) -> socket.socket:
    with ExitStack() as stack:
        holder = stack.enter_context(socket.socket(family))
        if family == socket.AF_INET6:
            holder.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, True)
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)  # since closed connections may linger
        holder.bind(address)  # which fails beside another's holder or listener
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, False)
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, True)
        stack.pop_all()
    return holder


def _bind(host: str, port: int) -> list[socket.socket]:
    shared = (host, port) in _held
    return _on_each_address(host, port, partial(socket.create_server, backlog=BACKLOG, reuse_port=shared))


def host_to_bind(host: str) -> str:
    """Nothing, which means every address, for a machine's name that gives only loopback here. Otherwise `host`.

    Debian and Ubuntu map a machine's own name to 127.0.1.1, but other machines know that name by another address.
    """
    with suppress(OSError):  # Whoever binds it reports that.
        found = {str(it[4][0]) for it in socket.getaddrinfo(host, None)}
        if host not in found and "localhost" not in host and all(ip_address(it).is_loopback for it in found):
            return ""
    return host


def _on_each_address(host: str, port: int, bind: Callable[..., socket.socket]) -> list[socket.socket]:
    """Every address of `host` that this machine has."""
    found = socket.getaddrinfo(host_to_bind(host) or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    servers: list[socket.socket] = []
    failure = OSError(f"{host} has no address")
    for family, address in dict.fromkeys((it[0], it[4]) for it in found):
        try:
            servers.append(bind((address[0], port, *address[2:]), family=family))
            port = servers[0].getsockname()[1]
        except OSError as error:
            failure = error
            if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                for server in servers:
                    server.close()
                raise
    if not servers:
        raise failure
    return servers


def _local_name(key: bytes, address: str) -> str:
    return "\0livesteer-" + hmac.digest(key, address.encode(), "sha256").hex()[:32]


def _check_local(stream: socket.socket) -> None:
    """This user's processes can read the run's folder anyway."""
    _, user, _ = _CREDENTIALS.unpack(stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))
    if user != os.geteuid():
        raise PermissionError(f"the other end belongs to user {user}")
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _LOCAL_BUFFER_BYTES)


def _dial_local(keys: Keys, address: str) -> socket.socket | None:
    if keys.local_key and sys.platform == "linux":
        with suppress(OSError), ExitStack() as stack:
            stream = stack.enter_context(socket.socket(socket.AF_UNIX))
            stream.setblocking(False)
            stream.connect(_local_name(keys.local_key, address))
            _check_local(stream)
            stack.pop_all()
            return stream
    return None
