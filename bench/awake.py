"""Keeps the cores that no rank uses from halting, as `idle=poll` does.

A virtual machine's core that halts must be woken by the host, which may then run it beside a rank's. So a load on
other cores slows even a run that it never touches (journal/bench-neighbour.md). These loops run in bare and
steered turns alike, and only when a core has nothing else to do.
"""

from __future__ import annotations

import os
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

_SPIN = "import os; parent = os.getppid()\nwhile os.getppid() == parent: pow(3, 1 << 4096, 1000003)"


@contextmanager
def kept_awake(cores: Iterable[int]) -> Iterator[None]:
    with ExitStack() as stack:
        for core in cores:
            loop = stack.enter_context(subprocess.Popen([sys.executable, "-S", "-c", _SPIN]))
            stack.callback(loop.kill)
            os.sched_setaffinity(loop.pid, {core})
            os.sched_setscheduler(loop.pid, os.SCHED_IDLE, os.sched_param(0))
        yield
