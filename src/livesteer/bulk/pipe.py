"""Moves bytes between sockets by reference, so that they never enter the process."""

from __future__ import annotations

import contextlib
import fcntl
import os
import select
import socket

from livesteer.bulk import wire

_PIPE_BYTES = 1 << 20
_FLAGS = os.SPLICE_F_MOVE | os.SPLICE_F_NONBLOCK


class Pipe:
    def __init__(self, bytes_max: int = _PIPE_BYTES) -> None:
        self._outlet, self.inlet = os.pipe()
        with contextlib.suppress(OSError):  # a user may have only so many large pipes
            fcntl.fcntl(self.inlet, fcntl.F_SETPIPE_SZ, min(bytes_max, _PIPE_BYTES))

    def drain(self, sink: socket.socket, count: int) -> None:
        while count:
            try:
                count -= os.splice(self._outlet, sink.fileno(), count, flags=_FLAGS)
            except BlockingIOError:
                writable = select.poll()
                writable.register(sink, select.POLLOUT)
                if not writable.poll(wire.IDLE_S * 1000):
                    raise TimeoutError("the reader takes nothing") from None

    def close(self) -> None:
        os.close(self._outlet)
        os.close(self.inlet)


def relay(source: socket.socket, sink: socket.socket) -> int:
    """Pass bytes down and receipts up until either end goes, holding a pipe's worth at most. Returns the bytes."""
    moved, readable = 0, select.poll()
    readable.register(source, select.POLLIN)
    readable.register(sink, select.POLLIN)
    with contextlib.closing(Pipe()) as pipe, contextlib.suppress(OSError):
        while ready := dict(readable.poll(wire.IDLE_S * 1000)):
            if sink.fileno() in ready:
                if not (receipt := sink.recv(len(wire.RECEIPT))):
                    break
                source.sendall(receipt)
            if source.fileno() in ready:
                if not (count := os.splice(source.fileno(), pipe.inlet, _PIPE_BYTES, flags=_FLAGS)):
                    break
                moved += count
                pipe.drain(sink, count)
    return moved
