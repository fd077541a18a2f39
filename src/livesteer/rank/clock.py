"""A clock for the simulation's own code, which may wait for a disk, an accelerator or other threads."""

from __future__ import annotations

import os
import threading
from time import perf_counter
from weakref import finalize

CALL_S_MAX = 3e-4  # of a short call that only the wall clock times. Any more is taken for a pause


def held_s() -> float:
    """Seconds that pass, but for those in which this thread is ready to run and other processes have its core."""
    return perf_counter() - _queued_s()


class _Counts:
    """The calling thread's. With cold caches, opening them takes five times as long as reading them."""

    def __init__(self) -> None:
        self.fd = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        finalize(self, os.close, self.fd).atexit = False


_thread = threading.local()


def _queued_s() -> float:
    try:
        if (counts := getattr(_thread, "counts", None)) is None:
            counts = _thread.counts = _Counts()
        return int(os.pread(counts.fd, 64, 0).split()[1]) / 1e9
    except OSError:  # not every kernel counts it
        return 0.0


os.register_at_fork(after_in_child=lambda: vars(_thread).clear())
