"""Clients' bulk connections on the public port: gathers, and uploads of large arrays."""

from __future__ import annotations

import asyncio
import resource
import socket
from collections.abc import Callable
from functools import partial

from livesteer.front.pace import Pace
from livesteer.front.relay import Relay
from livesteer.gateway import Caller, Gateway
from livesteer.model.errors import BadRequest, Overloaded, Unauthorized
from livesteer.wire import bulk, secure
from livesteer.wire.bulk_port import OpeningReader, Serving, StreamThreads

STREAMS_MAX = 512
_FILES_PER_STREAM = 7  # the client and the agent, twice each if a thread has them, a pipe, and one to spare


class BulkFront:
    """`admit` gives the Caller for a connection's token, or raises."""

    def __init__(self, gateway: Gateway, admit: Callable[[asyncio.BaseTransport, str], Caller]) -> None:
        self._gateway, self._admit = gateway, admit
        files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._streams_max = min(STREAMS_MAX, files_max // 2 // _FILES_PER_STREAM) if files_max > 0 else STREAMS_MAX
        self._threads = StreamThreads(self._streams_max)
        self._relays: set[Relay] = set()
        self._pace = Pace(lambda: gateway.queries.is_crowded())

    def accept(self) -> asyncio.Protocol:
        return OpeningReader(self._threads, self._work)

    def close(self) -> None:
        self._threads.close()

    def _work(self, transport: asyncio.Transport, opening: bulk.Opening) -> Serving:
        caller, request = self._admit(transport, opening.key), opening.request
        gathers, answer = self._gateway.gathers, self._threads.answer
        match request:
            case bulk.Pin():
                return lambda stream: answer(stream, partial(gathers.pin, caller, request), only_for_caller=True)
            case bulk.Keep():
                return lambda stream: answer(stream, partial(gathers.keep, request))
            case bulk.Ping():
                return bulk.Ready()
            case bulk.Read():
                return self._relay(request)
            case bulk.Upload():
                if not caller.can_steer:
                    raise Unauthorized(f"the token of {caller.user} may watch, but not steer")
                return partial(self._upload, request)
        raise BadRequest(f"a client can't send a {type(request).__name__}")

    def _relay(self, request: bulk.Read) -> Relay:
        """Further streams leave room for other gathers' first, and all leave room for pins, renewals and uploads."""
        busy = len(self._relays) / self._streams_max
        if busy >= 7 / 8 or (busy >= 1 / 2 and any(it.request.gather == request.gather for it in self._relays)):
            raise Overloaded("this gateway carries as many gathers' streams as it can", 0.5)
        cluster = self._gateway.cluster
        dial = partial(secure.connect, secure.tree_keys(cluster), self._gateway.gathers.address_of(request.node))
        relay = Relay(request, len(cluster.nodes), dial, self._threads, self._ended, self._pace)
        self._relays.add(relay)
        return relay

    def _ended(self, relay: Relay, moved: int) -> None:
        self._relays.discard(relay)
        self._gateway.counters["gather_bytes"] += moved

    def _upload(self, request: bulk.Upload, stream: socket.socket) -> None:
        self._gateway.blobs.receive(request.blob, stream, announce=True)
        self._threads.answer(stream, partial(self._gateway.blobs.uploaded, request.blob))
