"""Where a simulation's ranks announce themselves as they attach, so that its owner knows whom to signal."""

from __future__ import annotations

import os
import secrets
import socket
import struct
import threading
from collections.abc import Callable
from contextlib import suppress

import msgspec
import psutil

from livesteer.wire.launcher import Arrival

_CREDENTIALS = struct.Struct("iII")  # a peer's process, user and group
_LINE_BYTES_MAX = 1 << 16
_LINE_S = 10.0


class Arrivals:
    def __init__(self) -> None:
        self.name = f"livesteer-run-{secrets.token_hex(8)}"
        self._server = socket.create_server(f"\0{self.name}", family=socket.AF_UNIX, backlog=socket.SOMAXCONN)

    def serve(self, admit: Callable[[psutil.Process, Arrival], str]) -> None:
        """`admit` is called from a thread, and gives the refusal or an empty text."""
        threading.Thread(target=self._serve, args=(admit,), name="arriving ranks", daemon=True).start()

    def close(self) -> None:
        self._server.shutdown(socket.SHUT_RDWR)  # This wakes the thread.
        self._server.close()

    def _serve(self, admit: Callable[[psutil.Process, Arrival], str]) -> None:
        while self._server.fileno() >= 0:
            with suppress(OSError, psutil.Error, msgspec.DecodeError), self._server.accept()[0] as stream:
                peer = stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
                pid, user, _ = _CREDENTIALS.unpack(peer)
                if user != os.getuid():
                    continue
                stream.settimeout(_LINE_S)
                with stream.makefile("rb") as lines:
                    arrival = msgspec.json.decode(lines.readline(_LINE_BYTES_MAX), type=Arrival)
                stream.sendall(msgspec.json.encode(admit(psutil.Process(pid), arrival)) + b"\n")
