"""How long links and processes keep messages waiting, measured with no message of its own.

A parent's Stamp rides a write that is going down anyway, and the child's Timings ride the next that goes up. The child
adds the time for which it kept the stamp, so the parent gets a round trip by its own clock alone.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable

from livesteer.wire import tree
from livesteer.wire.link import Link

STAMP_S = 0.15
_SPAN_S, _SPANS = 0.7, 4
SETTLED_S = _SPAN_S * _SPANS
_BUSY_BYTES = 1 << 20  # in a span. Such a link queues its own traffic, so only its quickest round trip counts.


class Lasting:
    """A figure that the means of three of the last four spans have reached, so that one stall doesn't raise it."""

    __slots__ = ("_ends_at", "_samples", "_spans", "_traffic", "value")

    def __init__(self) -> None:
        self.value = 0.0
        self._spans = deque([0.0] * _SPANS, _SPANS)
        self._samples: list[float] = []
        self._ends_at = 0.0
        self._traffic = 0

    def add(self, now: float, sample: float, traffic_bytes: int = 0) -> None:
        samples = self._samples
        samples.append(sample)
        if now >= self._ends_at:
            is_busy = traffic_bytes - self._traffic > _BUSY_BYTES
            self._spans.append(min(samples) if is_busy else sum(samples) / len(samples))
            self.value = max(sorted(self._spans)[1], 0.0)
            self._ends_at = max(self._ends_at, now - _SPAN_S / 2) + _SPAN_S
            self._traffic = traffic_bytes
            samples.clear()


class Stamper:
    """A parent's end of a link. `lag_s` gives what the parent itself adds to a query."""

    def __init__(self, link: Link, lag_s: Callable[[], float]) -> None:
        self.trip, self.work = Lasting(), Lasting()
        self.cell = tree.Cell()
        self._link, self._lag_s = link, lag_s
        link.rider = self._stamp
        link.rider_at = link.heard_at + STAMP_S

    def take(self, timings: tree.Timings) -> None:
        link = self._link
        self.trip.add(link.heard_at, link.heard_at - timings.stamp, link.received_bytes + link.sent_bytes)
        self.work.add(link.heard_at, timings.work_s)
        self.cell = timings.cell or self.cell

    def _stamp(self, now: float) -> tree.Stamp:
        self._link.rider_at = now + STAMP_S
        return tree.Stamp(now, self.trip.value, self._lag_s())


def answer(link: Link, stamp: tree.Stamp, timings: Callable[[float], tree.Timings]) -> None:
    """For the child. Of stamps that have piled up, the first has waited longest."""
    ahead_s = stamp.at - link.heard_at

    def rider(now: float) -> tree.Timings:
        link.rider_at = math.inf
        return timings(now + ahead_s)

    if link.rider_at == math.inf:
        link.rider = rider
        link.rider_at = -math.inf
