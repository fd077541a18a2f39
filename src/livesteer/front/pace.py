"""One limit on the rate of all gathers' streams through a gateway, so that they leave its link to the nodes' answers.

On a full link each connection gets a like share, and a few gathers have more connections than the stations do. News of
a queue comes a second late, so to stop and start all streams would only fill it again. The limit falls while answers
queue, and rises slowly otherwise. Until they first do, there is none.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable

from livesteer.budget.fading import Fading

_HALVING_S, _DOUBLING_S = 0.5, 3.0
_FORGOTTEN_S = 60.0  # After so long with no stream, the limit is beyond any link.
_BYTES_PER_S_MIN = 256 << 10
_SAVED_S = 0.1  # Streams may use at once what they have left unused for so long.


class Pace:
    def __init__(self, is_crowded: Callable[[], bool]) -> None:
        self._is_crowded = is_crowded
        self._clock = asyncio.get_running_loop().time
        self._bytes_per_s = math.inf
        self._passed = Fading(1.0)
        self._asked_at = self._free_at = self._clock()

    def allows(self, size: int) -> bool:
        """Whether so many bytes may be passed on now. If so, they are counted."""
        now = self._clock()
        since_s, self._asked_at = min(now - self._asked_at, _FORGOTTEN_S), now
        if self._is_crowded():
            used = min(self._bytes_per_s, self._passed.per_s(now))
            self._bytes_per_s = max(used * 2 ** (-since_s / _HALVING_S), _BYTES_PER_S_MIN)
        else:
            self._bytes_per_s *= 2 ** (since_s / _DOUBLING_S)
        if now < self._free_at:
            return False
        self._free_at = max(self._free_at, now - _SAVED_S) + size / self._bytes_per_s
        self._passed.add(size, now)
        return True
