"""What each of an object's copied fields adds to a frame, which predicts the cost of a frame with any set of them."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from typing import Any, TypeVar

from livesteer.budget import clock
from livesteer.frames.pool import Pool
from livesteer.rank.objects.fielded import Fielded

_DEVICE_BYTES_PER_S = 3e9  # for a field that has never been fetched
_BYTES_PER_S = 7e9  # of a plain copy, on a busy machine
_Result = TypeVar("_Result")


class FieldCosts:
    """`expected_s` has the fields that are worth leaving out of a frame, each with the time that it would take.

    That is the lesser of its last two times, since a first call may compile, and any may meet a stall.
    """

    def __init__(self, pool: Pool) -> None:
        self.expected_s: dict[str, float] = {}
        self.spent_s: defaultdict[str, float] = defaultdict(float)  # in the last frame, by field
        self._pool = pool
        self._last_s: dict[str, float] = {}
        self._asking_s: dict[str, float] = {}  # Its binding took so long, when a frame was last the first to ask it.
        self._spared_s: dict[str, float] = {}  # The same, if the last frame was not.

    def read(self, owner: Fielded, field: str) -> dict[str, Any]:
        """As `owner.arrays`. If this boundary's answers have asked the binding, other frames still pay for that."""
        was_asked = owner.was_asked(field)
        arrays = self.timed(field, owner.arrays, (field,))
        if not was_asked:
            self._asking_s[field] = self.spent_s[field]
        self._spared_s[field] = self._asking_s.get(field, 0.0) * was_asked
        return arrays

    def timed(self, field: str, work: Callable[..., _Result], *arguments: object) -> _Result:
        """Getting pages is left out, since frames that come at every step reuse theirs."""
        began_s = clock.held_s() - self._pool.allocating_s
        try:
            return work(*arguments)
        finally:
            self.spent_s[field] += max(clock.held_s() - self._pool.allocating_s - began_s, 0.0)

    def learn(self, field: str, new_bytes: int) -> None:
        """A copy into `new_bytes` of new pages may be far slower than later ones, so it is given a usual speed."""
        spent_s = self.spent_s[field] + self._spared_s.get(field, 0.0)
        if new_bytes:
            spent_s = min(spent_s, self._asking_s.get(field, 0.0) + new_bytes / _BYTES_PER_S)
        self.expected_s[field], self._last_s[field] = min(spent_s, self._last_s.get(field, spent_s)), spent_s

    def guess(self, field: str, size: int) -> None:
        self.expected_s.setdefault(field, size / _DEVICE_BYTES_PER_S)
