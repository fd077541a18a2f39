"""Sends bytes by reference: from socket to socket in a gateway, and from a rank's pages to a socket in an agent.

The kernel reads such pages later: the network card does, or on one machine the client itself. The rank could reuse the
buffer until then. So an agent must hear that the client has the bytes before it checks the buffer's generation.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import os
import select
import socket
import ssl
from itertools import takewhile

import numpy as np

from livesteer.wire import bulk

F_SETPIPE_SZ = 1031  # from linux/fcntl.h; a Python that was built against old headers lacks it
_PIPE_BYTES = 1 << 20
_FLAGS = os.SPLICE_F_MOVE | os.SPLICE_F_NONBLOCK
_vmsplice = ctypes.CDLL(None).vmsplice
_vmsplice.restype = ctypes.c_ssize_t
_vmsplice.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_ulong, ctypes.c_uint]


class Pipe:
    def __init__(self, bytes_max: int = _PIPE_BYTES) -> None:
        self._outlet, self.inlet = os.pipe()
        with contextlib.suppress(OSError):  # a user may have only so many large pipes
            fcntl.fcntl(self.inlet, F_SETPIPE_SZ, min(bytes_max, _PIPE_BYTES))

    def pass_on(self, source: socket.socket, sink: socket.socket) -> int:
        count = os.splice(source.fileno(), self.inlet, _PIPE_BYTES, flags=_FLAGS)
        self.drain(sink, count)
        return count

    def drain(self, sink: socket.socket, count: int) -> None:
        while count:
            try:
                count -= os.splice(self._outlet, sink.fileno(), count, flags=_FLAGS)
            except BlockingIOError:
                writable = select.poll()
                writable.register(sink, select.POLLOUT)
                if not writable.poll(bulk.IDLE_S * 1000):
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
        while ready := dict(readable.poll(bulk.IDLE_S * 1000)):
            if sink.fileno() in ready:
                if not (receipt := sink.recv(len(bulk.RECEIPT))):
                    break
                source.sendall(receipt)
            if source.fileno() in ready:
                if not (count := pipe.pass_on(source, sink)):
                    break
                moved += count
    return moved


def send_some(stream: socket.socket, buffers: list[memoryview]) -> int:
    """As `sendmsg`, which a TLS socket lacks. That writes a record at a time, so the cork keeps packets full."""
    if not isinstance(stream, ssl.SSLSocket):
        return stream.sendmsg(buffers)
    data = b"".join(buffers)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    stream.sendall(data)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
    return len(data)


class PageSender:
    """Stands in for a socket. It lends read-only buffers, as the ranks' are, and copies the agent's own."""

    def __init__(self, stream: socket.socket, slice_bytes: int) -> None:
        self._stream, self._pipe = stream, Pipe(slice_bytes)

    def __enter__(self) -> PageSender:
        return self

    def __exit__(self, *_: object) -> None:
        self._pipe.close()

    def sendmsg(self, buffers: list[memoryview]) -> int:
        alike = list(takewhile(lambda it: it.readonly == buffers[0].readonly, buffers))
        if not alike[0].readonly:
            return self._stream.sendmsg(alike, (), socket.MSG_MORE if len(alike) < len(buffers) else 0)
        spans = np.array([(_address(it), len(it)) for it in alike], np.uintp)
        count = _vmsplice(self._pipe.inlet, spans.ctypes.data, len(spans), os.SPLICE_F_NONBLOCK)
        if count < 0:  # some containers forbid the call
            return self._stream.sendmsg(buffers)
        self._pipe.drain(self._stream, count)
        return count


def _address(buffer: memoryview) -> int:
    return np.frombuffer(buffer, np.uint8).__array_interface__["data"][0]
