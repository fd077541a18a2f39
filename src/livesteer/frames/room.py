"""Keeps a node's copies in shared memory within the job's memory limit, and the machine's.

The kernel charges those pages to the job. At the limit it kills a process, usually a rank, and gives no error.
So copies leave a margin free: a tenth of the limit, or four times the size of the node's folder if that is less.
An upload or a snapshot leaves only a quarter of that tenth, or its own size if that is less.

All of a node's ranks allocate at the same boundary, and none may wait for a lock. So each first leaves a claim, an
empty file of the size that it wants, and then counts all the claims. Whoever looks last sees the others'.
"""

from __future__ import annotations

import errno
import math
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from zlib import crc32

from livesteer.model.memory import limits, membership

# Shares of the margin. Frames stop first, then are given up, and that leaves room for uploads and tracks' snapshots.
FOR_FRAMES, FOR_KEEPING, FOR_REQUESTS = 1.0, 0.5, 0.25
SMALL_BYTES = 256 << 10  # Headers and tables of up to this size are always allowed.
_CLAIM_S = 30.0  # An older claim is a dead process's, or is no longer wanted.


class NoRoom(OSError):
    def __init__(self) -> None:
        super().__init__(errno.ENOMEM, "the job is too near its memory limit")


class SharedLooks:
    """A look takes 250 microseconds with cold caches, and ranks in the same control groups would all find the same.

    So one that finds room says when, in a word of the node's: the time in milliseconds, and a hash of its groups.
    """

    _HASHES = 1 << 22

    def __init__(self, word: memoryview) -> None:
        self._word, self._own = word, crc32(membership()) % self._HASHES

    def roomy_at(self) -> float:
        """When this rank or one like it was the last to find room."""
        at_ms, theirs = divmod(self._word[0], self._HASHES)
        return at_ms / 1000 if at_ms and theirs == self._own else -math.inf

    def note_room(self, at: float) -> None:
        self._word[0] = int(1000 * at) * self._HASHES + self._own


def is_short(folder: Path, share: float, claimed: int = 0) -> bool:
    """Whether less than this share of the margin would be left, once all claims were met."""
    since = time.time() - _CLAIM_S
    claimed += sum([it.st_size for it in _statuses(folder, "claim-") if it.st_mtime > since])
    # The limits are read after the claims, so they include the pages of any claim that had gone by then.
    near = [left for left, limit in limits() if left - claimed < share * limit / 10]
    if not near:
        return False
    # The solver's own arrays may make the folder large, and must not hold a request up.
    held = 0 if share == FOR_REQUESTS else sum([512 * it.st_blocks for it in _statuses(folder, "")])
    return min(near) - claimed < share * 4 * (held + claimed)


def _statuses(folder: Path, prefix: str) -> Iterator[os.stat_result]:
    with suppress(FileNotFoundError):
        for name in os.listdir(folder):
            if name.startswith(prefix):
                with suppress(FileNotFoundError):
                    yield os.lstat(folder / name)


@contextmanager
def room_for(folder: Path, size: int, share: float) -> Iterator[None]:
    """Allocate so many bytes inside this. It raises NoRoom if the job can't spare them.

    A request's claim stays after a refusal, so that the ranks give up their frames before it is tried again.
    """
    if size <= SMALL_BYTES:
        yield
        return
    claim, unlisted = folder / f"claim-{threading.get_native_id()}", size
    with suppress(OSError), claim.open("wb") as file:  # The folder may have been removed.
        unlisted -= file.truncate(size)
    refused = is_short(folder, share, unlisted)
    try:
        if refused:
            raise NoRoom
        yield
    finally:
        if not (refused and share == FOR_REQUESTS):
            claim.unlink(missing_ok=True)
