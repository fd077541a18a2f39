"""Clients' bulk connections on the public port: gathers, and uploads of large arrays."""

from __future__ import annotations

import asyncio
import socket
from collections.abc import Callable
from functools import partial

from livesteer.gateway import Caller, Gateway
from livesteer.model.errors import BadRequest, Unauthorized
from livesteer.wire import bulk
from livesteer.wire.bulk_port import OpeningReader, StreamThreads, Work, lower_priority
from livesteer.wire.splice import relay

STREAMS_MAX = 512


class BulkFront:
    """`admit` gives the Caller for a connection's token, or raises."""

    def __init__(self, gateway: Gateway, admit: Callable[[asyncio.BaseTransport, str], Caller]) -> None:
        self._gateway, self._admit = gateway, admit
        self._loop = asyncio.get_running_loop()
        self._threads = StreamThreads(STREAMS_MAX)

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
                return partial(self._read, gathers.address_of(request.node), request)
            case bulk.Upload():
                if not caller.can_steer:
                    raise Unauthorized(f"the token of {caller.user} may watch, but not steer")
                return partial(self._upload, request)
        raise BadRequest(f"a client can't send a {type(request).__name__}")

    def _read(self, address: str, request: bulk.Read, stream: socket.socket) -> None:
        bulk.send(stream, bulk.Ready())
        with self._gateway.gathers.dial_node(address, request) as source:
            lower_priority()
            moved = relay(source, stream)
        self._loop.call_soon_threadsafe(self._gateway.counters.update, {"gather_bytes": moved})

    def _upload(self, request: bulk.Upload, stream: socket.socket) -> None:
        self._gateway.blobs.receive(request.blob, stream, announce=True)
        self._threads.answer(stream, self._gateway.blobs.uploaded(request.blob))
