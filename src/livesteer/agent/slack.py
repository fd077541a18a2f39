"""Where an agent with no core of its own runs.

All ranks but the slowest wait in the reduction, and mostly the same ones from step to step. That wait is their core's
slack, and what the agent takes within it delays nobody. So it runs on the core that has most slack left in this
step, and so takes a little from each in turn, since the step waits only for the core that is furthest overdrawn.
Where ranks share a core, its slack is that of the one that waits least. If even the busiest core often waits, chance
decides which one ends a step, and then an even spread costs least (journal/lean-agent.md).

A transfer wants far more than the slack, so its threads take the same from every core that has ranks.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable
from time import monotonic

_VISIT_S = 5e-4  # a move takes a fifth of this, so shorter visits cost more than they spread
_CHANCE = 2.0  # Where ranks share cores, a wait of up to so many times the least may be chance.


class Slack:
    """Any thread may use it. A race between two only misplaces a visit."""

    def __init__(self, cores: frozenset[int]) -> None:
        self._slack_s = self._left_s = dict.fromkeys(cores, 0.0)
        self._step_s = self._step_ends_at = 0.0
        self._turns = 0.0  # The visits that transfers have made to cores.

    def hear(self, waits: Iterable[tuple[int, float]], step_s: float, is_crowded: bool = False) -> None:
        """Each rank's core and usual wait. A core on which none was seen may have a thread of the slowest."""
        by_core = dict(sorted(waits, reverse=True))  # the least of a core's
        least_s = min(by_core.values(), default=0.0)
        chance_s = _CHANCE * least_s if is_crowded else 0.0
        self._slack_s = {core: max(by_core.get(core, least_s) - chance_s, 0.0) for core in self._slack_s}
        self._step_s = step_s

    def use(self, core: int, cpu_s: float) -> None:
        """Count the calling thread's time on this core, and move it on if that is due."""
        if (now := monotonic()) >= self._step_ends_at:
            self._step_ends_at = now + self._step_s
            self._left_s = dict(self._slack_s)
        left_s = self._left_s
        if core not in left_s:  # somebody else has moved it
            return
        left_s[core] = here_s = left_s[core] - cpu_s
        if here_s < (most_s := max(left_s.values())) - _VISIT_S:
            move([core for core, it in left_s.items() if it > most_s - _VISIT_S / 2])

    def count_among(self, cores: frozenset[int]) -> int:
        """Over how many of these `deal` spreads the work."""
        return len(cores & self._slack_s.keys()) or 1

    def deal(self, core: int, cpu_s: float, cores: frozenset[int], visit_s: float) -> None:
        """Count a transfer's time, and keep the calling thread on the core whose turn it is."""
        self._turns += min(cpu_s / max(visit_s, _VISIT_S / 2), 1.0)
        usable = sorted(cores & self._slack_s.keys())
        if usable and (due := usable[int(self._turns) % len(usable)]) != core:
            move([due])


def move(cores: Iterable[int]) -> None:
    with contextlib.suppress(OSError):  # the job's cpuset has shrunk
        os.sched_setaffinity(0, cores)
