"""Has the kernel say whether an array has been written to, which costs nothing until it is.

Linux 6.7 and later can mark pages as unwritten. The first write to one clears its mark, with no signal and no wait, and
the marks can be read. That misses a device's direct writes, and isn't there on other systems, so it replaces no check.
"""

from __future__ import annotations

import ctypes
import os
import platform
import struct
from contextlib import suppress
from fcntl import ioctl
from functools import cache
from mmap import PAGESIZE
from weakref import WeakSet

import numpy as np

from livesteer._native import spans

# From linux/userfaultfd.h and linux/fs.h.
_USERFAULTFD = {"x86_64": 323, "aarch64": 282}
_USER_MODE_ONLY, _API, _WP_UNPOPULATED, _WP_ASYNC, _MODE_WP = 1, 0xAA, 1 << 13, 1 << 15, 2
_UFFDIO_API, _UFFDIO_REGISTER, _UFFDIO_UNREGISTER = 0xC018AA3F, 0xC020AA00, 0x8010AA01
_UFFDIO_WRITEPROTECT, _PAGEMAP_SCAN = 0xC018AA06, 0xC0606610
_CHECK_WPASYNC, _PAGE_IS_WRITTEN = 2, 2

_BYTES_MIN = 1 << 18  # the sweep soon reads a smaller one
_SPAN_MAX = 1.25  # times its size. One that is spread more thinly shares its pages with something else


class Tripwire:
    """Across the pages that lie wholly within one array. The bytes before and after those are compared."""

    def __init__(self, array: np.ndarray, start: int, end: int) -> None:
        self.array, self._first, self._last = array, start + -start % PAGESIZE, end - end % PAGESIZE
        self._edges = (start, self._first - start), (self._last, end - self._last)
        self._pid, self._range = os.getpid(), struct.pack("2Q", self._first, self._last - self._first)
        self._faults, self._pagemap = _files(os.getpid()) or (-1, -1)
        self._found = ctypes.create_string_buffer(24)
        scan = self._first, self._last, 0, ctypes.addressof(self._found), 1, 1, 0, _PAGE_IS_WRITTEN, 0, _PAGE_IS_WRITTEN
        self._scan = bytearray(struct.pack("12Q", 96, _CHECK_WPASYNC, *scan))
        self._seen, self._tripped = self._read_edges(), False

    @classmethod
    def across(cls, array: np.ndarray) -> Tripwire | None:
        """None if the array doesn't suit, or the system can't do it."""
        start, end = memoryview(spans([array])).cast("q")
        if not _BYTES_MIN <= end - start <= _SPAN_MAX * array.nbytes or not _files(os.getpid()):
            return None
        wire = cls(array, start, end)
        for other in wire._crossing():  # marking these pages afresh would hide a write from it
            other._read_marks()
        try:
            ioctl(wire._faults, _UFFDIO_REGISTER, bytearray(wire._range + struct.pack("2Q", _MODE_WP, 0)))
            ioctl(wire._faults, _UFFDIO_WRITEPROTECT, bytearray(wire._range + struct.pack("Q", 1)))
        except OSError:
            return None
        _WIRES.add(wire)
        return wire

    def is_tripped(self) -> bool:
        """Whether it may have been written to since the wire was laid, if only with the same values."""
        return self._read_marks() or self._read_edges() != self._seen

    def _read_marks(self) -> bool:
        try:
            self._tripped = self._tripped or bool(ioctl(self._pagemap, _PAGEMAP_SCAN, self._scan))
        except OSError:
            self._tripped = True
        return self._tripped

    def __del__(self) -> None:
        if self._pid == os.getpid() and not self._crossing():  # a child's request would reach its parent's memory
            with suppress(OSError):
                ioctl(self._faults, _UFFDIO_UNREGISTER, self._range)

    def _crossing(self) -> list[Tripwire]:
        return [it for it in _WIRES if it is not self and it._first < self._last and self._first < it._last]

    def _read_edges(self) -> list[bytes]:
        return [ctypes.string_at(*it) for it in self._edges]


_WIRES: WeakSet[Tripwire] = WeakSet()


@cache
def _files(pid: int) -> tuple[int, int] | None:
    """A process's own, for as long as it lives."""
    if platform.system() != "Linux" or not (number := _USERFAULTFD.get(platform.machine())):
        return None
    if (faults := ctypes.CDLL(None).syscall(number, os.O_CLOEXEC | _USER_MODE_ONLY)) < 0:
        return None
    try:
        ioctl(faults, _UFFDIO_API, bytearray(struct.pack("3Q", _API, _WP_UNPOPULATED | _WP_ASYNC, 0)))
        return faults, os.open("/proc/self/pagemap", os.O_RDONLY)
    except OSError:
        os.close(faults)
        return None
