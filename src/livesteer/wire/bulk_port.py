"""Takes connections from the event loop and serves each in a thread, where a system call can move megabytes."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import socket
import threading
from collections.abc import Callable, Coroutine
from concurrent import futures
from typing import Any, cast

from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.wire import api, bulk, codec, link

OPENING_S = 10.0
_BEAT_S = 0.5
_NICENESS = 10  # not the least priority, at which a busy machine would starve a thread that holds the GIL
logger = logging.getLogger(__name__)

Work = Callable[[socket.socket], None]  # blocks; a SteeringError that it raises is sent as a Failure


class StreamThreads:
    """A bounded number of threads, each with one connection."""

    def __init__(self, threads_max: int) -> None:
        self.streams: set[socket.socket] = set()
        self._threads_max = threads_max
        self._loop = asyncio.get_running_loop()

    def take(self, transport: asyncio.Transport, work: Work, stream: socket.socket | None = None) -> socket.socket:
        """Serve a transport's connection, or `stream` if that leads to it. The loop must no longer use it."""
        if stream is None:
            self.check_room()
            transport.pause_reading()
            stream = socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno()))
            done = transport.close
        else:
            done = None
        stream.settimeout(bulk.IDLE_S)
        bulk.unpace(stream)
        self.streams.add(stream)
        threading.Thread(target=self._serve, args=(stream, work, done), name="bulk", daemon=True).start()
        return stream

    def check_room(self) -> None:
        if len(self.streams) >= self._threads_max:
            raise Overloaded(f"{self._threads_max} bulk transfers are already under way here", 0.5)

    def answer(self, stream: socket.socket, work: Coroutine[Any, Any, Any], only_for_caller: bool = False) -> None:
        """From a thread: do `work` on the loop, and send its result or Done.

        Ready goes at once and then twice a second, so that the caller can tell slow work from a frozen process.
        """
        result = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            bulk.send(stream, bulk.Ready())
            while not futures.wait([result], _BEAT_S).done:
                bulk.send(stream, bulk.Ready())
        except OSError:
            if only_for_caller:
                result.cancel()
            raise
        if not result.cancelled():
            bulk.send(stream, result.result() or bulk.Done())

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


def lower_priority() -> None:
    """Let the event loop have the core before this thread. On Linux, niceness belongs to a thread."""
    os.nice(_NICENESS)


def answer_and_close(transport: asyncio.Transport, answer: bulk.Message | SteeringError) -> None:
    """An answer that needs no thread."""
    transport.write(link.frame(api.Failure.of(0, answer) if isinstance(answer, SteeringError) else answer))
    transport.close()


class OpeningReader(asyncio.Protocol):
    """Reads an Opening. `admit` checks its key on the loop, and says what to do in a thread, or answers."""

    def __init__(
        self, threads: StreamThreads, admit: Callable[[asyncio.Transport, bulk.Opening], Work | bulk.Message]
    ) -> None:
        self._threads, self._admit = threads, admit
        self._first: bytearray | None = bytearray()
        self._stream: socket.socket | None = None
        self._plain: asyncio.Transport | None = None  # under TLS, the loop's end of a pair that leads to the thread

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(OPENING_S, self._transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        if self._stream:
            bulk.interrupt(self._stream)
        if self._plain:
            self._plain.abort()

    def data_received(self, data: bytes) -> None:
        if self._first is None:
            return self._plain.write(data) if self._plain else None
        first = self._first
        first += data
        if len(first) < 8:
            return
        size = link.LENGTH.unpack_from(first, 4)[0]
        if first[:4] != bulk.MAGIC or size > bulk.REQUEST_BYTES_MAX:
            return self._transport.abort()
        if len(first) >= 8 + size:
            self._first = None
            try:
                self._open(bytes(first[8 : 8 + size]))
            except SteeringError as error:
                answer_and_close(self._transport, error)
            except OSError as error:
                answer_and_close(self._transport, Unavailable(f"the connection could not be served: {error}"))

    def pause_writing(self) -> None:
        if self._plain and not self._plain.is_closing():
            self._plain.pause_reading()

    def resume_writing(self) -> None:
        if self._plain and not self._plain.is_closing():
            self._plain.resume_reading()

    def _open(self, data: bytes) -> None:
        try:
            opening = bulk.decode_opening(data)
        except codec.DECODE_ERRORS as error:
            raise BadRequest(f"the request is malformed: {error}") from None
        work = self._admit(self._transport, opening)
        if isinstance(work, bulk.Message):
            return answer_and_close(self._transport, work)
        self._timer.cancel()
        if self._transport.get_extra_info("sslcontext") is None:
            self._stream = self._threads.take(self._transport, work)
            return
        self._threads.check_room()
        ours, theirs = socket.socketpair()
        self._transport.pause_reading()
        self._stream = self._threads.take(self._transport, work, theirs)
        self._joining = asyncio.ensure_future(self._join(ours))

    async def _join(self, ours: socket.socket) -> None:
        loop, secure = asyncio.get_running_loop(), self._transport
        self._plain, _ = await loop.connect_accepted_socket(lambda: _Bridge(secure), ours)
        if secure.is_closing():
            self._plain.abort()
        else:
            secure.resume_reading()


class _Bridge(asyncio.Protocol):
    """Passes what a thread writes to a TLS transport, which only the loop can use."""

    def __init__(self, secure: Any) -> None:
        self._secure = secure

    def data_received(self, data: bytes) -> None:
        if not self._secure.is_closing():
            self._secure.write(data)

    def pause_writing(self) -> None:
        self._secure.pause_reading()

    def resume_writing(self) -> None:
        self._secure.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._secure.close()
