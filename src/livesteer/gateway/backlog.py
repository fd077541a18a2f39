"""Queries that waited for a node which was out of reach, and must now be asked again.

There can be thousands at once. They are late already, so they get what new queries leave, and make no flood of those.
When nothing is left they get a fixed share, since they were let in and must be answered. That share could be too
slow for their deadlines, so one that has used half of its timeout goes before new queries after all.
"""

from __future__ import annotations

import heapq
from collections.abc import Iterator
from itertools import count

from livesteer.gateway.flight import Flight

_SHARE = 0.25  # of the work, while new queries wait too


class Backlog:
    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Flight]] = []
        self._order = count()
        self._owed_s = 0.0

    def __len__(self) -> int:
        return len(self._heap)

    @property
    def is_owed(self) -> bool:
        return bool(self._heap) and self._owed_s > 0

    def put(self, flight: Flight) -> None:
        heapq.heappush(self._heap, (flight.waiters[0].deadline, next(self._order), flight))

    def note_passed(self, cost_s: float) -> None:
        """A new query has gone first."""
        self._owed_s = self._owed_s + cost_s * _SHARE / (1 - _SHARE) if self._heap else 0.0

    def take(self) -> Flight:
        """The one whose deadline is nearest."""
        flight = heapq.heappop(self._heap)[2]
        if self._owed_s > 0:
            self._owed_s -= flight.cost_s
        return flight

    def take_pressed(self, now: float) -> Iterator[Flight]:
        """Those that can wait no longer. Any that have timed out are dropped."""
        while self._heap and (not (flight := self._heap[0][2]).waiters or flight.is_pressed(now)):
            heapq.heappop(self._heap)
            if flight.waiters:
                yield flight
