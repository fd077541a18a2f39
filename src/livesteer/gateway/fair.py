"""The queue in which queries wait when the tree is busy or the budget is spent.

Each caller has an equal share of cost (start-time fair queueing), so one that asks little is served next, however
much others ask. A caller is refused when its own queries have begun to pile up, which keeps refusals quick and
aims them at whoever causes the overload.
"""

from __future__ import annotations

import heapq
from collections.abc import Callable
from typing import Generic, TypeVar

from livesteer.gateway.caller import Caller

QUEUED_MAX, QUEUED_PER_CALLER_MAX = 4096, 256
PILED_UP_S = 0.25
_Item = TypeVar("_Item")


class FairQueue(Generic[_Item]):
    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Caller, _Item]] = []
        self._now = 0.0
        self._count = 0

    def __len__(self) -> int:
        return len(self._heap)

    def wait_s(self, caller: Caller, now: float) -> float | None:
        """None if the caller may queue another query, or else how long it should wait."""
        queued = caller.queued_at
        if not queued:
            return PILED_UP_S if len(self._heap) >= 2 * QUEUED_MAX else None
        waited_s = now - queued[0]
        if waited_s > PILED_UP_S or len(queued) >= QUEUED_PER_CALLER_MAX or len(self._heap) >= QUEUED_MAX:
            return max(waited_s, PILED_UP_S)
        return None

    def put(self, caller: Caller, item: _Item, cost_s: float, now: float) -> None:
        start = max(self._now, caller.served_until)
        caller.served_until = start + cost_s
        caller.queued_at.append(now)
        self._count += 1
        heapq.heappush(self._heap, (start, self._count, caller, item))

    def take(self) -> _Item:
        self._now, _, caller, item = heapq.heappop(self._heap)
        caller.queued_at.popleft()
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
