"""Decides which queries go down the tree, and when. The others wait their turn or are refused.

Each caller has an equal share of cost (start-time fair queueing), so one that asks little is served next, however
much others ask. A window bounds the work in flight, and agents on shared cores add pauses that pay for it. Refusals
are aimed at whoever causes the overload: a caller whose own queries pile up, or who takes far more than the others
while the budget is tight.
"""

from __future__ import annotations

import heapq
import math
from collections import Counter
from collections.abc import Callable
from typing import Generic, TypeVar

from livesteer.gateway.caller import Caller
from livesteer.model.errors import Overloaded
from livesteer.wire.tree import Vitals

QUEUED_MAX, QUEUED_PER_CALLER_MAX = 4096, 256
# Estimated CPU time in flight, on the busiest node. It must be well under the life of a frame.
WINDOW_S, WINDOW_S_MAX = 0.02, 0.05
_SLOT_S_MIN = 2e-4  # whatever a query costs a node, it costs the gateway about this much
_COSTLY_S = 0.004  # on shared cores a caller flies one such query at a time, or its burst would be everybody's debt
_PILED_UP_S, _CROWDED_S, _CROWD = 0.25, 0.5, 64
_TIGHT_S, _RECENT_S, _GREEDY_TIMES = 1.0, 5.0, 5
_MODEST_S = 0.01 * _RECENT_S  # a caller under 1% of a core is not greedy, however idle the others are
_TOO_MUCH = "this client asks more than its share of what steering may cost"
_Item = TypeVar("_Item")


class Admission(Generic[_Item]):
    def __init__(self, clock: Callable[[], float], vitals: Callable[[], Vitals]) -> None:
        self.resume_at = 0.0
        self._clock, self._vitals = clock, vitals
        self._heap: list[tuple[float, int, Caller, _Item]] = []
        self._virtual_s = self._flying_s = self._tight_until = self._turn_s = self._faded_at = 0.0
        self._count = 0
        self._used_s: dict[Caller, float] = {}  # lately
        self._used_total_s = 0.0
        self._scale: dict[str, float] = {}  # measured cost over estimated, by view
        self._timed: Counter[str] = Counter()

    def __len__(self) -> int:
        return len(self._heap)

    def estimate_s(self, path: str, guess_s: float) -> float:
        return guess_s * self._scale.get(path, 1.0)

    def learn(self, path: str, guess_s: float, measured_s: float) -> None:
        scale = self._scale.get(path, 1.0)
        self._timed[path] += 1
        self._scale[path] = scale + (measured_s / max(guess_s, 1e-6) - scale) / min(self._timed[path], 16)

    def pause(self, pause_s: float, tight: bool) -> None:
        self.resume_at = max(self.resume_at, self._clock() + pause_s)
        if tight:
            self._tight_until = self.resume_at + _TIGHT_S

    def check(self, caller: Caller, deadline: float) -> None:
        """Raise Overloaded unless the caller may queue another query."""
        now, queued, waiting = self._clock(), caller.queued_at, len(self._heap)
        if queued and (now - queued[0] > _PILED_UP_S or len(queued) >= QUEUED_PER_CALLER_MAX or waiting >= QUEUED_MAX):
            raise Overloaded(_TOO_MUCH, max(now - queued[0], _PILED_UP_S))
        self.check_greed(caller)
        if self.resume_at > deadline:
            raise Overloaded("steering has used its share of step time for now", self.resume_at - now)
        if waiting >= 2 * QUEUED_MAX or (waiting >= _CROWD and self._turn_s > _CROWDED_S):
            raise Overloaded("so many clients are waiting that each one's share is used up", self._turn_s)

    def check_greed(self, caller: Caller) -> None:
        if len(self._used_s) > 1 and (now := self._clock()) < self._tight_until:
            own_s = self._used_s.get(caller, 0.0)
            others_s = self._used_total_s - own_s
            if own_s > max(_GREEDY_TIMES * others_s / (len(self._used_s) - 1), others_s / 4, _MODEST_S):
                raise Overloaded(_TOO_MUCH, self._tight_until - now)

    def put(self, caller: Caller, item: _Item, cost_s: float) -> None:
        start = max(self._virtual_s, caller.served_until)
        caller.served_until = start + cost_s
        caller.queued_at.append(self._clock())
        self._used_s.setdefault(caller, 0.0)
        self._count += 1
        heapq.heappush(self._heap, (start, self._count, caller, item))

    @property
    def has_room(self) -> bool:
        return self._flying_s < min(max(self._vitals().step_s / 2, WINDOW_S), WINDOW_S_MAX)

    def take(self) -> _Item | None:
        """The next in turn, unless there is none or its caller must wait for what it has in flight."""
        if not self._heap or (self._heap[0][2].costly_flights and self._vitals().shared):
            return None
        self._virtual_s, _, caller, item = heapq.heappop(self._heap)
        waited_s = self._clock() - caller.queued_at.popleft()
        if not caller.queued_at:
            self._turn_s += (waited_s - self._turn_s) / 8
        return item

    def remove(self, unwanted: Callable[[_Item], bool]) -> list[_Item]:
        kept, removed = [], []
        for place in self._heap:
            if unwanted(place[3]):
                place[2].queued_at.popleft()
                removed.append(place[3])
            else:
                kept.append(place)
        if removed:
            self._heap = sorted(kept)
        return removed

    def occupy(self, caller: Caller, cost_s: float) -> float:
        """Take a slot in the window, and return its size."""
        slot_s = min(max(cost_s, _SLOT_S_MIN), WINDOW_S / 2)
        self._flying_s += slot_s
        caller.costly_flights += slot_s > _COSTLY_S
        self._fade()
        self._used_s[caller] = self._used_s.get(caller, 0.0) + cost_s
        self._used_total_s += cost_s
        return slot_s

    def vacate(self, caller: Caller, slot_s: float) -> None:
        self._flying_s = max(self._flying_s - slot_s, 0.0)
        caller.costly_flights -= slot_s > _COSTLY_S

    def _fade(self) -> None:
        if (now := self._clock()) > self._faded_at + _RECENT_S / 5:
            fading, self._faded_at = math.exp((self._faded_at - now) / _RECENT_S), now
            self._used_s = {
                caller: used_s * fading
                for caller, used_s in self._used_s.items()
                if not caller.gone and (used_s * fading > 1e-6 or caller.queued_at)
            }
            self._used_total_s = sum(self._used_s.values())
