"""Keeps a gateway's marks up to date. They only guard the log, so a disk that refuses them or hangs stops no ack."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from livesteer.log.fence import Fence
from livesteer.log.marks import MarkFile
from livesteer.log.store import cancel
from livesteer.log.thread import DiskThread

PATIENCE_S = 0.25
SYNC_S = 1.0  # a killed gateway leaves its last mark; a power cut may take this much off

logger = logging.getLogger(__name__)


class Marker:
    """Each file has threads of its own, so one that hangs doesn't hold up the others."""

    def __init__(
        self,
        paths: Sequence[Path],
        place: str,
        data: str = "",
        host: int = 0,
        fence: Fence | None = None,
        lagging: Sequence[Path] = (),
    ) -> None:
        """The last path is in the folder of the `fence`. No ack waits for those that are `lagging`, by a second."""
        self._fence = fence
        self._keepers = [_Keeper(MarkFile(it, place, data, host), fence if it is paths[-1] else None) for it in paths]
        self._lagging = [_Keeper(MarkFile(it, place, data, host), None) for it in lagging]

    async def advance(self, position: int, link: bytes, head: int) -> None:
        """The record at `position`, whose tag is `link`, is durable. `head` commands are logged up to it.

        Raises Unavailable if they must not be acked, since the run has moved.
        """
        for keeper in self._keepers:
            await keeper.advance(position, link, head)
        for keeper in self._lagging:
            keeper.want(position, link, head)
        if self._fence:
            self._fence.check()

    async def close(self) -> None:
        await asyncio.gather(*(keeper.close() for keeper in (*self._keepers, *self._lagging)))


class _Keeper:
    def __init__(self, file: MarkFile, fence: Fence | None) -> None:
        self._file, self._fence = file, fence
        self._writer, self._syncer = DiskThread(), DiskThread()
        self._wanted = self._written = (0, b"", 0)
        self._hung = self._has_failed = False
        self._unsynced = asyncio.Event()
        self._tending = asyncio.create_task(self._tend())

    def want(self, position: int, link: bytes, head: int) -> None:
        if position > self._wanted[0]:
            self._wanted = position, link, head
            self._unsynced.set()

    async def advance(self, position: int, link: bytes, head: int) -> None:
        self.want(position, link, head)
        if self._written != self._wanted and not self._hung:
            self._hung = True  # until the thread says otherwise
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    await self._writer.run(self._write, hold=True)

    async def close(self) -> None:
        await cancel(self._tending)
        with suppress(TimeoutError):
            async with asyncio.timeout(SYNC_S):
                await self._writer.run(self._finish)
        self._writer.end()
        self._syncer.end()

    async def _tend(self) -> None:
        while True:
            await self._unsynced.wait()
            self._unsynced.clear()
            await self._syncer.run(partial(self._try, MarkFile.sync))
            await asyncio.sleep(SYNC_S)
            await self._writer.run(self._renew)
            if self._file.is_new:
                await self._syncer.run(partial(self._try, MarkFile.sync))

    def _write(self) -> None:
        wanted = self._wanted
        self._try(lambda file: file.write(*wanted))
        if self._fence:
            self._fence.look()
        self._written, self._hung = wanted, False

    def _renew(self) -> None:
        self._try(MarkFile.forget_if_replaced)
        self._write()

    def _finish(self) -> None:
        if self._wanted[0]:
            self._renew()
            self._try(MarkFile.sync)
        self._try(MarkFile.close)

    def _try(self, work: Callable[[MarkFile], None]) -> None:
        try:
            work(self._file)
        except OSError as error:
            if not self._has_failed:
                logger.warning("cannot keep %s, which would show a rollback of the log: %s", self._file.path, error)
            self._has_failed = True
