"""How many streams a gather runs at once.

One stream from a node that is short of budget is a trickle, so a large run needs many. But on a full link, further
streams only queue in front of everybody's queries, or make their packets get lost. So the gather keeps changing the
number, and goes up if the last change showed that more streams bring more bytes, and down if it didn't.

It also sheds streams when a ping of the gateways is much slower than before it began. That shows a long queue, but not
a short one that overflows. The ping goes no further, since what nodes take to answer depends on their budget.

Nodes with spare cores are held during some steps, all at once. The links are idle then, which says nothing about how
many streams they can take. So no stream is added while the rate is far below its recent best.
"""

from __future__ import annotations

import math
from statistics import median

from livesteer.wire import bulk

STREAMS_MAX = 128
_PER_GATEWAY, _LEAST = 4, 2
_SLOWER, _SLACK_S = 1.6, 0.003
_SHARED_SLACK_S = 0.01  # A ping is three round trips. More streams than this allows only make replies stale.
_BASE_PROBES = 3
_USEFUL, _STARVED = 0.4, 0.8  # More streams help, or help much, if the rate grows as this power of their number.
_HELD, _FADING = 0.5, 0.98  # of the best rate: below which streams count as held; what is left after an observation


class Throttle:
    def __init__(self, least: int, most: int, first: int = 0, trickles: bool = False) -> None:
        self.least, self.most = least, most
        self.allowed = max(first, least)
        self._harmless = first // 2  # Only a slow ping sheds these, since the rates are noisy.
        self._before_s: list[float] = []
        self._trickles, self._best_rate = trickles, 0.0
        self._last = 0, 0.0  # how many streams ran at the last observation, and their rate

    @classmethod
    def of(cls, manifest: bulk.Manifest, ways: int) -> Throttle:
        """A second stream from one node helps only if that node has a core to spare."""
        nodes, usual = len(manifest.portions), _PER_GATEWAY * ways
        if not manifest.shared:
            return cls(usual, min(max(nodes, usual), STREAMS_MAX))
        most = min(nodes, STREAMS_MAX)
        return cls(nodes if nodes <= usual else _LEAST, most, min(max(usual, 2 * _PER_GATEWAY), most), trickles=True)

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
            self._last = 0, 0.0
        elif running <= self.allowed and (self._trickles or rate > _HELD * self._best_rate):
            (ran, rate_before), self._last = self._last, (running, rate)
            is_known = running != ran and min(running, ran, rate, rate_before) > 0
            power = math.log(rate / rate_before) / math.log(running / ran) if is_known else _USEFUL
            if power < _USEFUL and running > self._harmless:
                self.allowed = max(4 * running // 5, self._harmless, self.least)
            else:
                factor = 3 / 2 if power > _STARVED else 5 / 4
                self.allowed = min(max(math.ceil(factor * running), self.allowed), self.most)
