"""Lets commands into the log as the budget pays for them. The ranks apply at once whatever has been acked.

A command is open from when it is let in until some node has applied it. The scheduler charges its sender for it, and
for a scheduled action when that runs. Cancelling and forgetting need no credit, since they may be what ends a debt.

The simulation's own code may cost anything, and may run only so often in a step. So commands that call it pace
themselves: a user may have a few of a kind open, or as many as would apply in eight steps at their latest pace.
Schedules and cancellations come a thousand at a time, so they are spread over steps too.

Commands may still prove far slower than was known at their acks. The ranks then slow that backlog, and until it is gone
no more are acked, since they could only wait behind it.

Large arrays must reach every node before any later command can apply. So only as many are open as agents fetch ahead.

Other commands wait here for a moment. One that has waited too long is refused, with those behind it, and nothing is
logged: the client may send them again. They may then come in any order, so they wait in the order of their numbers,
and none goes while its predecessor is away. A sender that never gives up would never learn their fate, and its
repeats would fill the gateway. So one that still finds no room after 20 s is refused for good.
"""

from __future__ import annotations

import asyncio
import math
from bisect import bisect
from collections import Counter, deque
from collections.abc import Callable, Hashable
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

from livesteer.budget.lines import Lines, Turn
from livesteer.budget.scheduler import Job, Tier
from livesteer.frames.receipts import KEPT
from livesteer.gateway.admission import refusal_for_debt
from livesteer.gateway.caller import Caller
from livesteer.gateway.command_bills import CommandBills
from livesteer.gateway.command_kinds import Guess
from livesteer.gateway.run_state import RunState
from livesteer.model.entries import BACKLOG_MAX, FORGET, WAIT_FOR_TURN_S
from livesteer.model.errors import Overloaded, SteeringError
from livesteer.wire import blobs
from livesteer.wire.receipts import ACTIONS
from livesteer.wire.tree import stall_s

if TYPE_CHECKING:
    from livesteer.log import CommandLog

# Of one kind that calls the simulation's code: how many of a user's may always be open, and how many steps' worth.
_FEW_OPEN, _STEPS_OPEN = 6, 8
# So many more may be if each is the only one of its connection, and again while something else holds commands up.
_MORE_OPEN = 120
_PLANS_SHARE = 0.25  # A user's open schedules or cancellations may take this share of a step.
_UNSAVED_MAX = BACKLOG_MAX * 7 // 8  # Beyond its own limit, the log refuses for good.
_ACTION_RECEIPTS_MAX = KEPT[ACTIONS] - 48  # The rest is for what other gateways are logging.
_UPLOADS_ANY_SIZE = 2  # So many commands with large arrays may be open, however large those are.
_WAITING_BYTES_MAX = 16 << 20
_OVERDUE_S = 20.0  # after a command was first turned away
_TURNED_AWAY_MAX = 1 << 14
_TICK_S = 0.01
_RETRY_AFTER_S = 0.05
_TOO_FAST = "commands are coming faster than the budget lets them apply, and many are waiting"
_BACKLOGGED = (
    "earlier commands have proved slow, and are being applied as the budget pays for them; "
    "try again when they are done, or raise the budget"
)


class Request(NamedTuple):
    """One of the three functions is called, once. `enter` gives the log's answer, or None if it wasn't asked."""

    enter: Callable[[], asyncio.Future[int] | None]
    refuse: Callable[[SteeringError], None]
    refuse_for_good: Callable[[Overloaded], object] | None  # It is None if the sender has a timeout of its own.
    client: str
    seq: int
    size: int
    upload_load: int = 0  # `blobs.load_of` defines this.
    guess: Guess | None = None  # It is None for what the ranks never see, such as a refusal.
    action: Guess | None = None  # A schedule has a guess for its action too.
    cancels: int = 0  # A cancellation has its schedule's index here.


class _Waiting(NamedTuple):
    caller: Caller
    request: Request


class CommandQueue:
    """Paces commands. They wait in `_lines`, and stay in `_open` from when they are logged until they apply."""

    def __init__(self, log: CommandLog, run_state: RunState, bills: CommandBills) -> None:
        self._log = log
        self._run_state = run_state
        self._bills = bills
        self._loop = asyncio.get_running_loop()
        self._lines: Lines[_Waiting] = Lines()
        self._waiting_bytes = 0
        self._refused_until: dict[Caller, float] = {}
        # They are listed by client and number, the oldest first.
        self._turned_away_at: dict[tuple[str, int], float] = {}
        # These have left the lines, and go to the log next.
        self._taken: deque[tuple[Caller, Request, Job | None]] = deque()
        self._open: deque[tuple[int, Caller, Request]] = deque()  # These are in the order of their indices.
        # These count the open commands, with those that are being logged.
        self._open_by: Counter[Hashable] = Counter()  # It counts open commands by caller, and by user and kind.
        self._cancelling: set[int] = set()
        self._uploads = self._upload_load = self._plain = self._committing = 0
        self._applied = 0
        self._moved_at = -math.inf  # At this time a command was last applied, or none was open.
        self._timer: asyncio.TimerHandle | None = None

    def offer(self, caller: Caller, request: Request) -> None:
        now = self._loop.time()
        # A command that was on its way when its predecessor was refused would be found out of order by the log.
        if now < self._refused_until.get(caller, -math.inf):
            return self._refuse(request, Overloaded(_TOO_FAST, _RETRY_AFTER_S))
        self._waiting_bytes += request.size
        if displaced := self._lines.put(caller.user, caller, _Waiting(caller, request), now):
            self._turn_away(displaced.caller, displaced)
        elif self._waiting_bytes > _WAITING_BYTES_MAX:
            self._turn_away(caller)
        elif self._put_in_order(caller) == 0:
            self._serve()
        self._keep_ticking()

    def holds_any_of(self, caller: Caller) -> bool:
        return bool(self._lines.line(caller.user, caller))

    def log_changed(self) -> None:
        self._serve()

    def _put_in_order(self, caller: Caller) -> int:
        """Move the newest of the caller's line before any with a higher number. Returns its place."""
        line = self._lines.line(caller.user, caller)
        assert line
        queued_at, waiting = line.pop()
        client, seq = waiting.request.client, waiting.request.seq
        place = bisect(line, False, key=lambda it: it[1].request.client == client and it[1].request.seq > seq)
        line.insert(place, (line[place][0] if place < len(line) else queued_at, waiting))
        return place

    def _serve(self) -> None:
        # Outcomes wait for a silent station, but the ranks go on applying commands.
        self._applied = min(max(self._log.saved, self._run_state.applied_anywhere), self._log.head)
        while self._open and self._open[0][0] <= self._applied:
            self._count(*self._open.popleft()[1:], -1)
        self._bills.earn(now := self._loop.time())
        if self._lines.size and not self._taken:  # If some are taken, an answer to one of them has led back here.
            self._lines.serve(self._offer, now)
            # Each caller is checked only once, since that asks the disk.
            revoked = {it for it in {caller for caller, *_ in self._taken} if it.is_revoked()}
            while self._taken:
                self._enter(*self._taken[0], revoked)
                self._taken.popleft()

    def _offer(self, _: Hashable, waiting: _Waiting) -> Turn:
        caller, request = waiting
        job = None
        if not (caller.gone or self._log.sealed or self._log.has_answered(request.client, request.seq)):
            if self._is_predecessor_away(request):
                return Turn.WAIT
            job = self._bills.job(caller, request.guess) if request.guess else None
            if not self._is_within_bounds(caller, request, job) or (job and not self._affords(job, request)):
                return Turn.WAIT
        if job:
            self._bills.admit(job)
        self._waiting_bytes -= request.size
        self._committing += 1
        self._count(caller, request, 1)
        self._taken.append((caller, request, job))
        self._turned_away_at.pop((request.client, request.seq), None)
        return Turn.GO

    def _is_predecessor_away(self, request: Request) -> bool:
        before = request.client, request.seq - 1
        return before in self._turned_away_at and not self._log.has_answered(*before)

    def _enter(self, caller: Caller, request: Request, job: Job | None, revoked: set[Caller]) -> None:
        if caller.gone or caller in revoked:
            request.refuse(Overloaded(_TOO_FAST, _RETRY_AFTER_S))
        elif logged := request.enter():
            return logged.add_done_callback(partial(self._answered, caller, request, job))
        self._answered(caller, request, job, None)

    def _affords(self, job: Job, request: Request) -> bool:
        if job.kind == FORGET or (request.cancels in self._log.scheduled and request.cancels not in self._cancelling):
            job.tier = Tier.EXPENSIVE
            return True
        return self._run_state.paused or (self._bills.has_room(job) and not self._is_backlogged())

    def _is_backlogged(self) -> bool:
        run_state = self._run_state
        return run_state.allowance.backlogged and self._applied < self._log.head and not run_state.dead

    def _is_within_bounds(self, caller: Caller, request: Request, job: Job | None) -> bool:
        log = self._log
        guess = request.guess
        if (unsaved := log.head + self._committing - log.saved) >= _UNSAVED_MAX:
            return False
        if request.upload_load and self._uploads >= _UPLOADS_ANY_SIZE and self._upload_load >= blobs.AHEAD_LOAD:
            return False
        # The ranks keep a receipt for each action that waits, and two for each new schedule.
        if request.action and len(log.scheduled) + 2 * (unsaved - self._plain) >= _ACTION_RECEIPTS_MAX:
            return False
        if not (guess and job and (guess.opaque or request.action or request.cancels)):
            return True
        if guess.plain and job.timed:
            return True
        if guess.opaque:
            most: float = _STEPS_OPEN * self._bills.at_one_step(guess.kind)
        else:
            most = _PLANS_SHARE * self._run_state.vitals.step_s / max(job.cost_s, guess.cost_s)
        # A handler waits for two steered boundaries, and that must hold no ack.
        gathering = min(2 * self._run_state.allowance.answer_steps - 1, _STEPS_OPEN) if job.timed else 1
        room = max(most, _FEW_OPEN * gathering) - self._open_by[caller.user, guess.kind]
        if room <= 0 and self._is_held_up():
            room = (
                math.inf
                if self._bills.is_timed(guess) or self._run_state.dead or not guess.opaque
                else room + _MORE_OPEN
            )
        return room + _MORE_OPEN * (caller not in self._open_by) > 0

    def _is_held_up(self) -> bool:
        """Whether commands wait for something other than commands, such as a frozen rank or a resume's replay."""
        run_state = self._run_state
        if run_state.stuck:
            return run_state.held_up_by_itself
        return not run_state.is_whole or self._loop.time() > self._moved_at + 2 * stall_s(run_state.gap_s)

    def _count(self, caller: Caller, request: Request, change: int) -> None:
        if change < 0 or not self._open_by:
            self._moved_at = self._loop.time()
        self._uploads += change * (request.upload_load > 0)
        self._upload_load += change * request.upload_load
        self._plain += change * (not request.action)
        for key in (caller, (caller.user, request.guess and request.guess.kind)):
            self._open_by[key] += change
            if not self._open_by[key]:
                del self._open_by[key]
        if request.cancels:
            (self._cancelling.add if change > 0 else self._cancelling.discard)(request.cancels)

    def _answered(self, caller: Caller, request: Request, job: Job | None, logged: asyncio.Future[int] | None) -> None:
        self._committing -= 1
        if not logged or logged.cancelled() or logged.exception() or (index := logged.result()) <= self._log.saved:
            self._count(caller, request, -1)
            if job:
                self._bills.scheduler.withdraw(job)
            return
        self._open.append((index, caller, request))
        if job:
            self._bills.expect(index, job, request.action)

    def _keep_ticking(self) -> None:
        if not self._timer and (self._lines.size or self._refused_until):
            self._timer = self._loop.call_later(_TICK_S, self._tick)

    def _tick(self) -> None:
        self._timer = None
        now = self._loop.time()
        self._refused_until = {caller: until for caller, until in self._refused_until.items() if until > now}
        self._serve()
        for queued_at, (caller, request) in self._lines.firsts():
            if now + max(self._expensive_wait_s(caller, request), _TICK_S) >= queued_at + WAIT_FOR_TURN_S:
                self._turn_away(caller)
        self._keep_ticking()

    def _expensive_wait_s(self, caller: Caller, request: Request) -> float:
        """The least time until its user's debt lets it in, if it is expensive."""
        job = self._bills.job(caller, request.guess) if request.guess else None
        return (
            self._bills.wait_s(job) if job and job.tier is Tier.EXPENSIVE and not self._affords(job, request) else 0.0
        )

    def _turn_away(self, caller: Caller, *also: _Waiting) -> None:
        self._refused_until[caller] = self._loop.time() + _RETRY_AFTER_S
        if not (refused := [*self._lines.take_line(caller.user, caller), *also]):
            return
        error = Overloaded(_BACKLOGGED if self._is_backlogged() else _TOO_FAST, _RETRY_AFTER_S)
        if (guess := refused[0].request.guess) and (wait_s := self._expensive_wait_s(*refused[0])) > _RETRY_AFTER_S:
            error = refusal_for_debt(self._bills.job(caller, guess), wait_s)
        for _, request in refused:
            self._waiting_bytes -= request.size
            self._refuse(request, error)

    def _refuse(self, request: Request, error: Overloaded) -> None:
        name, now = (request.client, request.seq), self._loop.time()
        is_overdue = now > self._turned_away_at.setdefault(name, now) + _OVERDUE_S
        if is_overdue and request.refuse_for_good and not self._is_predecessor_away(request):
            del self._turned_away_at[name]
            waited = f"the command has found no room for {_OVERDUE_S:g} s, and will never apply"
            request.refuse_for_good(Overloaded(f"{waited}: {error}", error.retry_after))
            return
        if len(self._turned_away_at) > _TURNED_AWAY_MAX:
            self._turned_away_at = dict(list(self._turned_away_at.items())[_TURNED_AWAY_MAX // 2 :])
        request.refuse(error)
