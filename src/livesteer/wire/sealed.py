"""Large records (see `records`) on a socket that a thread uses, as both ends of a gather's stream do.

Python's TLS gives up the interpreter's lock for each 16 kB, so many threads that use it mostly pass the lock around.
"""

from __future__ import annotations

import os
import socket
import ssl
from collections import deque
from collections.abc import Iterable
from typing import Any

from livesteer.wire.records import KEY_BYTES, PLAIN_BYTES_MAX, Opener, Sealer


class SealedSocket(socket.socket):
    """Takes over a TLS socket whose ends have agreed on large records. Only the methods here may carry its bytes.

    On a socket that doesn't block, it raises as `recv` does until the dialler's keys have come.
    """

    def __init__(self, tls: ssl.SSLSocket) -> None:
        if tls.server_side:
            keys = tls.recv(2 * KEY_BYTES)
            if len(keys) < 2 * KEY_BYTES:
                raise ConnectionResetError("it sent no keys")
            theirs, ours = keys[:KEY_BYTES], keys[KEY_BYTES:]
        else:
            ours, theirs = os.urandom(KEY_BYTES), os.urandom(KEY_BYTES)
            tls.sendall(ours + theirs)
        timeout_s = tls.gettimeout()
        super().__init__(fileno=tls.detach())
        self.settimeout(timeout_s)
        self._sealer = Sealer(ours)
        self._opener = Opener(theirs)
        self._plain: deque[memoryview] = deque()

    def sendmsg(self, buffers: Iterable[Any]) -> int:  # type: ignore[override]
        """Sends all of them."""
        buffers = list(buffers)
        for lot in self._sealer.seal(buffers):
            sent = super().sendmsg(lot)
            for piece in lot:
                if sent < len(piece):
                    super().sendall(memoryview(piece)[max(sent, 0) :])
                sent -= len(piece)
        return sum(map(len, buffers))

    def sendall(self, data: Any) -> None:  # type: ignore[override]
        self.sendmsg([data])

    def send(self, data: Any) -> int:  # type: ignore[override]
        return self.sendmsg([data])

    def recv(self, size: int) -> bytes:  # type: ignore[override]
        return bytes(self._take(size))

    def recv_into(self, buffer: memoryview) -> int:  # type: ignore[override]
        plain = self._take(len(buffer))
        buffer[: len(plain)] = plain
        return len(plain)

    def _take(self, size: int) -> memoryview:
        while not self._plain:
            if not (data := super().recv(PLAIN_BYTES_MAX)):
                return memoryview(data)
            self._plain.extend(memoryview(plain) for plain in self._opener.open(data) if plain)
        plain = self._plain.popleft()
        if len(plain) > size:
            self._plain.appendleft(plain[size:])
        return plain[:size]
