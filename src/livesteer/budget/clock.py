"""Every clock that the budget reads. Callers look each one up here, so that a simulator can replace it."""

import threading
from time import monotonic, thread_time

from livesteer import _native

now_s = monotonic
cpu_s = thread_time
# The seconds for which this thread has been ready to run while others had its core; None if the kernel keeps no count.
queued_s = _native.queued_s
# Time in which this thread computes, or waits for a disk, an accelerator or other threads. That is `now_s` less
# `queued_s`, and less the time for which a virtual machine's host has kept the core back.
held_s = _native.held_s
# The number of the core on which this thread is running.
core = _native.core


def shares_python() -> bool:
    """Whether the solver has other Python threads, for whose lock any call may have to wait."""
    return sum([not it.name.startswith("livesteer") for it in threading.enumerate()]) > 1
