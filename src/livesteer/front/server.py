"""The public port. A connection's first four bytes say whether it is a native link, a bulk transfer or HTTP."""

from __future__ import annotations

import asyncio
import logging
import ssl
from pathlib import Path
from typing import Any

from aiohttp import web

from livesteer.front import http
from livesteer.front.bulk import BulkFront
from livesteer.front.conversation import Native
from livesteer.front.doors import Door, Doors, Limits
from livesteer.front.tar import TarRoute
from livesteer.gateway import Caller, Gateway
from livesteer.model.cluster import split_address
from livesteer.model.errors import Unavailable
from livesteer.wire import api, bulk, link

BACKLOG = 2048
IDLE_S = 75.0  # for an HTTP connection between requests

# aiohttp quotes a malformed request in its log, and the line that it quotes may hold a token.
_UNHEARD = logging.Logger("livesteer.front.aiohttp", logging.CRITICAL + 1)


class Front:
    def __init__(
        self,
        gateway: Gateway,
        folder: str | Path,
        address: str,
        tls: ssl.SSLContext | None = None,
        limits: Limits | None = None,
    ) -> None:
        self.gateway, self.folder, self.address, self.tls = gateway, Path(folder), address, tls
        self.limits = limits or Limits()
        self.app = http.make_app(self)
        self.app.router.add_get(http.OBJECT + "/gather", TarRoute(gateway).handle, allow_head=False)
        self._runner = web.AppRunner(
            self.app,
            access_log=None,
            logger=_UNHEARD,
            handler_cancellation=True,
            keepalive_timeout=IDLE_S,
            shutdown_timeout=0.5,
            auto_decompress=False,
        )
        self._server: asyncio.Server | None = None

    async def start(self) -> None:
        loop = asyncio.get_running_loop()
        self.doors = Doors(self.folder, self.limits, self._choose)
        self._bulk = BulkFront(self.gateway, self.admit)
        await self._runner.setup()
        host, port = split_address(self.address)
        secure: dict[str, Any] = {"ssl": self.tls, "ssl_handshake_timeout": self.limits.login_s} if self.tls else {}
        self._server = await loop.create_server(lambda: Door(self.doors), host, port, backlog=BACKLOG, **secure)
        if port == 0:
            self.address = f"{self.address.rpartition(':')[0]}:{self._server.sockets[0].getsockname()[1]}"
        self._sweep()

    async def close(self) -> None:
        if self._server is not None:
            self._server.close()
            self._server = None
            self._sweeper.cancel()
            self._bulk.close()
            for door in list(self.doors.open.values()):
                door.drop()
        await self._runner.cleanup()

    def door(self, transport: asyncio.BaseTransport | None) -> Door:
        if transport not in self.doors.open:
            raise Unavailable("the connection has closed")
        return self.doors.open[transport]

    def admit(self, transport: asyncio.BaseTransport | None, token: str) -> Caller:
        """The Caller for a token, or Unauthorized. A connection that isn't admitted soon after opening is dropped."""
        return self.doors.admit(self.door(transport), token)

    def welcome(self, id: int, caller: Caller) -> api.Session:
        gateway = self.gateway
        return api.Session(id, gateway.cluster.run_id, caller.user, caller.can_steer, gateway.log.position, gateway.fit)

    def _choose(self, door: Door, magic: bytes) -> asyncio.Protocol | link.Link:
        if magic == link.MAGIC:
            return Native(self, door).link
        if magic == bulk.MAGIC:
            return self._bulk.accept()
        assert self._runner.server is not None
        return self._runner.server()

    def _sweep(self) -> None:
        self._sweeper = asyncio.get_running_loop().call_later(self.limits.sweep_s, self._sweep)
        self.doors.sweep()
