"""A rank's outbox: the answers that it has worked out at boundaries, until its agent has taken them.

The rank never writes over what has not been taken, and never waits. When there is no room it leaves the answers out,
and says so. The file grows with the largest boundary, and its pages are reserved before they are written.
"""

from __future__ import annotations

import mmap
import os
import struct
from pathlib import Path

from livesteer.frames.fence import fence

BYTES_MAX = 48 << 20
_LABELS, _FIRST_BYTES = 64, 64 << 10

# Integer words. The agent writes the first five: how many labels it has taken, and the rank's place on the board
# plus 1. If ranks outnumber their cores, it adds its group's place plus 1, and the group's cores and ranks.
# The rank says how many labels it has written, how long it has lately waited in each reduction, and where it runs.
TAKEN, PLACE, GROUP, CORES, SHARERS, WRITTEN, SLACK_US, CORE = range(8)
# The gateway; the batches that the boundary was to answer; those that this rank did; the step, time and index.
Label = tuple[int, int, int, int, int, int, float, int]
_LABEL = struct.Struct("6qdq2q")  # and then where the answers are
_HEAD_BYTES = 64 + _LABELS * _LABEL.size


class Outbox:
    """The rank creates it, which raises OSError if shared memory is full."""

    def __init__(self, folder: Path, attempt: int, rank: int, *, create: bool) -> None:
        self._path = folder / f"outbox-{attempt}-{rank}"
        self._file = open(self._path, "w+b" if create else "r+b", buffering=0)  # noqa: SIM115
        try:
            self._map(_FIRST_BYTES, allocate=create)
        except (OSError, ValueError):
            self._file.close()
            raise
        self.ints = self._memory[:64].cast("q")
        self._end = _HEAD_BYTES

    @property
    def has_room(self) -> bool:
        """False if the agent has stopped taking answers."""
        return self.ints[WRITTEN] - self.ints[TAKEN] < _LABELS

    def space(self) -> memoryview:
        """For the rank: where the next answers go. It may write them there itself, and give `put` their size."""
        if self.ints[TAKEN] == self.ints[WRITTEN]:
            self._end = _HEAD_BYTES
        fence()
        return self._memory[self._end :]

    def put(self, label: Label, answers: bytes | int) -> bool:
        """For the rank, if it `has_room`. False if these answers don't fit."""
        if isinstance(answers, bytes):
            self.space()
        ints, start = self.ints, self._end
        end = start + (len(answers) if isinstance(answers, bytes) else answers)
        if end > len(self._memory):
            try:
                if end > BYTES_MAX:
                    return False
                self._map(min(2 * end, BYTES_MAX), allocate=True)
            except OSError:
                return False
        if isinstance(answers, bytes):
            self._memory[start:end] = answers
        self._end = end
        _LABEL.pack_into(self._memory, 64 + ints[WRITTEN] % _LABELS * _LABEL.size, *label, start, end)
        fence()
        ints[WRITTEN] += 1
        return True

    def read(self) -> list[tuple[Label, memoryview]]:
        """For the agent: what it has not taken yet. That stays as it is until `take` is given its length."""
        found = []
        numbers = range(self.ints[TAKEN], self.ints[WRITTEN])
        fence()
        for number in numbers:
            words = _LABEL.unpack_from(self._memory, 64 + number % _LABELS * _LABEL.size)
            if words[-1] > len(self._memory):
                self._map(os.fstat(self._file.fileno()).st_size, allocate=False)
            found.append((words[:-2], self._memory[words[-2] : words[-1]]))
        return found

    def take(self, count: int) -> None:
        fence()
        self.ints[TAKEN] += count

    def close(self) -> None:
        self._file.close()

    def _map(self, size: int, allocate: bool) -> None:
        if allocate:
            os.posix_fallocate(self._file.fileno(), 0, size)
        self._memory = memoryview(mmap.mmap(self._file.fileno(), size))
