"""Maps a rank's file so that large buffers can have huge pages, as large NumPy arrays do.

Most systems give shared memory none unless asked, and a stencil is then slower in lent arrays than in its own.
"""

from __future__ import annotations

import ctypes
import mmap
import os
from pathlib import Path
from time import monotonic

import numpy as np

from livesteer.frames.control import ARENA_BYTES

HUGE_BYTES = 2 << 20
_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25  # Linux has the second since 6.1
_RETRY_S = 30.0
_SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")

_libc = ctypes.CDLL(None, use_errno=True)
_map, _advise = _libc.mmap, _libc.madvise  # unlike mmap's own, this madvise lets other threads run
_advise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_map.restype = ctypes.c_void_p
_map.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


class Arena:
    """`memory` starts at the file's first byte, at an address where a huge page can start."""

    def __init__(self, fd: int, writable: bool) -> None:
        protection = mmap.PROT_READ | mmap.PROT_WRITE * writable
        self._fd = fd
        self._mapping = mmap.mmap(fd, ARENA_BYTES, prot=protection)
        address = np.frombuffer(self._mapping, np.uint8, 1).ctypes.data
        self._skew = skew = -address % HUGE_BYTES
        self._address = address + skew
        # Move the file along within its own mapping, which goes on owning the addresses.
        if _map(address + skew, ARENA_BYTES - skew, protection, mmap.MAP_SHARED | _MAP_FIXED, fd, 0) != address + skew:
            raise OSError(ctypes.get_errno(), "cannot map a rank's shared memory")
        self._mapping.madvise(mmap.MADV_DONTDUMP)
        self.memory = memoryview(self._mapping)[skew:]
        self._collapse_at = 0.0

    def commit(self, offset: int, have: int, size: int) -> int:
        """Grow a buffer's pages from `have` bytes to at least `size`. Returns how many bytes it has then."""
        worth_huge = HUGE_BYTES // 2 if size > HUGE_BYTES else HUGE_BYTES * 3 // 4  # of the last page
        page = HUGE_BYTES if size % HUGE_BYTES > worth_huge else mmap.PAGESIZE
        size += -size % page
        self._collapse(offset + have - have % HUGE_BYTES, offset + size - size % HUGE_BYTES)
        os.posix_fallocate(self._fd, offset + have, size - have)
        return size

    def give_up(self, offset: int, size: int) -> None:
        self._mapping.madvise(mmap.MADV_REMOVE, self._skew + offset, size)

    def _collapse(self, start: int, end: int) -> None:
        """Ask for huge pages, unless the system has them turned off. A refusal can be slow, so it is remembered."""
        if start == end or monotonic() < self._collapse_at:
            return
        try:
            if b"[never]" not in _SETTING.read_bytes():
                for offset in range(start, end, HUGE_BYTES):  # the kernel fills holes, but not wholly empty ranges
                    os.posix_fallocate(self._fd, offset, 1)
                if _advise(self._address + start, end - start, _MADV_COLLAPSE):
                    raise OSError(ctypes.get_errno(), "no huge pages")
        except OSError:
            self._collapse_at = monotonic() + _RETRY_S
