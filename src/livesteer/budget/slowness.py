"""Finds how many seconds a rank's core needs for a second of the job's CPU time.

The rest goes to neighbours, to a virtual machine's host, and to the network's own work. Steering's CPU time is scaled
by this, so a stall costs steering its share, and no more if it happens to fall inside a call.

A rank knows for how long it has wanted its core. Where ranks take turns that is too little, since the core works on
for the others once this one is done. The kernel's counts of the core's idle and stolen time show the rest.
"""

from __future__ import annotations

from math import nan
from operator import sub
from typing import NamedTuple

from livesteer.budget import clock
from livesteer.budget.cores import AGENT, SOLVERS, row_of

_OVER_S = 8.0  # It is a mean over about so long.
_CROWDED_GAP_S = 3.0  # Idle time is counted in coarse ticks, and is slow to read.
_SLOWNESS_MAX = 4.0  # A core that is away for longer has been stopped.


class _Times(NamedTuple):
    passed_s: float = 0.0
    own_s: float = 0.0  # this rank's CPU time
    kept_off_s: float = 0.0  # for which it has wanted its core in vain
    # The rest are means over the cores that it may use.
    solvers_s: float = 0.0
    agent_s: float = 0.0
    idle_s: float = 0.0
    stolen_s: float = 0.0


class Slowness:
    def __init__(self) -> None:
        self._slowness = self._sharers = 1.0
        self._cpu_s = clock.cpu_s()  # as far as it has been added to the table
        self._seen: _Times | None = None  # the totals that `count` has last read
        self._recent = _Times()  # how they have grown, fading

    def cast(self, table: memoryview[float], core: int, sharers: float) -> None:
        """As this rank votes on a period. `table` is budget/cores.py's, and `sharers` ranks take turns on a core."""
        before_s, self._cpu_s, self._sharers = self._cpu_s, clock.cpu_s(), sharers
        table[row_of(core) + SOLVERS] += max(self._cpu_s - before_s, 0.0)

    def count(self, table: memoryview[float], core: int) -> float:
        """Once all have voted, and so added their time to the table. Returns the slowness."""
        now_s, before, sharers = clock.now_s(), self._seen, self._sharers
        if before and sharers > 1 and now_s < before.passed_s + _CROWDED_GAP_S:
            return self._slowness
        cores = clock.own_cores() if sharers > 1 else [core]
        totals = [sum([table[row_of(it) + word] for it in cores]) for word in (SOLVERS, AGENT)]
        totals += clock.unused_s(cores) if sharers > 1 else (nan, nan)
        self._seen = _Times(now_s, self._cpu_s, now_s - clock.held_s(), *[it / len(cores) for it in totals])
        new = _Times._make(map(sub, self._seen, before or self._seen))
        if new.own_s <= 0 or new.passed_s <= 0:
            return self._slowness
        if not (0 <= new.solvers_s < 2 * new.passed_s and 0 <= new.agent_s < new.passed_s):  # The rank has moved.
            new = new._replace(solvers_s=sharers * new.own_s, agent_s=0.0)
        if not (0 <= new.idle_s < 2 * new.passed_s and new.stolen_s >= 0):
            new = new._replace(idle_s=new.passed_s, stolen_s=0.0)
        most_s = _SLOWNESS_MAX * (sharers * new.own_s + new.agent_s)
        new = new._replace(kept_off_s=min(new.kept_off_s, most_s), stolen_s=min(new.stolen_s, most_s))
        kept = _OVER_S / (_OVER_S + new.passed_s)
        self._recent = _Times._make([kept * old + more for old, more in zip(self._recent, new, strict=True)])
        self._slowness = _slowness(self._recent, sharers)
        return self._slowness


def _slowness(times: _Times, sharers: float) -> float:
    wanted_s, job_s = times.own_s + times.kept_off_s, max(times.solvers_s, sharers * times.own_s) + times.agent_s
    # A host keeps a core back only while it is wanted. Others take as large a part of it then as at any time.
    left_s = times.solvers_s + times.agent_s + times.idle_s or times.passed_s
    stolen_s = max(min(times.stolen_s, times.passed_s - left_s), 0.0)
    by_idling = min((times.passed_s - stolen_s) / left_s, sharers * wanted_s / job_s) + stolen_s / job_s
    slowness = min(max(wanted_s / job_s, by_idling, 1.0), _SLOWNESS_MAX)
    # A rank that mostly sleeps waits for its core as it wakes, and for no longer if it then has more to do.
    return 1 + (slowness - 1) * min(2 * (wanted_s + stolen_s) / times.passed_s, 1.0)
