"""What each caller has lately asked for, served or not, and so which callers are no part of a flood.

A caller is modest if it asks for less than a max-min fair share: the most that each could have, were the supply divided
among all. One caller counts only up to that share however much it asks, while a crowd that asks too much together
lowers it beneath its members. A query's cost begins to fade only once it has left the queue, so a standing queue lowers
the share too. That makes up for a supply that is less than it seems, as when waking takes part of the income.

A flood is noticed long before it has asked for seconds of work, and until then everybody is under the share. So a
modest caller must also have had far less than those who ask for most.
"""

from __future__ import annotations

import math

import numpy as np

from livesteer.gateway.caller import Caller
from livesteer.gateway.pace import Pace

_SUSTAINED_S = 2.0  # over which demand fades
_REVIEW_S = 0.1
_FORGOTTEN_S, _CALLERS_MAX = 1e-5, 16384
_BELOW = 4


class Demand:
    def __init__(self, pace: Pace) -> None:
        self._pace = pace
        self._asked_s: dict[Caller, float] = {}
        self._reviewed_at = -math.inf
        self._saved_s = 0.0  # credit that has been spent fades as the demand that spent it does
        self._share_s = math.inf  # the cost that a caller can fairly have in _SUSTAINED_S
        self._flood_s = 0.0  # what those who ask for most have had; it outlasts a runaway's change of connection

    def note(self, caller: Caller, cost_s: float) -> None:
        if caller in self._asked_s or len(self._asked_s) < _CALLERS_MAX:
            self._asked_s[caller] = self._asked_s.get(caller, 0.0) + cost_s

    def is_modest(self, caller: Caller, used_s: float, cost_s: float) -> bool:
        return self._asked_s.get(caller, 0.0) + cost_s < self._share_s and _BELOW * (used_s + cost_s) < self._flood_s

    def turn_s(self, cost_s: float) -> float:
        """How often a caller that has its share can spend this."""
        return _SUSTAINED_S * cost_s / self._share_s

    def review(self, now: float, at_once: bool = False) -> None:
        if now < self._reviewed_at + _REVIEW_S and not at_once:
            return
        pace, fade, self._reviewed_at = self._pace, math.exp((self._reviewed_at - now) / _SUSTAINED_S), now
        faded = ((it, was_s * fade + it.queued_s * (1 - fade)) for it, was_s in self._asked_s.items())
        self._asked_s = {it: left_s for it, left_s in faded if left_s > _FORGOTTEN_S}
        if len(self._asked_s) > _CALLERS_MAX // 2:  # leave room, since callers that aren't counted all seem modest
            least_s = sorted(self._asked_s.values())[-_CALLERS_MAX // 2]
            self._asked_s = {it: left_s for it, left_s in self._asked_s.items() if left_s > least_s}
        self._saved_s = max(self._saved_s * fade, pace.saved_s)
        supply_s = min(_SUSTAINED_S * pace.capacity, (_SUSTAINED_S + self._saved_s) * pace.income)
        if self._asked_s:
            asked_s = np.array(list(self._asked_s.values()))
            used_s = np.average([it.used_s(now) for it in self._asked_s], weights=asked_s**2)
            self._flood_s = max(self._flood_s * fade, float(used_s))
            asked_s.sort()
            rest_s = supply_s - asked_s.cumsum() + asked_s  # for each caller and those who ask for more
            self._share_s = float((rest_s / np.arange(len(asked_s), 0, -1)).max())
