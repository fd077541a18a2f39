"""The public port's connections: which protocol each speaks, who is behind it, and when it is dropped."""

from __future__ import annotations

import asyncio
import logging
import resource
import socket
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, cast

from msgspec import Struct

from livesteer.front.tokens import Grant, Keyring
from livesteer.gateway import Caller
from livesteer.gateway.memory import Allowance, Memory
from livesteer.model.errors import Overloaded, Unauthorized
from livesteer.wire.link import Link

MAGIC_BYTES = 4
Inner = asyncio.Protocol | Link  # what a door passes its bytes to

logger = logging.getLogger(__name__)


class Limits(Struct):
    connections_max: int = 8192  # or three quarters of the process's descriptors
    strangers_max: int = 1024  # connections that have shown no token yet; the oldest makes way
    login_s: float = 10.0
    stall_s: float = 30.0  # for a peer that reads nothing, or sends only part of a body
    stall_when_short_s: float = 1.0  # instead, while more than unsent_bytes_total_max is held
    request_bytes_max: int = 8 << 20
    unanswered_max: int = 1024  # on one connection
    subscriptions_max: int = 32  # on one WebSocket
    unsent_bytes_max: int = 24 << 20  # on one connection; past it, replies become refusals
    unsent_bytes_total_max: int = 48 << 20
    sweep_s: float = 0.25


class Door(asyncio.Protocol):
    """One connection. It stays the transport's protocol, and passes events to the one that the first bytes select."""

    def __init__(self, doors: Doors) -> None:
        self._doors = doors
        self._first = b""
        self._inner: Inner | None = None
        self.grant: Grant | None = None
        self.caller: Any = None
        self.memory = Allowance(doors.memory)
        self.on_revoked: Callable[[], None] = self.drop
        self.opened_at = self.drained_at = doors.clock()
        self.backlog = 0  # unsent bytes at the last sweep

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._doors.enter(self)

    def data_received(self, data: bytes) -> None:
        if self._inner is None:
            data = self._first = self._first + data
            if len(data) < MAGIC_BYTES:
                return
            self._first = b""
            self._inner = self._doors.choose(self, data[:MAGIC_BYTES])
            self._inner.connection_made(self.transport)
        self._inner.data_received(data)

    def eof_received(self) -> bool | None:
        return self._inner.eof_received() if self._inner else None

    def pause_writing(self) -> None:
        self.drained_at = self._doors.clock()
        self._doors.backed_up[self] = None
        if self._inner:
            self._inner.pause_writing()

    def resume_writing(self) -> None:
        self._doors.backed_up.pop(self, None)
        if self._inner:
            self._inner.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._doors.leave(self)
        if self._inner:
            self._inner.connection_lost(exc)
        # Both lead back here. The collector runs so rarely that closed connections would pile up for many minutes.
        self._inner, self.on_revoked = None, lambda: None

    def drop(self) -> None:
        self._doors.leave(self)
        self.transport.abort()


class Doors:
    def __init__(self, folder: str | Path, limits: Limits, choose: Callable[[Door, bytes], Inner]) -> None:
        self.keyring, self.limits, self.choose = Keyring(folder), limits, choose
        self.memory = Memory(limits.unsent_bytes_total_max)
        self.clock = asyncio.get_running_loop().time
        self.open: dict[asyncio.BaseTransport | None, Door] = {}
        self.backed_up: dict[Door, None] = {}  # those with more unsent than their transport likes
        self.counters: Counter[str] = Counter()
        self._strangers: dict[Door, None] = {}  # oldest first
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._room = descriptors * 3 // 4 if descriptors > 0 else limits.connections_max

    def enter(self, door: Door) -> None:
        self.counters["connections"] += 1
        room = min(self._room, self.limits.connections_max)
        if self._strangers and (len(self._strangers) >= self.limits.strangers_max or len(self.open) >= room):
            self._drop(next(iter(self._strangers)), "crowded_out")
        self.open[door.transport] = door
        self._strangers[door] = None

    def leave(self, door: Door) -> None:
        self.open.pop(door.transport, None)
        self._strangers.pop(door, None)
        self.backed_up.pop(door, None)
        if door.caller is not None:
            door.caller.gone = True

    def admit(self, door: Door, token: str) -> Caller:
        """The Caller for a token. The connection then counts as that token's, and is dropped if it is revoked."""
        try:
            grant = self.keyring.check(token)
        except Unauthorized:
            self.counters["bad_tokens"] += 1
            raise
        if door.grant is None and len(self.open) - len(self._strangers) >= min(self._room, self.limits.connections_max):
            self.counters["turned_away"] += 1
            raise Overloaded("this gateway has as many connections as it can hold; try again, or try another", 1.0)
        if grant != door.grant:
            door.grant, door.caller = grant, Caller(grant.user, grant.can_steer, door.memory)
            self._strangers.pop(door, None)
            if (stream := door.transport.get_extra_info("socket")) is not None:
                with suppress(OSError):  # So that a laptop which vanished doesn't hold its place for good.
                    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        return door.caller

    def has_room(self, door: Door, held_bytes: int = 0) -> bool:
        """Whether another reply may be queued for a connection. One that keeps up always has room."""
        if door not in self.backed_up:
            return held_bytes < self.limits.unsent_bytes_max
        if held_bytes + door.transport.get_write_buffer_size() >= self.limits.unsent_bytes_max:
            return False
        total = held_bytes + sum(other.transport.get_write_buffer_size() for other in self.backed_up)
        return total < self.limits.unsent_bytes_total_max

    def sweep(self) -> None:
        now = self.clock()
        self.keyring.refresh()
        for door in [door for door in self._strangers if now - door.opened_at > self.limits.login_s]:
            self._drop(door, "no_login")
        for door in self.backed_up:
            backlog = door.transport.get_write_buffer_size()
            if backlog < door.backlog:
                door.drained_at = now
            door.backlog = backlog
        total = sum(door.backlog for door in self.backed_up)
        for door in sorted(self.backed_up, key=lambda door: -door.backlog):
            short = total > self.limits.unsent_bytes_total_max
            if now - door.drained_at > (self.limits.stall_when_short_s if short else self.limits.stall_s):
                total -= door.backlog
                self._drop(door, "stalled")
        for door in [
            door for door in self.open.values() if door.grant and door.grant.digest not in self.keyring.grants
        ]:
            self.revoke(door)

    def revoke(self, door: Door) -> None:
        assert door.grant is not None
        logger.info("closing a connection of %s: its token was revoked", door.grant.user)
        self.counters["dropped_revoked"] += 1
        # A peer that won't take its farewell is a stranger past its time, and goes at the next sweep.
        door.grant, door.opened_at, door.caller.gone = None, float("-inf"), True
        self._strangers[door] = None
        door.on_revoked()

    def _drop(self, door: Door, reason: str) -> None:
        self.counters[f"dropped_{reason}"] += 1
        door.drop()
