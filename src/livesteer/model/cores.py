"""The core on which the calling thread is running."""

import ctypes

current_core = ctypes.CDLL(None).sched_getcpu
