"""A query's way to the tree. It is always in one of four places.

1. Parked, until there is a step that its client may be shown.
2. In the fair queue, until the grant, the agents' window and the gateway's memory have room for it.
3. Boarding: in the next batch of its lane, until that is due. One that finds none in flight may go at once instead.
4. In flight, where `flights` decides its fate. One that has to start again goes back to the first.
"""

from __future__ import annotations

import asyncio
import logging
import math
from collections import Counter

from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.flight import Flight, Item
from livesteer.gateway.flights import CUT_OFF, Flights
from livesteer.gateway.lanes import NEXT_BOUNDARY, Lanes
from livesteer.gateway.run_state import RunState
from livesteer.gateway.status import explain_budget
from livesteer.gateway.tallies import Tallies
from livesteer.grant import constants, pacing, window
from livesteer.grant.prices import slow_price
from livesteer.grant.queue import Account, FairQueue, Turn
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Ended, Overloaded, RankDied, SteeringError, Unavailable
from livesteer.model.view import VIEW_ERRORS, blame
from livesteer.views.batch import Answer
from livesteer.wire import api, tree

PARKED_MAX, FLIGHTS_MAX = 8192, 8192
SWEEP_S = 0.02
_OLD_S, _PUT_OFF_S, _CHOOSE_S = 0.25, 1.0, 0.1
_POINT_S = 1e-7  # the most that a stock view is expected to take for each
_SLOW_S = 0.05  # of an agent's time
_FEW_CALLERS = 16  # with more in the queue, putting them in order is worth doing only once in a pass of the loop
_TOO_MUCH = "more is being asked than can be served"
logger = logging.getLogger(__name__)


class Queries:
    def __init__(self, cluster: Cluster, run_state: RunState, tallies: Tallies, counters: Counter[str]) -> None:
        self._nodes, self._run_state, self._counters = len(cluster.nodes), run_state, counters
        self._loop = asyncio.get_running_loop()
        self._lanes, self._spending = Lanes(run_state), pacing.Spending(len(cluster.gateways), self._nodes)
        self._flights = Flights(run_state, tallies, self._lanes, counters, self)
        self._queue: FairQueue[Flight] = FairQueue()
        self._parked: list[Flight] = []
        self._boarding: tuple[list[Flight], list[Flight]] = ([], [])  # for the agents, and for the ranks
        self._sent_at, self._gap_s = [-math.inf, -math.inf], 0.0
        self._timers: list[asyncio.Handle | None] = [None] * 4  # those two batches', the sweep's and the pump's
        self._last_refusal = (-math.inf, Overloaded(""))
        # Of the queries whose cost isn't known yet, slow ones for the agents go one of a kind at a time. The others of
        # each lane go as many at a time as the savings could pay for if they were dear, which is mostly one.
        self._untried: dict[object, Flight] = {}
        self._untimed_s: tuple[dict[Flight, float], dict[Flight, float]] = ({}, {})
        self._chosen_at = -math.inf  # the queue's saver
        self._is_free = False  # no rank is computing, so there is no step to slow down
        self._window = window.Window()
        # Old queries that start again queue as one heavy caller, so that a node's return holds up no new query.
        # In a lasting overload such a caller is never served, so after a while they join their own callers' queues.
        self._second_tries: Account[Flight] = Account(None, patient=True)
        self._gathers: Account[Flight] = Account(None, patient=True)  # they go first, unless they are heavy
        self._state: tuple[object, ...] = ()
        self._attempt = 0
        self._blocked_at = self._awaited_until = self._short_at = -math.inf
        self._is_prompt = False  # batches for the agents need no gap between them
        self._stopped: Turn | None = None  # the first in the queue lacks something that others need

    @property
    def any_waiting(self) -> bool:
        return self._queue.size > 0

    def submit(
        self, caller: Caller, request: api.Query | api.QueryAll, respond: Respond, path: str | None = None
    ) -> None:
        """`path` names a view that isn't declared, for the gateway's own use."""
        now, timeout_s = self._loop.time(), request.timeout_s
        deadline = now + (timeout_s - 0.25 if timeout_s > 2.5 else 0.9 * timeout_s)
        flight = Flight(caller, request, respond, now, deadline, path)
        if self._queue.size and self._queue.turns_away(caller.account, now):
            return self.fail(flight, self._refusal())
        if not (mark := self._place(flight, now, False)):
            return
        if self._flights.open or self._timers[0] or not self._is_prompt or mark is NEXT_BOUNDARY:
            return self._board(flight, mark)
        self._flights.launch([flight], mark)
        self._sent_at[0] = now
        self._keep_sweeping()

    def run_state_changed(self) -> None:
        run_state = self._run_state
        self._spending.hear(run_state.funds, self._loop.time(), run_state.vitals.shares)
        gap_s = pacing.frame_gap_s(run_state.vitals.step_s, run_state.vitals.shared, run_state.price, self._nodes, 0.0)
        self._is_prompt = not gap_s and self._spending.is_ample(0.0)
        over = run_state.dead or run_state.vitals.ended
        still = run_state.stuck or over
        self._is_free = over or run_state.held_up_idly
        if run_state.answering:  # and their answers follow the news that they have finished
            self._awaited_until = self._loop.time() + _PUT_OFF_S
        awaited = not still or (self._loop.time() < self._awaited_until and not over)
        self._spending.watch(not awaited, self._loop.time())
        state = (
            run_state.mark,
            run_state.lasting,
            run_state.regular,
            run_state.applied,
            run_state.specs,
            still,
            awaited,
            run_state.cut_off,
        )
        if run_state.attempt != self._attempt:
            self._attempt, self._lanes.gone_serial = run_state.attempt, 0
            for flight in (*self._parked, *self._flights.open):
                flight.lost_serial = 0
        elif state == self._state:
            return
        if still or not run_state.mark:
            self._flights.recall(attempts_only=awaited)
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
            flight.caller.memory.release(flight.reserved_bytes - held_bytes)
            flight.reserved_bytes = held_bytes
        if flight.worked_s and not (flight.tally or flight.path):
            worked_s, flight.worked_s = min(flight.worked_s, self._loop.time() - flight.let_in_at), 0.0
            self._spending.note_view(worked_s * slow_price(flight.price, self._run_state.vitals.shared))
        if not (flight.cost_s or flight.sent):
            return
        timed_s, worst_s = flight.price * sum([item.timed_s for item in flight.items]), flight.cost_s
        if flight.cost_s:
            self._window.free(flight.share, flight.part)
            worst_s += self._untimed_s[0].pop(flight, 0.0) + self._untimed_s[1].pop(flight, 0.0)
            self._spending.land(flight.cost_s, flight.sent, flight.lent_s, timed_s)
            flight.share = flight.cost_s = 0.0
            if self._untried:
                self._untried = {kind: it for kind, it in self._untried.items() if it is not flight}
        if flight.sent:
            self._watch_for_loan(flight, timed_s, worst_s)

    def _watch_for_loan(self, flight: Flight, timed_s: float, worst_s: float) -> None:
        """One that has gone unanswered for long may be the very cause. One that seems stranded may yet prove to be."""
        now, counts = self._loop.time(), True
        if flight.slow and not flight.path:
            counts = timed_s > 0 or now > flight.deadline  # or else it may only have waited behind another
            price = slow_price(flight.price, self._run_state.vitals.shared)
            timed_s, worst_s = timed_s * price / flight.price, max(worst_s, (now - flight.let_in_at) * price)
        overdue = now > min(flight.arrived_at + _PUT_OFF_S, flight.deadline)
        if lent := self._spending.may_be_lent(timed_s or worst_s * overdue):
            self._spending.expect_loan(flight.caller.user, counts)
        flight.sent = flight.tally is not None and not lent

    def learn(self, item: Item, answer: Answer) -> None:
        item.timed_s = answer.cost_s
        self._spending.learn(item.kind, item.plan, answer.cost_s, answer.size)
        self._window.note_landed(answer.size, self._loop.time())

    def is_timed(self, flight: Flight) -> bool:
        return not self._untimed(flight)

    def can_spare(self) -> bool:
        """Whether a query could be asked twice at nobody's expense."""
        saved_s = self._spending.saved_s(self._loop.time(), self._run_state.vitals.step_s)
        return not self._spending.shortage(saved_s) and not self._queue.size

    def pump(self) -> None:
        if self._queue.callers <= _FEW_CALLERS:
            self._serve_queue()
        elif not self._timers[3]:
            self._timers[3] = self._loop.call_soon(self._serve_queue)

    def _serve_queue(self) -> None:
        self._timers[3] = None
        if self._queue.size:
            now = self._loop.time()
            taken: list[tuple[Flight, tree.Mark | None]] = []

            def offer(account: Account[Flight], flight: Flight) -> Turn:
                mark = None if flight.caller.gone else self._lanes.choose(flight, now)
                turn = self._take_room(flight, account, mark, now) if mark else Turn.GO
                if turn is Turn.GO:
                    taken.append((flight, mark))
                return turn

            self._stopped = self._queue.serve(offer, now)
            for flight, mark in taken:
                self._board(flight, mark) if mark else self._park(flight)

    def _admit(self, flight: Flight, now: float, again: bool = False) -> None:
        if mark := self._place(flight, now, again):
            self._board(flight, mark)

    def _place(self, flight: Flight, now: float, again: bool) -> tree.Mark | None:
        """Where it may be asked now. Otherwise it is refused, parked or queued."""
        run_state, lanes = self._run_state, self._lanes
        try:
            if not run_state.heard and run_state.cut_off:
                raise Unavailable(CUT_OFF)
            if not lanes.is_known(flight):
                self._park(flight)
                return None
            if not flight.items or again:
                flight.plan(run_state, self._nodes)
        except VIEW_ERRORS as error:
            self.fail(flight, error)
            return None
        account = self._account(flight, now) if flight.tries or flight.path else flight.caller.account
        if not (mark := lanes.choose(flight, now)) or (again and now > flight.deadline):
            self._park(flight)
        elif not self._queue.size and self._take_room(flight, account, mark, now) is Turn.GO:
            return mark
        else:
            cpu_s = [self._spending.estimate(it.kind, it.plan)[0] for it in flight.items]
            if displaced := self._queue.put(account, flight, sum(cpu_s), now):
                self.fail(displaced, self._refusal())
            if len(account.items) == 1 and not (self._stopped and self._stopped.holds(account, now)):
                self.pump()
            self._keep_sweeping()
        return None

    def _account(self, flight: Flight, now: float) -> Account[Flight]:
        if flight.path:
            return self._gathers
        if not flight.put_off_until and now > flight.let_in_at + _OLD_S:
            flight.put_off_until = now + _PUT_OFF_S
        put_off = now < flight.put_off_until and flight.caller.memory.has_room()
        return self._second_tries if put_off else flight.caller.account

    def _take_room(self, flight: Flight, account: Account[Flight], mark: tree.Mark, now: float) -> Turn:
        """Take what it needs of the credit, the window and the memory, or else nothing."""
        spending, run_state, from_frame = self._spending, self._run_state, mark.serial > 0
        cpu_s, size, reply_bytes, untimed = 0.0, 0.0, 0, self._untimed(flight)
        for item in flight.items:
            item_s, item_size = spending.estimate(item.kind, item.plan)
            cpu_s, size, reply_bytes = cpu_s + item_s, size + item_size, reply_bytes + item.plan.reply_bytes
        flight.slow |= cpu_s > _SLOW_S or any([item.derives for item in untimed])
        flight.price = run_state.price if from_frame else 1.0
        work_s = window.work_s(cpu_s, size)
        cost_s = cpu_s * flight.price + (work_s - cpu_s) * run_state.price  # agents carry it in either lane
        part = window.OLD if account is self._second_tries else int(self._queue.is_heavy(account))
        reserve = spending.reserve  # which only the modest may use
        pressing = account.is_pressing(now) or (reserve.is_kept(now) if part else reserve.is_spent(now))
        held = flight.slow and from_frame and not (flight.path or self._is_free) and spending.holds_views()
        roomy = self._window.used < window.ROOMY and len(self._flights.open) < FLIGHTS_MAX
        plain = roomy and flight.stock and not untimed and not self._queue.saver and spending.is_ample(cost_s)
        if (held or not plain) and not self._flights.leader(flight, mark):
            in_vain = not from_frame and flight.deadline - now < cpu_s < flight.deadline - flight.arrived_at
            if held or in_vain or (untimed and not self._may_try(flight, untimed, from_frame)):
                return Turn.SKIP
            turn = self._turn(flight, cost_s, part, from_frame, pressing, now)
            if turn is not Turn.GO:
                return turn
        if not flight.caller.memory.reserve(reply_bytes, True):
            return Turn.SKIP
        self._queue.charge(flight.caller.account, work_s)
        if account is self._gathers:
            self._queue.note_shared(account, work_s)
        flight.reserved_bytes, flight.work_s, flight.cost_s, flight.part = reply_bytes, work_s, cost_s, part
        flight.share = self._window.take(work_s, size, part, now) if from_frame else 0.0
        flight.lent_s, flight.let_in_at = spending.take_off(cost_s), now
        reserve.note_query(cost_s, not pressing)
        if untimed and flight.slow and from_frame:
            self._untried |= {item.kind: flight for item in untimed}
        elif untimed:
            self._untimed_s[from_frame][flight] = self._at_worst_s(flight, untimed)
        if flight is self._queue.saver:
            spending.save_up(None)
        return Turn.GO

    def _may_try(self, flight: Flight, untimed: list[Item], from_frame: bool) -> bool:
        if flight.slow and from_frame:
            others_s = math.inf if any([item.kind in self._untried for item in untimed]) else 0.0
        else:
            others_s = sum(self._untimed_s[from_frame].values())
        worst_s = 0.0 if flight.path else self._at_worst_s(flight, untimed)
        if (self._is_free and others_s < math.inf) or self._spending.may_try(flight.caller.user, worst_s, others_s):
            return True
        if others_s and not flight.slow:  # that is soon over, and no overload
            self._blocked_at = self._loop.time()
        return False

    def _turn(self, flight: Flight, cost_s: float, part: int, from_frame: bool, pressing: bool, now: float) -> Turn:
        """Whether the window and the credit have room for it, and if not, whether others may pass it."""
        spending, saver = self._spending, self._queue.saver
        lacking = Turn.STOP if part == window.MODEST and not spending.is_costly(cost_s) else Turn.SKIP
        if len(self._flights.open) >= FLIGHTS_MAX or (from_frame and not self._window.has_room(part)):
            return lacking
        if self._is_free:
            return Turn.GO
        saved_s = spending.saved_s(now, self._run_state.vitals.step_s)
        if saver and saver is not flight:
            if spending.may_be_lent(cost_s):
                return Turn.SKIP
            if put_by_s := spending.put_by_s(now, part != window.MODEST or spending.is_costly(cost_s)):
                saved_s, lacking = saved_s - put_by_s, Turn.SKIP
        if not pressing:
            return Turn.GO if spending.affords(cost_s, saved_s, part != window.MODEST) else lacking
        if spending.affords_pressing(cost_s, saved_s, part != window.MODEST, now):
            return Turn.GO
        return Turn.STOP_PRESSING if lacking is Turn.STOP and not spending.reserve.is_spent(now) else lacking

    def _choose_saver(self, now: float) -> None:
        run_state, spending = self._run_state, self._spending

        def cost_s(flight: Flight) -> float:
            cpu_s = sum([spending.estimate(it.kind, it.plan)[0] for it in flight.items])
            return cpu_s * run_state.price if run_state.regular or flight.needs_frame else cpu_s

        def is_costly(flight: Flight) -> bool:
            if not spending.is_costly(cost_s(flight)) or not flight.caller.memory.has_room():
                return False
            untimed = self._untimed(flight)
            return not untimed or spending.may_try(flight.caller.user, self._at_worst_s(flight, untimed), 0.0)

        self._queue.choose_saver(is_costly)
        self._chosen_at = now
        spending.save_up(now if self._queue.saver else None)

    def _at_worst_s(self, flight: Flight, untimed: list[Item]) -> float:
        """Only a mesh's plans know how little of it they read, and none knows what the simulation's own code costs."""
        if any([it.derives for it in untimed]) or not flight.stock:
            return constants.UNTIMED_S * flight.price
        worst_s = constants.UNTIMED_GUESSES * sum([it.plan.cost_s for it in untimed])
        if names := [it.spec.name for it in untimed if it.spec.kind == "points"]:
            counts, _ = self._run_state.counts()
            worst_s += _POINT_S * sum([counts.get(name, math.inf) for name in names])
        return min(worst_s, constants.UNTIMED_S) * flight.price

    def _untimed(self, flight: Flight) -> list[Item]:
        return [it for it in flight.items if not self._spending.knows(it.kind, it.plan)]

    def _park(self, flight: Flight) -> None:
        run_state, request = self._run_state, flight.request
        dead = run_state.dead and run_state.is_current  # or else a later attempt is starting
        if dead and request.step_min < 0 and request.seen.attempt <= run_state.attempt:
            self.fail(flight, RankDied(run_state.why_no_step()))
        elif run_state.ended_unkept and request.seen.attempt <= run_state.attempt:
            self.fail(flight, Ended(run_state.why_no_step()))
        elif flight.caller.gone or dead or self._loop.time() > flight.deadline:
            self.fail(flight, Unavailable(run_state.why_no_step()))
        elif len(self._parked) >= PARKED_MAX:
            self.fail(flight, Overloaded("too many queries are waiting for a later step", 1.0))
        else:
            self._parked.append(flight)
            self._keep_sweeping()

    def _unpark(self) -> None:
        if not self._parked:
            return self.pump()
        parked, self._parked, now = self._parked, [], self._loop.time()
        for flight in parked:
            stale = any([self._run_state.specs.get(item.spec.name) is not item.spec for item in flight.items])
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
        if self._is_prompt and not lane:
            self._gap_s, self._timers[0] = 0.0, self._loop.call_soon(self._send_batch, 0)
            return True
        run_state, now = self._run_state, self._loop.time()
        step_s = run_state.vitals.step_s
        left_s = self._spending.reserve.held_s(now)  # which must not make its batches smaller
        shortage = self._spending.shortage(self._spending.saved_s(now, step_s) - left_s)
        if lane:
            due_at = pacing.boundary_due_at(
                self._sent_at[1], run_state.answered_at, step_s, run_state.shortest_s, run_state.price, shortage
            )
            if shortage or self._queue.size:  # an overload would spend whatever a wider gap saved
                self._short_at = now
            elif now > self._short_at + constants.SAVED_S:
                due_at = max(due_at, self._sent_at[1] + run_state.funds.batch_gap_s)
        else:
            self._gap_s = pacing.frame_gap_s(step_s, run_state.vitals.shared, run_state.price, self._nodes, shortage)
            due_at = self._sent_at[0] + self._gap_s
        if due_at < now + 0.0005:
            self._timers[lane] = self._loop.call_soon(self._send_batch, lane)
            return True
        self._timers[lane] = self._loop.call_at(due_at, self._time_batch, lane)
        return False

    def _send_batch(self, lane: int) -> None:
        boarding, now = self._boarding[lane][:], self._loop.time()
        self._boarding[lane].clear()
        self._timers[lane] = None
        self._sent_at[lane] = now if lane else pacing.frame_turn(self._sent_at[0], self._gap_s, now)
        batches: dict[object, tuple[tree.Mark, list[Flight]]] = {}
        for flight in boarding:
            mark = self._lanes.choose(flight, now)
            unpaid = mark is NEXT_BOUNDARY and not lane  # it has been let in at the agents' price
            if not mark or now > flight.deadline or unpaid or (flight.rounds and mark is not NEXT_BOUNDARY):
                self.readmit(flight)
            else:
                key = (mark.serial, flight.name or flight) if flight.slow and mark.serial > 0 else mark.serial
                batches.setdefault(key, (mark, []))[1].append(flight)
        for mark, flights in batches.values():
            self._flights.launch(flights, mark)

    def _refusal(self) -> Overloaded:
        now = self._loop.time()
        if now > self._last_refusal[0] + SWEEP_S:
            self._last_refusal = now, self._word_refusal(now)
        return self._last_refusal[1]

    def _word_refusal(self, now: float) -> Overloaded:
        saved_s = self._spending.saved_s(now, self._run_state.vitals.step_s)
        short = self._spending.shortage(saved_s) > 0 or self._run_state.funds.loan_s or self._spending.in_flight_s
        cause = (
            explain_budget(self._run_state.vitals) if short else "replies are being asked for faster than they are read"
        )
        return Overloaded(f"{_TOO_MUCH}: {cause}", self._spending.retry_s(saved_s))

    def _keep_sweeping(self) -> None:
        if not self._timers[2]:
            self._timers[2] = self._loop.call_later(SWEEP_S, self._sweep)

    def _sweep(self) -> None:
        self._timers[2] = None
        try:
            self._look_after_all()
        finally:
            if self._parked or self._flights.open or self._queue.size or any(self._boarding):
                self._keep_sweeping()

    def _look_after_all(self) -> None:
        now, run_state = self._loop.time(), self._run_state
        self._queue.advance(now)
        steps_s = 0.0 if run_state.regular else run_state.vitals.step_s  # room comes only with a boundary
        if self._window.is_blocked(now):
            self._blocked_at = now
        late = self._queue.shed(now, self._blocked_at, steps_s, lambda flight: flight.deadline < now)
        # These go oldest first, so ones that can't be back in time would take the room of those that can.
        late += self._queue.withdraw(self._second_tries, lambda flight: flight.deadline < now + self._flights.trip_s)
        if late:
            refusal = self._refusal()
            for flight in late:
                self.fail(flight, refusal)
        for flight in self._queue.withdraw(self._second_tries, lambda flight: flight.put_off_until <= now):
            self._admit(flight, now)
        if now > self._chosen_at + _CHOOSE_S or not self._queue.size:
            self._choose_saver(now)
        run_state.watch(now)
        self.run_state_changed()
        self._flights.sweep(now)
        self._unpark()
