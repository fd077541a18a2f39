"""The clock by which the library's calls are timed.

A thread that is stopped looks like one that blocks. But a call can block only in a collective, or in the solver's own
code. So this clock stands still for any other time in which the thread doesn't run.
With a device, or with other Python threads, any call can block, and all of that time counts.
"""

from __future__ import annotations

from math import inf
from types import SimpleNamespace
from typing import Protocol

from livesteer.budget import clock


class SolversCode(Protocol):
    # A running total of the wall time in the solver's functions and handlers. It is infinite if any call may block.
    solver_s: float


class CallClock:
    __slots__ = ("_cpu_s", "_held_s", "_lost_s", "_solver_s", "shares_python", "solver", "waited_s")

    def __init__(self) -> None:
        self.solver: SolversCode = SimpleNamespace(solver_s=0.0)
        self.shares_python = False
        self.waited_s = 0.0  # asleep in collectives, since the last reading
        self._held_s = self._cpu_s = self._solver_s = self._lost_s = 0.0

    def held_s(self) -> float:
        held_s, cpu_s, solver_s = clock.held_s(), clock.cpu_s(), self.solver.solver_s
        if solver_s < inf and not self.shares_python:
            lost_s = (held_s - self._held_s) - (cpu_s - self._cpu_s) - (solver_s - self._solver_s) - self.waited_s
            if lost_s > 0:
                self._lost_s += lost_s
        self._held_s, self._cpu_s, self._solver_s, self.waited_s = held_s, cpu_s, solver_s, 0.0
        return held_s - self._lost_s

    def cpu_s(self) -> float:
        """As of the last `held_s`."""
        return self._cpu_s
