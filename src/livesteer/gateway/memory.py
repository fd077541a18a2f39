"""The one bound on the memory that clients can make a gateway hold, whichever way they connect.

It counts requests that are being read or are unanswered, replies that have been admitted, and bytes that are unsent.
There is one rule: a connection may hold at most twice what it leaves free. So one connection alone gets two thirds of
the whole, many greedy ones get equal shares, and some is always left for a small request.
"""

from __future__ import annotations

BYTES_MAX = 48 << 20


class Memory:
    """What all of a gateway's connections share."""

    __slots__ = ("bytes_max", "free")

    def __init__(self, bytes_max: int = BYTES_MAX) -> None:
        self.bytes_max = self.free = bytes_max


class Allowance:
    """One connection's part of it."""

    __slots__ = ("_memory", "held")

    def __init__(self, memory: Memory) -> None:
        self._memory = memory
        self.held = 0

    def has_room(self) -> bool:
        return self.held < 2 * self._memory.free

    def reserve(self, size: int) -> bool:
        """Take `size` bytes, to be released later, or return False and take none.

        More than two thirds of the whole can be had only by a connection that holds little, from a quiet gateway.
        """
        memory = self._memory
        counted = min(size, memory.bytes_max * 5 // 8)
        if self.held + counted > 2 * (memory.free - counted):
            return False
        self.held += size
        memory.free -= size
        return True

    def hold(self, size: int) -> None:
        """Count bytes that exist already, and so can't be refused."""
        self.held += size
        self._memory.free -= size

    def release(self, size: int) -> None:
        self.held -= size
        self._memory.free += size
