"""How much a gateway may have on its way to the agents at once, whatever the budget.

With more, a modest query would wait behind the rest at a node or on a link, and frames would expire before they were
read. So queries wait in the fair queue instead, where they can't go stale.
Heavy callers share half of the window, and old queries that start again share a little less, so some is always left.
"""

from __future__ import annotations

import math

_WORK_S = 0.03
_QUERY_S, _BYTE_S = 5e-5, 5e-10  # carrying a query and its answer counts as work too
_BYTES_MIN, _BYTES_AHEAD_S = 2 << 20, 0.05  # or what the links have lately carried in this long, if that is more
_RATE_S, _BLOCKED_S = 0.25, 0.1
MODEST, HEAVY, OLD = range(3)
_PARTS = (1.0, 0.5, 0.4)
ROOMY = min(_PARTS)  # while less is used, every part has room


def work_s(cpu_s: float, size: float) -> float:
    return cpu_s + _QUERY_S + size * _BYTE_S


class Window:
    """A query takes a share of the window, for its work or for its bytes, whichever is greater."""

    def __init__(self) -> None:
        self.used, self._parts = 0.0, [0.0] * len(_PARTS)
        self._landed_bytes = self._landed_at = 0.0

    def has_room(self, part: int) -> bool:
        return self.used < 1 and self._parts[part] < _PARTS[part]

    def take(self, work_s: float, size: float, part: int, now: float) -> float:
        """Returns the share, for `free`. One slow query leaves room for others."""
        share = work_s / _WORK_S
        if size > share * _BYTES_MIN:
            rate = self._landed_bytes * math.exp((self._landed_at - now) / _RATE_S) / _RATE_S
            share = max(share, size / max(rate * _BYTES_AHEAD_S, _BYTES_MIN))
        if share > 0.5:
            share = 0.5
        self.used += share
        self._parts[part] += share
        return share

    def free(self, share: float, part: int) -> None:
        self.used -= share
        self._parts[part] -= share
        if self.used < 1e-9:
            self.used, self._parts = 0.0, [0.0] * len(_PARTS)

    def is_blocked(self, now: float) -> bool:
        """Whether it is full and nothing lands, as in a failover. That is no overload."""
        return self.used >= 0.5 and now > self._landed_at + _BLOCKED_S

    def note_landed(self, size: int, now: float) -> None:
        self._landed_bytes = size + self._landed_bytes * math.exp((self._landed_at - now) / _RATE_S)
        self._landed_at = now
