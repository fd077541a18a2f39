"""Every clock that the budget reads. A simulator replaces these four functions."""

from __future__ import annotations

import ctypes
import os
import threading
from time import monotonic, thread_time
from weakref import finalize

now_s = monotonic
cpu_s = thread_time
# The number of the core on which the calling thread is running.
core = ctypes.PyDLL(None).sched_getcpu


class _Counts:
    """The calling thread's. With cold caches, opening the file takes five times as long as reading it."""

    def __init__(self) -> None:
        self.fd = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        finalize(self, os.close, self.fd).atexit = False


_thread = threading.local()
os.register_at_fork(after_in_child=lambda: vars(_thread).clear())


def queued_s() -> float | None:
    """The seconds for which this thread has been ready to run while others had its core, if the kernel counts them."""
    try:
        if (counts := getattr(_thread, "counts", None)) is None:
            counts = _thread.counts = _Counts()
        return int(os.pread(counts.fd, 64, 0).split()[1]) / 1e9
    except OSError:
        return None


def held_s() -> float:
    """Seconds that pass while this thread computes, or waits for a disk, an accelerator or other threads."""
    return now_s() - (queued_s() or 0.0)
