"""How many streams a gather runs at once.

One stream from a node that is short of budget is a trickle, so a large run needs many. But as many streams on a slow
link would queue in front of everybody's queries. The renewal of the pin takes the same path as a query, so the gather
adds streams while renewals stay about as quick as they were before it began, and sheds them when they don't.
"""

from __future__ import annotations

from statistics import median

from livesteer.bulk import wire

STREAMS_MAX = 128
_PER_GATEWAY, _LEAST = 4, 2
_SLOWER, _SLACK_S = 1.6, 0.003
_BASE_PROBES = 3


class Throttle:
    def __init__(self, least: int, most: int, first: int = 0) -> None:
        self.least, self.most = least, most
        self.allowed = max(first, least)
        self._before_s: list[float] = []

    @classmethod
    def of(cls, manifest: wire.Manifest, ways: int) -> Throttle:
        """A second stream from one node helps only if that node has a core to spare."""
        nodes, usual = len(manifest.lots), _PER_GATEWAY * ways
        if not manifest.shared:
            return cls(usual, min(max(nodes, usual), STREAMS_MAX))
        return cls(nodes if nodes <= usual else _LEAST, min(nodes, STREAMS_MAX), min(2 * usual, nodes, STREAMS_MAX))

    @property
    def adapts(self) -> bool:
        return self.most > self.least

    @property
    def calibrated(self) -> bool:
        return not self.adapts or len(self._before_s) == _BASE_PROBES

    def observe(self, round_trip_s: float, running: int) -> None:
        """The first few observations are made before any stream runs."""
        if not self.calibrated:
            self._before_s.append(round_trip_s)
        elif self.adapts:
            quick = round_trip_s < _SLOWER * median(self._before_s) + _SLACK_S
            wanted = max(running * 3 // 2, self.allowed) if quick else min(running * 4 // 5, self.allowed)
            self.allowed = min(max(wanted, self.least), self.most)
