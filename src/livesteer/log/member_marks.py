"""What a member learns from the marks in the run's folder; see marks.py. A folder that hangs tells it nothing."""

from __future__ import annotations

import asyncio
import logging
import os
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

from livesteer.log import marks
from livesteer.log.thread import DiskThread
from livesteer.model.cluster import Cluster

T = TypeVar("T")
FOLDER_S = 1.0
# Set to 1, this lets two members of three restart the log without the third. It is off because marks can lack an ack,
# which an old copy of a disk would then lose. Set it where no disk is ever restored. See journal/bug-620.
NO_DISK_RESTORED = "LIVESTEER_NO_DISK_RESTORED"
logger = logging.getLogger(__name__)


class SharedMarks:
    def __init__(self, folder: Path, cluster: Cluster) -> None:
        self._paths = marks.marks_in(folder, cluster)
        self._thread = DiskThread()

    async def read(self) -> list[marks.Mark] | None:
        return await self._try(lambda: list(marks.read_marks(self._paths).values()))

    async def leave_card(self, index: int) -> None:
        """Only once its wait is over. Until then, a new card would let restored marks overrule its own disk."""
        await self._try(lambda: marks.leave_card(self._card(index)))

    async def speak_for(self, members: Iterable[int]) -> bool:
        if os.environ.get(NO_DISK_RESTORED) != "1":
            return False
        return bool(await self._try(lambda: all(marks.has_card(self._card(index)) for index in members)))

    def _card(self, index: int) -> Path:
        return self._paths[index].with_suffix(".card")

    async def _try(self, work: Callable[[], T]) -> T | None:
        try:
            async with asyncio.timeout(FOLDER_S):
                return await self._thread.run(work)
        except OSError as error:
            logger.debug("cannot use the marks in %s: %r", self._paths[0].parent, error)
            return None
