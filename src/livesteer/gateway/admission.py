"""Lets a query go once the budget, the agents' window and the gateway's memory all have room for it."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Hashable

from msgspec.structs import replace

from livesteer.budget.controller import RECENT_S
from livesteer.budget.fading import Fading
from livesteer.budget.lines import Lines, Turn
from livesteer.budget.scheduler import EXPENSIVE, PATIENT, PROMPT, UNTIMED, Income, Job, Scheduler
from livesteer.budget.weights import Weights
from livesteer.budget.window import BoundaryWindow, Window
from livesteer.gateway.caller import Caller
from livesteer.gateway.flight import BOARDING, DONE, Bill, Flight
from livesteer.gateway.planning import Planner
from livesteer.gateway.run_state import RunState
from livesteer.gateway.status import explain_budget
from livesteer.model.errors import Overloaded
from livesteer.tree.timetable import frame_gap_s
from livesteer.wire import tree

# Seconds of income. A lone connection may ask for a third of the first at once.
DEPTH_S, EXPENSIVE_DEPTH_S = 3.0, 5.0
_QUERY_S, _BYTE_S = 5e-5, 5e-10  # Carrying a query and its answer counts as work too.
_SLOW_S = 0.05  # A query that takes longer gets a thread of an agent's.
_SPARE = 8.0  # An agent with a core to itself takes only caches from the ranks, so it may do so many times more.
_IMPORT_S = 0.1  # The first call of a simulation's own view may take this long for that alone.
_OLD_S = 0.25  # A query that starts again so long after it went has been held up by a fault.
_WAY_S = 0.2  # An expensive query needs about so long beyond its own work, for its way there and back.
_EARN_EVERY_S = 0.01
_SHORT_S = 0.5
_RETRY_S_MIN = 0.1
_HOGGED_S = 3.0  # A modest user may ask only so often.
_PRESSING_S = 5.0  # One of a crowd becomes a newcomer again by asking nothing for this long.
_CROWD_KNOWN_S = 3.0  # Whoever asks so soon after refusals have begun is taken for one of the crowd.
_FLOOD_S = 1.0  # The share that is refused is judged over about this long.
_SWELL = 1.15  # A steady load's mean over a few seconds varies by about this factor.
_RETRY_S_MAX = 30.0  # The budget may be raised meanwhile.
_SMALL_BYTES = 64 << 10
_SUBSCRIBERS = object()
_TOO_MUCH = "more is being asked than can be served"


class Admission:
    """Decides when each query may go to the nodes. Until then it waits in `lines`."""

    def __init__(self, run_state: RunState) -> None:
        self.scheduler = Scheduler(DEPTH_S, EXPENSIVE_DEPTH_S)
        self.lines: Lines[Flight] = Lines(_work_of, lambda it: self.scheduler.runaway_of(it.caller.user))
        self.planner = Planner()
        self._run_state = run_state
        self._gateways = run_state.live_gateways  # They share the rate for expensive work.
        self._clock = asyncio.get_running_loop().time
        self._income = Income()
        self._sizes = Weights()  # It learns the sizes of answers.
        self.boundary_window = BoundaryWindow()
        # Agents' event loops, their threads and the ranks have one window each.
        self._windows = Window(), Window(), self.boundary_window
        self._expensive_bills: dict[Hashable, Bill] = {}  # Each user has one expensive query in flight at a time.
        self._earned_at = self._blocked_at = self._short_at = self._hogged_at = -math.inf
        self._refusing_since = self._out_of_memory_at = -math.inf
        self._best_pace = Fading(RECENT_S)  # the highest that expensive debts have lately been paid at
        self._let_in = Fading(_FLOOD_S)
        self._refused = Fading(_FLOOD_S)
        self._fitted = Fading(RECENT_S)  # the work that has been let in while the ranks could measure it
        self._explained: tuple[object, str] = None, ""

    @property
    def is_short(self) -> bool:
        """Whether a higher rate would be used."""
        return self._clock() < self._short_at + _SHORT_S

    @property
    def shortage(self) -> int:
        """For a batch."""
        now = self._clock()
        is_short = self.is_short
        is_flooded = is_short and 4 * self._refused.read(now) > self._let_in.read(now)
        return tree.SHORT * is_short | tree.HOGGED * (now < self._hogged_at + _HOGGED_S) | tree.FLOODED * is_flooded

    @property
    def _expensive_pace(self) -> float:
        allowance = self._run_state.allowance
        return allowance.background_rate / self._gateways if self._run_state.vitals.shared else allowance.budget

    def earn(self, now: float) -> None:
        if now >= self._earned_at + _EARN_EVERY_S:
            self._earned_at, self._gateways = now, self._run_state.live_gateways
            self._windows[0].gap_s = frame_gap_s(self._run_state.vitals)
            allowance, expensive_pace = self._run_state.allowance, self._expensive_pace
            self._best_pace.add(max(expensive_pace - self._best_pace.read(now), 0.0), now)
            if self.scheduler.is_hogged:
                self._hogged_at = now
            earned_s = self._income.take_s(allowance, now, self._run_state.stuck, self._run_state.gap_s)
            self.scheduler.earn(earned_s, expensive_pace)
            if self.scheduler.is_short:
                self._short_at = now

    def begin(self, flight: Flight, mark: tree.Mark, now: float) -> Hashable:
        """Start a try's bill, and return the user whose lines it belongs in."""
        caller = flight.caller
        first = flight.items[0]
        kind = first.kind if len(flight.items) == 1 else tuple([it.kind for it in flight.items])
        guess_s = size = 0.0
        for item in flight.items:
            guess_s += item.plan.cost_s
            size += item.plan.reply_bytes
        job = Job(caller.user, caller, kind, guess_s + _QUERY_S, flight.opaque, is_foreseen=not flight.opaque)
        if not flight.builtin:
            job.warm_up_s, job.may_leap = _IMPORT_S, True
        job.is_retry = flight.tries == 1 and (flight.bill.job.tier is EXPENSIVE or flight.bill.job.is_retry)
        if now < self._refused.added_at + _PRESSING_S:
            job.may_borrow = now > max(caller.pressed_at + _PRESSING_S, self._refusing_since + _CROWD_KNOWN_S)
            caller.pressed_at = caller.pressed_at if job.may_borrow else now
        flight.held_up |= flight.tries > 0 and now > flight.let_in_at + _OLD_S
        if flight.held_up or flight.path or caller.is_patient or flight.request.step_min >= 0:
            job.least_tier = PATIENT
        flight.bill = Bill(job, size)
        return self.weigh(flight, mark)

    def weigh(self, flight: Flight, mark: tree.Mark) -> Hashable:
        """Bring its weight up to date, and return the user whose lines it now belongs in.

        Each user has lines apart for each tier, and for large replies from the ranks. So what has to wait, for the
        budget or for the links, holds up none of the user's other queries.
        """
        run_state = self._run_state
        job = flight.bill.job
        from_frame = mark.serial > 0
        allowance = run_state.allowance
        if run_state.is_idle or not allowance.period:
            rate = expensive_rate = math.inf
        elif from_frame and not run_state.vitals.shared:
            expensive_rate = _SPARE * allowance.budget
            rate = _SPARE * allowance.rate
        else:  # The ranks don't cut the rate for what agents' threads take, and can't while a step goes on and on.
            expensive_rate = allowance.background_rate / self._gateways
            rate = expensive_rate if flight.slow and from_frame else allowance.rate
            if run_state.stuck:  # So only as much goes on as they have seen to fit.
                rate = max(expensive_rate, min(rate, _SWELL * self._fitted.per_s(self._fitted.added_at)))
        self.scheduler.weigh(job, rate, expensive_rate)
        # The scheduler hears of a new pace only at its next income, and these rates have it already.
        if job.expensive_pace:
            job.expensive_pace = self._expensive_pace
        flight.slow |= job.cost_s > _SLOW_S or (not job.timed and any([it.derives for it in flight.items]))
        return job.user, job.tier, flight.slow, not from_frame and flight.bill.guessed_bytes > _SMALL_BYTES

    def offer(self, flight: Flight, mark: tree.Mark, user: Hashable, now: float) -> Turn:
        """Take what it needs of all three, or else nothing."""
        bill = flight.bill
        from_frame = mark.serial > 0
        job = bill.job
        window = self._windows[flight.slow if from_frame else -1]
        scheduler = self.scheduler
        person = job.user
        if flight.caller.is_patient and not flight.slow:  # However many they are, they fill one user's share of it.
            user = person = _SUBSCRIBERS
        if job.tier is UNTIMED:
            return Turn.WAIT
        if job.tier is EXPENSIVE and job.user in self._expensive_bills:
            return Turn.ALL_WAIT
        if self.lines.size and self.lines.is_modest(user, flight.caller):
            job.may_borrow = True
        if not (job.rate == math.inf or scheduler.has_room(job)):
            return Turn.WAIT if scheduler.has_room(job, on_new_connection=True) else Turn.ALL_WAIT
        if window.shares.room(user) <= 0:
            return Turn.ALL_WAIT
        if not self.reserve(flight):
            return Turn.WAIT
        scheduler.admit(job)
        if scheduler.has_borrowed_all(job.user):  # Otherwise one of the crowd could take all that is repaid.
            flight.caller.pressed_at = now
        self._let_in.add(1, now)
        if job.tier is PROMPT and job.rate < math.inf and not self._run_state.stuck:
            self._fitted.add(job.cost_s, now)
        bill.is_open = True
        if job.tier is EXPENSIVE:
            self._expensive_bills[job.user] = bill
        flight.let_in_at = now
        flight.work_s = job.cost_s
        size = self._sizes.get(job.kind, bill.guessed_bytes)
        bill.likely_bytes = bill.guessed_bytes if size is None else size
        bill.share = window, user, window.take(user, person, job.cost_s, bill.likely_bytes, now)
        return Turn.GO

    def may_stand(self, flight: Flight, mark: tree.Mark, now: float) -> bool:
        """Start a bill for one answer to a persistent query, and say whether its user can afford another."""
        self.begin(flight, mark, now)
        return flight.bill.job.tier is PATIENT and not flight.slow and self.scheduler.has_room(flight.bill.job)

    def can_afford(self, caller: Caller, job: Job) -> bool:
        """Whether the budget would let this caller ask now for what the job was."""
        return job.rate == math.inf or self.scheduler.has_room(replace(job, user=caller.user, connection=caller))

    def drop(self, queued: set[Flight]) -> None:
        """Take these out of their lines, with no response."""
        for flight in self.lines.withdraw(queued.__contains__):
            flight.enter(DONE)

    def charge(self, flight: Flight, cost_s: float, size: int) -> None:
        """Settle that bill."""
        self.scheduler.admit(flight.bill.job)
        self.scheduler.done(flight.bill.job, cost_s + _QUERY_S + _BYTE_S * size, whole=True)

    def reserve(self, flight: Flight) -> bool:
        """Take memory for its reply, which is all that a query needs if it shares another's answer."""
        if has_room := flight.caller.memory.reserve(size := int(flight.bill.guessed_bytes), True):
            flight.reserved_bytes = size
        else:
            self._out_of_memory_at = self._clock()
        return has_room

    def queue(self, flight: Flight, user: Hashable, now: float) -> list[Flight]:
        """Returns those that are to be refused: this one, or one that has lost its place to it."""
        job = flight.bill.job
        is_new, flight.caller.has_waited = not flight.caller.has_waited, True
        if job.tier is PROMPT:
            flight.caller.pressed_at = now
            job.may_borrow = False
        in_vain = False
        if job.tier is EXPENSIVE and (wait_s := self.scheduler.wait_s(job)):
            ahead_s = self.lines.size_of(user) * job.cost_s / job.expensive_rate
            # A burst of quick queries cuts the pace for a second or two, so the wait is judged by its recent best.
            dip = job.expensive_pace / max(self._best_pace.read(now), job.expensive_pace) if job.expensive_pace else 1.0
            in_vain = now + dip * (wait_s + ahead_s) + job.cost_s > flight.deadline
        if in_vain or self.lines.turns_away(user, flight.caller, now):
            return [flight]
        displaced = self.lines.put(user, flight.caller, flight, now, job.tier in (PATIENT, UNTIMED))
        if is_new and self._refusing_since + _CROWD_KNOWN_S < now < self._refused.added_at + _PRESSING_S:
            self.lines.note_new(user, flight.caller)
        return [displaced] if displaced else []

    def release(self, flight: Flight) -> None:
        """It is no longer in flight, or waits only for a node that has fallen silent."""
        bill = flight.bill
        if self._expensive_bills.get(bill.job.user) is bill:
            del self._expensive_bills[bill.job.user]
        if bill.share:
            window, user, share = bill.share
            window.free(user, share)
            bill.share = None
        if bill.is_open and flight.state is BOARDING and not flight.rounds:  # No node has seen it.
            self.scheduler.withdraw(bill.job)
        elif bill.is_open or bill.costs_s:
            self._settle(bill)
        bill.is_open = False

    def note_cost(self, bill: Bill, question: int, cost_s: float) -> None:
        """What some node has spent on a question. That may be heard long after its query has been given up."""
        if cost_s > bill.costs_s.get(question, 0.0):
            bill.costs_s[question] = cost_s
            bill.is_settled = False
            if not bill.is_open:
                self._settle(bill)

    def note_landed(self, flight: Flight, size: int) -> None:
        bill = flight.bill
        bill.landed_bytes += size
        if not flight.rounds:
            self._sizes.learn(bill.job.kind, bill.guessed_bytes, size)
        from_frame = flight.tally is not None and flight.tally.serial > 0
        self._windows[flight.slow if from_frame else -1].note_landed(size, self._clock())

    def shed(self, now: float, trip_s: float) -> list[Flight]:
        """Take out the waiting queries that are to be refused. `trip_s` is how long a quick one is in flight."""

        def is_late(flight: Flight) -> bool:
            """Those that can't be back in time would be paid for in vain, or keep out those that can."""
            job = flight.bill.job
            return flight.deadline < now + (job.cost_s + _WAY_S if job.tier is EXPENSIVE else trip_s * flight.held_up)

        run_state = self._run_state
        if any([it.is_blocked(now) for it in self._windows]):
            self._blocked_at = now
        slack_s = 0.0 if run_state.regular else run_state.gap_s  # Memory is freed only at a boundary.
        since = now if self.boundary_window.may_catch_up(now, self.lines.size) else self._blocked_at
        if shed := self.lines.shed(now, since, slack_s):
            self.boundary_window.shed_at = now
        return shed + self.lines.withdraw(is_late)

    def refusal(self, flight: Flight) -> Overloaded:
        job = flight.bill.job
        allowance = self._run_state.allowance
        wait_s = max(self.scheduler.wait_s(job), _RETRY_S_MIN)
        if job.tier is EXPENSIVE and wait_s > _RETRY_S_MIN:
            return refusal_for_debt(job, wait_s)
        if not self.is_short:
            return Overloaded(f"{_TOO_MUCH}: {self._hold_up(flight)}", wait_s)
        self._note_refusal(job, self._clock())
        if self._run_state.stuck and not self._run_state.is_idle:
            return Overloaded(f"{_TOO_MUCH}: the step is held up, and until it ends the budget pays for less", wait_s)
        if self._explained[0] is not allowance:
            self._explained = allowance, f"{_TOO_MUCH}: {explain_budget(self._run_state)}"
        return Overloaded(self._explained[1], wait_s)

    def _hold_up(self, flight: Flight) -> str:
        """What has kept it waiting, where the budget has not."""
        job = flight.bill.job
        if job.tier is UNTIMED:
            return "this view is answered once at a time until its cost is known, and that first call has not ended"
        if job.tier is EXPENSIVE:
            return f"this request takes about {1e3 * job.cost_s:.0f} ms, and one user's such requests go one at a time"
        if self._clock() < self._out_of_memory_at + _SHORT_S:
            return "replies are being asked for faster than they are read"
        if flight.held_up:
            return "a fault has cost this query its first try, and there was no room for another in time"
        return "queries are coming faster than the nodes and their links can answer them"

    def _note_refusal(self, job: Job, now: float) -> None:
        if now > self._refused.added_at + _PRESSING_S:
            self._refusing_since = now
        self._refused.add(1, now)
        self.scheduler.note_refusal(job)

    def _settle(self, bill: Bill) -> None:
        if not bill.costs_s or bill.is_settled:
            return self.scheduler.done(bill.job)
        bill.is_settled = True
        cost_s = sum(bill.costs_s.values()) + _QUERY_S + _BYTE_S * bill.landed_bytes
        self.scheduler.done(bill.job, cost_s, bill.is_whole)


def _work_of(flight: Flight) -> float:
    return max(flight.bill.job.cost_s / _QUERY_S, 1.0)


def refusal_for_debt(job: Job, wait_s: float) -> Overloaded:
    return Overloaded(
        f"this request is expensive, at about {1e3 * job.cost_s:.0f} ms, and {job.user}'s earlier expensive "
        f"requests have not been paid for; try again in {wait_s:.1f} s, make it smaller, or raise the budget",
        min(wait_s, _RETRY_S_MAX),
    )
