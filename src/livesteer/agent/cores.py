"""Which cores the agent runs on, and whether one of them is really spare.

A core is spare only on evidence: no rank may run on it or on its SMT siblings, or else the ranks' busy threads are
fewer than their cores; and no CPU quota makes the two compete anyway. In doubt, cores are shared.

A step waits for the rank that lost the most time. So an agent with no core of its own takes a little from each rank in
turn, where the kernel would leave it on one. It only rules out the cores that it has just used, and among the rest the
kernel still prefers one that is idle. Nor does it take a core the moment that it wakes. The ranks ring just before they
exchange halos, when holding one of them up holds up all; a little later, one may well have time to spare.
"""

from __future__ import annotations

import contextlib
import ctypes
import math
import os
import threading
from collections.abc import Iterable, Sequence
from functools import cache
from pathlib import Path

import psutil

_VISIT_S = 1e-3  # after a move its caches are cold, so shorter visits cost more than they spread
_BUSY_SHARE = 0.1  # of the busiest thread's recent CPU time: a thread that has used more is busy too
_CPUS, _CGROUPS = Path("/sys/devices/system/cpu"), Path("/sys/fs/cgroup")
_current_core = ctypes.CDLL(None).sched_getcpu


class _Round(threading.local):
    visit_s = 0.0
    left: frozenset[int] = frozenset()


class Cores:
    def __init__(self) -> None:
        self.spare = False
        self.count = 1  # how many the agent spreads its time over, if none is spare
        self._own = frozenset(os.sched_getaffinity(0))
        self._round = _Round()
        self._threads_s: dict[int, float] = {}

    def survey(self, pids: Sequence[int]) -> list[frozenset[int]]:
        """Work out whether a core is left over for the agent. Returns the cores that each rank may run on."""
        affinities = [self._affinity(pid) for pid in pids]
        theirs, own = _physical(frozenset().union(*affinities)), _physical(self._own)
        quota = cpu_quota()
        if quota == math.inf and own - theirs:
            spare = True
        elif min(len(own | theirs), quota) < len(pids) + 1:
            spare = False
        else:
            busy = self._busy_threads(pids)
            spare = min(busy, len(theirs)) + 1 <= quota and (bool(own - theirs) or busy < len(theirs))
        if self.count > 1 and spare:
            self._move(self._own)
        with contextlib.suppress(OSError):  # a user has chosen a policy that can't be left
            os.sched_setscheduler(0, os.SCHED_OTHER if spare else os.SCHED_BATCH, os.sched_param(0))
        self.spare, self.count = spare, 1 if spare else len(self._own)
        return affinities

    def used(self, cpu_s: float) -> None:
        """Move the calling thread on, if it has taken enough from this core."""
        if self.count > 1:
            round_ = self._round
            round_.visit_s += cpu_s
            if round_.visit_s >= _VISIT_S:
                round_.visit_s, round_.left = 0.0, (round_.left or self._own) - {_current_core()}
                self._move(round_.left or self._own)

    def _affinity(self, pid: int) -> frozenset[int]:
        """Of all its threads, since OpenMP pins the first to one core."""
        try:
            return frozenset().union(*[os.sched_getaffinity(int(it)) for it in os.listdir(f"/proc/{pid}/task")])
        except OSError:
            return self._own

    def _busy_threads(self, pids: Sequence[int]) -> float:
        """How many of the ranks' threads have been at work since this was last called."""
        before, self._threads_s, busy = self._threads_s, {}, 0
        for pid in pids:
            try:
                totals = {it.id: it.user_time + it.system_time for it in psutil.Process(pid).threads()}
            except psutil.Error:
                return math.inf
            self._threads_s |= totals
            recent = [total_s - before.get(thread, 0.0) for thread, total_s in totals.items()]
            busy += max(sum([it > _BUSY_SHARE * max(recent) for it in recent]), 1)
        return busy

    @staticmethod
    def _move(cores: frozenset[int]) -> None:
        with contextlib.suppress(OSError):  # the job's cpuset has shrunk
            os.sched_setaffinity(0, cores)


def _physical(cores: Iterable[int]) -> set[str]:
    return set(map(_siblings, cores))


@cache
def _siblings(core: int) -> str:
    try:
        return (_CPUS / f"cpu{core}/topology/thread_siblings_list").read_text()
    except OSError:
        return str(core)


def cpu_quota() -> float:
    """The cores' worth of time that this process's control group, or one above it, allows."""
    quota = math.inf
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if "cpu" in controllers.split(",") else ("cpu.max",)
        group = Path(path.lstrip("/"))
        for folder in (group, *group.parents):
            with contextlib.suppress(OSError, ValueError):  # there is no such limit, or it is "max"
                allowed, period = " ".join([(_CGROUPS / controllers / folder / it).read_text() for it in names]).split()
                quota = min(quota, int(allowed) / int(period)) if int(allowed) > 0 else quota
    return quota
