"""A node's place on disk, for results that no gateway has stored yet, and for what its shared memory has no room for.

    runs/RUN_ID/waiting/NODE_FOLDER/    maps and large arrays, named as in shared memory, and records (agent/spool.py)

A rank that closes with no room to copy a lent array puts that here too, until its frames are gone.

A sound run never touches it, so a shared disk that hangs holds up no agent: a mark in shared memory says when to look.
"""

from __future__ import annotations

import errno
import os
import shutil
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from livesteer.frames.folder import LAST_PREFIX, last_copy
from livesteer.log.disk import sync_folder

FOLDER = "waiting"
FREE_BYTES_MIN = 512 << 20  # A gateway that shares the disk needs half of this, to store what waits here.
_MARK = "spilled"


class Spill:
    def __init__(self, memory: Path, run_folder: Path, run_id: str) -> None:
        self.memory, self.disk = memory, run_folder / "runs" / run_id / FOLDER / memory.name
        self._run_folder = run_folder

    @property
    def is_used(self) -> bool:
        return (self.memory / _MARK).exists()

    @property
    def folders(self) -> list[Path]:
        """Those that may hold maps."""
        return [self.memory, self.disk] if self.is_used else [self.memory]

    def mark(self) -> None:
        (self.memory / _MARK).touch()

    def tidy(self) -> None:
        """Leave the mark only if the disk holds anything. Writers mark afterwards, so no file is left without one."""
        for path in self.disk.glob(f"{LAST_PREFIX}*"):
            if not (self.memory / path.name).is_symlink():  # Its frame is gone.
                path.unlink(missing_ok=True)
        if self._is_empty():
            (self.memory / _MARK).unlink(missing_ok=True)
        if not self._is_empty():
            self.mark()

    def _is_empty(self) -> bool:
        return not any(files for _, _, files in os.walk(self.disk))

    def find(self, name: str) -> Path:
        """Of a large array. An empty file in shared memory stands for one on the disk."""
        return (self.memory if (self.memory / name).stat().st_size else self.disk) / name

    def prepare(self, name: str | Path, size: int) -> Path:
        """Where so many bytes may be written under this name. Raises OSError if they would fill the disk."""
        if shutil.disk_usage(self._run_folder).free < size + FREE_BYTES_MIN:
            raise OSError(errno.ENOSPC, f"the disk of {self._run_folder} is nearly full")
        path = self.disk / name
        for folder in reversed(path.parents[: len(path.parents) - len(self._run_folder.parts)]):
            with suppress(FileExistsError):
                folder.mkdir(0o700)
                sync_folder(folder.parent)
        return path

    def keep_last(self, attempt: int, rank: int, slot: int, data: memoryview) -> bool:
        """Save a lent array of a rank's last frames. False if there is no room here either."""
        link = last_copy(self.memory, attempt, rank, slot)
        try:
            link.symlink_to(self.disk / link.name)
            self.write(link.name, [data], data.nbytes)
        except OSError:
            return False
        return True

    def write(self, name: str | Path, pieces: Iterable[Any], size: int) -> None:
        """The file is whole and durable, or it is not there."""
        path = self.prepare(name, size)
        draft = path.with_name(f"draft-{path.name}")
        try:
            with draft.open("wb") as file:
                file.writelines(pieces)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)
        self.mark()
        sync_folder(path.parent)
