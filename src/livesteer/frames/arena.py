"""Maps parts of a rank's file, each buffer by itself, so that a process needs little more address space than memory.

Large buffers ask for huge pages, as large NumPy arrays do. Most systems give shared memory none unless asked, and a
stencil is then slower in lent arrays than in its own.
"""

from __future__ import annotations

import ctypes
import mmap
import os
from pathlib import Path
from time import monotonic

import numpy as np

HUGE_BYTES = 2 << 20
_MAP_FIXED, _MAP_NORESERVE, _PUNCH_HOLE = 0x10, 0x4000, 3
_MADV_COLLAPSE = 25  # Linux has it since 6.1
_READ_WRITE, _PRIVATE = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
_RETRY_S = 30.0
_SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")

_libc = ctypes.CDLL(None, use_errno=True)
_map, _advise = _libc.mmap, _libc.madvise  # unlike mmap's own, this madvise lets other threads run
_advise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_allocate = _libc.fallocate
_allocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
_map.restype = ctypes.c_void_p
_map.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


def private_memory(size: int, writable: bool = True) -> memoryview:
    """Zeros. If there are enough for a huge page, they start where one can."""
    slack = HUGE_BYTES * (size >= HUGE_BYTES)
    protection = _READ_WRITE if writable else mmap.PROT_READ
    whole = memoryview(mmap.mmap(-1, size + slack, _PRIVATE | _MAP_NORESERVE, protection))
    skew = -address_of(whole) % HUGE_BYTES if slack else 0
    return whole[skew : skew + size]


def attach_file(memory: memoryview, fd: int, offset: int) -> None:
    """Put part of a file behind these addresses. Unlike `mmap.mmap`, that takes no further descriptor."""
    address, protection = address_of(memory), mmap.PROT_READ if memory.readonly else _READ_WRITE
    if _map(address, len(memory), protection, mmap.MAP_SHARED | _MAP_FIXED, fd, offset) != address:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    _advise(address, len(memory), mmap.MADV_DONTDUMP)


def address_of(memory: memoryview) -> int:
    return int(np.frombuffer(memory, np.uint8, 1).ctypes.data)


class Arena:
    """The file grows as buffers are given pages. `fd` stays the caller's."""

    def __init__(self, fd: int, writable: bool) -> None:
        self._fd, self._writable = fd, writable
        self._collapse_at = 0.0

    def map(self, offset: int, size: int) -> memoryview:
        """It stays mapped while anything refers to it. Only the part that has pages may be touched."""
        memory = private_memory(size + -size % mmap.PAGESIZE, self._writable)
        attach_file(memory, self._fd, offset)
        return memory

    def commit(self, offset: int, have: int, size: int) -> int:
        """Grow a buffer's pages from `have` bytes to at least `size`. Returns how many bytes it has then."""
        worth_huge = HUGE_BYTES // 2 if size > HUGE_BYTES else HUGE_BYTES * 3 // 4  # of the last page
        page = HUGE_BYTES if size % HUGE_BYTES > worth_huge else mmap.PAGESIZE
        size += -size % page
        try:
            self._collapse(offset + have - have % HUGE_BYTES, offset + size - size % HUGE_BYTES)
            os.posix_fallocate(self._fd, offset + have, size - have)
        except OSError:
            if self._writable:  # half a buffer is of no use, and would leave no room for commands
                self.give_up(offset + have, size - have)
            raise
        return size

    def give_up(self, offset: int, size: int) -> None:
        _allocate(self._fd, _PUNCH_HOLE, offset, size)

    def has_room(self, size: int) -> bool:
        """Quicker than trying."""
        status = os.fstatvfs(self._fd)
        return not status.f_blocks or status.f_bavail * status.f_frsize >= size

    def _collapse(self, start: int, end: int) -> None:
        """Ask for huge pages, unless the system has them turned off. A refusal can be slow, so it is remembered."""
        if start == end or monotonic() < self._collapse_at:
            return
        try:
            if b"[never]" not in _SETTING.read_bytes():
                for last in range(start + HUGE_BYTES - 1, end, HUGE_BYTES):  # the kernel fills holes, but not voids
                    os.posix_fallocate(self._fd, last, 1)
                memory = self.map(start, end - start)
                if _advise(address_of(memory), len(memory), _MADV_COLLAPSE):
                    raise OSError(ctypes.get_errno(), "no huge pages")
        except OSError:
            self._collapse_at = monotonic() + _RETRY_S
