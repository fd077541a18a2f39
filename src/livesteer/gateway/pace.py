"""How fast queries may go down the tree: what each will cost, how much may be in flight, and when to pause.

The limit may be this gateway's CPU, a station's, an agent's or the budget. They are not told apart. While the window
is full or the budget has called a pause, the cost that lands in a second is the capacity, whatever sets it. The
window then holds just enough to keep that stage busy, so queries wait in the fair queue, where they can't go stale.
"""

from __future__ import annotations

import math
from collections import Counter, deque
from collections.abc import Callable
from statistics import median_high

from livesteer.gateway.flight import Flight
from livesteer.wire.tree import Vitals

WINDOW_S, WINDOW_S_MAX = 0.03, 0.05  # the most cost in flight; it must be well under the life of a frame
_PASSING_S, _BYTE_S = 1e-4, 1.5e-9  # what a query and its answer cost each process on the way
# How much work to keep in flight beyond two round trips. On shared cores waking is dear, so batches are larger.
_AHEAD_S, _AHEAD_SHARED_S = 0.01, 0.1
_AGENTS_SHARE = 0.6  # roughly how much of the budget is left for agents on the ranks' cores
_SAMPLE_S, _SAMPLES, _FORGET_S = 0.04, 5, 2.0
_LONG_REST_S, _DEEP_DEBT_S = 0.15, 0.4
_TIMINGS = 32


class Pace:
    def __init__(
        self, clock: Callable[[], float], vitals: Callable[[], Vitals], budget: Callable[[], float], nodes: int
    ) -> None:
        self.resume_at = self.flying_s = self._paid_at = self._rested_at = 0.0
        self.saturated = False  # in the latest sample
        self.shared = False
        self.share = 1.0  # of a core, for each agent
        self.capacity = self.window_s = math.inf  # cost a second; cost in flight
        self._clock, self._vitals, self._budget, self._nodes = clock, vitals, budget, nodes
        self._scale: dict[str, float] = {}  # measured cost over estimated, by view
        self._timed: Counter[str] = Counter()
        self._rates: deque[float] = deque(maxlen=_SAMPLES)
        self._sampled_at = self._saturated_at = clock()
        self._idle_at = math.inf
        self._idle_s = self._landed_s = self._trips_s = 0.0
        self._trips = 0
        self._trip_s = math.inf  # how long a query flies when nothing is in its way
        self.adjust()

    def estimate_s(self, path: str, guess_s: float) -> float:
        return _PASSING_S + guess_s * self._scale.get(path, 1.0)

    def knows(self, path: str) -> bool:
        """A view that has not been timed could cost anything."""
        return path in self._scale

    def learn(self, flight: Flight, node_s: float, size_bytes: int) -> None:
        """Put the caller's account right, and the view's estimate. Its first timing is a cold one, and is not kept."""
        path, now, cost_s = flight.path, self._clock(), node_s + _BYTE_S * size_bytes
        flight.waiters[0].caller.charge(_PASSING_S + cost_s - flight.cost_s, now)
        flight.cost_s = _PASSING_S + cost_s
        if timed := self._timed[path]:
            scale = self._scale.get(path, 0.0)
            self._scale[path] = scale + (cost_s / max(flight.plan.cost_s, 1e-6) - scale) / min(timed, _TIMINGS)
        self._timed[path] += 1
        if flight.slot_s:  # or it has waited for a failover
            self._trips_s += now - flight.launched_at
            self._trips += 1

    def pause(self, pause_s: float) -> None:
        self._paid_at = max(self._paid_at, self._clock() + pause_s)
        self.resume_at = max(self.resume_at, self._paid_at)
        # Rates that were reached on saved credit are over. Finding that out by samples would take several such pauses.
        if self.shared and self._debt_s > _DEEP_DEBT_S and self.capacity > (most := self.share * self._nodes):
            self._rates.extend([most] * _SAMPLES)
            self.adjust()

    def rest(self, rest_s: float) -> None:
        """A pause that no query has caused. Nobody is refused for it, and a long one is left out of the sample."""
        now = self._clock()
        if rest_s > _LONG_REST_S:
            self._sampled_at += max(now + rest_s - max(self.resume_at, now), 0.0)
        self._rested_at = max(self._rested_at, now + rest_s)
        self.resume_at = max(self.resume_at, self._rested_at)

    @property
    def busy_s(self) -> float:
        """How long it will take to finish what has been sent, and to pay for it."""
        return self.flying_s / self.capacity + self._debt_s

    @property
    def _debt_s(self) -> float:
        return max(self._paid_at - max(self._clock(), self._rested_at), 0.0)

    @property
    def has_room(self) -> bool:
        return self.flying_s < self.window_s

    def note_idle(self) -> None:
        """There is room, and nothing to send."""
        self._idle_at = min(self._idle_at, self._clock())

    def occupy(self, flight: Flight) -> None:
        """Give a flight its place. A slow view leaves room for others, unless they would only add to its debt."""
        now = flight.launched_at = self._clock()
        self._idle_s += max(now - max(self._idle_at, self.resume_at), 0.0)
        self._idle_at = math.inf
        if now > self._sampled_at + _SAMPLE_S:
            self._end_sample(now)
        flight.cost_s = self.estimate_s(flight.path, flight.plan.cost_s)
        if not self.knows(flight.path):
            flight.slot_s = self.window_s / 4
        else:
            flight.slot_s = flight.cost_s if self.shared else min(flight.cost_s, self.window_s / 2)
        self.flying_s += flight.slot_s

    def vacate(self, flight: Flight) -> None:
        if flight.slot_s:
            self.flying_s = max(self.flying_s - flight.slot_s, 0.0)
            self._landed_s += flight.cost_s
            flight.slot_s = 0.0

    def adjust(self) -> None:
        """Until capacity has been measured, it is taken to be more than the nodes could possibly do."""
        vitals = self._vitals()
        self.shared = vitals.shared and not vitals.ended
        self.share = _AGENTS_SHARE * self._budget() if self.shared else 1.0
        # It takes several samples to lower the median, so one long pause or a frozen station does not.
        self.capacity = median_high(self._rates) if len(self._rates) > 1 else 2 * self.share * self._nodes
        if self.shared:  # smaller batches would lower the capacity further
            wanted_s = max(self.capacity, self.share) * (_AHEAD_SHARED_S + 2 * self._trip_s)
        else:
            wanted_s = self.capacity * (_AHEAD_S + 2 * self._trip_s)
        self.window_s = min(wanted_s, max(vitals.step_s / 2, WINDOW_S), WINDOW_S_MAX)

    def _end_sample(self, now: float) -> None:
        elapsed_s = now - self._sampled_at
        rate, self.saturated = self._landed_s / elapsed_s, self._idle_s < elapsed_s / 4
        if self.saturated:
            self._saturated_at = now
        elif now > self._saturated_at + _FORGET_S:
            self._rates.clear()
        if rate and (self.saturated or (self._rates and rate > self.capacity)):
            self._rates.append(rate)
        if self._trips:
            trip_s = self._trips_s / self._trips
            calm = self._idle_s > 0.99 * elapsed_s and not self._rates
            self._trip_s = min(trip_s, 0.75 * self._trip_s + 0.25 * trip_s if calm else self._trip_s)
        self._sampled_at, self._trips = now, 0
        self._idle_s = self._landed_s = self._trips_s = 0.0
        self.adjust()
