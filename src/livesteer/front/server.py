"""The public port. A connection's first four bytes say whether it is a native link, a bulk transfer or HTTP."""

from __future__ import annotations

import asyncio
import logging
import ssl
from pathlib import Path
from typing import cast

from aiohttp import web

from livesteer.front import http, routes
from livesteer.front.backup import BackupRoute
from livesteer.front.bulk import BulkFront
from livesteer.front.connections import Connection, Connections, Inner, Limits
from livesteer.front.console import ConsoleRoutes
from livesteer.front.conversation import Native
from livesteer.front.gis import GisRoutes
from livesteer.front.keys import GatewayKeys
from livesteer.front.tar import TarRoute
from livesteer.gateway import Caller, Gateway
from livesteer.model.cluster import split_address
from livesteer.wire import bulk, link, secure

IDLE_S = 75.0  # for an HTTP connection between requests

# aiohttp quotes a malformed request in its log, and the line that it quotes may hold a token.
_UNHEARD = logging.Logger("livesteer.front.aiohttp", logging.CRITICAL + 1)


class Front:
    """Serves the advertised `address`, bound to the host `listen` if that is given."""

    def __init__(
        self,
        gateway: Gateway,
        folder: str | Path,
        address: str,
        tls: ssl.SSLContext | None = None,
        limits: Limits | None = None,
        listen: str | None = None,
    ) -> None:
        self.gateway, self.folder, self.address, self.tls, self.listen = gateway, Path(folder), address, tls, listen
        self.limits = limits or Limits()
        self.connections = Connections(gateway, self.folder, self.limits, self._choose)
        self._bulk = BulkFront(gateway, self._admit_stream)
        app = routes.make_app()
        app.router.add_get(http.OBJECT + "/gather", TarRoute(gateway).handle, allow_head=False)
        app.router.add_get("/api/backup", BackupRoute(gateway, self.folder).handle, allow_head=False)
        GisRoutes(gateway).add_to(app)
        ConsoleRoutes(gateway).add_to(app)
        self._runner = web.AppRunner(
            app,
            access_log=None,
            logger=_UNHEARD,
            handler_cancellation=True,
            keepalive_timeout=IDLE_S,
            shutdown_timeout=0.5,
            auto_decompress=False,
            read_bufsize=16 << 10,
        )
        self._listener: secure.Listener | None = None

    async def start(self) -> None:
        await self._runner.setup()
        keys = GatewayKeys(
            self.folder, [split_address(self.address)[0]], self.tls, lambda: self.connections.keyring.authority
        )
        self.connections.keyring.authority = self.connections.keyring.authority or keys.authority  # reading may be slow
        self._listener = await secure.listen(keys, self.address, self.listen, lambda: Connection(self.connections))
        self.address, self._listener.counters = self._listener.address, self.connections.counters
        self.gateway.cluster.followers.append(self.connections.tell_of_moves)
        self.connections.tell_of_moves()
        self._sweep()

    async def close(self) -> None:
        if self._listener is not None:
            self._listener.close()
            self._listener = None
            self._sweeper.cancel()
            self._bulk.close()
            for connection in list(self.connections.open):
                connection.drop()
        await self._runner.cleanup()

    def _choose(self, connection: Connection, magic: bytes) -> Inner:
        if magic == link.MAGIC:
            return Native(connection).link
        if magic == bulk.MAGIC:
            return self._bulk.accept()
        assert self._runner.server is not None
        return self._runner.server()

    def _admit_stream(self, transport: asyncio.BaseTransport, token: str) -> Caller:
        connection = cast(Connection, transport)
        connection.consume(2 * bulk.REQUEST_BYTES_MAX)
        return self.connections.admit(connection, token)

    def _sweep(self) -> None:
        self._sweeper = asyncio.get_running_loop().call_later(self.limits.sweep_s, self._sweep)
        self.connections.sweep()
