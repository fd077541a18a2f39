"""How fast queries may go down the tree: what each will cost, how much may be in flight, and when to pause.

There are two limits. The budget's is told to the gateway: an income, and the credit that is left. The other is the CPU
of this gateway, a station or an agent, and those are not told apart: while the window is full, the cost that lands in
a second is the capacity. The window holds well under a frame's life of work, so queries wait in the fair queue, where
they can't go stale. It doesn't follow the capacity: gateways share a stage in proportion to their windows, so one that
shrank its own would measure less, and shrink it again. A slow link would take too long over even one window, so the
bytes in flight are limited too.
"""

from __future__ import annotations

import math
from collections import Counter, deque
from collections.abc import Callable
from statistics import median_high

from livesteer.gateway.flight import Flight
from livesteer.tree.credit import Credit
from livesteer.wire.tree import Vitals

WINDOW_S, WINDOW_S_MAX = 0.03, 0.05  # the cost in flight is half a step, within these bounds
_LIGHT_S = 0.005  # so little that a query hardly waits behind it
# What a query and its answer cost each process on the way. On shared cores it is the agent's part that is scarce.
_PASSING_S, _PASSING_SHARED_S, _BYTE_S = 1e-4, 3e-5, 1.5e-9
# Bytes in flight, and on shared cores the income in flight, cover this long beyond two round trips.
_AHEAD_S, _AHEAD_SHARED_S = 0.01, 0.3
_TRUSTED_S = 0.5  # on shared cores this much credit may be in flight too, for this long after it was heard of
_SAMPLE_S, _SAMPLES, _FORGET_S = 0.04, 5, 2.0
_LOW_S, _GAP_S = 0.4, 0.2  # as the credit falls from the first to 0, the time between batches grows to the second
_STUCK_S = 0.05
_FRESH_S, _FRAME_DUE_S = 0.05, 0.5  # beyond a step: a frame's age while it is fresh, and while another is expected
_TIMINGS = 32
_TRIP_S_MAX = 0.3  # for the bytes in flight, so that they are bounded before any trip is timed
_ARRIVING_S = 0.05  # answers in flight are what has lately come in this long
_BYTES_MIN, _BYTES_MIN_UNMEASURED = 1 << 20, 4 << 20  # or this much, once a full link has been timed and before


class Pace:
    def __init__(self, clock: Callable[[], float], vitals: Callable[[], Vitals], nodes: int, gateways: int = 1) -> None:
        self.resume_at = self.flying_s = 0.0
        self.saturated = False  # in the latest sample
        self.shared = False
        self.capacity = self.income = math.inf  # cost a second: what CPUs can do, and what the budget pays for
        self.saves_s = 0.0  # the most seconds of income that can be saved
        self._clock, self._vitals, self._nodes = clock, vitals, nodes
        self._sharers = min(gateways, 2)  # whole windows from several would outlast a frame at one node
        self._window_s = self._step_s = self._passing_s = 0.0
        self._credit, self._told_at = Credit(clock), -math.inf
        self._scale: dict[str, float] = {}  # measured cost over estimated, by kind
        self._sizes: dict[str, float] = {}  # of an answer in bytes, by kind
        self._byte_rates: deque[float] = deque([0.0], maxlen=_SAMPLES)  # kept through a calm, unlike the others
        self._window_bytes = self._flying_bytes = self._landed_bytes = 0.0
        self._bytes_min = _BYTES_MIN_UNMEASURED
        self._timed: Counter[str] = Counter()
        self._rates: deque[float] = deque(maxlen=_SAMPLES)
        self._sampled_at = self._saturated_at = self._moved_at = self._frame_at = clock()
        self._idle_at = math.inf
        self._idle_s = self._landed_s = self._trips_s = 0.0
        self._trips = 0
        self._trip_s = math.inf  # how long a query flies when nothing is in its way
        self.adjust()

    def estimate_s(self, kind: str, guess_s: float) -> float:
        return self._passing_s + guess_s * self._scale.get(kind, 1.0)

    def knows(self, kind: str) -> bool:
        """A view that has not been timed could cost anything."""
        return kind in self._scale

    def learn(self, flight: Flight, node_s: float, size_bytes: int) -> None:
        """Put the caller's account right, and the view's estimate. Its first timing is a cold one, and is not kept."""
        kind, now, cost_s = flight.kind, self._clock(), node_s + _BYTE_S * size_bytes
        flight.waiters[0].caller.charge(self._passing_s + cost_s - flight.cost_s, now)
        flight.cost_s = self._passing_s + cost_s
        if timed := self._timed[kind]:
            scale = self._scale.get(kind, 0.0)
            self._scale[kind] = scale + (cost_s / max(flight.plan.cost_s, 1e-6) - scale) / min(timed, _TIMINGS)
        self._timed[kind] += 1
        size = self._sizes.get(kind, 0.0)
        self._sizes[kind] = size + (size_bytes - size) / min(timed + 1, _TIMINGS)
        self._landed_bytes += size_bytes
        if flight.slot_s:  # or it has waited for a failover
            self._trips_s += now - flight.launched_at
            self._trips += 1

    def pause(self, pause_s: float) -> None:
        """For a debt, or a trial's rest. It says nothing of the capacity, so it is left out of the sample."""
        now = self._clock()
        self._sampled_at += max(now + pause_s - max(self.resume_at, now), 0.0)
        self.resume_at = max(self.resume_at, now + pause_s)

    def note_credit(self, saved_s: float) -> None:
        """Waking is dearer than answering, so before anything is refused for lack of credit, batches move apart."""
        self._credit.note(saved_s)
        if saved_s < math.inf:
            self._told_at = self._clock()
            if self.shared and saved_s < _LOW_S:
                self.pause(self._moved_at + _GAP_S * min(1 - saved_s / _LOW_S, 1) - self._told_at)

    def note_frame(self) -> None:
        self._frame_at = self._clock()
        self.adjust()

    @property
    def saved_s(self) -> float:
        """The credit, in seconds of income."""
        return min(self._credit.saved_s, self.saves_s)

    @property
    def busy_s(self) -> float:
        """How long it will take to finish what has been sent, and to pay for it."""
        paused_s = max(self.resume_at - self._clock(), 0.0)
        return max(self.flying_s / self.capacity + paused_s, self.flying_s / self.income - self.saved_s)

    @property
    def awaits_frame(self) -> bool:
        """Whether the newest frame is going stale, and the next should come soon."""
        return _FRESH_S < self._clock() - self._frame_at - self._step_s < _FRAME_DUE_S

    @property
    def stuck(self) -> bool:
        """Whether queries are held up by something other than each other."""
        now = self._clock()
        return now < self.resume_at or now > self._moved_at + _STUCK_S

    @property
    def link_is_full(self) -> bool:
        """Whether answers are landing, and it is their bytes that hold queries back."""
        return not self.stuck and not self.shared and self._flying_bytes >= self._window_bytes

    @property
    def window_s(self) -> float:
        """The cost that may be in flight."""
        if not self.shared:
            return self._window_s
        trusted_s = min(max(self.saved_s, 0.0), _TRUSTED_S) if self._clock() < self._told_at + _TRUSTED_S else 0.0
        covered_s = _AHEAD_SHARED_S + 2 * min(self._trip_s, _AHEAD_SHARED_S) + trusted_s
        return min(self._window_s, self.income * covered_s)  # so that a wrong estimate leaves no deep debt

    @property
    def has_room(self) -> bool:
        """On shared cores the income keeps batches small, and splitting one would cost another waking."""
        return self.flying_s < self.window_s and (self.shared or self._flying_bytes < self._window_bytes)

    @property
    def is_light(self) -> bool:
        """Whether a new query would wait neither for a place nor at the nodes, which a full window swamps."""
        return self.flying_s < min(0.75 * self.window_s, _LIGHT_S + self._trip_s)

    def note_idle(self) -> None:
        """There is room, and nothing to send."""
        self._idle_at = min(self._idle_at, self._clock())

    def occupy(self, flight: Flight) -> None:
        """Give a flight its place. A slow view leaves room for others, unless they would only add to its debt."""
        now = flight.launched_at = self._clock()
        if flight.tries <= 1 and not flight.rounds:  # second tries don't move the queue
            self._moved_at = now
        self._idle_s += max(now - max(self._idle_at, self.resume_at), 0.0)
        self._idle_at = math.inf
        if now > self._sampled_at + _SAMPLE_S:
            self._end_sample(now)
        flight.cost_s = self.estimate_s(flight.kind, flight.plan.cost_s)
        if not self.knows(flight.kind):
            flight.slot_s = self.window_s / 4
        else:
            flight.slot_s = flight.cost_s if self.shared else min(flight.cost_s, self.window_s / 2)
        flight.slot_bytes = min(self._sizes.get(flight.kind, 0.0), self._window_bytes / 2)
        self.flying_s += flight.slot_s
        self._flying_bytes += flight.slot_bytes

    def vacate(self, flight: Flight) -> None:
        if flight.slot_s:
            self.flying_s = max(self.flying_s - flight.slot_s, 0.0)
            self._flying_bytes -= flight.slot_bytes
            self._landed_s += flight.cost_s
            flight.slot_s = 0.0

    def adjust(self) -> None:
        """Until capacity has been measured, it is taken to be more than the nodes could possibly do."""
        vitals = self._vitals()
        self.shared = vitals.shared and not vitals.ended
        self._step_s = vitals.step_s
        # A stuck step is charged nothing, so its credit stays full. It may go on at any moment, so the income stands.
        if vitals.income < math.inf or vitals.ended:
            self.income, self.saves_s = vitals.income, vitals.saves_s
        self._passing_s = _PASSING_SHARED_S if self.shared else _PASSING_S
        # It takes several samples to lower the median, so a frozen station does not.
        self.capacity = median_high(self._rates) if len(self._rates) > 1 else 2 * self._nodes
        arriving_s = max(_ARRIVING_S, _AHEAD_S + 2 * min(self._trip_s, _TRIP_S_MAX))
        self._window_bytes = max(max(self._byte_rates) * arriving_s, self._bytes_min)
        self._window_s = min(max(vitals.step_s / 2, WINDOW_S), WINDOW_S_MAX) / self._sharers

    def _end_sample(self, now: float) -> None:
        elapsed_s = now - self._sampled_at
        rate, self.saturated = self._landed_s / elapsed_s, self._idle_s < elapsed_s / 4
        if self.saturated:
            self._saturated_at = now
            if self._flying_bytes > self._window_bytes / 2:
                self._bytes_min = _BYTES_MIN
        elif now > self._saturated_at + _FORGET_S:
            self._rates.clear()
        if rate and (self.saturated or (self._rates and rate > self.capacity)):
            self._rates.append(rate)
        if self.saturated or self._landed_bytes / elapsed_s > max(self._byte_rates):
            self._byte_rates.append(self._landed_bytes / elapsed_s)
        if self._trips:
            trip_s = self._trips_s / self._trips
            calm = self._idle_s > 0.99 * elapsed_s and not self._rates
            self._trip_s = min(trip_s, 0.75 * self._trip_s + 0.25 * trip_s if calm else self._trip_s)
        self._sampled_at, self._trips = now, 0
        self._idle_s = self._landed_s = self._landed_bytes = self._trips_s = 0.0
        self.adjust()
