"""The gateway's side of bulk transfers: clients on the public port, and the cluster's own on the tree port."""

from __future__ import annotations

import asyncio
import contextlib
import socket
from collections import defaultdict
from collections.abc import Coroutine
from concurrent import futures
from functools import partial
from typing import Any, TypeVar

from livesteer.bulk import pin, wire
from livesteer.bulk.pipe import relay
from livesteer.bulk.port import Caller, Crew, Work, dismiss, give_way
from livesteer.bulk.tar import TarRoute
from livesteer.bulk.vault import Vault
from livesteer.front.http import OBJECT
from livesteer.front.server import Front
from livesteer.model.errors import BadRequest, SteeringError, Unauthorized, Unavailable
from livesteer.wire import codec
from livesteer.wire.link import Link

STREAMS_MAX, INNER_MAX = 512, 32
_DIAL_S, _BEAT_S = 2.0, 0.5
_SEEDS, _FANOUT, _SWARM_S = 2, 2, 60.0  # the nodes that a gateway serves itself, and that each node serves

Result = TypeVar("Result")


class Service:
    """Adds itself to a front that has yet to start, and to its gateway."""

    def __init__(self, front: Front) -> None:
        self._front, self.gateway = front, front.gateway
        self._loop = asyncio.get_running_loop()
        # Apart, so that gathers can't crowd out the arrays that commands are waiting for.
        self._crew, self._inner = Crew(STREAMS_MAX), Crew(INNER_MAX)
        self._vault = Vault(self.gateway)
        self._members: object = None
        self._addresses: dict[str, str] = {}
        self._swarms: defaultdict[str, list[str]] = defaultdict(list)  # by digest: nodes, as they asked for it
        front.magics[wire.MAGIC] = partial(Caller, self._crew, self._admit)
        front.app.router.add_get(OBJECT + "/gather", TarRoute(self).handle, allow_head=False)
        self.gateway.commands.vouch = self._vault.vouch
        self.gateway.on_bulk = self._admit_inner

    def close(self) -> None:
        self._crew.close()
        self._inner.close()
        self._vault.close()

    def on_loop(self, work: Coroutine[Any, Any, Result]) -> Result:
        """From a thread."""
        try:
            return asyncio.run_coroutine_threadsafe(work, self._loop).result()
        except futures.CancelledError:
            raise Unavailable("the gateway is closing") from None

    def address_of(self, node: str) -> str:
        """A node's address outlasts its station, so that a gather does."""
        members = self.gateway.picture.members
        if members is not self._members:
            self._members = members
            self._addresses |= {member.node: member.bulk for member in members if member.bulk}
        if node not in self._addresses:
            raise Unavailable(f"this gateway has not heard from {node[:100]!r}")
        return self._addresses[node]

    def dial_node(self, address: str, request: wire.Read | wire.Ping) -> socket.socket:
        """Blocks."""
        with contextlib.ExitStack() as stack:
            try:
                stream = stack.enter_context(wire.dial(address, _DIAL_S))
                wire.greet(stream, self.gateway.cluster.secret, request)
            except OSError as error:
                raise Unavailable(f"its agent can't be reached: {error}") from error
            stack.pop_all()
        return stream

    def _admit(self, transport: asyncio.Transport, opening: wire.Opening) -> Work | wire.Message:
        caller, request = self._front.admit(transport, opening.key), opening.request
        match request:
            case wire.Pin():
                return lambda stream: self._answer(stream, pin.pin(self.gateway, caller, request), only_for_caller=True)
            case wire.Keep():
                return lambda stream: self._answer(stream, pin.keep(self.gateway, request))
            case wire.Ping():
                return wire.Ready()
            case wire.Read():
                return partial(self._read, self.address_of(request.node), request)
            case wire.Upload():
                if not caller.can_steer:
                    raise Unauthorized(f"the token of {caller.user} may watch, but not steer")
                return partial(self._upload, request)
        raise BadRequest(f"a client can't send a {type(request).__name__}")

    def _answer(self, stream: socket.socket, work: Coroutine[Any, Any, Any], only_for_caller: bool = False) -> None:
        """Ready comes at once and then twice a second, so that the caller can tell slow work from a frozen gateway."""
        result = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            wire.send(stream, wire.Ready())
            while not futures.wait([result], _BEAT_S).done:
                wire.send(stream, wire.Ready())
        except OSError:
            if only_for_caller:
                result.cancel()
            raise
        if not result.cancelled():
            wire.send(stream, result.result() or wire.Done())

    def _read(self, address: str, request: wire.Read, stream: socket.socket) -> None:
        wire.send(stream, wire.Ready())
        with self.dial_node(address, request) as source:
            give_way()
            moved = relay(source, stream)
        self._loop.call_soon_threadsafe(self.gateway.counters.update, {"gather_bytes": moved})

    def _upload(self, request: wire.Upload, stream: socket.socket) -> None:
        self._vault.receive(request.blob, stream, announce=True)
        self._answer(stream, self._vault.uploaded(request.blob))

    def _admit_inner(self, link: Link, data: bytes) -> None:
        try:
            work = self._inner_work(wire.decode_inner(data))
            if isinstance(work, wire.Message):
                return dismiss(link.transport, work)
            self._inner.take(link.transport, work)
        except SteeringError as error:
            dismiss(link.transport, error)
        except (*codec.DECODE_ERRORS, OSError):
            link.close()

    def _inner_work(self, request: wire.Fetch | wire.Replicate) -> Work | wire.Message:
        vault, blob = self._vault, request.blob
        if isinstance(request, wire.Replicate):
            return lambda stream: self._answer(stream, vault.hold(blob))
        if vault.has(blob):
            elsewhere = self._parent(blob.digest, request.node) if request.node else None
            return elsewhere or partial(vault.send, blob, request.offset)
        if not request.heal:
            return wire.Done()
        vault.heal(blob)
        raise Unavailable("this gateway lacks the array, and is asking the others for it")

    def _parent(self, digest: str, node: str) -> wire.Elsewhere | None:
        if digest not in self._swarms:
            self._loop.call_later(_SWARM_S, self._swarms.pop, digest)
        swarm = self._swarms[digest]
        if node in swarm:  # the same array again, and those who had it may have let it go
            swarm.clear()
        if len(swarm) < _SEEDS:
            self._inner.check_room()
        self.address_of(node)
        swarm.append(node)
        place = len(swarm) - 1 - _SEEDS
        return wire.Elsewhere(self.address_of(swarm[place // _FANOUT])) if place >= 0 else None
