"""Decides which queries may wait for the tree, and in what order they go. The others are refused as they come.

The backlog is the time that the queue would take at the measured capacity. Queries go in the order in which they
came, except that one whose caller has others waiting lets later ones pass for a bounded time. So a caller that asks
little doesn't wait behind a flood.

A burst, a pause or a failover only delays queries. A backlog that grows too long, or stays long, starts shedding: the
queue is cut back, and a query is then let in only if its caller's recent use is below a level that falls as the wait
grows. So the wait settles near its target, those who ask for more than that level all get the same, and the rest get
all that they ask.

A query can't be split, so a very costly one holds everybody up. While others are asking, such queries are booked
for turns that leave each of them as much time.
"""

from __future__ import annotations

import heapq
import math
from collections.abc import Callable
from itertools import count
from statistics import median_low
from typing import NamedTuple

from livesteer.gateway.caller import RECENT_S, Caller
from livesteer.gateway.flight import Flight, Waiter
from livesteer.gateway.pace import Pace
from livesteer.model.errors import Overloaded

QUEUED_MAX = 8192
_STANDING_FOR_S, _DRAINED = 2.0, 0.75  # a backlog stands unless it falls to this much of its peak in that time
_GREEDY_TIMES, _SLACK, _USUAL_FOR_S = 8, 0.05, 0.1
_YIELD_OWN, _YIELD_ALL = 8, 1.5  # later queries may pass one for this long, in its caller's backlogs and in the whole
_CALM_S = 2.0  # with no refusal, after which shedding ends
_COSTLY_S = 0.25  # how long a costly query holds the nodes, or the budget
_BOOKED_AHEAD_S = 5.0  # by a caller that has a turn already, so that others can still get one in time
_SHARERS_MAX, _SHARERS_MAX_CALM = 40, 4  # the most other callers that costly queries leave equal time to
_TOO_MUCH = "more is being asked than steering can serve, and this client has had its share for now"


class Limits(NamedTuple):
    burst_s: float  # the longest backlog
    standing_s: float  # the longest that may last
    target_s: float  # for the wait, while shedding


# On shared cores work goes in batches between the budget's pauses, and capacity is low and uneven.
_LIMITS = {False: Limits(1.0, 0.25, 0.03), True: Limits(2.0, 0.8, 0.2)}


class Admission:
    def __init__(self, clock: Callable[[], float], pace: Pace) -> None:
        self._clock, self._pace = clock, pace
        self._heap: list[tuple[float, int, float, Flight]] = []  # turn, order, cost
        self._order = count()
        self._peak = 0
        self._queued_s = self._mean_s = 0.0
        self._short_at = self._shedding_until = self._booked_until = -math.inf
        self._level_s = 0.0  # the recent use of the heavier callers among those being refused
        self._usual_s = self._usual_at = -math.inf  # that of the median caller, and when it was worked out
        self._askers: dict[Caller, float] = {}  # when the latest few sent their last ordinary queries

    def __len__(self) -> int:
        return len(self._heap)

    @property
    def backlog_s(self) -> float:
        return self._queued_s / self._pace.capacity

    @property
    def retry_s(self) -> float:
        """For a query that was let in, and then could not be served."""
        return max(self._pace.resume_at - self._clock(), _LIMITS[self._pace.shared].standing_s)

    def check(self, waiter: Waiter, cost_s: float = 0.0) -> None:
        """Raise Overloaded unless a query may queue. Asking first with no cost spares most refusals the planning."""
        now, pace = self._clock(), self._pace
        if pace.resume_at > waiter.deadline:
            raise Overloaded("steering has used its share of step time for now", pace.resume_at - now)
        if waiter.path:  # gathers are few, and are paced elsewhere
            return
        if now < self._shedding_until:
            target_s, wait_s = _LIMITS[pace.shared].target_s, self.backlog_s + pace.busy_s
            used_s = waiter.caller.used_s(now) + cost_s
            patience = _SLACK if self._is_greedy(used_s, now) else max(self._level_s / max(used_s, 1e-9), 1.0)
            if wait_s > target_s * patience:
                self._level_s += (used_s - self._level_s) / (4 if used_s > self._level_s else 32)
                if pace.saturated:
                    self._shedding_until = now + _CALM_S
                turn_s = RECENT_S * self._mean_s / max(used_s, self._mean_s)  # for one query's cost to fade
                raise Overloaded(_TOO_MUCH, min(max(3 * turn_s, wait_s - target_s, target_s / 3), RECENT_S))
        if len(self._heap) >= QUEUED_MAX:
            raise Overloaded(f"{QUEUED_MAX} queries are already waiting for the run's nodes", self.retry_s)

    def _is_greedy(self, used_s: float, now: float) -> bool:
        """On shared cores one caller's queries are everybody's debt, so one that has had far more gets only slack."""
        if not self._pace.shared:
            return False
        if now > self._usual_at + _USUAL_FOR_S:
            recent = [caller.used_s(now) for caller in self._recent_askers(now)]
            self._usual_s, self._usual_at = median_low(recent) if recent else math.inf, now
        return used_s > _GREEDY_TIMES * max(self._usual_s, self._mean_s)

    def _recent_askers(self, now: float) -> list[Caller]:
        return [caller for caller, at in self._askers.items() if at > now - RECENT_S and not caller.gone]

    def book(self, waiter: Waiter, cost_s: float) -> float | None:
        """The time of a costly query's turn, or None if it needs none. Raises Overloaded if that is too far off."""
        now, caller, hold_s = self._clock(), waiter.caller, cost_s / self._pace.share
        askers = self._askers
        if hold_s < _COSTLY_S or waiter.path:
            askers.pop(caller, None)
            askers[caller] = now
            if len(askers) > _SHARERS_MAX:
                del askers[next(iter(askers))]
            return None
        others = sum(other is not caller for other in self._recent_askers(now))
        if not others:
            return None
        sharers = 1 + (others if now < self._shedding_until else min(others, _SHARERS_MAX_CALM))
        turn_at = max(now, self._booked_until)
        ahead_s = 0.0 if now < self._shedding_until else _BOOKED_AHEAD_S
        if turn_at + hold_s > max(waiter.deadline, now + hold_s) or (
            caller.booked_at > now and turn_at > now + ahead_s
        ):
            reason = f"this query would hold other clients up for {hold_s:.1f} s, and such queries have had their share"
            raise Overloaded(reason, max(turn_at - now, _COSTLY_S))
        caller.booked_at, self._booked_until = turn_at, turn_at + sharers * hold_s
        caller.charge(cost_s, now)
        return turn_at

    def put(self, flight: Flight, cost_s: float) -> list[Flight]:
        """Returns those that have lost their places."""
        now, caller = self._clock(), flight.waiters[0].caller
        if self.backlog_s < _LIMITS[self._pace.shared].standing_s:
            self._short_at = now
        yield_s = min(_YIELD_OWN * caller.queued_s, _YIELD_ALL * self._queued_s) / self._pace.capacity
        caller.charge(cost_s, now)
        caller.queued_s += cost_s
        self._queued_s += cost_s
        self._mean_s += (cost_s - self._mean_s) / 16
        heapq.heappush(self._heap, (now + yield_s, next(self._order), cost_s, flight))
        return self.shed()

    def take(self) -> Flight:
        _, _, cost_s, flight = heapq.heappop(self._heap)
        flight.waiters[0].caller.queued_s -= cost_s
        self._queued_s = self._queued_s - cost_s if self._heap else 0.0
        return flight

    def shed(self) -> list[Flight]:
        """If the backlog is too long, start shedding, and remove the queries of those who have had most."""
        now, backlog_s, limits = self._clock(), self.backlog_s, _LIMITS[self._pace.shared]
        self._peak = max(self._peak, len(self._heap))
        if backlog_s < limits.standing_s or len(self._heap) < _DRAINED * self._peak:
            self._short_at, self._peak = now, len(self._heap)
        if (backlog_s < limits.burst_s and now < self._short_at + _STANDING_FOR_S) or len(self._heap) < 2:
            return []
        used_s: dict[Caller, float] = {}
        claims = []  # what each query's caller will have had by its turn
        for _, order, cost_s, flight in sorted(self._heap):
            caller = flight.waiters[0].caller
            used_s[caller] = (used_s.get(caller) or caller.used_s(now) - caller.queued_s) + cost_s
            claims.append((-math.inf if flight.waiters[0].path else used_s[caller], order, cost_s, flight))
        room_s, kept = limits.burst_s / 2 * self._pace.capacity, set[Flight]()
        for claim_s, _, cost_s, flight in sorted(claims):
            if kept and claim_s > -math.inf and (room_s < 0 or self._is_greedy(claim_s, now)):
                break
            room_s -= cost_s
            kept.add(flight)
        removed = self._remove(lambda flight: flight not in kept)
        self._level_s = max(self._level_s if now < self._shedding_until else 0.0, *(it.used_s(now) for it in used_s))
        self._short_at, self._shedding_until = now, now + _CALM_S
        return removed

    def refusal(self) -> Overloaded:
        """For the queries that were shed."""
        return Overloaded(_TOO_MUCH, self.retry_s)

    def remove_overdue(self) -> list[Flight]:
        now = self._clock()
        return self._remove(lambda flight: flight.waiters[0].deadline < now)

    def _remove(self, unwanted: Callable[[Flight], bool]) -> list[Flight]:
        now, kept, removed = self._clock(), [], []
        for place in self._heap:
            _, _, cost_s, flight = place
            if unwanted(flight):
                caller = flight.waiters[0].caller
                caller.queued_s -= cost_s
                caller.charge(-cost_s, now)
                removed.append(flight)
            else:
                kept.append(place)
        if removed:
            self._heap, self._queued_s = sorted(kept), sum(place[2] for place in kept)
        return removed
