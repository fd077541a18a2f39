"""Serves a backup of the run, from which a client that has only a connection makes a branch."""

from __future__ import annotations

import asyncio
import tempfile
from pathlib import Path
from typing import Any

from aiohttp import web

from livesteer.front.http import caller_of
from livesteer.gateway import Gateway
from livesteer.model.errors import Unauthorized, Unavailable, UsageError

_CHUNK_BYTES = 1 << 20
_STORING_S = 30.0


class BackupRoute:
    def __init__(self, gateway: Gateway, folder: Path) -> None:
        self._gateway, self._folder, self._one_at_a_time = gateway, folder, asyncio.Lock()

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """Gives the file that `livesteer backup` writes, for a branch or a replay. It needs a steering token."""
        from livesteer.log.exporting import export_live  # Most gateways never need these, and all should start quickly.
        from livesteer.past.backups import add_past

        def in_thread(*args: Any) -> Any:
            return asyncio.to_thread(lambda: asyncio.run(add_past(*args)))

        gateway, caller = self._gateway, caller_of(request)
        if not caller.can_steer:
            raise Unauthorized(f"the token of {caller.user} may watch, but not copy the run")
        if gateway.recorder.broken:
            raise Unavailable(gateway.recorder.broken)
        with tempfile.TemporaryDirectory(prefix="livesteer-backup-", ignore_cleanup_errors=True) as scratch:
            path = Path(scratch) / "backup"
            async with self._one_at_a_time:
                await gateway.store_what_waits(_STORING_S)
                try:
                    await export_live(gateway.log, gateway.cluster, self._folder, gateway.folder, path, in_thread)
                except UsageError as error:
                    raise Unavailable(f"the gateway could not copy the run: {error}") from None
            response = web.StreamResponse(headers={"Content-Type": "application/vnd.sqlite3"})
            response.content_length = path.stat().st_size
            await response.prepare(request)
            with path.open("rb") as file:
                while chunk := await asyncio.to_thread(file.read, _CHUNK_BYTES):
                    await response.write(chunk)
            await response.write_eof()
        return response
