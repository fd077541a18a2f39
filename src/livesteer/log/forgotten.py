"""The names of the clients that the log's table has dropped, as a Bloom filter of a fixed size.

A dropped name is always found. A new name is found by mistake about once in 10^7 tries after 100,000 names have been
dropped, and once in 50 after a million. The filter is stored in snapshots, so its size and hash must not change.
"""

from __future__ import annotations

import struct
from hashlib import blake2b

BYTES = 1 << 20
_HASHES = struct.Struct("<7I")


def add(names: bytearray, name: str) -> None:
    """An empty filter takes no room until its first name."""
    if not names:
        names.extend(bytes(BYTES))
    for byte, bit in _places(name):
        names[byte] |= 1 << bit


def may_hold(names: bytearray, name: str) -> bool:
    return bool(names) and all(names[byte] >> bit & 1 for byte, bit in _places(name))


def every_name() -> bytearray:
    return bytearray(b"\xff" * BYTES)


def _places(name: str) -> list[tuple[int, int]]:
    hashes = _HASHES.unpack(blake2b(name.encode(), digest_size=_HASHES.size).digest())
    return [divmod(number % (8 * BYTES), 8) for number in hashes]
