"""The part of the queries' savings that a lasting overload leaves to callers who have not been part of it."""

from __future__ import annotations

import math

_SHARE = 0.1  # of the income; with more, the crowd would feel the reserve growing
_OVER_S = 1.0  # with no caller pressing for so long, the overload is over
_KEPT = 0.75  # from one report to the next, since a charge may come a report or two after its query


class Reserve:
    """Those who pass the crowd are charged for what the ranks were, so no wrong price lets them starve it."""

    def __init__(self) -> None:
        self._income = self._most_s = self._held_s = 0.0
        self._pressed_at = -math.inf
        self._passed_s = self._all_s = 0.0  # estimates of recent queries

    def is_kept(self, now: float) -> bool:
        return now <= self._pressed_at + _OVER_S

    def is_spent(self, now: float) -> bool:
        return self._balance_s(now) < 0

    def held_s(self, now: float) -> float:
        return max(self._balance_s(now), 0.0)

    def note_pressing(self, now: float) -> None:
        if not self.is_kept(now):
            self._passed_s = 0.0
        self._held_s, self._pressed_at = self._balance_s(now), now

    def note_query(self, cost_s: float, passed: bool) -> None:
        self._passed_s, self._all_s = self._passed_s + cost_s * passed, self._all_s + cost_s

    def hear(self, charged_s: float, income: float, most_s: float) -> None:
        self._held_s = max(self._held_s - charged_s * self._passed_s / (self._all_s or 1.0), -most_s)
        self._passed_s, self._all_s = _KEPT * self._passed_s, _KEPT * self._all_s
        self._income, self._most_s = income, most_s

    def _balance_s(self, now: float) -> float:
        if not self.is_kept(now):
            return 0.0
        return min(self._held_s + (now - self._pressed_at) * _SHARE * self._income, self._most_s)
