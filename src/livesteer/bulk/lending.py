"""Sends a rank's memory without copying it.

The kernel is handed references to the pages, so the bytes are read later: by the network card, or on one machine by
the client itself. The rank could reuse the buffer until then. So whoever lends must hear that the client has the bytes
before it checks the buffer's generation.
"""

from __future__ import annotations

import ctypes
import os
import socket
from itertools import takewhile

import numpy as np

from livesteer.bulk.pipe import Pipe

_vmsplice = ctypes.CDLL(None).vmsplice
_vmsplice.restype = ctypes.c_ssize_t
_vmsplice.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_ulong, ctypes.c_uint]


class Lender:
    """Stands in for a socket. It lends read-only buffers, as the ranks' are, and copies the agent's own."""

    def __init__(self, stream: socket.socket, slice_bytes: int) -> None:
        self._stream, self._pipe = stream, Pipe(slice_bytes)

    def __enter__(self) -> Lender:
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
