"""Every clock that the budget reads. Callers look each one up here, so that a simulator can replace it."""

import os
import threading
from collections.abc import Collection
from math import nan
from time import monotonic, thread_time

from livesteer import _native

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")

now_s = monotonic
cpu_s = thread_time
# The seconds for which this thread has been ready to run while others had its core; None if the kernel keeps no count.
queued_s = _native.queued_s
# Time in which this thread computes, or waits for a disk, an accelerator or other threads. That is `now_s` less
# `queued_s`, and less the time for which a virtual machine's host has kept the core back.
held_s = _native.held_s
# The number of the core on which this thread is running.
core = _native.core


def own_cores() -> Collection[int]:
    return os.sched_getaffinity(0)


def unused_s(cores: Collection[int]) -> tuple[float, float]:
    """Running totals of the time for which these cores were idle, and for which a host kept them back.

    They are not numbers if the kernel doesn't say.
    """
    names = {b"cpu%d" % it for it in cores}
    try:
        with open("/proc/stat", "rb") as file:
            rows = [row for row in [it.split() for it in file if it.startswith(b"cpu")] if row[0] in names]
    except OSError:
        rows = []
    if len(rows) != len(names):
        return nan, nan
    idle, waiting_for_disks, stolen = [sum([int(it[column]) for it in rows]) for column in (4, 5, 8)]
    return (idle + waiting_for_disks) / _TICKS_PER_S, stolen / _TICKS_PER_S


def shares_python() -> bool:
    """Whether the solver has other Python threads, for whose lock any call may have to wait."""
    return sum([not it.name.startswith("livesteer") for it in threading.enumerate()]) > 1
