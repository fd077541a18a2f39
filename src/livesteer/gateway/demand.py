"""What each caller has lately asked for, served or not, and the level below which a caller is no part of a flood.

The level is a max-min fair share: if nobody asked for more than that, all could be served. So one caller counts only
up to the level however much it asks, and a crowd that asks too much together lowers the level beneath its members.
Refusals don't move it, so they can't keep themselves going.

A flood is noticed long before it has asked for seconds of work. So the level is also well below what is asked by those
who ask for most of it.
"""

from __future__ import annotations

import math

import numpy as np

from livesteer.gateway.caller import Caller

SUSTAINED_S = 2.0  # over which demand fades
_REVIEW_S = 0.1
_FORGOTTEN_S = 1e-6
_BELOW = 4


class Demand:
    def __init__(self) -> None:
        self._asked_s: dict[Caller, float] = {}
        self._reviewed_at = -math.inf
        self._level_s = 0.0
        self.share_s = math.inf  # the cost that a caller can fairly have in SUSTAINED_S

    def note(self, caller: Caller, cost_s: float) -> None:
        self._asked_s[caller] = self._asked_s.get(caller, 0.0) + cost_s

    def is_modest(self, caller: Caller, more_s: float) -> bool:
        return self._asked_s.get(caller, 0.0) + more_s < self._level_s

    def is_due(self, now: float) -> bool:
        return now > self._reviewed_at + _REVIEW_S

    def review(self, now: float, supply_s: float) -> None:
        """`supply_s` is the cost that can be served in SUSTAINED_S."""
        fade, self._reviewed_at = math.exp((self._reviewed_at - now) / SUSTAINED_S), now
        self._asked_s = {it: left_s for it, was_s in self._asked_s.items() if (left_s := was_s * fade) > _FORGOTTEN_S}
        if self._asked_s:
            asked_s = np.sort(list(self._asked_s.values()))
            left_s = supply_s - asked_s.cumsum() + asked_s  # for each caller and those who ask for more than it does
            self.share_s = float((left_s / np.arange(len(asked_s), 0, -1)).max())
            self._level_s = min(self.share_s, float(asked_s @ asked_s / asked_s.sum()) / _BELOW)
