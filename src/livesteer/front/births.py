"""What tells a file from a copy that has taken its place. Renaming, `chmod` and `touch` don't change it."""

from __future__ import annotations

import ctypes
import os
import struct
from pathlib import Path

Birth = tuple[int, int]  # the inode, and when that was made in nanoseconds, or 0 if the file system doesn't say

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("=I76xqI164x")  # of `struct statx`: stx_mask and stx_btime
_statx = getattr(ctypes.CDLL(None), "statx", None)  # glibc has it since 2.28


def birth_of(path: Path) -> Birth:
    found = ctypes.create_string_buffer(_STATX.size)
    if _statx:
        _statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, found)
    mask, seconds, nanoseconds = _STATX.unpack(found.raw)
    return path.stat().st_ino, seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else 0


def is_same(one: Birth, other: Birth) -> bool:
    """One machine may be told the time, and another not."""
    return one[0] == other[0] and (one[1] == other[1] or not (one[1] and other[1]))
