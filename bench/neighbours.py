"""Busy hosts on one machine: on each core, a process takes a part of the time, and now and then all of it.

The processes have a real-time priority, so that their share doesn't depend on how many others want the core. That
needs root, or CAP_SYS_NICE.
"""

from __future__ import annotations

import multiprocessing
import os
import random
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

SLICE_S = 0.002  # A neighbour rests for about this long at a time.
STALLS_PER_S, STALL_S = 3.0, (0.005, 0.040)


def spells(seed: int, core: int, slowness: float = 2.0) -> Iterator[tuple[float, float]]:
    """For how long a core's neighbour works, and then for how long it rests, over and over.

    Stalls apart, the work of others then takes `slowness` times as long.
    """
    draw = random.Random(f"{seed} {core}")
    while True:
        slice_s = SLICE_S * draw.uniform(0.5, 1.5)
        is_stall = draw.random() < STALLS_PER_S * slowness * SLICE_S
        yield (slowness - 1) * slice_s + is_stall * draw.uniform(*STALL_S), slice_s


def _compete(seed: int, core: int, slowness: float, parent: int) -> None:
    for work_s, rest_s in spells(seed, core, slowness):
        until = time.monotonic() + work_s
        while time.monotonic() < until:
            pass
        if os.getppid() != parent:  # A benchmark that was killed must not leave this behind.
            return
        time.sleep(rest_s)


@contextmanager
def competing(cores: Iterable[int], seed: int, slowness: float = 2.0) -> Iterator[None]:
    """Raises PermissionError if this user may not set a real-time priority."""
    with ExitStack() as stack:
        for core in cores:
            (neighbour := multiprocessing.Process(target=_compete, args=(seed, core, slowness, os.getpid()))).start()
            stack.callback(neighbour.join)
            stack.callback(neighbour.kill)
            assert neighbour.pid
            os.sched_setaffinity(neighbour.pid, [core])
            os.sched_setscheduler(neighbour.pid, os.SCHED_FIFO, os.sched_param(1))
        yield
