"""Decides which queries may wait for the tree, and in what order they go. The others are refused as they come.

A query's wait is foreseen from the cost ahead of it: the longer of the time that CPUs need for that, and the time until
the budget has paid for it. Queries go in the order in which they came, except that one whose caller has others waiting
lets later ones pass for a bounded time. A caller that has lately spent much of the credit must leave a reserve of it.
So a caller that asks little waits neither behind a flood nor for its debts, from the first moment and at any gateway.

A burst, a pause or a failover leaves a backlog that then drains, and only delays queries. One that doesn't drain is a
flood, and starts shedding. Modest callers, whose sustained demand is under a fair share, are still queued. The others'
queries are cut back, and then let in only if their wait is short. Those who have had less may wait a little longer,
which evens out their shares. Work is scarce then, and none is spent on a frame that is going stale.

A query can't be split, so a very costly one holds everybody up. While others are asking, such queries are booked
for turns that leave each of them as much time.
"""

from __future__ import annotations

import heapq
import math
from collections import deque
from collections.abc import Callable
from itertools import chain, count
from typing import NamedTuple

from livesteer.gateway.caller import RECENT_S, Caller
from livesteer.gateway.demand import Demand
from livesteer.gateway.flight import Flight, Waiter
from livesteer.gateway.pace import Pace
from livesteer.model.errors import Overloaded

QUEUED_MAX = 8192
_LONGEST_S = 2.0  # a wait that no burst may cause
_BURST_S = 0.15  # for how long a backlog may grow
_SCATTER, _DRAIN = 0.25, 0.1  # after that its bound is this much above it, and falls by this much a second
# A caller must leave as much credit as it has lately spent beyond this many seconds of income, up to this much of all.
_FREE_S, _RESERVE = 0.3, 0.5
_YIELD_OWN, _YIELD_ALL = 8, 1.5  # later queries may pass one for this long, in its caller's backlogs and in the whole
_ASIDE = 0.25  # for dear queries of callers that have had next to nothing, of the work that others get
_LATE_S = 0.25  # after its turn, when a held query is refused in a flood
_CALM_S = 2.0  # with no refusal, after which shedding ends
_COSTLY_S = 0.25  # how long a costly query holds the nodes, or the budget
_BOOKED_AHEAD_S = 5.0  # by a caller that has a turn already, so that others can still get one in time
_SHARERS_MAX, _SHARERS_MAX_CALM = 40, 4  # the most other callers that costly queries leave equal time to
_TOO_MUCH = "more is being asked than steering can serve, and this client has had its share for now"


class Waits(NamedTuple):
    short_s: float  # no backlog
    target_s: float  # while shedding
    patient_s: float  # while shedding, for a caller that has had next to nothing


_WAITS = {False: Waits(0.1, 0.03, 0.2), True: Waits(0.2, 0.12, 0.4)}  # on shared cores, larger batches are cheaper


class Place(NamedTuple):
    turn_at: float
    order: int
    cost_s: float
    flight: Flight


class Admission:
    def __init__(self, clock: Callable[[], float], pace: Pace) -> None:
        self._clock, self._pace = clock, pace
        self._heap: list[Place] = []
        self._held: dict[Caller, deque[Place]] = {}  # whose turns have come while the credit is below their reserves
        self._order = count()
        self._length = 0
        self._queued_s = self._held_s = self._mean_s = 0.0  # costs: in the heap, held, and of one query
        self._long_s: float | None = None  # for how long there has been a backlog
        self._watched_at = self._ceiling_s = 0.0
        self._shedding_until = self._booked_until = -math.inf
        self._aside_s = 0.0  # below 0 until other queries have made up for the last dear one
        self._last_s = 0.0  # the cost of the newest query
        self._usual_s = 0.0  # the recent use of the callers that are let in
        self._demand = Demand(pace)
        self._askers: dict[Caller, float] = {}  # when the latest few sent their last ordinary queries

    def __len__(self) -> int:
        return self._length

    @property
    def retry_s(self) -> float:
        """For a query that was let in, and then could not be served."""
        return max(self._pace.resume_at - self._clock(), _COSTLY_S)

    @property
    def shedding(self) -> bool:
        return self._clock() < self._shedding_until

    @property
    def has_slack(self) -> bool:
        """Whether nothing waits, little is in flight, and that will leave credit for a burst."""
        reserve_s = min(_FREE_S, _RESERVE * self._pace.saves_s)
        return not self._length and self._pace.is_light and self._foresee_s(0.0, reserve_s)[1] <= 0

    @property
    def _waits(self) -> Waits:
        return _WAITS[self._pace.shared]

    def check(self, waiter: Waiter, cost_s: float = 0.0) -> None:
        """Raise Overloaded unless a query may queue. Asking first with no cost spares most refusals the planning."""
        now, pace = self._clock(), self._pace
        if pace.resume_at > waiter.deadline:
            raise Overloaded("steering has used its share of step time for now", pace.resume_at - now)
        if waiter.path:  # gathers are few, and are paced elsewhere
            return
        self._demand.review(now)
        if now < self._shedding_until and not self._fits(waiter.caller, cost_s, now):
            work_s, pay_s = self._foresee_s(self._queued_s, self._reserve_s(waiter.caller, cost_s, now))
            self._demand.note(waiter.caller, cost_s or self._mean_s)
            if pace.saturated or pay_s > work_s:
                self._shedding_until = now + _CALM_S
            raise self.refusal(max(work_s, pay_s))
        if self._length >= QUEUED_MAX:
            raise Overloaded(f"{QUEUED_MAX} queries are already waiting for the run's nodes", self.retry_s)

    def _fits(self, caller: Caller, cost_s: float, now: float) -> bool:
        """A query's own cost counts against it. So that dear ones aren't starved, a part of the work is set aside."""
        used_s = caller.used_s(now)
        if self._is_soon(caller, used_s, self._queued_s, cost_s, now):
            self._aside_s = min(self._aside_s + _ASIDE * cost_s, 0.0)
            return True
        if self._aside_s < 0 or used_s > self._mean_s or not self._is_soon(caller, used_s, self._queued_s, 0.0, now):
            return False
        self._aside_s = -cost_s
        return True

    def _is_soon(self, caller: Caller, used_s: float, ahead_s: float, cost_s: float, now: float) -> bool:
        """Whether a wait is short enough in a flood, for a caller that has had `used_s`. Any is, if it's modest."""
        if self._demand.is_modest(caller, used_s, max(cost_s, self._mean_s)):
            return True
        patience = self._usual_s / max(used_s + cost_s, 1e-9)
        limit_s = min(max(patience, 1.0) * self._waits.target_s, self._waits.patient_s)
        return max(self._foresee_s(ahead_s, self._reserve_s(caller, cost_s, now))) <= limit_s

    def _reserve_s(self, caller: Caller, cost_s: float, now: float) -> float:
        """The credit that there must be before this caller spends `cost_s`, in seconds of income."""
        spent_s = (caller.used_s(now) - caller.queued_s + cost_s) / self._pace.income
        return min(max(spent_s - _FREE_S, 0.0), _RESERVE * self._pace.saves_s)

    def _foresee_s(self, ahead_s: float, reserve_s: float) -> tuple[float, float]:
        """For CPUs and for the budget. Held queries are ahead only of those who must leave a reserve too."""
        pace = self._pace
        ahead_s += pace.flying_s + (self._held_s if reserve_s else 0.0)
        return ahead_s / pace.capacity, ahead_s / pace.income + reserve_s - pace.saved_s

    def book(self, waiter: Waiter, cost_s: float) -> float | None:
        """The time of a costly query's turn, or None if it needs none. Raises Overloaded if that is too far off."""
        now, caller, pace, askers = self._clock(), waiter.caller, self._pace, self._askers
        hold_s = max(cost_s, cost_s / pace.income)
        if max(cost_s, hold_s - _RESERVE * pace.saves_s) < _COSTLY_S or waiter.path:
            askers.pop(caller, None)
            askers[caller] = now
            if len(askers) > _SHARERS_MAX:
                del askers[next(iter(askers))]
            return None
        others = sum(it is not caller and at > now - RECENT_S and not it.gone for it, at in askers.items())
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

    def put(self, flight: Flight, cost_s: float) -> None:
        now, caller = self._clock(), flight.waiters[0].caller
        rate = min(self._pace.capacity, self._pace.income)
        yield_s = min(_YIELD_OWN * caller.queued_s, _YIELD_ALL * self._queued_s) / rate
        caller.charge(cost_s, now)
        caller.queued_s += cost_s
        self._demand.note(caller, cost_s)
        self._queued_s += cost_s
        self._length, self._last_s = self._length + 1, cost_s
        self._usual_s += (caller.used_s(now) - self._usual_s) / 16
        self._mean_s += (cost_s - self._mean_s) / 16
        heapq.heappush(self._heap, Place(now + yield_s, next(self._order), cost_s, flight))

    def take(self) -> Flight | None:
        """The next query, unless all must wait."""
        if self.shedding and self._pace.awaits_frame:
            return None
        if not (place := self._release() or self._pop()):
            return None
        _, _, cost_s, flight = place
        flight.waiters[0].caller.queued_s -= cost_s
        self._length -= 1
        return flight

    def may_go(self, flight: Flight, cost_s: float) -> bool:
        """Whether the credit covers its caller's reserve. While shedding, its own cost was weighed as it was let in."""
        now, waiter = self._clock(), flight.waiters[0]
        reserve_s = self._reserve_s(waiter.caller, 0.0 if now < self._shedding_until else cost_s, now)
        return bool(waiter.path) or reserve_s <= max(self._pace.saved_s, 0.0)

    def _release(self) -> Place | None:
        """Held callers take turns."""
        for caller, places in self._held.items():
            if self.may_go(places[0].flight, places[0].cost_s):
                place = self._held.pop(caller).popleft()
                if places:
                    self._held[caller] = places
                self._held_s = self._held_s - place.cost_s if self._held else 0.0
                return place
        return None

    def _pop(self) -> Place | None:
        while self._heap:
            _, _, cost_s, flight = place = heapq.heappop(self._heap)
            self._queued_s = self._queued_s - cost_s if self._heap else 0.0
            if self.may_go(flight, cost_s):
                return place
            self._held.setdefault(flight.waiters[0].caller, deque()).append(place)
            self._held_s += cost_s
        return None

    def shed(self, recovering: bool = False) -> list[Flight]:
        """To be called often. Notices a flood, and returns the queries that have lost their places.

        While `recovering`, second tries take part of the work, so the queue may grow. It must drain once they are done.
        """
        now = self._clock()
        if now < self._shedding_until:
            if max(self._foresee_s(self._queued_s - self._last_s, 0.0)) > self._waits.patient_s:
                return self._cut(now)  # a cost or the credit was misjudged
            held = chain.from_iterable(self._held.values())
            return self._remove({place.flight for place in held if place.turn_at < now - _LATE_S})
        if not self._flooded(now, recovering):
            return []
        self._shedding_until, self._long_s, self._aside_s = now + _CALM_S, None, 0.0
        self._demand.review(now, at_once=True)
        return self._cut(now)

    def _cut(self, now: float) -> list[Flight]:
        """Judge the queue again, as if those who have had least had come first."""
        used_s: dict[Caller, float] = {}
        claims = []  # what each query's caller will have had by its turn
        for _, order, cost_s, flight in sorted(self._places()):
            if not flight.waiters[0].path:
                caller = flight.waiters[0].caller
                used_s[caller] = (used_s.get(caller) or caller.used_s(now) - caller.queued_s) + cost_s
                claims.append((used_s[caller], order, cost_s, flight))
        ahead_s, unwanted = 0.0, set()
        for *_, cost_s, flight in sorted(claims):
            caller = flight.waiters[0].caller
            if self._is_soon(caller, used_s[caller] - cost_s, ahead_s, cost_s, now):
                ahead_s += cost_s
            else:
                unwanted.add(flight)
        return self._remove(unwanted)

    def _flooded(self, now: float, recovering: bool) -> bool:
        """Whether the backlog is still growing after a burst would have ended, or fails to drain."""
        elapsed_s, self._watched_at, short_s = now - self._watched_at, now, self._waits.short_s
        work_s, pay_s = self._foresee_s(self._queued_s + self._held_s, 0.0)
        reserve_s = max((self._reserve_s(it, places[0].cost_s, now) for it, places in self._held.items()), default=0.0)
        if (wait_s := max(work_s, pay_s + reserve_s)) < short_s or self._length < 2:
            self._long_s = None
            return False
        backlog_s = work_s if work_s == wait_s else pay_s
        ceiling_s = backlog_s + _SCATTER * wait_s + short_s
        if recovering:
            self._long_s, self._ceiling_s = _BURST_S, backlog_s + short_s
        elif self._long_s is None:
            self._long_s, self._ceiling_s = 0.0, ceiling_s
        elif work_s == wait_s and self._pace.stuck:
            self._ceiling_s = max(self._ceiling_s, ceiling_s)
        elif self._long_s < _BURST_S:
            self._long_s, self._ceiling_s = self._long_s + elapsed_s, max(self._ceiling_s, ceiling_s)
        else:
            self._ceiling_s -= _DRAIN * elapsed_s
        # A frozen node makes the capacity look tiny, so at least a core's worth is assumed, unless the link is full.
        sure_s = work_s if self._pace.link_is_full else work_s * min(self._pace.capacity, 1.0)
        return backlog_s > self._ceiling_s or max(sure_s, pay_s) > _LONGEST_S

    def refusal(self, wait_s: float) -> Overloaded:
        """For a query that would have waited `wait_s`. It may come back when that is over, and after a few turns."""
        target_s, turn_s = self._waits.target_s, self._demand.turn_s(self._mean_s)
        return Overloaded(_TOO_MUCH, min(max(3 * turn_s, wait_s - target_s, target_s / 3), RECENT_S))

    def remove_overdue(self) -> list[Flight]:
        now = self._clock()
        return self._remove({flight for *_, flight in self._places() if flight.waiters[0].deadline < now})

    def _places(self) -> list[Place]:
        return [*self._heap, *chain.from_iterable(self._held.values())]

    def _remove(self, unwanted: set[Flight]) -> list[Flight]:
        """Held queries that stay go back into the heap, where their turns put them first."""
        if not unwanted:
            return []
        now, kept, removed = self._clock(), [], []
        for place in self._places():
            _, _, cost_s, flight = place
            if flight in unwanted:
                caller = flight.waiters[0].caller
                caller.queued_s -= cost_s
                caller.charge(-cost_s, now)
                removed.append(flight)
            else:
                kept.append(place)
        self._heap, self._held, self._length = sorted(kept), {}, len(kept)
        self._queued_s, self._held_s = sum(place.cost_s for place in kept), 0.0
        return removed
