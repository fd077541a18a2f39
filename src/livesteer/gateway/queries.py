"""A query's way from its arrival into a batch, and its response. `flight` names the states.

`_place` decides for a query that is new, has returned or has waited. The query is PARKED until there is a step that
its client may be shown, QUEUED until `admission` has room for it, and then BOARDING until its lane's next batch is due.
One that finds no other in flight may go at once. From there on, `flights` decides its fate.
"""

from __future__ import annotations

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Hashable

from livesteer.budget.lines import Turn
from livesteer.gateway.admission import Admission
from livesteer.gateway.boarding import AGENTS, RANKS, Boarding
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.flight import BOARDING, DONE, PARKED, PLANNING, QUEUED, RETURNED, Flight
from livesteer.gateway.flights import CUT_OFF, Flights
from livesteer.gateway.lanes import NEXT_BOUNDARY, Lanes
from livesteer.gateway.planning import NotReady
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies
from livesteer.gateway.waits import Waits
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Ended, Overloaded, RankDied, SteeringError, Unavailable
from livesteer.model.view import VIEW_ERRORS, blame
from livesteer.wire import api, tree

PARKED_MAX = 8192
FLIGHTS_MAX = 8192
SWEEP_S = 0.02
_ANSWERS_FOLLOW_S = 1.0  # Ranks that queries held up may say that they have finished so long before the answers come.
_QUEUED_S_MIN = 0.5  # Answers may always queue on the links for so long.
_FEW_LINES = 16  # With more, going through them is worth doing only once in a pass of the loop.
logger = logging.getLogger(__name__)


class Queries:
    """Takes each query from its arrival to its response. `_parked` has those that wait for a step."""

    def __init__(self, cluster: Cluster, run_state: RunState, tallies: Tallies, counters: Counter[str]) -> None:
        self.admission = Admission(run_state)
        self.waits = Waits("queries")
        self._nodes = len(cluster.nodes)
        self._run_state = run_state
        self._tallies = tallies
        self._counters = counters
        self._loop = asyncio.get_running_loop()
        self._lines = self.admission.lines
        self._lanes = Lanes(run_state)
        self._flights = Flights(run_state, tallies, self._lanes, counters, self)
        self.boarding = Boarding(run_state, self._nodes, self.admission.boundary_window, self._send_batch)
        self._parked: list[Flight] = []
        self._sweeper: asyncio.Handle | None = None
        self._pumper: asyncio.Handle | None = None
        self._state: tuple[object, ...] = ()
        self._attempt = 0
        self._awaited_until = -math.inf

    @property
    def any_waiting(self) -> bool:
        return self._lines.size > 0

    @property
    def _backlog(self) -> float:
        """How long answers queue on the links, as a share of what they may: the time until the next boundary's come."""
        return self._tallies.queued_s / max(self._run_state.gap_s, _QUEUED_S_MIN)

    def is_crowded(self) -> bool:
        """Whether gathers should leave the links to the answers, so that no query has to be held back."""
        return self._backlog > 1 / 2

    def submit(
        self,
        caller: Caller,
        request: api.Query | api.QueryAll,
        respond: Respond,
        path: str | None = None,
        first_asked_at: float = math.inf,
    ) -> Flight:
        """`path` names a view that isn't declared, for the gateway's own use."""
        now = self._loop.time()
        timeout_s = request.timeout_s
        deadline = now + (timeout_s - 0.25 if timeout_s > 2.5 else 0.9 * timeout_s)
        flight = Flight(caller, request, respond, now, deadline, path, first_asked_at)
        if not (mark := self._place(flight, now)):
            return flight
        if self._flights.open or mark is NEXT_BOUNDARY or not self.boarding.is_prompt:
            self._board(flight, mark)
        else:
            self._flights.launch([flight], mark)
            self._keep_sweeping()
        return flight

    def run_state_changed(self) -> None:
        run_state = self._run_state
        now = self._loop.time()
        self.admission.earn(now)
        over = run_state.dead or run_state.vitals.ended
        still = run_state.stuck or over
        if run_state.answering:
            self._awaited_until = now + _ANSWERS_FOLLOW_S
        awaited = not still or (now < self._awaited_until and not over)
        state = (
            run_state.mark,
            run_state.lasting,
            run_state.vitals.paused,
            run_state.regular,
            run_state.applied,
            run_state.specs,
            still,
            awaited,
            run_state.cut_off,
        )
        if run_state.attempt != self._attempt:
            self._attempt = run_state.attempt
            self._lanes.gone_serial = 0
            for flight in (*self._parked, *self._flights.open):
                flight.lost_serial = 0
        elif state == self._state:
            return
        if still or not run_state.mark:
            self._flights.recall(attempts_only=awaited)
        self._state = state
        self._unpark()

    def close(self) -> None:
        self.boarding.close()
        for timer in filter(None, (self._sweeper, self._pumper)):
            timer.cancel()

    def respond(self, flight: Flight, response: api.Response) -> None:
        self.set_aside(flight, 0)
        flight.enter(DONE)
        flight.respond(response)
        if flight.request.step_min < 0 and not (flight.path or flight.caller.is_patient):  # Those choose to wait.
            self.waits.note(flight.caller.user, response, flight.arrived_at, self._loop.time())

    def fail(self, flight: Flight, error: BaseException) -> None:
        if not isinstance(error, SteeringError):
            logger.warning("a view raised in the gateway", exc_info=error)
            error = BadRequest(blame("the view raised in the gateway", error))
        self._counters[f"queries_{error.code}"] += 1
        followers, flight.followers = flight.followers, []
        self.respond(flight, api.Failure.of(flight.request.id, error))
        for follower in followers:
            self.readmit(follower)

    def hold_for_ranks(self, flight: Flight) -> None:
        """Put a query that is BOARDING in the next batch for the ranks."""
        self._board(flight, NEXT_BOUNDARY)

    def readmit(self, flight: Flight) -> None:
        """Start a query and its followers again."""
        followers, flight.followers = flight.followers, []
        for it in (flight, *followers):
            self.set_aside(it, 0)
            it.enter(RETURNED)
            self._admit(it, self._loop.time())

    def set_aside(self, flight: Flight, held_bytes: int) -> None:
        """Free its share of the window, settle its bill, and free all but so much of its memory."""
        if held_bytes < flight.reserved_bytes:
            flight.caller.memory.release(flight.reserved_bytes - held_bytes)
            flight.reserved_bytes = held_bytes
        self.admission.release(flight)

    def pump(self) -> None:
        if self._lines.count <= _FEW_LINES:
            self._serve_lines()
        elif not self._pumper:
            self._pumper = self._loop.call_soon(self._serve_lines)

    def _serve_lines(self) -> None:
        self._pumper = None
        if not self._lines.size:
            return
        now = self._loop.time()
        taken: list[tuple[Flight, tree.Mark | None]] = []
        moved: list[Flight] = []

        def offer(user: Hashable, flight: Flight) -> Turn:
            mark = None if flight.caller.gone else self._lanes.choose(flight, now)
            if mark and self.admission.weigh(flight, mark) != user:
                moved.append(flight)
                return Turn.GO
            turn = self._offer(flight, mark, user, now) if mark else Turn.GO
            if turn is Turn.GO:
                taken.append((flight, mark))
            return turn

        self._lines.serve(offer, now)
        for flight, mark in taken:
            if mark:
                flight.enter(BOARDING)
                self._board(flight, mark)
            else:
                self._park(flight)
        for flight in moved:
            self._admit(flight, now)

    def _offer(self, flight: Flight, mark: tree.Mark, user: Hashable, now: float) -> Turn:
        if self._flights.leader(flight, mark):
            return Turn.GO if self.admission.reserve(flight) else Turn.WAIT
        # Queries that have ended or been stranded hold no room, though their answers may still fill the links.
        if self._backlog > 1 or len(self._flights.open) >= FLIGHTS_MAX:
            return Turn.ALL_WAIT
        return self.admission.offer(flight, mark, user, now)

    def _admit(self, flight: Flight, now: float) -> None:
        if mark := self._place(flight, now):
            self._board(flight, mark)

    def _place(self, flight: Flight, now: float) -> tree.Mark | None:
        """Move a query as far as it can go now. If that is to BOARDING, return where it is to be asked."""
        run_state = self._run_state
        lanes = self._lanes
        try:
            if not run_state.heard and run_state.cut_off:
                raise Unavailable(CUT_OFF)
            if not lanes.is_known(flight):
                self._park(flight)
                return None
            if not flight.items:
                flight.plan(run_state, self._nodes, self.admission.planner, can_wait=True)
        except NotReady as wait:
            flight.enter(PLANNING)
            self._loop.call_later(max(SWEEP_S, min(wait.wait_s, flight.deadline - now)), self._try_again, flight)
            return None
        except VIEW_ERRORS as error:
            self.fail(flight, error)
            return None
        if not (mark := lanes.choose(flight, now)) or (flight.state is RETURNED and now > flight.deadline):
            self._park(flight)
            return None
        user = self.admission.begin(flight, mark, now)
        if not self._lines.line(user, flight.caller) and self._offer(flight, mark, user, now) is Turn.GO:
            flight.enter(BOARDING)
            return mark
        flight.enter(QUEUED)
        self._refuse(self.admission.queue(flight, user, now))
        self._keep_sweeping()
        return None

    def _try_again(self, flight: Flight) -> None:
        if flight.caller.gone or self._loop.time() > flight.deadline:
            self.fail(flight, Overloaded("the gateway is still checking this query's arguments; ask again", 1.0))
        else:
            self._admit(flight, self._loop.time())

    def _refuse(self, flights: list[Flight]) -> None:
        for flight in flights:
            self.fail(flight, self.admission.refusal(flight))

    def _park(self, flight: Flight) -> None:
        run_state = self._run_state
        request = flight.request
        dead = run_state.dead and run_state.is_current  # Otherwise a later attempt is starting.
        if dead and request.step_min < 0 and request.seen.attempt <= run_state.attempt:
            self.fail(flight, RankDied(run_state.why_no_step()))
        elif run_state.ended_unkept and request.seen.attempt <= run_state.attempt:
            self.fail(flight, Ended(run_state.why_no_step()))
        elif flight.caller.gone or dead or self._loop.time() > flight.deadline:
            self.fail(flight, Unavailable(run_state.why_no_step()))
        elif len(self._parked) >= PARKED_MAX:
            self.fail(flight, Overloaded("too many queries are waiting for a later step", 1.0))
        else:
            flight.enter(PARKED)
            self._parked.append(flight)
            self._keep_sweeping()

    def _unpark(self) -> None:
        self.pump()
        now = self._loop.time()
        parked, self._parked = self._parked, []
        for flight in parked:
            if any([self._run_state.specs.get(item.spec.name) is not item.spec for item in flight.items]):
                flight.enter(RETURNED)
            self._admit(flight, now)

    def _board(self, flight: Flight, mark: tree.Mark) -> None:
        if not flight.rounds and (leader := self._flights.leader(flight, mark)):
            return self._flights.follow(flight, leader)
        self.boarding.add(RANKS if mark is NEXT_BOUNDARY else AGENTS, flight)
        self._keep_sweeping()

    def _send_batch(self, lane: int, boarding: list[Flight]) -> None:
        now = self._loop.time()
        batches: dict[object, tuple[tree.Mark, list[Flight]]] = {}
        for flight in boarding:
            mark = self._lanes.choose(flight, now)
            unpaid = mark is NEXT_BOUNDARY and lane == AGENTS  # It was let in as work for the agents.
            if lane == RANKS and now > flight.deadline:
                self._fail_unsent(flight)
            elif not mark or now > flight.deadline or unpaid or (flight.rounds and mark is not NEXT_BOUNDARY):
                self.readmit(flight)
            else:
                key = (mark.serial, flight.name or flight) if flight.slow and mark.serial > 0 else mark.serial
                batches.setdefault(key, (mark, []))[1].append(flight)
        for mark, flights in batches.values():
            self._flights.launch(flights, mark)

    def _fail_unsent(self, flight: Flight) -> None:
        """Its deadline has passed before its batch could leave for the ranks."""
        self.fail(flight, self._run_state.why_unanswered(flight.arrived_at, flight.deadline, by_ranks=True))

    def _keep_sweeping(self) -> None:
        if not self._sweeper:
            self._sweeper = self._loop.call_later(SWEEP_S, self._sweep)

    def _sweep(self) -> None:
        self._sweeper = None
        try:
            self._look_after_all()
        finally:
            if self._parked or self._flights.open or self._lines.size or self.boarding.any_waiting:
                self._keep_sweeping()

    def _look_after_all(self) -> None:
        now = self._loop.time()
        self._refuse(self.admission.shed(now, self._lanes.trip_s))
        self._run_state.watch(now)
        self.run_state_changed()
        for flight in self.boarding.take_late(now):
            self._fail_unsent(flight)
        if not self._flights.sweep(now):
            if self._sweeper:
                self._sweeper.cancel()
            self._sweeper = self._loop.call_soon(self._sweep)
        self._unpark()
