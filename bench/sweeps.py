"""The ranks' times in Saltmarsh's stencil, which are most of the noise in step time, and lockstep's padding.

A step waits for the core whose stencils took longest, and which core that is, and by how much, is up to the host. That
**imbalance** is the same with and without steering, so it can be taken out of both. What steering does stays in: the
time for which a rank is kept off its core is not counted as its stencil's, and the mean core's CPU time, which shows
harm to the caches, is not taken out.
"""

from __future__ import annotations

import os
import pickle
import socket
import time
from collections import defaultdict
from typing import Any

import numpy as np


def spin(cpu_s: float) -> None:
    until = time.thread_time() + cpu_s
    while time.thread_time() < until:
        pass


class Sweeps:
    """Times this process's stencils. `pad_s` makes each take that much CPU time, so that no rank has any slack."""

    def __init__(self, pad_s: float) -> None:
        from saltmarsh import model, stencil

        self._counter: int | None = None
        self._own_s = 0.0  # the time on a core, even while the host kept that core back
        self._taken: list[tuple[float, float]] | None = None
        advance, run_stencil = stencil.advance, model.Model._run_stencil

        def timed_advance(*given: Any) -> None:
            began = self._clock()
            advance(*given)
            self._own_s += self._clock() - began

        def padded(model: Any) -> None:
            self._own_s = 0.0
            run_stencil(model)
            if pad_s > model.sweeping_s:
                began = self._clock()
                spin(pad_s - model.sweeping_s)
                self._own_s += self._clock() - began
            if self._taken is not None:
                self._taken.append((self._own_s, max(model.sweeping_s, pad_s)))

        stencil.advance, model.Model._run_stencil = timed_advance, padded

    def begin(self) -> None:
        self._counter = self._counter or os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._taken = []

    def end(self, comm: Any) -> list[float]:
        """On rank 0, the imbalance of each step since `begin`, in seconds. Collective."""
        core = socket.gethostname(), os.environ.get("LIVESTEER_NODE"), min(os.sched_getaffinity(0))
        gathered, self._taken = comm.gather(pickle.dumps((core, np.array(self._taken)))), None
        by_core: dict[Any, Any] = defaultdict(float)
        for core, taken in map(pickle.loads, gathered or ()):
            by_core[core] += taken
        if not by_core:
            return []
        own_s, cpu_s = np.transpose(list(by_core.values()))
        return (own_s.max(axis=1) - cpu_s.mean(axis=1)).tolist()

    def _clock(self) -> float:
        """The wall clock, less this thread's time in the kernel's run queue."""
        queued_ns = int(os.pread(self._counter, 96, 0).split()[1]) if self._counter else 0
        return time.perf_counter() - queued_ns / 1e9
