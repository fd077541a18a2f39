"""The one bound on the memory that clients can make a gateway hold, whichever way they connect.

It counts requests that are being read or are unanswered, replies that have been admitted, and bytes that are unsent.
There is one rule: a connection may hold at most twice what it leaves free. So one connection alone gets two thirds of
the whole, many greedy ones get equal shares, and some is always left for a small request.
"""

from __future__ import annotations

BYTES_MAX = 64 << 20
COMMAND_BYTES = 2 << 20  # beside that, for small commands and waits for their outcomes, so that queries crowd none out
_USUAL_WAIT_S, _TIMES_MAX = 0.6, 4.0
_LEFT_BYTES, _REQUESTS_PART = 1 << 20, 32


class Memory:
    """What all of a gateway's connections share."""

    __slots__ = ("_usual_bytes", "bytes_max", "counted_max", "free", "plenty", "refusals")

    def __init__(self, bytes_max: int = BYTES_MAX) -> None:
        self.bytes_max = self.free = self._usual_bytes = bytes_max
        self.counted_max = bytes_max * 5 // 8
        self.plenty = bytes_max // 2  # while so much is free, the rule can refuse nobody
        self.refusals = 0

    def hold_for(self, rested_s: float) -> None:
        """While the ranks rest for so long between answers, more replies are awaited at once, and the bound grows."""
        wanted = int(self._usual_bytes * min(1 + rested_s / _USUAL_WAIT_S, _TIMES_MAX))
        more = max(wanted - self.bytes_max, min(self.plenty - self.free, 0))  # It shrinks only by what is spare.
        self.bytes_max += more
        self.free += more


class Allowance:
    """One connection's part of it."""

    __slots__ = ("_memory", "held")

    def __init__(self, memory: Memory) -> None:
        self._memory = memory
        self.held = 0

    def has_room(self, size: int = 0) -> bool:
        """More than two thirds of the whole can be had only by a connection that holds little, of a quiet gateway."""
        memory = self._memory
        if size > memory.counted_max:
            size = memory.counted_max
        if self.held + size <= 2 * (memory.free - size):
            return True
        memory.refusals += 1
        return False

    def reserve(self, size: int, is_reply: bool = False) -> bool:
        """Take `size` bytes, to be released later, or return False and take none.

        A reply leaves room for requests: a query can wait for its turn, and a request can't.
        """
        memory = self._memory
        left = memory.free - size
        if left < memory.plenty and not self.has_room(size + is_reply * memory.bytes_max // _REQUESTS_PART):
            return False
        memory.free = left
        self.held += size
        return True

    def can_keep(self, size: int) -> bool:
        """For a reply that exists already. It had its share when it was admitted, so now it need only fit."""
        memory = self._memory
        return (size < memory.free - _LEFT_BYTES and self.held < memory.counted_max) or self.has_room(size)

    def hold(self, size: int) -> None:
        """Count bytes that exist already, and so can't be refused."""
        self.held += size
        self._memory.free -= size

    def release(self, size: int) -> None:
        self.held -= size
        self._memory.free += size
