"""Notices a data folder that hangs, as NFS and Lustre may, even while nothing is being written to it."""

from __future__ import annotations

import asyncio
import os
from contextlib import suppress
from functools import partial
from pathlib import Path

from livesteer.log.store import HUNG_S
from livesteer.log.thread import DiskThread
from livesteer.wire.tasks import keep_running

_PROBE_S = 1.0


class DataDisk:
    """It keeps asking for the folder's free space, which no client's cache answers for long."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._thread = DiskThread()
        self._clock = asyncio.get_running_loop().time
        self._asked_at: float | None = None  # It is set while a probe has not returned.
        self._task = keep_running("probing the data folder", self._probe)

    @property
    def problem(self) -> str:
        if self._asked_at is None or (waited_s := self._clock() - self._asked_at) < HUNG_S:
            return ""
        return f"this gateway's data folder {self._folder} has not answered for {waited_s:.0f} s; check its file system"

    def close(self) -> None:
        self._task.cancel()

    async def _probe(self) -> None:
        while True:
            await asyncio.sleep(_PROBE_S)
            self._asked_at = self._clock()
            with suppress(OSError):  # Whoever uses the folder reports that.
                await self._thread.run(partial(os.statvfs, self._folder))
            self._asked_at = None
