"""How many streams a gather runs at once.

One stream from a node that is short of budget is a trickle, so a large run needs many. But as many streams on a slow
link would queue in front of everybody's queries. Queries and streams share the links to and from the gateways, so the
gather adds streams while a ping of the gateways stays about as quick as before it began, and sheds them when it
doesn't. The ping goes no further, since what nodes take to answer depends on their budget and not on the links.

Nodes with spare cores are held during some steps, all at once. The links are idle then, which says nothing about how
many streams they can take. So no stream is added while the rate is far below its recent best.
"""

from __future__ import annotations

from statistics import median

from livesteer.wire import bulk

STREAMS_MAX = 128
_PER_GATEWAY, _LEAST = 4, 2
_SLOWER, _SLACK_S = 1.6, 0.003
_SHARED_SLACK_S = 0.01  # A ping is three round trips. More streams than this allows only make replies stale.
_BASE_PROBES = 3
_HELD, _FADING = 0.5, 0.98  # of the best rate: below which streams count as held; what is left after an observation


class Throttle:
    def __init__(self, least: int, most: int, first: int = 0, trickles: bool = False) -> None:
        self.least, self.most = least, most
        self.allowed = max(first, least)
        self._before_s: list[float] = []
        self._trickles, self._best_rate = trickles, 0.0

    @classmethod
    def of(cls, manifest: bulk.Manifest, ways: int) -> Throttle:
        """A second stream from one node helps only if that node has a core to spare."""
        nodes, usual = len(manifest.portions), _PER_GATEWAY * ways
        if not manifest.shared:
            return cls(usual, min(max(nodes, usual), STREAMS_MAX))
        most = min(nodes, STREAMS_MAX)
        return cls(nodes if nodes <= usual else _LEAST, most, min(2 * usual, most), trickles=True)

    @property
    def adapts(self) -> bool:
        return self.most > self.least

    @property
    def calibrated(self) -> bool:
        return not self.adapts or len(self._before_s) == _BASE_PROBES

    @property
    def _limit_s(self) -> float:
        return _SLOWER * median(self._before_s) + (_SHARED_SLACK_S if self._trickles else _SLACK_S)

    def is_slow(self, round_trip_s: float) -> bool:
        return self.adapts and bool(self._before_s) and round_trip_s >= self._limit_s

    def observe(self, round_trip_s: float, running: int, rate: float) -> None:
        """The first few observations are made before any stream runs. `rate` is in bytes a second, since the last."""
        if not self.calibrated:
            return self._before_s.append(round_trip_s)
        if not self.adapts:
            return
        self._best_rate = max(rate, self._best_rate * _FADING)
        if self.is_slow(round_trip_s):
            kept = int(running * min(max((self._limit_s / round_trip_s) ** 0.5, 0.5), 0.8))
            self.allowed = max(min(kept, self.allowed), self.least)
        elif self._trickles or rate > _HELD * self._best_rate:
            self.allowed = min(max(running * 3 // 2, self.allowed), self.most)
