"""Which cores the agent runs on, and whether one of them is really spare.

A core is spare only on evidence: no busy thread of a rank may run on it or on its SMT siblings, or else those that may
leave one for each agent; and no CPU quota makes the two compete anyway. In doubt, cores are shared. Several nodes may
be on one machine, and then the ranks of them all count.
"""

from __future__ import annotations

import contextlib
import math
import os
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import chain
from pathlib import Path

import psutil

from livesteer.frames import life

_BUSY_SHARE = 0.1  # of the busiest thread's recent CPU time: a thread that has used more is busy too
_CPUS, _CGROUPS = Path("/sys/devices/system/cpu"), Path("/sys/fs/cgroup")


class Cores:
    def __init__(self) -> None:
        self.spare = False
        self.own = frozenset(os.sched_getaffinity(0))
        self._threads_s: dict[int, float] = {}

    def survey(self, pids: Sequence[int], neighbours: Sequence[Sequence[int]] = ()) -> list[frozenset[int]]:
        """Work out whether a core is left over for the agent. Returns the cores that each rank may run on.

        `neighbours` are the ranks of each other node on this machine.
        """
        before, self._threads_s, agents = self._threads_s, {}, 1 + len(neighbours)
        by_rank = [self._busy_threads(pid, before) for pid in chain(pids, *neighbours)]
        busy = Counter([_physical(cores) for threads in by_rank for cores in threads])
        is_left_over = any(_is_left_over(core, busy, agents) for core in _physical(self.own))
        self.spare = is_left_over and min(busy.total(), len(frozenset().union(*busy))) + agents <= cpu_quota()
        return [frozenset().union(*threads) for threads in by_rank[: len(pids)]]

    def _busy_threads(self, pid: int, before: dict[int, float]) -> list[frozenset[int]]:
        """The cores of each thread that has been at work lately. MPI has an idle one that may go anywhere."""
        try:
            totals = {it.id: it.user_time + it.system_time for it in psutil.Process(pid).threads()}
            self._threads_s |= totals
            recent = {thread: total_s - before.get(thread, 0.0) for thread, total_s in totals.items()}
            least_s = _BUSY_SHARE * max(recent.values())
            busy = [thread for thread, used_s in recent.items() if used_s > least_s] or [pid]
            return [frozenset(os.sched_getaffinity(thread)) for thread in busy]
        except (psutil.Error, OSError):
            return [self.own] * len(self.own)


def ranks_in(parent: Path, names: frozenset[str]) -> list[list[int]]:
    """The live ranks of each of these nodes' folders that has any. Of a thousand, this machine usually has none."""
    folders = []
    with contextlib.suppress(OSError):
        folders = [parent / name for name in names.intersection(os.listdir(parent))]
    nodes = [[pid for pid in map(_holder, folder.glob("rank-*")) if pid is not None] for folder in folders]
    return [pids for pids in nodes if pids]


def _holder(path: Path) -> int | None:
    try:
        with path.open("rb") as file:
            return life.holder(file.fileno())
    except OSError:
        return None


def _is_left_over(core: str, busy: Counter[frozenset[str]], agents: int) -> bool:
    """Whether the threads that may use this core have enough others. `busy` counts threads by their cores."""
    rivals = [cores for cores in busy if core in cores]
    reach = frozenset([core]).union(*rivals)
    return not rivals or sum([count for cores, count in busy.items() if cores & reach]) + agents <= len(reach)


def _physical(cores: Iterable[int]) -> frozenset[str]:
    return frozenset(map(_siblings, cores))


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
