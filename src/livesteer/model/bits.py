"""Sets of small integers, such as ranks or cover tiles: an int in memory, a few bytes on the wire."""

from __future__ import annotations

from collections.abc import Iterable
from functools import lru_cache

import numpy as np


def pack(bits: int) -> bytes:
    """Encode a set, leaving out the zero bytes at both ends."""
    if not bits:
        return b""
    skipped = ((bits & -bits).bit_length() - 1) >> 3
    bits >>= skipped << 3
    return skipped.to_bytes(2, "little") + bits.to_bytes((bits.bit_length() + 7) >> 3, "little")


def unpack(data: bytes) -> int:
    return int.from_bytes(data[2:], "little") << (int.from_bytes(data[:2], "little") << 3)


unpack_known = lru_cache(512)(unpack)  # for sets that come again and again


def of(members: Iterable[int]) -> int:
    bits = 0
    for member in members:
        bits |= 1 << member
    return bits


def members(bits: int) -> list[int]:
    data = np.frombuffer(bits.to_bytes((bits.bit_length() + 7) >> 3, "little"), np.uint8)
    return np.flatnonzero(np.unpackbits(data, bitorder="little")).tolist()
