"""The poorest node's credit for queries, from what children say with their parts."""

from __future__ import annotations

import math
from collections.abc import Callable


class Credit:
    """It is kept as the time at which it was 0, or will be, so that figures heard at different times compare."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock, self._even_at = clock, -math.inf

    def note(self, saved_s: float) -> None:
        """Infinity means that there is no step to protect, and cancels any debt."""
        self._even_at = max(self._even_at, self._clock() - saved_s) if saved_s < math.inf else -math.inf

    @property
    def saved_s(self) -> float:
        """In seconds of income, as if there were no limit to saving."""
        return self._clock() - self._even_at
