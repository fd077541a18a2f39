"""How the public port proves itself. A connection's first byte says whether it is TLS."""

from __future__ import annotations

import socket
import ssl
from functools import cached_property
from pathlib import Path

from livesteer.front import tokens
from livesteer.wire import public, secure

_HANDSHAKE = b"\x16"


class GatewayKeys(secure.Keys):
    """`hosts` are the names that the gateway is known by. With a `given` certificate, only TLS is served."""

    def __init__(self, folder: Path, hosts: list[str], given: ssl.SSLContext | None) -> None:
        self._authority, self._given = tokens.authority(folder), given
        self._hosts = [*hosts, socket.gethostname(), "localhost", "127.0.0.1", "::1"]
        self.local_key = tokens.pin(self._authority).encode()

    async def server_tls(self, stream: socket.socket) -> ssl.SSLContext | None:
        if self._given or await secure.when_ready(stream, lambda: stream.recv(1, socket.MSG_PEEK)) == _HANDSHAKE:
            return self._context
        return None

    @cached_property
    def _context(self) -> ssl.SSLContext:
        from livesteer.wire.certificates import public_certificate, showing  # 30 ms, which most restarts can save

        pinned = showing(self._authority, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))

        def choose(tls: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> None:
            if name == public.PINNED_NAME:
                tls.context = pinned

        context = self._given or showing(
            public_certificate(self._authority, self._hosts), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        )
        context.sni_callback = choose
        return context
