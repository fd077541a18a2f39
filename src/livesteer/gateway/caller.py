"""One client's connection, as the gateway accounts for it."""

from __future__ import annotations

import math
from collections.abc import Callable

from livesteer.gateway.memory import Allowance, Memory
from livesteer.wire import api

Respond = Callable[[api.Response], None]
RECENT_S = 5.0


class Caller:
    def __init__(self, user: str, can_steer: bool, memory: Allowance | None = None) -> None:
        self.user, self.can_steer = user, can_steer
        memory = memory or Allowance(Memory())
        self.has_room, self.reserve, self.release = memory.has_room, memory.reserve, memory.release
        self.gone = False
        self.queued_s = 0.0  # the cost of its queries that wait for their turns
        self.booked_at = -math.inf  # the turn of its latest costly query
        self._used_s, self._used_at = 0.0, -math.inf

    def used_s(self, now: float) -> float:
        """What its queries have cost, fading over RECENT_S."""
        return self._used_s * math.exp((self._used_at - now) / RECENT_S)

    def charge(self, cost_s: float, now: float) -> None:
        self._used_s, self._used_at = max(self.used_s(now) + cost_s, 0.0), now
