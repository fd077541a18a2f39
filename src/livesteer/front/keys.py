"""How the public port proves itself. A connection's first byte says whether it is TLS."""

from __future__ import annotations

import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from livesteer.front import tokens
from livesteer.wire import public, secure
from livesteer.wire.tls import LARGE_RECORDS

_HANDSHAKE = b"\x16"


class GatewayKeys(secure.Keys):
    """`hosts` are the names that the gateway is known by. With a `given` certificate, only TLS is served.

    `newest` gives the folder's authority, which changes if `tokens/` is copied over a folder that had made its own.
    """

    def __init__(
        self,
        folder: Path,
        hosts: list[str],
        given: ssl.SSLContext | None,
        newest: Callable[[], bytes | None] = lambda: None,
    ) -> None:
        self._newest = newest
        self._context: ssl.SSLContext | None = None
        self.authority, self._given = tokens.authority(folder), given
        self._hosts = [*hosts, socket.gethostname(), "localhost", "127.0.0.1", "::1"]
        self.local_key = tokens.pin(self.authority).encode()

    async def server_tls(self, stream: socket.socket) -> ssl.SSLContext | None:
        if self._given or await secure.when_ready(stream, lambda: stream.recv(1, socket.MSG_PEEK)) == _HANDSHAKE:
            if (newest := self._newest() or self.authority) != self.authority:
                with suppress(ValueError, ssl.SSLError):  # it is still being copied
                    self._context, self.authority = self._context_of(newest), newest
            self._context = self._context or self._context_of(self.authority)
            return self._context
        return None

    def _context_of(self, authority: bytes) -> ssl.SSLContext:
        from livesteer.wire.certificates import public_certificate, showing  # 30 ms, which most restarts can save

        pinned = showing(authority, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
        pinned.set_alpn_protocols([LARGE_RECORDS])
        first_labels = {host.partition(".")[0].lower() for host in self._hosts}

        @lru_cache(maxsize=16)
        def serving(*hosts: str) -> ssl.SSLContext:
            return showing(public_certificate(authority, hosts), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))

        def choose(tls: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> None:
            if name == public.PINNED_NAME:
                tls.context = pinned
            elif name and not self._given and name not in self._hosts and name.split(".")[0].lower() in first_labels:
                tls.context = serving(name)  # this host, as it is known in the client's domain

        context = self._given or serving(*self._hosts)
        context.num_tickets = 0  # One would arrive among large records.
        context.sni_callback = choose
        return context
