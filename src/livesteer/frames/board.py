"""The board: what a node's ranks and its agent tell each other at every boundary, for one attempt.

It holds a few words, a mark for each rank that shows how far it has come, the budget's table of cores, and a ring of
staged questions for each gateway. Batches of questions are numbered, and a ring holds them end to end, so a rank
takes each unbroken run that a boundary answers in one slice. It checks afterwards that the agent has not written over
that slice meanwhile. A batch that never came is marked. native/lane.c does both sides, and lane.h repeats the sizes of
a ring.
"""

from __future__ import annotations

import mmap
import os
import struct
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

from msgspec.structs import astuple

from livesteer._native import stage, staged
from livesteer.budget import cores
from livesteer.budget.allowance import KINDS, Allowance

RANKS_MAX = 1024  # on one node; any further ranks ring for themselves
QUESTIONS_BYTES = 512 << 10  # for each gateway
BATCHES = 1024

# Integer words. The agent says how many ranks have a place, and counts requests for a frame. A rank whose list of
# objects has changed writes a number that has never been there before.
PLACES, WANTED, CATALOGUE = range(3)
LISTENER = 3  # the agent's listener for late bells, if it wants them
CALLS = 4  # the agent counts the times that it has had something new for the ranks' accounts
WARY = 5  # the agent's: not 0 while boundaries are to wait for this node's batches
PASSED = 56  # the ranks': 1 more than the last step at which any has gone on. The agent's words avoid its cache line
ROOMY = 57  # the ranks': for `room.SharedLooks`
# Float words, all the agent's: the budget, and until when each of the budget's signals holds.
BUDGET, WATCHED_UNTIL, FOLLOWED_UNTIL, FRAMELESS_UNTIL, PRESSED_UNTIL = range(8, 13)
SHORT_UNTIL, HOGGED_UNTIL, FLOODED_UNTIL = range(13, 16)
PERSISTENT, PERSISTENT_UNTIL = 48, 49  # the agent's: an integer that names its persistent questions, and a float
# The ranks' state, with the shares of its allowance last. A checksum follows: any rank may write it until the agent has
# chosen one, and may be stopped or die halfway.
_STATE = struct.Struct(f"qddqq7dqdqq??q{len(KINDS)}d")
_CHECKSUM = struct.Struct("I")
_STATE_BYTES = slice(128, 128 + _STATE.size + _CHECKSUM.size)

_WORDS = 64
_FIRST, LAST, _RESERVED, _ENDS = range(4)  # the words of a ring
_ADMITTED_NS = _ENDS + BATCHES  # a running total of the work that its gateway has sent
_RING_WORDS = _ADMITTED_NS + 1


def numbered(budget: float | None, changes: int) -> float:
    """A budget as one word, which is greater for a later change, and 0 for none."""
    return 2 * changes + budget if budget else 0.0


def unnumbered(word: float) -> float:
    return round(word % 2, 9)


class LastBoundary(NamedTuple):
    """The last boundary that the ranks have shown. Frames from `regular_from` on are fresh, if that isn't 0."""

    step: int = -1
    time: float = 0.0
    step_s: float = 0.0
    regular_from: int = 0
    allowance: Allowance = Allowance()


class Board:
    """Either side may come first, and creates it. Raises OSError if shared memory is full."""

    def __init__(self, folder: Path, attempt: int, gateways: int) -> None:
        sizes = [8 * _WORDS, 8 * RANKS_MAX, 8 * RANKS_MAX, cores.BYTES]
        sizes += [8 * _RING_WORDS, QUESTIONS_BYTES] * gateways
        fd = os.open(folder / f"board-{attempt}", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            os.posix_fallocate(fd, 0, sum(sizes))
            self._memory = mmap.mmap(fd, sum(sizes))
        finally:
            os.close(fd)
        starts = [sum(sizes[:at]) for at in range(len(sizes))]
        parts = [memoryview(self._memory)[start : start + size] for start, size in zip(starts, sizes, strict=True)]
        self._state = LastBoundary()
        self._state_bytes = b""
        self.ints, self.floats = parts[0].cast("q"), parts[0].cast("d")
        self.voted, self.finished = parts[1].cast("q"), parts[2].cast("q")  # by place
        self.state_checksum = parts[0][_STATE_BYTES.stop - _CHECKSUM.size :][:8]
        self.cores = parts[3].cast("d")
        self.rings, self._starts = [it.cast("q") for it in parts[4::2]], starts[5::2]
        self.staging = memoryview(self._memory)[sum(sizes[: len(sizes) - 2 * gateways]) :]  # All of the rings.

    def write_state(self, step: int, time: float, step_s: float, regular_from: int, allowance: Allowance) -> None:
        period, budget, rate, shares, *rates = astuple(allowance)
        data = _STATE.pack(step, time, step_s, regular_from, period, budget, rate, *rates, *shares)
        self._memory[_STATE_BYTES] = data + _CHECKSUM.pack(crc32(data))

    def read_state(self) -> LastBoundary:
        """The last that this side has seen whole."""
        data = self._memory[_STATE_BYTES]
        if data != self._state_bytes and _CHECKSUM.pack(crc32(data[: _STATE.size])) == data[_STATE.size :]:
            step, time, step_s, regular_from, period, budget, rate, *rest = _STATE.unpack_from(data)
            allowance = Allowance(period, budget, rate, tuple(rest[-len(KINDS) :]), *rest[: -len(KINDS)])
            self._state = LastBoundary(step, time, step_s, regular_from, allowance)
            self._state_bytes = data
        return self._state

    def signal(self, word: int, now: float, seconds: float) -> None:
        """For the agent: make one of the budget's signals hold for so long. The ranks hear at once if it is new."""
        lapsed = self.floats[word] <= now
        self.floats[word] = now + seconds
        if lapsed:
            self.ints[CALLS] += 1

    def admitted_s(self) -> list[float]:
        return [ring[_ADMITTED_NS] / 1e9 for ring in self.rings]

    def staged(self) -> list[int]:
        """The number of each gateway's newest batch."""
        return [ring[LAST] for ring in self.rings]

    def stage(self, gateway: int, number: int, questions: bytes | memoryview, cost_s: float = 0.0) -> None:
        """For the agent. A batch that is out of date or too large is left out, and the ranks will say that it is."""
        stage(self.staging, gateway, number, questions, cost_s)

    def questions(self, gateway: int, first: int, last: int) -> tuple[int, int, bytes]:
        """The first and last of these batches that are here, after any gap, and their questions. (1, 0) if none is."""
        return staged(self.staging, gateway, first, last)
