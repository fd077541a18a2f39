"""The board: what a node's ranks and its agent tell each other at every boundary, for one attempt.

It holds a few words, a mark for each rank that shows how far it has come, and a ring of staged questions for each
gateway. Batches of questions are numbered, and a ring holds an unbroken run of them end to end, so a rank takes all
that a boundary answers in one slice. It checks afterwards that the agent has not written over that slice meanwhile.
"""

from __future__ import annotations

import mmap
import os
import struct
from pathlib import Path
from typing import Any
from zlib import crc32

from livesteer.frames.fence import fence

RANKS_MAX = 1024  # on one node; any further ranks ring for themselves
QUESTIONS_BYTES = 512 << 10  # for each gateway
BATCHES = 1024

# Integer words. The agent says how many ranks have a place, and counts requests for a frame. A rank whose list of
# objects has changed writes a number that has never been there before.
PLACES, WANTED, CATALOGUE = range(3)
# Float words, all the agent's. Its CPU times are running totals, at the price that the step pays for them.
WATCHED_UNTIL, BUDGET, AGENT_S, AGENT_COMMANDS_S, AGENT_UPKEEP_S = range(3, 8)
# The ranks' state at their last ballot: the step, the time, the step's length, when the ballot was counted, and the
# serial from which all frames are fresh (or 0). Then come the fields of Funds, and the shares of the grant's KINDS.
# A checksum follows: any rank may write them until the agent has chosen one, and may be stopped or die halfway.
STATE, _CHECKSUM = struct.Struct("qdddqq9d5d"), struct.Struct("I")
_STATE_BYTES = slice(64, 64 + STATE.size + _CHECKSUM.size)
# More integer words of the agent's: its listener for late bells, if it wants them, and whether the ranks should answer.
LISTENER, HANDED_OVER = 32, 33
FOLLOWED_UNTIL, AGENT_LENT_S = 34, 35  # more of its float words; the second is the total of views beyond the savings
COSTS = 2  # running totals for each group of ranks that share cores

_WORDS = 64
_FIRST, LAST, _RESERVED, _ENDS = range(4)  # the words of a ring
_RING_WORDS = _ENDS + BATCHES


def numbered(budget: float | None, changes: int) -> float:
    """A budget as one word, which is greater for a later change, and 0 for none."""
    return 2 * changes + budget if budget else 0.0


class Board:
    """Either side may come first, and creates it. Raises OSError if shared memory is full."""

    def __init__(self, folder: Path, attempt: int, gateways: int) -> None:
        sizes = [8 * _WORDS, 8 * RANKS_MAX, 8 * RANKS_MAX, 8 * COSTS * RANKS_MAX]
        sizes += [8 * _RING_WORDS, QUESTIONS_BYTES] * gateways
        fd = os.open(folder / f"board-{attempt}", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            os.posix_fallocate(fd, 0, sum(sizes))
            self._memory = mmap.mmap(fd, sum(sizes))
        finally:
            os.close(fd)
        starts = [sum(sizes[:at]) for at in range(len(sizes))]
        parts = [memoryview(self._memory)[start : start + size] for start, size in zip(starts, sizes, strict=True)]
        self._state: tuple[Any, ...] = ()
        self.ints, self.floats = parts[0].cast("q"), parts[0].cast("d")
        self.voted, self.finished = parts[1].cast("q"), parts[2].cast("q")  # by place
        self.costs = parts[3].cast("d")
        self.rings, self._starts = [it.cast("q") for it in parts[4::2]], starts[5::2]

    def write_state(self, *state: float) -> None:
        data = STATE.pack(*state)
        self._memory[_STATE_BYTES] = data + _CHECKSUM.pack(crc32(data))

    def read_state(self) -> tuple[Any, ...]:
        """The last that this side has seen whole, or nothing."""
        data = self._memory[_STATE_BYTES]
        if _CHECKSUM.pack(crc32(data[: STATE.size])) == data[STATE.size :]:
            self._state = STATE.unpack_from(data)
        return self._state

    def staged(self) -> list[int]:
        """The number of each gateway's newest batch."""
        return [ring[LAST] for ring in self.rings]

    def stage(self, gateway: int, number: int, questions: bytes | memoryview) -> None:
        """For the agent. A batch that is out of date or too large is left out, and the ranks will say that it is."""
        ring, base, size = self.rings[gateway], self._starts[gateway], len(questions)
        if number <= ring[LAST] or size > QUESTIONS_BYTES:
            return
        start = ring[_RESERVED]
        if number != ring[LAST] + 1 or start != ring[_ENDS + (number - 1) % BATCHES]:
            ring[LAST] = 0
            fence()
            ring[_FIRST] = number
            fence()
            ring[_ENDS + (number - 1) % BATCHES] = start
        ring[_RESERVED] = start + size
        fence()
        at = start % QUESTIONS_BYTES
        fits = min(size, QUESTIONS_BYTES - at)
        self._memory[base + at : base + at + fits] = questions[:fits]
        self._memory[base : base + size - fits] = questions[fits:]
        ring[_ENDS + number % BATCHES] = start + size
        fence()
        ring[LAST] = number

    def questions(self, gateway: int, first: int, last: int) -> tuple[int, int, bytes]:
        """For a rank: the first and last of these batches that are here, and their questions. (1, 0) if none is."""
        ring, base = self.rings[gateway], self._starts[gateway]
        run = ring[_FIRST]
        fence()
        newest = ring[LAST]
        fence()
        first, last = first if first > run else run, last if last < newest else newest
        start = ring[_ENDS + (first - 1) % BATCHES]
        at, size = base + start % QUESTIONS_BYTES, ring[_ENDS + last % BATCHES] - start
        if first > last or not 0 <= size <= QUESTIONS_BYTES:
            return 1, 0, b""
        if at + size <= (end := base + QUESTIONS_BYTES):
            questions = self._memory[at : at + size]
        else:
            questions = self._memory[at:end] + self._memory[base : at + size - QUESTIONS_BYTES]
        fence()
        overwritten = ring[_RESERVED] - start > QUESTIONS_BYTES or ring[LAST] - first >= BATCHES - 2
        return (1, 0, b"") if overwritten or ring[_FIRST] != run else (first, last, questions)
