"""Which cores the agent runs on.

A step waits for the rank that lost the most time. So an agent with no core of its own takes a little from each rank in
turn, where the kernel would leave it on one. It only rules out the cores that it has just used, and among the rest the
kernel still prefers one that is idle.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import threading

from livesteer.frames import control
from livesteer.frames.reader import RankReader

_VISIT_S = 1e-3  # after a move its caches are cold, so shorter visits cost more than they spread
_current_core = ctypes.CDLL(None).sched_getcpu


class _Round(threading.local):
    visit_s = 0.0
    left: frozenset[int] = frozenset()


class Cores:
    def __init__(self) -> None:
        self.spare = True
        self.of_ranks = 1  # how many they have between them
        self.roved = 1  # how many the agent spreads its time over
        self._own = frozenset(os.sched_getaffinity(0))
        self._round = _Round()

    def survey(self, readers: list[RankReader]) -> None:
        """Work out whether a core is left over for the agent."""
        theirs: set[int] = set()
        for reader in readers:
            try:
                theirs |= os.sched_getaffinity(reader.ints[control.PID])
            except OSError:
                theirs |= self._own
        if self.roved > 1:
            self._move(self._own)
        self.of_ranks = len(theirs)
        self.spare = bool(self._own - theirs) or len(theirs) > len(readers)
        self.roved = 1 if self.spare else len(self._own)

    def used(self, cpu_s: float, busy: bool = True) -> bool:
        """Move the calling thread on, if it has taken enough from this core. True if so.

        Unless it is `busy`, its next work may well fall in another step, and a move would spread nothing.
        """
        if self.roved > 1:
            round_ = self._round
            round_.visit_s += cpu_s
            if busy and round_.visit_s >= _VISIT_S:
                round_.visit_s, round_.left = 0.0, (round_.left or self._own) - {_current_core()}
                self._move(round_.left or self._own)
                return True
        return False

    @staticmethod
    def _move(cores: frozenset[int]) -> None:
        with contextlib.suppress(OSError):  # the job's cpuset has shrunk
            os.sched_setaffinity(0, cores)
