"""A query's way to the tree. It is always in one of four places.

1. Parked, until there is a step that its client may be shown.
2. In the fair queue, until the grant, the agents' window and the gateway's memory have room for it.
3. Boarding: in the next batch of its lane, until that is due.
4. In flight, where `flights` decides its fate. One that has to start again goes back to the first.
"""

from __future__ import annotations

import asyncio
import logging
import math
from collections import Counter

from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.flight import Flight
from livesteer.gateway.flights import CUT_OFF, Flights
from livesteer.gateway.lanes import NEXT_BOUNDARY, Lanes
from livesteer.gateway.picture import Picture
from livesteer.gateway.status import explain_budget
from livesteer.gateway.tallies import Tallies
from livesteer.grant import constants, pacing
from livesteer.grant.queue import Account, FairQueue
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.model.view import VIEW_ERRORS, blame
from livesteer.wire import api, tree

PARKED_MAX, FLIGHTS_MAX = 8192, 8192
SWEEP_S = 0.02
# The agents' window: so much work may be on its way to them, or half of it for heavy callers. With more, a modest
# query would wait behind it, and frames would expire. Carrying a query and its bytes counts as work.
_WINDOW_S, _QUERY_S, _BYTE_S = 0.02, 5e-5, 5e-10
logger = logging.getLogger(__name__)


class Queries:
    def __init__(self, cluster: Cluster, picture: Picture, tallies: Tallies, counters: Counter[str]) -> None:
        self._nodes, self._picture, self._counters = len(cluster.nodes), picture, counters
        self._loop = asyncio.get_running_loop()
        self._lanes, self._spending = Lanes(picture), pacing.Spending(len(cluster.gateways))
        self._flights = Flights(picture, tallies, self._lanes, self._spending, counters, self)
        self._queue: FairQueue[Flight] = FairQueue()
        self._parked: list[Flight] = []
        self._boarding: tuple[list[Flight], list[Flight]] = ([], [])  # for the agents, and for the ranks
        self._sent_at = [-math.inf, -math.inf]
        self._timers: list[asyncio.Handle | None] = [None, None, None]  # those two batches', and the sweep's
        self._untried: dict[object, Flight] = {}  # kinds whose cost isn't known yet go one at a time
        self._busy_s = 0.0
        self._state: tuple[object, ...] = ()
        self._attempt = 0

    @property
    def any_waiting(self) -> bool:
        return self._queue.size > 0

    def submit(
        self, caller: Caller, request: api.Query | api.QueryAll, respond: Respond, path: str | None = None
    ) -> None:
        """`path` names a view that isn't declared, for the gateway's own use."""
        now, timeout_s = self._loop.time(), request.timeout_s
        flight = Flight(caller, request, respond, now, now + timeout_s - min(0.1 * timeout_s, 0.25), path)
        if self._queue.size and self._queue.is_full(caller.account):
            return self.fail(flight, self._refusal("too many queries are waiting for their turns"))
        self._admit(flight, now)

    def picture_changed(self) -> None:
        picture = self._picture
        self._spending.hear(picture.funds, self._loop.time())
        still = picture.stuck or picture.vitals.ended
        state = (picture.mark, picture.lasting, picture.regular, picture.applied, picture.specs, still, picture.cut_off)
        if picture.attempt != self._attempt:
            self._attempt, self._lanes.gone_serial = picture.attempt, 0
            for flight in (*self._parked, *self._flights.open):
                flight.lost_serial = 0
        elif state == self._state:
            return
        if still or not picture.mark:
            self._flights.recall(attempts_only=not still)
        self._state = state
        self._unpark()

    def close(self) -> None:
        for timer in filter(None, self._timers):
            timer.cancel()

    def respond(self, flight: Flight, response: api.Response) -> None:
        self.set_aside(flight, 0)
        flight.respond(response)

    def fail(self, flight: Flight, error: BaseException) -> None:
        if not isinstance(error, SteeringError):
            logger.warning("a view raised in the gateway", exc_info=error)
            error = BadRequest(blame("the view raised in the gateway", error))
        self._counters[f"queries_{error.code}"] += 1
        followers, flight.followers = flight.followers, []
        self.respond(flight, api.Failure.of(flight.request.id, error))
        for follower in followers:
            self.readmit(follower)

    def readmit(self, flight: Flight, next_round: bool = False) -> None:
        """Start it again, or else put its next round in the next batch for the ranks."""
        if next_round:
            return self._board(flight, NEXT_BOUNDARY)
        self.set_aside(flight, 0)
        followers, flight.followers = flight.followers, []
        for it in (flight, *followers):
            self.set_aside(it, 0)
            self._admit(it, self._loop.time(), again=True)

    def set_aside(self, flight: Flight, held_bytes: int) -> None:
        """Free its share of the window and of the credit, and all but so much of its memory."""
        if held_bytes < flight.reserved_bytes:
            flight.caller.release(flight.reserved_bytes - held_bytes)
            flight.reserved_bytes = held_bytes
        if flight.busy_s or flight.cost_s:
            spending = self._spending
            self._busy_s = left_s if (left_s := self._busy_s - flight.busy_s) > 1e-9 else 0.0
            spending.in_flight_s = left_s if (left_s := spending.in_flight_s - flight.cost_s) > 1e-12 else 0.0
            flight.busy_s = flight.cost_s = 0.0
            if self._untried:
                self._untried = {kind: it for kind, it in self._untried.items() if it is not flight}

    def pump(self) -> None:
        if self._queue.size:
            now = self._loop.time()
            self._queue.advance(now)
            taken: list[tuple[Flight, tree.Mark | None]] = []

            def may_go(_: Account[Flight], flight: Flight) -> bool:
                mark = None if flight.caller.gone else self._lanes.choose(flight, now)
                if mark and not self._take_room(flight, mark, now):
                    return False
                taken.append((flight, mark))
                return True

            for _ in self._queue.take(may_go):
                pass
            for flight, mark in taken:
                self._board(flight, mark) if mark else self._park(flight)

    def _admit(self, flight: Flight, now: float, again: bool = False) -> None:
        picture, lanes = self._picture, self._lanes
        try:
            if picture.cut_off:
                raise Unavailable(CUT_OFF)
            if not lanes.is_known(flight):
                return self._park(flight)
            if not flight.items or again:
                flight.plan(picture, self._nodes)
        except VIEW_ERRORS as error:
            return self.fail(flight, error)
        if not (mark := lanes.choose(flight, now)) or (again and now > flight.deadline):
            self._park(flight)
        elif not self._queue.size and self._take_room(flight, mark, now):
            self._board(flight, mark)
        else:
            if displaced := self._queue.put(flight.caller.account, flight, first=again):
                self.fail(displaced, self._refusal("too many queries are waiting for their turns"))
            if len(flight.caller.account.items) == 1:
                self.pump()
            self._keep_sweeping()

    def _take_room(self, flight: Flight, mark: tree.Mark, now: float) -> bool:
        """Take what it needs of the credit, the window and the memory, or else nothing."""
        spending, queue, account, vitals = self._spending, self._queue, flight.caller.account, self._picture.vitals
        cpu_s = size = 0
        for item in flight.items:
            cpu_s += spending.estimate_s(item.kind, item.plan.cost_s)  # type: ignore[assignment]
            size += item.plan.reply_bytes
        work_s = cpu_s + _QUERY_S + size * _BYTE_S
        busy_s, cost_s = (work_s, (cpu_s + _QUERY_S) * vitals.price) if mark.serial > 0 else (0.0, cpu_s + 1e-6)
        untried = [] if flight.stock else [it.kind for it in flight.items if not spending.knows(it.kind)]
        if not self._flights.leader(flight, mark):
            heavy = queue.is_heavy(account)
            if len(self._flights.open) >= FLIGHTS_MAX or any([kind in self._untried for kind in untried]):
                return False
            if busy_s and self._busy_s > (_WINDOW_S / 2 if heavy else _WINDOW_S):
                return False
            if not spending.affords(cost_s, spending.saved_s(now, vitals.step_s), heavy):
                return False
        if not flight.caller.reserve(size):
            return False
        queue.charge(account, work_s)
        flight.reserved_bytes, flight.busy_s, flight.cost_s = size, busy_s, cost_s
        self._busy_s += busy_s
        spending.in_flight_s += cost_s
        for kind in untried:
            self._untried[kind] = flight
        return True

    def _park(self, flight: Flight) -> None:
        picture = self._picture
        if flight.caller.gone or picture.dead or self._loop.time() > flight.deadline:
            self.fail(flight, Unavailable(picture.why_no_step()))
        elif len(self._parked) >= PARKED_MAX:
            self.fail(flight, Overloaded("too many queries are waiting for a later step", 1.0))
        else:
            self._parked.append(flight)
            self._keep_sweeping()

    def _unpark(self) -> None:
        parked, self._parked, now = self._parked, [], self._loop.time()
        for flight in parked:
            stale = any([self._picture.specs.get(item.spec.name) is not item.spec for item in flight.items])
            self._admit(flight, now, again=stale)
        self.pump()

    def _board(self, flight: Flight, mark: tree.Mark) -> None:
        if not flight.rounds and (leader := self._flights.leader(flight, mark)):
            return self._flights.follow(flight, leader)
        lane = int(mark is NEXT_BOUNDARY)
        self._boarding[lane].append(flight)
        if not self._timers[lane]:
            self._time_batch(lane)
            self._keep_sweeping()

    def _time_batch(self, lane: int) -> bool:
        """Set the lane's timer. True if its batch is due already."""
        picture, now = self._picture, self._loop.time()
        step_s = picture.vitals.step_s
        shortage = self._spending.shortage(self._spending.saved_s(now, step_s))
        if lane:
            due_at = pacing.boundary_due_at(self._sent_at[1], picture.answered_at, step_s, shortage)
        else:
            due_at = self._sent_at[0] + pacing.frame_gap_s(step_s, picture.vitals.shared, self._nodes, shortage)
        if due_at < now + 0.0005:
            self._timers[lane] = self._loop.call_soon(self._send_batch, lane)
            return True
        self._timers[lane] = self._loop.call_at(due_at, self._time_batch, lane)
        return False

    def _send_batch(self, lane: int) -> None:
        boarding, now = self._boarding[lane][:], self._loop.time()
        self._boarding[lane].clear()
        self._timers[lane], self._sent_at[lane] = None, now
        batches: dict[object, tuple[tree.Mark, list[Flight]]] = {}
        for flight in boarding:
            mark = self._lanes.choose(flight, now)
            if not mark or now > flight.deadline or (flight.rounds and mark is not NEXT_BOUNDARY):
                self.readmit(flight)
            else:
                key = mark.serial if flight.stock else (mark.serial, flight.name or flight)
                batches.setdefault(key, (mark, []))[1].append(flight)
        for mark, flights in batches.values():
            self._flights.launch(flights, mark)

    def _refusal(self, reason: str) -> Overloaded:
        saved_s = self._spending.saved_s(self._loop.time(), self._picture.vitals.step_s)
        short = self._spending.shortage(saved_s) > 0 or self._picture.funds.loan_s or self._spending.in_flight_s
        cause = (
            explain_budget(self._picture.vitals) if short else "replies are being asked for faster than they are read"
        )
        return Overloaded(f"{reason}: {cause}", self._spending.retry_s(saved_s))

    def _keep_sweeping(self) -> None:
        if not self._timers[2]:
            self._timers[2] = self._loop.call_later(SWEEP_S, self._sweep)

    def _sweep(self) -> None:
        self._timers[2], now, picture = None, self._loop.time(), self._picture
        self._queue.advance(now)
        since = now - max(constants.QUEUED_S, constants.SAVED_STEPS * picture.vitals.step_s)
        if late := self._queue.remove(
            lambda own, it: it.deadline < now or (it.arrived_at < since and len(own.items) > 1)
        ):
            refusal = self._refusal("the query waited too long for its turn")
            for flight in late:
                self.fail(flight, refusal)
        picture.watch(now)
        self.picture_changed()
        self._flights.sweep(now)
        self._unpark()
        if self._parked or self._flights.open or self._queue.size or any(self._boarding):
            self._keep_sweeping()
