"""A rank's outbox: the answers that it has worked out at boundaries, until its agent has taken them.

The rank never writes over what has not been taken, and never waits. When there is no room it leaves the answers out,
and says so. The file grows with the largest boundary, and its pages are reserved before they are written.
native/lane.c writes the answers and their labels. It first notes how many the agent had taken, since it may write over
those. So the agent can read the later ones again, and tell afterwards whether they were still whole.
"""

from __future__ import annotations

import mmap
import os
import struct
from pathlib import Path
from typing import Any

from livesteer.frames.fence import fence

BYTES_MAX = 48 << 20
_LABELS, _FIRST_BYTES = 64, 64 << 10

# Integer words. The agent writes the first four: how many labels it has taken, and the rank's place on the board
# plus 1. It adds how many cores the rank may run on, and how many of the node's ranks have just those.
# The rank says how many labels it has written, how long it has lately waited in each reduction, and where it runs.
TAKEN, PLACE, CORES, SHARERS, WRITTEN, SLACK_US, CORE = range(7)
SPARE = 7  # The agent sets it to 1 if it has a core of its own.
# The gateway; the batches that the boundary was to answer; those that this rank did; the step, time, index and ordinal.
Label = tuple[int, int, int, int, int, int, float, int, int]
_LABEL = struct.Struct("6qd4q")  # the last two say where the answers are
_HEAD_BYTES = 64 + _LABELS * _LABEL.size + 8  # The last word has the rank's note.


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
        self.ints = self.memory[:64].cast("q")
        self._spent = self.memory[_HEAD_BYTES - 8 : _HEAD_BYTES].cast("q")

    def grow(self, size: int) -> memoryview | None:
        """For the rank: the new `memory`, of at least this size. None if there can't be so much."""
        if size > BYTES_MAX:
            return None
        try:
            self._map(min(2 * size, BYTES_MAX), allocate=True)
        except OSError:
            return None
        return self.memory

    def read(self) -> list[tuple[Label, memoryview]]:
        """For the agent: what it has not taken yet. That stays as it is until `take` is given its length."""
        return self._read(range(self.ints[TAKEN], self.ints[WRITTEN]))

    def read_again(self, gateway: int) -> list[tuple[Label, memoryview]]:
        """For the agent: copies of what it has taken for that gateway, as far as the rank has not written over it."""
        numbers = range(self._spent[0], self.ints[TAKEN])
        found = zip(numbers, self._read(numbers), strict=True)
        copies = [(number, label, bytes(data)) for number, (label, data) in found if label[0] == gateway]
        fence()
        return [(label, memoryview(data)) for number, label, data in copies if number >= self._spent[0]]

    def done_until(self, gateway: int, last: int) -> int:
        """For the agent: no answer is still to come to that gateway's batches up to this one. It is `last` in doubt."""
        taken, written = self.ints[TAKEN], self.ints[WRITTEN]
        if written - self._spent[0] >= _LABELS:  # The outbox was full, so the rank has passed batches over.
            return last
        for label, _ in reversed(self._read(range(max(written - _LABELS, 0), taken))):
            if label[0] == gateway and label[1] > 0:
                return min(label[2], last)
        return last if written > _LABELS else 0

    def _read(self, numbers: range) -> list[tuple[Label, memoryview]]:
        found: list[Any] = []
        fence()
        for number in numbers:
            words = _LABEL.unpack_from(self.memory, 64 + number % _LABELS * _LABEL.size)
            if words[-1] > len(self.memory):
                self._map(os.fstat(self._file.fileno()).st_size, allocate=False)
            found.append((words[:-2], self.memory[words[-2] : words[-1]]))
        return found

    def last_answered(self) -> tuple[int, float]:
        """For the agent: the step and time of the newest label, even if that has been taken. The step is -1 if none."""
        written = self.ints[WRITTEN]
        fence()
        words = _LABEL.unpack_from(self.memory, 64 + (written - 1) % _LABELS * _LABEL.size)
        return (words[5], words[6]) if written else (-1, 0.0)

    def bytes_since(self, written: int) -> int:
        """For the rank: how much it has answered since `WRITTEN` was this."""
        numbers = range(written, self.ints[WRITTEN])[-_LABELS:]
        places = [_LABEL.unpack_from(self.memory, 64 + it % _LABELS * _LABEL.size)[-2:] for it in numbers]
        return sum([end - start for start, end in places])

    def take(self, count: int) -> None:
        fence()
        self.ints[TAKEN] += count

    def close(self) -> None:
        self._file.close()

    def _map(self, size: int, allocate: bool) -> None:
        if allocate:
            os.posix_fallocate(self._file.fileno(), 0, size)
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE * allocate  # One call maps the pages, and not a fault for each.
        self.memory = memoryview(mmap.mmap(self._file.fileno(), size, flags))
