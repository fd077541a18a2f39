"""Passes an entry's large arrays to ranks whose agent has not brought them, since all later commands wait for that.

It is part of the ballot's relay. Once some rank has lacked the entry for a second, its holder broadcasts a slice at
each relay, so that no step is held up for long. A node's ranks write the slices to one file, and so share its memory.
Each writes all of the bytes and maps the file by its own descriptor, so none relies on another, and no name is left.

Whether a collective is called depends only on what all ranks know alike, or on the result of an earlier one.
"""

from __future__ import annotations

import mmap
import os
from collections.abc import Sequence
from contextlib import suppress
from io import FileIO
from itertools import accumulate
from pathlib import Path

import numpy as np

from livesteer.frames.room import FOR_REQUESTS, room_for
from livesteer.model.entries import Blob
from livesteer.rank.collectives.comm import Communicator
from livesteer.tracks.spill import Spill

_NAME = "blob-relayed"
_AGENTS_S = 1.0  # Agents have this long to catch up with the first.
_BYTES_PER_S = 16 << 20  # Copying so many takes a rank about a fiftieth of its time.
_SLICE_BYTES_MIN, _SLICE_BYTES_MAX = 256 << 10, 8 << 20


class ArrayRelay:
    def __init__(self, spill: Spill | None, comm: Communicator) -> None:
        self._spill, self._comm = spill, comm
        self._file: FileIO | None = None  # Only a rank that lacks the arrays has one.
        # The rest is the same on all ranks.
        self._blobs: list[Blob] = []
        self._starts: list[int] = []  # of each in the file, and then its end
        self._lacking_s = 0.0
        self._is_passing = False
        self._place = self._offset = 0  # The next slice is of this array, from this byte.

    def pass_on(
        self, blobs: list[Blob], own: Sequence[np.ndarray], holder: int, since_s: float, apart_s: float
    ) -> bool:
        """Collective. True if a slice has been passed. `own` has the arrays, if this rank holds them.

        The last relay was `since_s` ago, and ballots are `apart_s` apart.
        """
        if blobs != self._blobs:
            self._forget()
            pages = [-(-it.nbytes // mmap.PAGESIZE) for it in blobs]
            self._blobs, self._starts = blobs, [mmap.PAGESIZE * it for it in accumulate(pages, initial=0)]
        self._lacking_s += since_s
        if self._place == len(blobs) or self._lacking_s < _AGENTS_S:
            return False
        self._is_passing = self._is_passing or self._prepare(bool(own), holder)
        if self._is_passing:
            self._pass_slice(own, holder, min(max(int(_BYTES_PER_S * apart_s), _SLICE_BYTES_MIN), _SLICE_BYTES_MAX))
        return self._is_passing

    def mapped(self, blobs: list[Blob]) -> list[np.ndarray]:
        """The arrays, if they have all come. They copy on write."""
        if not self._file or blobs != self._blobs or self._place < len(blobs):
            return []
        return [
            np.memmap(self._file, np.uint8, "c", at, it.nbytes) for it, at in zip(blobs, self._starts, strict=False)
        ]

    def note_applied(self, blobs: list[Blob]) -> None:
        """Call it on all ranks alike."""
        if blobs == self._blobs:
            self._forget()

    def _forget(self) -> None:
        self._close()
        self._blobs, self._lacking_s, self._is_passing = [], 0.0, False
        self._place = self._offset = 0

    def _prepare(self, holds: bool, holder: int) -> bool:
        """Collective. True if the holder has the arrays, and every rank that lacks them has room for them."""
        spill, size, paths = self._spill, self._starts[-1], list[Path]()
        if not holds and spill and self._comm.rank != holder:
            with suppress(OSError), room_for(spill.memory, size, FOR_REQUESTS):
                self._allocate(spill.memory / _NAME, paths)
            if not self._file:
                with suppress(OSError):
                    self._allocate(spill.prepare(_NAME, size), paths)
        self._comm.minimum(is_ready := np.array([float(holds or bool(self._file))]))
        for path in paths:
            with suppress(OSError):
                path.unlink()
        if not is_ready[0]:
            self._close()
        return bool(is_ready[0])

    def _allocate(self, path: Path, made: list[Path]) -> None:
        made.append(path)
        self._file = FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+")
        try:
            os.posix_fallocate(self._file.fileno(), 0, self._starts[-1])
        except OSError:
            self._close()
            raise

    def _pass_slice(self, own: Sequence[np.ndarray], holder: int, size: int) -> None:
        place, offset = self._place, self._offset
        sent = own[place][offset : offset + size].tobytes() if own and self._comm.rank == holder else b""
        if not (data := self._comm.broadcast(sent, holder)):  # A new holder has none.
            return self._forget()
        if self._file:
            written = 0
            with suppress(OSError):
                written = os.pwrite(self._file.fileno(), data, self._starts[place] + offset)
            if written < len(data):
                self._close()
        self._offset += len(data)
        if self._offset == self._blobs[place].nbytes:
            self._place, self._offset = place + 1, 0

    def _close(self) -> None:
        if self._file:
            self._file.close()
        self._file = None
