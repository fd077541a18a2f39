"""Moves the interpreter's objects to huge pages, so that cold Python misses the TLB less often.

Call `collapse()` once in each rank, a few steps into the run. It needs Linux 6.1. journal/native-step.md says what it
gains, and why the library doesn't do it.
"""

from __future__ import annotations

import ctypes
import gc

HUGE_BYTES, MADV_COLLAPSE = 2 << 20, 25


def collapse() -> int:
    """Returns how many huge pages the kernel has made. A span that is not all in one mapping is left as it is."""
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
    spans = {id(it) // HUGE_BYTES for it in gc.get_objects()}
    return sum(1 for span in spans if madvise(span * HUGE_BYTES, HUGE_BYTES, MADV_COLLAPSE) == 0)
