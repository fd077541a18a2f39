"""Takes connections from the event loop and serves each in a thread, where a system call can move megabytes."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import socket
import threading
from collections.abc import Awaitable, Callable
from concurrent import futures
from typing import Any, cast

from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.wire import api, bulk, codec, link, secure

_BEAT_S = 0.5
_NICENESS = 10  # not the least priority, at which a busy machine would starve a thread that holds the GIL
logger = logging.getLogger(__name__)

Work = Callable[[socket.socket], None]  # blocks; a SteeringError that it raises is sent as a Failure
Serving = bulk.Message | Work | asyncio.Protocol  # an answer, work for a thread, or a protocol for the loop


class StreamThreads:
    """A bounded number of threads, each with one connection."""

    def __init__(self, threads_max: int) -> None:
        self.streams: set[socket.socket] = set()
        self._threads_max = threads_max
        self._joining: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()

    def take(self, transport: asyncio.Transport, work: Work) -> socket.socket:
        """Serve a transport's connection. Only the loop can use one that is TLS, so it then passes the bytes on."""
        self.check_room()
        transport.pause_reading()
        if transport.get_extra_info("sslcontext") is None:
            stream = socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno()))
            self.start(stream, work, transport.close)
        else:
            ours, stream = socket.socketpair()
            self._joining.add(task := self._loop.create_task(_join(transport, ours)))
            task.add_done_callback(self._joining.discard)
            self.start(stream, work)
        return stream

    def start(self, stream: socket.socket, work: Work, done: Callable[[], None] | None = None) -> None:
        self.check_room()
        stream.settimeout(bulk.IDLE_S)
        bulk.unpace(stream)
        self.streams.add(stream)
        threading.Thread(target=self._serve, args=(stream, work, done), name="bulk", daemon=True).start()

    def check_room(self) -> None:
        if len(self.streams) >= self._threads_max:
            raise Overloaded(f"{self._threads_max} bulk transfers are already under way here", 0.5)

    def answer(self, stream: socket.socket, work: Callable[[], Awaitable[Any]], only_for_caller: bool = False) -> None:
        """From a thread: do `work` on the loop, and send its result or Done.

        Ready goes at once and then twice a second, so that the caller can tell slow work from a frozen process.
        """
        result = asyncio.run_coroutine_threadsafe(_answer_of(work), self._loop)
        try:
            bulk.send(stream, bulk.Ready())
            while not futures.wait([result], _BEAT_S).done:
                bulk.send(stream, bulk.Ready())
        except OSError:
            if only_for_caller:
                result.cancel()
            raise
        if not result.cancelled():
            bulk.send(stream, result.result())

    def close(self) -> None:
        for stream in self.streams:
            bulk.interrupt(stream)

    def _serve(self, stream: socket.socket, work: Work, done: Callable[[], None] | None) -> None:
        try:
            try:
                work(stream)
            except SteeringError as error:
                bulk.send(stream, api.Failure.of(0, error))
        except OSError as error:
            logger.debug("a bulk connection ended: %r", error)
        except Exception:
            logger.exception("a bulk transfer failed")
        finally:
            with contextlib.suppress(RuntimeError):  # the loop has closed
                self._loop.call_soon_threadsafe(self._finish, stream, done)

    def _finish(self, stream: socket.socket, done: Callable[[], None] | None) -> None:
        self.streams.discard(stream)
        stream.close()
        if done:
            done()


async def _answer_of(work: Callable[[], Awaitable[Any]]) -> Any:
    """A refusal is an answer like any other, so that asyncio reports no error if the caller has gone."""
    try:
        return await work() or bulk.Done()
    except SteeringError as error:
        return api.Failure.of(0, error)


def lower_priority() -> None:
    """Let the event loop have the core before this thread. On Linux, niceness belongs to a thread."""
    os.nice(_NICENESS)


def answer_and_close(transport: asyncio.Transport, answer: bulk.Message | SteeringError) -> None:
    """An answer that needs no thread."""
    transport.write(link.frame(api.Failure.of(0, answer) if isinstance(answer, SteeringError) else answer))
    transport.close()


async def read_opening(stream: socket.socket) -> bulk.Opening:
    """From a non-blocking socket."""
    first = bytearray()
    while (opening := _opening(first)) is None:
        if not (data := await secure.when_ready(stream, lambda: stream.recv(1 << 16))):
            raise ConnectionError("the connection closed early")
        first += data
    return opening


def _opening(first: bytearray) -> bulk.Opening | None:
    """What a connection's first bytes ask for, or None if there are more to come."""
    if len(first) < 8:
        return None
    size = link.LENGTH.unpack_from(first, 4)[0]
    if first[:4] != bulk.MAGIC or size > bulk.REQUEST_BYTES_MAX:
        raise BadRequest(f"a bulk connection opens with a request of at most {bulk.REQUEST_BYTES_MAX} bytes")
    try:
        return bulk.decode_opening(bytes(first[8 : 8 + size])) if len(first) >= 8 + size else None
    except codec.DECODE_ERRORS as error:
        raise BadRequest(f"the request is malformed: {error}") from None


class OpeningReader(asyncio.Protocol):
    """Reads an Opening. `admit` checks its key on the loop, and answers, or says what is to serve the connection."""

    def __init__(self, threads: StreamThreads, admit: Callable[[asyncio.Transport, bulk.Opening], Serving]) -> None:
        self._threads, self._admit = threads, admit
        self._first = bytearray()
        self._stream: socket.socket | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._stream:
            bulk.interrupt(self._stream)

    def data_received(self, data: bytes) -> None:
        if self._stream or self._transport.is_closing():
            return
        self._first += data
        try:
            if (opening := _opening(self._first)) is None:
                return
            self._first.clear()
            work = self._admit(self._transport, opening)
            if isinstance(work, bulk.Message):
                return answer_and_close(self._transport, work)
            if isinstance(work, asyncio.Protocol):
                self._transport.set_protocol(work)
                return work.connection_made(self._transport)
            self._stream = self._threads.take(self._transport, work)
        except SteeringError as error:
            answer_and_close(self._transport, error)
        except OSError as error:
            answer_and_close(self._transport, Unavailable(f"the connection could not be served: {error}"))


async def _join(encrypted: asyncio.Transport, ours: socket.socket) -> None:
    """Pass bytes both ways between a TLS transport and the socket that leads to its thread."""
    loop = asyncio.get_running_loop()
    plain, _ = await loop.connect_accepted_socket(lambda: _Forwarder(encrypted, encrypted.close), ours)
    if encrypted.is_closing():
        return plain.abort()
    encrypted.set_protocol(_Forwarder(plain, plain.abort))
    encrypted.resume_reading()


class _Forwarder(asyncio.Protocol):
    def __init__(self, other: asyncio.Transport, end_other: Callable[[], None]) -> None:
        self._other, self._end_other = other, end_other

    def data_received(self, data: bytes) -> None:
        if not self._other.is_closing():
            self._other.write(data)

    def pause_writing(self) -> None:
        if not self._other.is_closing():
            self._other.pause_reading()

    def resume_writing(self) -> None:
        if not self._other.is_closing():
            self._other.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._end_other()
