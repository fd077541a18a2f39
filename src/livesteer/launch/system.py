"""Settings of the operating system, the allocator and the collector for a steering process."""

from __future__ import annotations

import ctypes
import gc
import os
import resource
import signal
from collections.abc import Sequence
from pathlib import Path

ONE_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS"], "1")

# Schedulers send these to warn that time is nearly up, often to every process of the job.
WARNING_SIGNALS = (signal.SIGUSR1, signal.SIGUSR2, signal.SIGURG, signal.SIGXCPU, signal.SIGALRM)

_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 1, 15, 36
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MADV_COLLAPSE, _HUGE_BYTES = 25, 2 << 20
_TRIM_ABOVE_BYTES = 110 << 20
_libc = ctypes.CDLL(None)


def prepare() -> None:
    """Call before NumPy is imported: BLAS would start a thread for each core, and they spin on the ranks' cores."""
    os.environ.update(ONE_THREAD)
    raise_descriptor_limit()
    for number in WARNING_SIGNALS:
        signal.signal(number, lambda *_: None)  # unlike SIG_IGN, a handler is not passed on to the simulation
    if hasattr(_libc, "mallopt"):
        # By default glibc gives large blocks back to the kernel at once, so every reply faults its pages in anew.
        _libc.mallopt(_M_MMAP_THRESHOLD, 8 << 20)
        _libc.mallopt(_M_TRIM_THRESHOLD, 32 << 20)
        _libc.mallopt(_M_ARENA_MAX, 2)


def return_free_memory() -> None:
    """After a burst: on its own, glibc keeps all that lies below the last block in use. Small heaps are left alone."""
    _, resident, shared = map(int, Path("/proc/self/statm").read_text().split()[:3])
    if (resident - shared) * resource.getpagesize() > _TRIM_ABOVE_BYTES and hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)


def use_huge_pages() -> None:
    """Move the heaps into huge pages, if the kernel can (Linux 6.1).

    A role sleeps between messages, and then misses in the TLB for most objects that it touches. This takes about 7% off
    a query's CPU time (journal/query-path.md), and ends the sharing of those pages with the process that forked it.
    """
    for line in Path("/proc/self/maps").read_text().splitlines():
        span, access, _, _, _, *name = line.split()
        start, end = (int(it, 16) for it in span.split("-"))
        start, end = -(-start // _HUGE_BYTES) * _HUGE_BYTES, end // _HUGE_BYTES * _HUGE_BYTES
        if access == "rw-p" and name in ([], ["[heap]"]):
            for at in range(start, end, _HUGE_BYTES):
                if _resident_pages(at) > _HUGE_BYTES // resource.getpagesize() // 2:  # unlike a thread's stack
                    _libc.madvise(ctypes.c_void_p(at), ctypes.c_size_t(_HUGE_BYTES), _MADV_COLLAPSE)


def _resident_pages(at: int) -> int:
    pages = ctypes.create_string_buffer(_HUGE_BYTES // resource.getpagesize())
    _libc.mincore(ctypes.c_void_p(at), ctypes.c_size_t(_HUGE_BYTES), pages)
    return pages.raw.count(1)


def raise_descriptor_limit() -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def settle() -> None:
    """Call once imports are done. The collector never looks at those objects again, so its pauses stay short and
    forked processes go on sharing their pages."""
    gc.freeze()
    gc.set_threshold(20_000, 10, 10)
    gc.enable()


def die_with(parent: int) -> None:
    _libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent:
        os._exit(1)


def adopt_orphans() -> None:
    """Descendants whose parents die become this process's children, so that it can still find and end them."""
    _libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def hide_last_arguments(words: Sequence[str]) -> None:
    """From `ps` and `pkill -f`, if this process's command line ends with them."""
    tail = b"".join(os.fsencode(word) + b"\0" for word in words)
    end = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[46])
    if end and Path("/proc/self/cmdline").read_bytes().endswith(b"\0" + tail):
        ctypes.memset(end - len(tail), 0, len(tail))


def name_process(name: str) -> None:
    """The name that top shows."""
    _libc.prctl(_PR_SET_NAME, name.encode())
