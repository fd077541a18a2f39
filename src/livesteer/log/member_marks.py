"""What a member keeps in the run's folder, and learns from it. A folder that hangs tells it nothing.

A disk can't show that it is not an old copy. So a member that has stopped its own etcd leaves a *seal* there: a
checksum of its journal. It breaks the seal before it takes any further part. A disk that matches its seal has all that
it ever voted for, provided the folder doesn't go back with it. So a seal counts only in a folder that two members
share. It holds its own inode's number, and so a copy of the folder has no valid one.
"""

from __future__ import annotations

import asyncio
import logging
import os
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from livesteer.log import marks
from livesteer.log.disk import sync_folder
from livesteer.log.thread import DiskThread
from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable

T = TypeVar("T")
FOLDER_S = 1.0
logger = logging.getLogger(__name__)


def seal_of(data: Path) -> str:
    """Of a data folder whose etcd has ended."""
    journal = max(data.glob("member/wal/*.wal"), default=data)
    return f"{data.name}/{journal.name}/{zlib.crc32(journal.read_bytes())}"


class SharedMarks:
    def __init__(self, folder: Path, cluster: Cluster) -> None:
        self._paths = marks.marks_in(folder, cluster)
        self._thread = DiskThread()

    async def read(self) -> list[marks.Mark] | None:
        return await self._try(lambda: list(marks.read_marks(self._paths).values()))

    async def leave_seal(self, index: int, seal: str) -> None:
        def write() -> None:
            with open(self._seal(index), "w") as file:
                file.write(f"{os.fstat(file.fileno()).st_ino} {seal}")

        await self._try(write)

    async def seal(self, index: int) -> str | None:
        def read() -> str | None:
            inode, _, seal = self._seal(index).read_text(errors="replace").partition(" ")
            return seal if inode == str(self._seal(index).stat().st_ino) else None

        return await self._try(read)

    async def break_seal(self, index: int) -> None:
        def remove() -> bool:
            with suppress(FileNotFoundError):
                self._seal(index).unlink(missing_ok=True)
                sync_folder(self._seal(index).parent)
            return True

        if not await self._try(remove):
            raise Unavailable(f"it cannot remove {self._seal(index)}")

    def _seal(self, index: int) -> Path:
        return Path(f"{self._paths[index]}.seal")

    async def _try(self, work: Callable[[], T]) -> T | None:
        try:
            async with asyncio.timeout(FOLDER_S):
                return await self._thread.run(work)
        except OSError as error:
            logger.debug("cannot use the marks in %s: %r", self._paths[0].parent, error)
            return None
