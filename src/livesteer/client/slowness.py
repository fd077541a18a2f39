"""When a client times its gateway, and when it looks for a quicker one.

A query's wait says little, since most of it is for the simulation. So a client times a login, and adds the lag that the
gateway admits to. It compares other gateways ever more rarely, so one that is far from all of them soon stops asking.
"""

from __future__ import annotations

from collections import deque
from random import Random

from livesteer.model.lags import SLOW_S, is_much_better, is_no_worse

_CALM_S, _SUSPECT_S = 2.0, 0.25  # between timings
_TIMINGS = 4  # in a row, for a gateway to count as slow
_COMPARE_S_MIN, _COMPARE_S_MAX = 0.5, 64.0


class Slowness:
    def __init__(self, random: Random) -> None:
        self.found_at = float("-inf")  # when the gateway in use last came to count as slow
        self._random = random
        self._lags_s: deque[float] = deque(maxlen=_TIMINGS)  # of the gateway in use
        self._time_at = self._compare_at = float("-inf")
        self._compare_s = _COMPARE_S_MIN

    def begin(self, now: float, lag_s: float) -> None:
        """The client has moved to a gateway with this lag."""
        self._lags_s.clear()
        self.add(now, lag_s)

    def add(self, now: float, lag_s: float) -> None:
        self.found_at = self.found_at if self._is_slow else now
        self._lags_s.append(lag_s)
        self._time_at = now + (_SUSPECT_S if lag_s > SLOW_S and not self._is_slow else _CALM_S)

    def should_time(self, now: float) -> bool:
        return now >= self._time_at

    def take_turn_to_compare(self, now: float) -> bool:
        if now < self._compare_at or not self._is_slow:
            return False
        if now > self._compare_at + 2 * _COMPARE_S_MAX:
            self._compare_s = _COMPARE_S_MIN
        self._compare_at = now + self._compare_s * self._random.uniform(0.5, 1)
        self._compare_s = min(2 * self._compare_s, _COMPARE_S_MAX)
        return True

    def should_leave_for(self, lag_s: float) -> bool:
        return self._is_slow and is_much_better(lag_s, min(self._lags_s))

    def may_return_to(self, lag_s: float) -> bool:
        return is_no_worse(lag_s, min(self._lags_s, default=lag_s))

    @property
    def _is_slow(self) -> bool:
        return len(self._lags_s) == _TIMINGS and min(self._lags_s) > SLOW_S
