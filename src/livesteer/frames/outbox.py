"""A rank's outbox: the answers that it has worked out at boundaries, until its agent has taken them.

The rank never writes over what has not been taken, and never waits. When there is no room it leaves the answers out,
and says so. The file grows with the largest boundary, and its pages are reserved before they are written.
"""

from __future__ import annotations

import mmap
import os
from pathlib import Path
from typing import Any

from livesteer.frames.fence import fence

BYTES_MAX = 48 << 20
_LABELS, _FIRST_BYTES = 64, 64 << 10

# Integer words. The agent writes the first four: how many labels it has taken, and the rank's place on the board
# plus 1. It adds how many cores the rank may run on, and how many of the node's ranks have just those.
# The rank says how many labels it has written, how long it has lately waited in each reduction, and where it runs.
TAKEN, PLACE, CORES, SHARERS, WRITTEN, SLACK_US, CORE = range(7)
# The gateway; the batches that the boundary was to answer; those that this rank did; the step, time, index and ordinal.
Label = tuple[int, int, int, int, int, int, float, int, int]
_LABEL_WORDS, _TIME = 11, 6  # the last two say where the answers are
_HEAD_BYTES = 64 + 8 * _LABELS * _LABEL_WORDS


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
        self.ints, floats = self._memory[:64].cast("q"), self._memory[64:_HEAD_BYTES].cast("d")
        words = self._memory[64:_HEAD_BYTES].cast("q")
        self._labels = [words[at : at + _LABEL_WORDS] for at in range(0, len(words), _LABEL_WORDS)]
        self._times = floats[_TIME::_LABEL_WORDS]
        self._end = _HEAD_BYTES

    def space(self) -> memoryview | None:
        """For the rank: where the next answers go. It may write them there itself, and give `put` their size.

        None if the agent has stopped taking answers.
        """
        untaken = self.ints[WRITTEN] - self.ints[TAKEN]
        fence()
        if not untaken:
            self._end = _HEAD_BYTES
            return self._body
        return self._memory[self._end :] if untaken < _LABELS else None

    def put(self, label: Label, answers: bytes | int) -> bool:
        """For the rank, after it has found `space`. False if these answers don't fit."""
        size = answers if type(answers) is int else self._copy_in(answers)  # type: ignore[arg-type]
        if size is None:
            return False
        written = self.ints[WRITTEN]
        row = self._labels[at := written % _LABELS]
        row[0], row[1], row[2], row[3], row[4], row[5], self._times[at], row[7], row[8] = label
        row[9] = self._end
        row[10] = self._end = self._end + size
        fence()
        self.ints[WRITTEN] = written + 1
        return True

    def read(self) -> list[tuple[Label, memoryview]]:
        """For the agent: what it has not taken yet. That stays as it is until `take` is given its length."""
        found: list[Any] = []
        numbers = range(self.ints[TAKEN], self.ints[WRITTEN])
        fence()
        for number in numbers:
            words: Any = self._labels[number % _LABELS].tolist()
            words[_TIME] = self._times[number % _LABELS]
            if words[-1] > len(self._memory):
                self._map(os.fstat(self._file.fileno()).st_size, allocate=False)
            found.append((tuple(words[:-2]), self._memory[words[-2] : words[-1]]))
        return found

    def take(self, count: int) -> None:
        fence()
        self.ints[TAKEN] += count

    def close(self) -> None:
        self._file.close()

    def _copy_in(self, answers: bytes) -> int | None:
        end = self._end + len(answers)
        if end > BYTES_MAX:
            return None
        if end > len(self._memory):
            try:
                self._map(min(2 * end, BYTES_MAX), allocate=True)
            except OSError:
                return None
        self._memory[self._end : end] = answers
        return len(answers)

    def _map(self, size: int, allocate: bool) -> None:
        if allocate:
            os.posix_fallocate(self._file.fileno(), 0, size)
        self._memory = memoryview(mmap.mmap(self._file.fileno(), size))
        self._body = self._memory[_HEAD_BYTES:]
