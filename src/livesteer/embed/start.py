"""The first Python that runs inside a compiled solver."""

from __future__ import annotations

import os
import signal
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from livesteer.embed.bridge import Bridge

INTERFACE = 4  # as in shim.c; it goes up when a method of the bridge changes its arguments
_BLAS_THREADS = "OPENBLAS_NUM_THREADS"


def start(interface: int, is_ours: bool, *shim: Any) -> Bridge:
    """`is_ours` is false if the solver had started Python itself. The rest is for the bridge."""
    if interface != INTERFACE:
        # Such a program may not look at what a call returns, and would then run on with no parameters.
        os.write(2, b"livesteer: the program was linked with another release of livesteer; build it again\n")
        os._exit(1)
    if is_ours:
        # Importing `signal` takes Ctrl-C from the solver. A write to a dead agent or a full disk must not end it.
        if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            signal.signal(signal.SIGINT, signal.SIG_DFL)
        for number in (signal.SIGPIPE, signal.SIGXFSZ):
            if signal.getsignal(number) == signal.SIG_DFL:
                signal.signal(number, signal.SIG_IGN)
    # NumPy's BLAS would start a thread for each core, in each rank.
    is_unset = _BLAS_THREADS not in os.environ
    os.environ.setdefault(_BLAS_THREADS, "1")
    try:
        from livesteer.embed.bridge import Bridge
    finally:
        if is_unset:
            del os.environ[_BLAS_THREADS]
    return Bridge(*shim)
