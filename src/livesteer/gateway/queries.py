"""A query's way to the tree: it waits for a fresh enough step, is checked and admitted, queues, and is launched."""

from __future__ import annotations

import asyncio
from collections import Counter
from collections.abc import Iterator

from livesteer.gateway.admission import Admission
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.flight import CUT_OFF, Flight, Waiter, fail, kind_of
from livesteer.gateway.flights import FLIGHTS_MAX, SWEEP_S, Flights
from livesteer.gateway.pace import Pace
from livesteer.gateway.picture import Picture
from livesteer.gateway.waking import Waking
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Overloaded, Unavailable
from livesteer.model.view import VIEW_ERRORS, load_view
from livesteer.tree.fanout import Fanout
from livesteer.wire import api, codec, tree

PARKED_MAX = 8192
_ROUND_S_PER_NODE, _ROUND_S_MIN, _ROUND_S_MAX = 2e-5, 0.003, 0.01
_TOO_LATE = "the query waited for its turn until its deadline"


class Queries:
    def __init__(self, cluster: Cluster, picture: Picture, fanout: Fanout, counters: Counter[str]) -> None:
        self._nodes, self._picture, self._counters = len(cluster.nodes), picture, counters
        self._loop = asyncio.get_running_loop()
        self.pace = Pace(self._loop.time, lambda: picture.vitals, self._nodes, len(cluster.gateways))
        self._queue = Admission(self._loop.time, self.pace)
        self._flights = Flights(picture, fanout, self.pace, counters, self._pump, lambda: self._queue.shedding)
        self._waking = Waking(picture, fanout, self._unpark)
        self._parked: list[Waiter] = []
        self._newest: tuple[int, tree.Mark | None] = (0, None)
        self._sweeps = 0
        self._next_round_at = 0.0
        self._pump_timer: asyncio.Handle | None = None
        self._sweep_timer: asyncio.Handle | None = None

    @property
    def any_waiting(self) -> bool:
        return bool(self._queue or self._flights.ready or self._flights.backlog)

    def submit(self, caller: Caller, query: api.Query, respond: Respond, path: str | None = None) -> None:
        """`path` names a view that isn't declared, for the gateway's own use."""
        margin_s = min(0.1 * query.timeout_s, 0.25)
        self._admit(Waiter(caller, query, respond, self._loop.time() + query.timeout_s - margin_s, path))

    def picture_changed(self) -> None:
        newest = (self._picture.attempt, self._picture.mark)
        if newest != self._newest or self._picture.vitals.ended or self._picture.cut_off:
            self._newest = newest
            self.pace.note_frame()
            self._flights.forget_step()
            self._unpark()

    def close(self) -> None:
        self._waking.close()
        for timer in (self._pump_timer, self._sweep_timer):
            if timer:
                timer.cancel()

    def _fresh_enough(self, query: api.Query) -> bool:
        picture, seen = self._picture, query.seen
        mark = picture.mark
        if not mark or picture.attempt < seen.attempt or mark.index < seen.index:
            return False
        if picture.attempt > seen.attempt > 0:
            return True
        return mark.step >= seen.step and (mark.step >= query.step_min or picture.ends_with(mark))

    def _admit(self, waiter: Waiter) -> None:
        query, queue = waiter.query, self._queue
        try:
            if self._picture.cut_off:
                raise Unavailable(CUT_OFF)
            if self._waking.holds(waiter) or not self._fresh_enough(query):
                return self._park(waiter)
            key = (query.object, query.view, codec.encode(query.args))
            if self._flights.share(key, waiter):
                return
            queue.check(waiter)
            spec = self._picture.spec(query.object)
            if not waiter.path and query.view not in spec.views:
                raise BadRequest(f"{spec.name} has no view {query.view[:100]!r}; it has {', '.join(spec.views)}")
            path = waiter.path or spec.views[query.view].path
            plan = load_view(path).plan(spec, query.args, self._nodes)
            flight = Flight(key, spec, path, plan, [waiter], kind_of(spec, path, plan))
            cost_s = self.pace.estimate_s(flight.kind, plan.cost_s)
            queue.check(waiter, cost_s)
            if self._booked(flight, cost_s):
                return
        except VIEW_ERRORS as error:
            return fail([waiter], error, self._counters)
        queue.put(flight, cost_s)
        self._pump()

    def _park(self, waiter: Waiter) -> None:
        if len(self._parked) >= PARKED_MAX:
            raise Overloaded("too many queries are waiting for a later step", 1.0)
        self._parked.append(waiter)
        self._keep_sweeping()

    def _unpark(self) -> None:
        parked, self._parked = self._parked, []
        for waiter in parked:
            self._admit(waiter)
        self._pump()

    def _booked(self, flight: Flight, cost_s: float) -> bool:
        """Whether it is so costly that it has been given a turn of its own."""
        turn_at = self._queue.book(flight.waiters[0], cost_s)
        if turn_at is not None:
            self._flights.open[flight] = None
            self._loop.call_at(turn_at, self._take_turn, flight)
        return turn_at is not None

    def _take_turn(self, flight: Flight) -> None:
        self._flights.ready.append(flight)
        self._pump()

    def _refuse(self, shed: list[Flight]) -> None:
        if shed:
            fail([flight.waiters[0] for flight in shed], self._queue.refusal(self.pace.busy_s), self._counters)

    def _pump(self) -> None:
        pace = self.pace
        if not self._pump_timer and self.any_waiting:
            self._keep_sweeping()
            if (wait_s := max(pace.resume_at, self._next_round_at) - self._loop.time()) > 0.001:
                self._pump_timer = self._loop.call_later(wait_s, self._resume)
            else:
                self._launch_round()
        if pace.has_room and not self.any_waiting:
            pace.note_idle()

    def _resume(self) -> None:
        self._pump_timer = None
        self._pump()

    def _launch_round(self) -> None:
        flights, now = self._flights, self._loop.time()
        wanted = self._wanted(now)
        while self._picture.mark and self.pace.has_room:
            if (flight := next(wanted, None)) is None:
                return self.pace.note_idle()
            if self._still_fresh(flight) and not (flight.tries and flights.rejoin(flight)):
                flights.launch(flight)
                self._waking.note_asked(now)
                # In a large tree a round of messages costs more than the queries in it, so let a few gather.
                if self._nodes * _ROUND_S_PER_NODE > _ROUND_S_MIN:
                    self._next_round_at = now + min(self._nodes * _ROUND_S_PER_NODE, _ROUND_S_MAX)

    def _wanted(self, now: float) -> Iterator[Flight]:
        """The flights that may go, in order. A second try that passes the queue must leave its caller's reserve."""
        queue, flights, backlog = self._queue, self._flights, self._flights.backlog
        flights.ready.extend(backlog.take_pressed(now))
        for _ in range(len(flights.ready)):
            if (flight := flights.ready.popleft()) not in flights.open:
                continue
            if flight.tries and not queue.may_go(flight, 0.0):
                flights.ready.append(flight)
            else:
                yield flight
        while True:
            if not backlog.is_owed and len(flights.open) < FLIGHTS_MAX and (queued := queue.take()):
                if self._still_wanted(queued, now):
                    backlog.note_passed(self.pace.estimate_s(queued.kind, queued.first_plan.cost_s))
                    yield queued
            elif not backlog or not (backlog.is_owed or queue.has_slack or len(flights.open) >= FLIGHTS_MAX):
                return
            elif (flight := backlog.take()) in flights.open:
                yield flight

    def _still_wanted(self, flight: Flight, now: float) -> bool:
        """Its view may have been found to be costly while it waited."""
        waiter = flight.waiters[0]
        if waiter.caller.gone or self._flights.share(flight.key, waiter):
            return False
        try:
            if waiter.deadline < now:
                raise Overloaded(_TOO_LATE, self._queue.retry_s)
            return not self._booked(flight, self.pace.estimate_s(flight.kind, flight.first_plan.cost_s))
        except Overloaded as error:
            fail([waiter], error, self._counters)
            return False

    def _still_fresh(self, flight: Flight) -> bool:
        """A new attempt may have begun since these queries came, and be behind what their clients have seen."""
        picture, waiters = self._picture, flight.waiters
        flight.waiters = [waiter for waiter in waiters if self._fresh_enough(waiter.query)]
        if len(flight.waiters) < len(waiters):
            self._parked += [waiter for waiter in waiters if not self._fresh_enough(waiter.query)]
        spec = picture.specs.get(flight.spec.name, flight.spec)
        if flight.waiters and spec is not flight.spec and spec.key != flight.spec.key:
            fail(flight.waiters, BadRequest(f"{spec.name!r} was deleted while the query waited"), self._counters)
            flight.waiters = []
        if not flight.waiters:
            self._flights.land(flight)
        return bool(flight.waiters)

    def _keep_sweeping(self) -> None:
        if not self._sweep_timer:
            self._sweep_timer = self._loop.call_later(SWEEP_S, self._sweep)

    def _sweep(self) -> None:
        self._sweep_timer, now, queue = None, self._loop.time(), self._queue
        if overdue := [waiter for waiter in self._parked if waiter.deadline < now or waiter.caller.gone]:
            self._parked = [waiter for waiter in self._parked if not (waiter.deadline < now or waiter.caller.gone)]
            for waiter in overdue:
                fail([waiter], Unavailable(self._why_parked(waiter)), self._counters)
        self._sweeps += 1
        if self._sweeps % 5 == 0 and (late := [flight.waiters[0] for flight in queue.remove_overdue()]):
            fail(late, Overloaded(_TOO_LATE, queue.retry_s), self._counters)
        self._refuse(queue.shed(recovering=bool(self._flights.backlog)))
        self._flights.sweep(now)
        self._pump()
        if self._parked or self._flights.open or queue:
            self._keep_sweeping()

    def _why_parked(self, waiter: Waiter) -> str:
        mark = self._picture.mark
        if not mark:
            return "the simulation has not published a step yet, or this gateway can't reach it"
        return f"the newest step here is {mark.step}, with {mark.index} commands; a later one did not come in time"
