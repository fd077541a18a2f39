"""Clients' bulk connections on the public port: gathers, and uploads of large arrays."""

from __future__ import annotations

import asyncio
import resource
import socket
from collections.abc import Callable
from functools import partial

from livesteer.gateway import Caller, Gateway
from livesteer.model.errors import BadRequest, Overloaded, Unauthorized
from livesteer.wire import bulk
from livesteer.wire.bulk_port import OpeningReader, StreamThreads, Work, lower_priority
from livesteer.wire.splice import relay

STREAMS_MAX = 512
_FILES_PER_STREAM = 7  # the client, a pair of sockets behind TLS, the agent, and a pipe


class BulkFront:
    """`admit` gives the Caller for a connection's token, or raises."""

    def __init__(self, gateway: Gateway, admit: Callable[[asyncio.BaseTransport, str], Caller]) -> None:
        self._gateway, self._admit = gateway, admit
        self._loop = asyncio.get_running_loop()
        files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._streams_max = min(STREAMS_MAX, files_max // 2 // _FILES_PER_STREAM) if files_max > 0 else STREAMS_MAX
        self._threads = StreamThreads(self._streams_max)
        self._reads: dict[socket.socket, str] = {}  # the gather that each reads; threads add and remove their own

    def accept(self) -> asyncio.Protocol:
        return OpeningReader(self._threads, self._work)

    def close(self) -> None:
        self._threads.close()

    def _work(self, transport: asyncio.Transport, opening: bulk.Opening) -> Work | bulk.Message:
        caller, request = self._admit(transport, opening.key), opening.request
        gathers, answer = self._gateway.gathers, self._threads.answer
        match request:
            case bulk.Pin():
                return lambda stream: answer(stream, gathers.pin(caller, request), only_for_caller=True)
            case bulk.Keep():
                return lambda stream: answer(stream, gathers.keep(request))
            case bulk.Ping():
                return bulk.Ready()
            case bulk.Read():
                self._check_share(request.gather)
                return partial(self._read, gathers.address_of(request.node), request)
            case bulk.Upload():
                if not caller.can_steer:
                    raise Unauthorized(f"the token of {caller.user} may watch, but not steer")
                return partial(self._upload, request)
        raise BadRequest(f"a client can't send a {type(request).__name__}")

    def _check_share(self, gather: str) -> None:
        """Further streams leave room for other gathers' first, and all leave room for pins, renewals and uploads."""
        busy = len(self._threads.streams) / self._streams_max
        if busy >= 7 / 8 or (busy >= 1 / 2 and gather in list(self._reads.values())):
            raise Overloaded("this gateway carries as many gathers' streams as it can", 0.5)

    def _read(self, address: str, request: bulk.Read, stream: socket.socket) -> None:
        self._reads[stream] = request.gather
        try:
            bulk.send(stream, bulk.Ready())
            with self._gateway.gathers.dial_node(address, request) as source:
                lower_priority()
                moved = relay(source, stream)
        finally:
            del self._reads[stream]
        self._loop.call_soon_threadsafe(self._gateway.counters.update, {"gather_bytes": moved})

    def _upload(self, request: bulk.Upload, stream: socket.socket) -> None:
        self._gateway.blobs.receive(request.blob, stream, announce=True)
        self._threads.answer(stream, self._gateway.blobs.uploaded(request.blob))
