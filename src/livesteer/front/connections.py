"""The public port's connections: which protocol each speaks, who is behind it, what it holds and when it is dropped.

Every byte to or from a client passes through its Connection, whatever the protocol. So this is the one place where
unfinished requests and unsent replies are counted against the gateway's memory.
"""

from __future__ import annotations

import asyncio
import logging
import math
import resource
import socket
from collections import Counter, deque
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, cast

from msgspec import Struct
from msgspec.structs import replace

from livesteer.front.rate_limiter import RateLimiter
from livesteer.front.sessions import SEAL_PREFIX, SIGNED_OUT, Holder, Sessions
from livesteer.front.tokens import Keyring, Permit
from livesteer.gateway import Caller, Gateway, memory
from livesteer.model.errors import Overloaded, Unauthorized
from livesteer.model.release import OURS
from livesteer.wire import api, public
from livesteer.wire.link import Link

MAGIC_BYTES = 4
NO_ROOM = "the gateway holds as many requests and unread replies as it can; keep fewer open at once, or try again"
IN_THE_CLEAR = (
    "a token is not taken in the clear from another machine; use https://, also from a proxy, or forward a port to "
    "localhost. If you have just sent one, it has crossed the network: revoke it"
)
UNCOUNTED_BYTES = 4 << 10  # Each connection may hold so much each way without being counted.
_QUEUED_BYTES = 200  # A message takes so much in the queue, beside its own bytes.

Inner = asyncio.Protocol | Link
_HEIRS_MAX = 4
logger = logging.getLogger(__name__)


class Limits(Struct):
    connections_max: int = 12_000  # Three quarters of the process's descriptors are a limit too.
    strangers_max: int = 256  # Strangers have shown no token yet. The oldest makes way for a new one.
    login_s: float = 10.0
    stall_s: float = 30.0  # A peer may read nothing, or leave a request unfinished, for this long.
    stall_when_short_s: float = 1.0  # This holds instead while others are being refused for want of memory.
    request_bytes_max: int = 8 << 20
    unanswered_max: int = 1024  # This limit is for each connection.
    subscriptions_max: int = 1024  # This limit is for each connection.
    memory_bytes_max: int = memory.BYTES_MAX
    sweep_s: float = 0.25


class Connection(asyncio.Protocol, asyncio.Transport):
    """It stands between the transport and the protocol that the first bytes select, and is each to the other."""

    def __init__(self, connections: Connections) -> None:
        self.all = connections
        self.permit: Permit | None = None
        self.session = ""  # It is set if the permit came by way of a console's session.
        self.caller: Any = None
        self.counted: Caller | None = None  # The list of those who are connected counts it as this caller.
        self.conversation: Any = None  # HTTP has nowhere else to keep a conversation between requests.
        self.outlet: Any = None  # The connection has an outlet once it has subscribed.
        self.body_memory = ExitStack()  # This holds what the body of its present HTTP request has reserved.
        self.on_revoked: Callable[[], None] = self.drop
        self.on_moves: Callable[[api.Moves], None] | None = None
        self.memory = memory.Allowance(connections.memory)
        self.command_memory = memory.Allowance(connections.command_memory)
        self.opened_at = self.moved_at = connections.clock()
        self.prepaid = 0  # So many bytes that are still to come have been reserved, or will be thrown away.
        self.drained = asyncio.Event()
        self.drained.set()
        self._first = b""
        self._inner: Inner | None = None
        self._held = 0  # This is the front's own part of `memory`, where the gateway also reserves replies.
        self._unread = self._unread_held = 0
        # These messages are unsent. A message's pieces are None once the transport has them.
        self._queue: deque[tuple[tuple[Any, ...] | None, int]] = deque()
        self.is_paused = self._closing = self._lost = self._metered = False
        self._received = self._written = 0
        self._progress: object = None  # The last sweep saw this progress, if bytes were waiting then.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(UNCOUNTED_BYTES, 0)
        self.is_tls = transport.get_extra_info("sslcontext") is not None
        peer = transport.get_extra_info("peername")  # It is empty for a Unix socket.
        self.is_private = (
            self.is_tls or not peer or public.is_loopback(peer[0]) or peer[0] == transport.get_extra_info("sockname")[0]
        )
        self.all.enter(self)

    def data_received(self, data: bytes) -> None:
        if self._inner is None:
            data = self._first = self._first + data
            if len(data) < MAGIC_BYTES:
                return
            self._first = b""
            self._metered = True
            self._inner = self.all.choose(self, data[:MAGIC_BYTES])
            self._inner.connection_made(self)
        self._received += 1
        if self.prepaid:
            self._unread += max(len(data) - self.prepaid, 0)
            self.prepaid = max(self.prepaid - len(data), 0)
        elif self._metered:
            self._unread += len(data)
        self._inner.data_received(data)
        if (more := self._unread - self._unread_held) > UNCOUNTED_BYTES:
            if self.reserve(more):
                self._unread_held += more
            else:
                self.all.drop(self, "no_room")

    def consume(self, size: int) -> None:
        """The protocol has made a request of this many bytes. A high guess does no harm."""
        self._unread = self._unread - size if self._unread > size else 0
        if self._unread_held > self._unread:
            self.release(self._unread_held - self._unread)
            self._unread_held = self._unread

    def eof_received(self) -> bool | None:
        return self._inner.eof_received() if self._inner else None

    def pause_writing(self) -> None:
        self.is_paused = True
        if self._inner and self.drained.is_set():
            self.drained.clear()
            self._inner.pause_writing()

    def resume_writing(self) -> None:
        self.is_paused = False
        self.all.loop.call_soon(self._resume)  # It must not run within the transport's own write.

    def connection_lost(self, exc: Exception | None) -> None:
        self.all.leave(self)
        self.outlet = None
        self._queue.clear()
        self.release(self._held)
        self.command_memory.release(self.command_memory.held)
        self._lost = True
        if self._inner:
            self._inner.connection_lost(exc)
        # These lead back here. The collector runs so rarely that closed connections would pile up for many minutes.
        self._inner = None
        self.conversation = None
        self.on_revoked = lambda: None
        self.on_moves = None

    def reserve(self, size: int) -> bool:
        """Whatever hasn't been released when the connection ends is released then."""
        if self._lost or not self.memory.reserve(size):
            return False
        self._held += size
        return True

    def reserve_for_command(self, size: int) -> bool:
        """From memory that queries can't take."""
        return not self._lost and self.command_memory.reserve(size)

    def release_for_command(self, size: int) -> None:
        if not self._lost:
            self.command_memory.release(size)

    def hold(self, size: int) -> None:
        if not self._lost:
            self._held += size
            self.memory.hold(size)

    def release(self, size: int) -> None:
        if not self._lost:
            self._held -= size
            self.memory.release(size)

    def write(self, data: Any) -> None:
        self.writelines((data,))

    def writelines(self, list_of_data: Iterable[Any]) -> None:
        """The pieces are kept by reference, and counted until the kernel has the last of them."""
        if self._closing or self.transport.is_closing():
            return
        pieces = list_of_data if type(list_of_data) is tuple else tuple(list_of_data)
        if self._queue or self.is_paused:
            return self._keep(pieces, sum(map(len, pieces)) + _QUEUED_BYTES)
        self.transport.writelines(pieces)
        if self.is_paused:
            self._keep(None, sum(map(len, pieces)))

    def close(self) -> None:
        self._closing = True
        if not self._queue:
            self.transport.close()

    def abort(self) -> None:
        self.transport.abort()

    def drop(self) -> None:
        self.all.leave(self)
        self.transport.abort()

    def is_closing(self) -> bool:
        return self._closing or self.transport.is_closing()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self.transport.get_extra_info(name, default)

    @property
    def identity(self) -> tuple[bytes, Any]:
        """The gateway's authority, and its own end of this connection."""
        assert self.all.keyring.authority
        return self.all.keyring.authority, self.get_extra_info("sockname")

    def get_write_buffer_size(self) -> int:
        return sum(size for _, size in self._queue)

    def pause_reading(self) -> None:
        self.transport.pause_reading()

    def resume_reading(self) -> None:
        self.transport.resume_reading()

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        """For a stream, whose bytes are passed on as they come."""
        self._inner = cast(Inner, protocol)
        self._metered = False

    @staticmethod
    def with_bytes_waiting(connections: Iterable[Connection]) -> list[Connection]:
        """Now or at the last sweep. It makes no call for each, since thousands would hold other clients up."""
        return [it for it in connections if it.is_paused or it._unread_held or it.prepaid or it._progress]

    def stalled_s(self, now: float) -> float:
        """How long the peer has kept bytes waiting here, without reading any or sending the rest."""
        if not (self.is_paused or self._unread_held or self.prepaid):
            self._progress = None
            return 0.0
        progress = self._written, self.transport.get_write_buffer_size(), 0 if self.is_paused else self._received
        if progress != self._progress:
            self._progress = progress
            self.moved_at = now
        return now - self.moved_at

    def _keep(self, pieces: tuple[Any, ...] | None, size: int) -> None:
        self._queue.append((pieces, size))
        self.hold(size)
        # The client has gone on asking, without reading its refusals.
        if self.memory.held > 2 * self.all.memory.bytes_max:
            self.all.drop(self, "no_room")

    def _flush(self) -> None:
        queue = self._queue
        while queue and not self.is_paused and not self.transport.is_closing():
            pieces, size = queue[0]
            if pieces is None:
                self.release(queue.popleft()[1])
            else:
                queue[0] = (None, size)
                self._written = self._written + 1
                self.transport.writelines(pieces)

    def _resume(self) -> None:
        self._flush()
        if self.is_paused or self._lost or self.drained.is_set():
            return
        self.drained.set()
        if self._closing:
            self.transport.close()
        elif self._inner:
            self._inner.resume_writing()
            if self.outlet:
                self.outlet.catch_up()


class Connections:
    """All of a gateway's client connections, which are in `open`, and the memory that they hold."""

    def __init__(
        self,
        gateway: Gateway,
        folder: Path,
        limits: Limits,
        choose: Callable[[Connection, bytes], Inner],
    ) -> None:
        self.gateway = gateway
        self.keyring = Keyring(folder)
        self.limits = limits
        self.choose = choose
        self.memory = memory.Memory(limits.memory_bytes_max)
        self.command_memory = memory.Memory(memory.COMMAND_BYTES)
        self.subscription_memory = memory.Memory()  # Subscriptions' requests last, so they are counted apart.
        self.loop = asyncio.get_running_loop()
        self.clock = self.loop.time
        self.rate_limiter = RateLimiter()
        self.sessions = Sessions(lambda: self.clock(), gateway.cluster.secret, self._is_revoked)
        self.open: dict[Connection, None] = {}
        self.moves: api.Moves | None = None
        self.counters: Counter[str] = Counter()
        self._strangers: dict[Connection, None] = {}  # The oldest is first.
        self._refusals = 0
        self._held: Counter[str] = Counter()  # by user, as it lately was
        self._held_in_all = 0
        self._short_until = 0.0
        self._permits = self.keyring.permits  # The open connections were last checked against these.
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._open_max = descriptors * 3 // 4 if descriptors > 0 else 1 << 30

    def enter(self, connection: Connection) -> None:
        self.counters["connections"] += 1
        if self._strangers and (len(self._strangers) >= self.limits.strangers_max or len(self.open) >= self._open_max):
            self.drop(next(iter(self._strangers)), "crowded_out")
        self.open[connection] = self._strangers[connection] = None

    def leave(self, connection: Connection) -> None:
        self.open.pop(connection, None)
        self._strangers.pop(connection, None)
        self._count(connection, None)
        if connection.caller is not None:
            connection.caller.gone = True
        if connection.outlet:
            connection.outlet.close()

    def admit(self, connection: Connection, secret: str) -> Caller:
        """The Caller for a token, ticket or session key. The connection is dropped if that token is revoked."""
        if not connection.is_private:
            self.counters["tokens_in_the_clear"] += 1
            raise Unauthorized(IN_THE_CLEAR)
        try:
            if secret.startswith(SEAL_PREFIX):
                from livesteer.front import seals  # It takes 30 ms, which most restarts can save.

                secret = seals.opened(secret, *connection.identity)
            permit = self._permit_of(holder := self.sessions.holder_of(secret))
        except Unauthorized:
            self.counters["bad_tokens"] += 1
            raise
        return self._let_in(connection, permit, holder.session)

    def admit_watcher(self, connection: Connection, holder: Holder) -> Caller:
        """The same for a tile's address, which has vouched for its holder."""
        return self._let_in(connection, replace(self._permit_of(holder), can_steer=False), holder.session)

    def _is_revoked(self, name: str) -> bool:
        return name in self.keyring.banned or name in self.keyring.logged()

    def _permit_of(self, holder: Holder) -> Permit:
        if holder.session and self.sessions.has_ended(holder.session):
            raise Unauthorized(SIGNED_OUT)
        return self.keyring.check_digest(holder.token_digest)

    def held_by(self, user: str) -> int:
        """The memory that a user's connections hold. Others' parts are added up only now and then."""
        if not self._held:
            for connection in self.open:
                self._held[connection.caller.user if connection.caller else ""] += connection.memory.held
            self._held_in_all = self._held.total()
            self.loop.call_later(self.limits.sweep_s, self._held.clear)
        return self.memory.bytes_max - self.memory.free - (self._held_in_all - self._held[user])

    def _let_in(self, connection: Connection, permit: Permit, session: str) -> Caller:
        if connection in self._strangers:
            self._give_place(connection)
        connection.session = session
        if permit != connection.permit:
            connection.permit = permit
            connection.caller = Caller(permit.user, permit.can_steer, connection.memory)
            connection.caller.is_revoked = partial(self.keyring.revoked, permit)
            self._count(connection, connection.caller if connection in self.open else None)
        return connection.caller

    def _count(self, connection: Connection, caller: Caller | None) -> None:
        if connection.counted:
            self.gateway.presence.count(connection.counted, -1)
        connection.counted = caller
        if caller:
            self.gateway.presence.count(caller, 1)

    def tell_of_moves(self) -> None:
        cluster = self.gateway.cluster
        layout = cluster.layout
        spares = [f"{layout.addresses.get(host, host)}:{layout.port}" for host in layout.spares[:_HEIRS_MAX]]
        heirs = {cluster.gateways[0].public: spares} if spares and len(cluster.gateways) == 1 else {}
        if layout.moved or heirs:
            self.moves = api.Moves(0, layout.moved, heirs)
            for connection in list(self.open):
                if connection.on_moves:
                    connection.on_moves(self.moves)

    def welcome(self, id: int, caller: Caller) -> api.Session:
        gateway = self.gateway
        return api.Session(
            id,
            gateway.cluster.run_id,
            caller.user,
            caller.can_steer,
            gateway.log.birth,
            gateway.fit,
            gateway.run_state.is_whole,
            gateway.lag_s,
            gateway.log.lineage if gateway.log.epoch and not gateway.log.has_ended else None,
            OURS,
            gateway.log.parent,
            gateway.gap_s,
        )

    def sweep(self) -> None:
        now = self.clock()
        limits = self.limits
        self.keyring.refresh(if_changed=True)
        for connection in [it for it in self._strangers if now - it.opened_at > limits.login_s]:
            self.drop(connection, "no_login")
        run_state = self.gateway.run_state
        self.memory.hold_for(run_state.gap_s - run_state.vitals.step_s)
        if self.memory.refusals != self._refusals:
            self._refusals = self.memory.refusals
            self._short_until = now + 2 * limits.stall_when_short_s
        patience_s = min(limits.stall_when_short_s if now < self._short_until else math.inf, limits.stall_s)
        for connection in Connection.with_bytes_waiting(self.open):
            if connection.stalled_s(now) > patience_s:
                self.drop(connection, "stalled")
        if (permits := self.keyring.permits) is not self._permits:
            self._permits = permits
            for it in list(self.open):
                if it.permit and (it.permit.digest not in permits or self.sessions.has_ended(it.session)):
                    self.revoke(it)

    def revoke(self, connection: Connection) -> None:
        assert connection.permit is not None
        logger.info("closing a connection of %s: its token was revoked, or it signed out", connection.permit.user)
        self.counters["dropped_revoked"] += 1
        self._count(connection, None)
        # A peer that won't take its farewell is a stranger past its time, and goes at the next sweep.
        connection.permit = None
        connection.opened_at = -math.inf
        connection.caller.gone = True
        self._strangers[connection] = None
        if connection.outlet:
            connection.outlet.close()
        connection.on_revoked()

    def drop(self, connection: Connection, reason: str) -> None:
        self.counters[f"dropped_{reason}"] += 1
        connection.drop()

    def _give_place(self, connection: Connection) -> None:
        """What a connection takes by itself is bounded by their number, so that idle ones crowd out no reply."""
        if len(self.open) - len(self._strangers) >= min(self._open_max, self.limits.connections_max):
            self.counters["turned_away"] += 1
            raise Overloaded("this gateway has as many connections as it can hold; try again, or try another", 1.0)
        del self._strangers[connection]
        if (stream := connection.get_extra_info("socket")) is not None:
            with suppress(OSError):  # So that a laptop which vanished doesn't hold its place for good.
                stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
