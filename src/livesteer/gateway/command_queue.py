"""Lets commands into the log only while the ranks' grant can pay for them, so an acked command seldom waits.

A command is open from when it is let in until some node has applied it. A new one is let in if the commands' balance
is more than the open ones will cost, each at the price of its kind, and those that the ranks have yet to charge for.

A caller that has several open, or has lately sent more than were let in, must leave half of the savings to the
others, unless it has had less than they have. Those of the second kind are also let in by bursts, since a command that
comes alone costs the nodes many times what one of a batch does. The more of the recent commands such a caller has had,
the more it leaves. So credit is kept for one that missed a burst, at this gateway or at another.
A cancellation needs no credit, since it may be what ends a debt.

Other commands wait here for a moment, and users take turns, as do each user's callers. One that has waited too long is
refused, with those behind it, and nothing is logged: the client may send them again. They may then come in any order,
so they wait in the order of their numbers, and one that adds nothing to the log uses up no turn.

Large arrays must reach every node before any later command can apply. So only as many are open as agents fetch ahead.
"""

from __future__ import annotations

import asyncio
import logging
import math
from bisect import bisect
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, NamedTuple
from weakref import WeakKeyDictionary

from livesteer.frames.receipts import KEPT
from livesteer.gateway.caller import Caller
from livesteer.gateway.command_prices import FREE, CommandPrices, Quote
from livesteer.gateway.run_state import RunState
from livesteer.grant import constants
from livesteer.grant.fading import Fading
from livesteer.grant.grant import overdraft_s
from livesteer.model.entries import BACKLOG_MAX, CANCEL, SCHEDULE, SCHEDULES_MAX, WAIT_FOR_TURN_S
from livesteer.model.errors import Overloaded, SteeringError
from livesteer.wire import blobs
from livesteer.wire.receipts import ACTIONS

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_FEW_OPEN, _PASSED_STEPS = 4, 3  # of one caller; and how long a command's way to the ranks may take
_REPORTED_S = 0.7  # by then the gateway has heard of a rank that is busy with a command, or misses its node
_RECENT_S, _LEFT_MAX = 1.0, 3 / 8  # how fast commands are forgotten, and how much more of the savings is left for them
_UNTIMED_S = 0.004  # so that a handful are let in, which the ranks take one at a time until they prove cheap
_IDLE = 0.4  # recent commands: a caller with fewer has had none for a second
_CANCELS_S = 100.0  # all schedules may be cancelled in about this long with no credit
_AMPLE = 7 / 8  # of the savings
_UNSAVED_MAX = BACKLOG_MAX * 7 // 8  # beyond its own limit, the log refuses for good
_ACTION_RECEIPTS_MAX = KEPT[ACTIONS] - 48  # the rest is for what other gateways are logging
_OPEN_UNPRICED_MAX = 64  # before the ranks have said what a command costs
_UPLOADS_ANY_SIZE = 2  # commands with large arrays that may be open, however large those are
_WAITING_MAX, _WAITING_BYTES_MAX = 16384, 16 << 20
_TICK_S, _RETRY_AFTER_S, _PRESSING_S, _BURST_GAP_S = 0.01, 0.05, 1.0, 0.1
_TOO_FAST = "commands are coming faster than the budget lets them apply, and many are waiting"
_SAY_EVERY_S = 5.0

logger = logging.getLogger(__name__)


class Request(NamedTuple):
    """One of the two functions is called, once. `enter` gives the log's answer, or None if it wasn't asked."""

    enter: Callable[[], asyncio.Future[int] | None]
    refuse: Callable[[SteeringError], None]
    client: str
    seq: int
    size: int
    upload_load: int  # see `blobs.load_of`
    quote: Quote
    action: Quote | None  # of a schedule


class _Turn(NamedTuple):
    user: str
    before: int  # the user's last
    number: int
    weight: float


class _Share:
    def __init__(self) -> None:
        self.waiting: deque[tuple[float, Request]] = deque()  # with when each is refused
        self.open = 0
        self.recent = Fading(_RECENT_S)  # its commands, weighted by how many callers its user presses with
        self.pressing_until = self.refused_until = -math.inf

    def add(self, request: Request, refused_at: float) -> None:
        waiting = self.waiting
        place = bisect(waiting, False, key=lambda it: it[1].client == request.client and it[1].seq > request.seq)
        waiting.insert(place, (waiting[place][0] if place < len(waiting) else refused_at, request))


class CommandQueue:
    def __init__(self, log: CommandLog, run_state: RunState, prices: CommandPrices) -> None:
        self._log, self._run_state, self._prices = log, run_state, prices
        self._loop = asyncio.get_running_loop()
        self._shares: WeakKeyDictionary[Caller, _Share] = WeakKeyDictionary()
        self._queued: dict[Caller, _Share] = {}
        self._user_turns: dict[str, int] = {}  # the last of each, since the queue was empty
        self._open: deque[tuple[int, _Share, Request]] = deque()  # by index
        self._kinds: dict[object, tuple[int, Quote]] = {}  # their counts and sums, with those that are being logged
        self._moved_at = -math.inf  # when one was last applied, or none was open
        self._unbilled_s, self._ballot = 0.0, 0  # of those that have been applied since that report of the funds
        self._firsts_s = 0.0  # of those that a dead run has taken from callers with none open, who have a limit apart
        self._uploads = self._upload_load = 0  # of the open commands
        self._cancels = Fading(_CANCELS_S)
        self._applied = self._committing = self._turns = self._waiting = self._waiting_bytes = 0
        self._recent, self._head = Fading(_RECENT_S), log.head  # all gateways' commands, counted up to this index
        self._burst_at = self._said_at = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def offer(self, caller: Caller, request: Request) -> None:
        share, now = self._shares.get(caller) or self._shares.setdefault(caller, _Share()), self._loop.time()
        if now < share.refused_until:  # it was on its way, and the log would find that its predecessor is missing
            return request.refuse(Overloaded(_TOO_FAST, _RETRY_AFTER_S))
        share.add(request, now + WAIT_FOR_TURN_S)
        self._queued[caller] = share
        self._waiting += 1
        self._waiting_bytes += request.size
        if self._waiting > _WAITING_MAX or self._waiting_bytes > _WAITING_BYTES_MAX:
            self._turn_away(caller)
        elif share.waiting[0][1] is request:
            self._serve()
        if share.waiting and share.open + len(share.waiting) > 1:
            share.pressing_until = now + _PRESSING_S

    def holds_any_of(self, caller: Caller) -> bool:
        return caller in self._queued

    def log_changed(self) -> None:
        self._recent.add(min(max(self._log.head - self._head, 0), BACKLOG_MAX), self._loop.time())
        self._head = self._log.head
        self._serve() if self._queued else self._note_applied()

    def _note_applied(self) -> None:
        """Outcomes wait for a silent station, but the ranks go on applying commands, and paying for them."""
        self._applied = min(max(self._log.saved, self._run_state.applied_anywhere), self._log.head)
        if self._ballot != self._run_state.funds.ballot:
            self._unbilled_s, self._firsts_s, self._ballot = 0.0, 0.0, self._run_state.funds.ballot
        while self._open and self._open[0][0] <= self._applied:
            _, share, request = self._open.popleft()
            self._count(share, request, -1)
            self._unbilled_s += self._prices.price_s(request.quote, most_s=0.0)

    def _count(self, share: _Share, request: Request, change: int) -> None:
        quote = request.quote
        self._uploads += change * (request.upload_load > 0)
        self._upload_load += change * request.upload_load
        if change < 0 or not self._kinds:
            self._moved_at = self._loop.time()
        count, total = self._kinds.pop(quote.kind, (0, quote._replace(guess_s=0.0)))
        share.open += change
        if count + change:
            self._kinds[quote.kind] = count + change, total._replace(guess_s=total.guess_s + change * quote.guess_s)

    def _owed_s(self) -> float:
        """While something else holds commands up, none can be timed, so that is not waited for."""
        run_state, usual_s = self._run_state, self._run_state.funds.command_s
        late = self._loop.time() > self._moved_at + _REPORTED_S + _PASSED_STEPS * run_state.vitals.step_s
        passed_over = late and not run_state.vitals.commanded
        untimed_s = 0.0 if passed_over or run_state.held_up_by_itself or not run_state.is_whole else _UNTIMED_S
        owed_s = self._unbilled_s + usual_s * max(self._log.head - self._applied - len(self._open), 0)
        for count, total in self._kinds.values():
            owed_s += count * max(
                self._prices.price_s(total._replace(guess_s=total.guess_s / count), most_s=untimed_s), usual_s
            )
        return owed_s

    def _has_room(self, share: _Share) -> bool:
        log, run_state, funds = self._log, self._run_state, self._run_state.funds
        request = share.waiting[0][1]
        quote, unsaved = request.quote, log.head + self._committing - log.saved
        if log.has_answered(request.client, request.seq):
            return True
        if log.sealed or not funds.ballot:
            return log.sealed or unsaved < _OPEN_UNPRICED_MAX
        if quote.kind == SCHEDULE and self._action_receipts(unsaved) >= _ACTION_RECEIPTS_MAX:
            return False
        now = self._loop.time()
        if quote is FREE or (quote.kind == CANCEL and self._cancels.read(now) < SCHEDULES_MAX):
            return unsaved < _UNSAVED_MAX
        if request.upload_load and self._uploads >= _UPLOADS_ANY_SIZE and self._upload_load >= blobs.AHEAD_LOAD:
            return False
        owed_s = self._owed_s()
        if run_state.dead:  # the next attempt starts with full savings, and can soon pay off a little more
            owed_s = owed_s if share.open else self._firsts_s
            return unsaved < _UNSAVED_MAX and owed_s < constants.PLANNED_S * funds.income
        balance_s = funds.commands_s + (now - run_state.funds_at) * funds.income * constants.COMMANDS_SHARE
        pressing = now < share.pressing_until and not self._is_behind(share, now)
        ample = balance_s - owed_s > _AMPLE * funds.full_s  # or bursts would keep a caller pressing
        if pressing and _TICK_S <= now - self._burst_at < _BURST_GAP_S and not ample:
            return False
        below_s = overdraft_s(funds.income, run_state.vitals.step_s)
        reserve_s = (funds.full_s + below_s) / 2 if share.open >= _FEW_OPEN or pressing else 0.0
        if pressing:
            own = share.recent.read(now)
            others = max(self._recent.read(now) - own, 0.0)  # a caller that is alone leaves no more
            reserve_s += min(min(own, others) * funds.command_s, (funds.full_s + below_s) * _LEFT_MAX)
        saved_s = min(balance_s, max(funds.commands_s, funds.full_s))
        return unsaved < _UNSAVED_MAX and owed_s + reserve_s < saved_s + below_s

    def _action_receipts(self, unsaved: int) -> int:
        """How many the ranks may have to keep: one for each action that waits, and two for each new schedule."""
        plain = sum([count for kind, (count, _) in self._kinds.items() if kind != SCHEDULE])
        return len(self._log.scheduled) + 2 * (unsaved - plain)

    def _is_behind(self, share: _Share, now: float) -> bool:
        """Whether it has none open, and has had fewer than one of the callers for whom it leaves the savings."""
        if share.open:
            return False
        own = share.recent.read(now)
        return own < _IDLE or any(own <= it.recent.read(now) for it in self._queued.values() if now > it.pressing_until)

    def _serve(self) -> None:
        """One command at a time, from the user who has gone longest without, and their caller that has had fewest."""
        self._note_applied()
        callers, turns, now = list(self._queued), self._user_turns, self._loop.time()
        while callers := [it for it in callers if it in self._queued and self._has_room(self._queued[it])]:
            caller = min(callers, key=lambda it: (turns.get(it.user, 0), self._queued[it].recent.read(now)))
            if caller.gone or caller.is_revoked():
                self._turn_away(caller)
            else:
                self._let_in(caller, self._queued[caller])
        if not self._queued:
            turns.clear()
        elif not self._timer:
            self._timer = self._loop.call_later(_TICK_S, self._tick)

    def _let_in(self, caller: Caller, share: _Share) -> None:
        request = self._next_of(caller)
        repeated = self._log.has_answered(request.client, request.seq)
        if (logged := request.enter()) is None or repeated:
            return
        if (now := self._loop.time()) < share.pressing_until and now - self._burst_at >= _BURST_GAP_S:
            self._burst_at = now
        if self._run_state.dead and not share.open and request.quote is not FREE:
            self._firsts_s += max(self._prices.price_s(request.quote, most_s=0.0), self._run_state.funds.command_s)
        self._count(share, request, 1)
        share.recent.add(weight := self._weight(caller.user, now) if now < share.pressing_until else 1.0, now)
        turn = _Turn(caller.user, self._user_turns.get(caller.user, 0), self._turns + 1, weight)
        self._user_turns[caller.user] = self._turns = turn.number
        self._committing += 1
        if request.quote.kind == CANCEL:
            self._cancels.add(1, now)
        logged.add_done_callback(partial(self._answered, share, request, turn))

    def _weight(self, user: str, now: float) -> float:
        """How many callers the user presses with, over the mean of the users who press."""
        callers = Counter(caller.user for caller, share in self._shares.items() if now < share.pressing_until)
        return callers[user] * len(callers) / callers.total()

    def _answered(self, share: _Share, request: Request, turn: _Turn, logged: asyncio.Future[int]) -> None:
        self._committing -= 1
        if logged.cancelled() or logged.exception():
            self._give_back(share, turn)
            return self._count(share, request, -1)
        if (index := logged.result()) <= self._applied:
            return self._count(share, request, -1)
        self._open.append((index, share, request))
        self._prices.expect(index, request.quote)
        if request.action:
            self._prices.expect(index, request.action, action=True)

    def _give_back(self, share: _Share, turn: _Turn) -> None:
        now = self._loop.time()
        share.recent.add(-min(turn.weight, share.recent.read(now)), now)
        if self._user_turns.get(turn.user) == turn.number:
            self._user_turns[turn.user] = turn.before

    def _next_of(self, caller: Caller) -> Request:
        waiting = self._queued[caller].waiting
        _, request = waiting.popleft()
        if not waiting:
            del self._queued[caller]
        self._waiting -= 1
        self._waiting_bytes -= request.size
        return request

    def _tick(self) -> None:
        self._timer, now = None, self._loop.time()
        for caller in [caller for caller, share in self._queued.items() if share.waiting[0][0] <= now + _TICK_S]:
            self._turn_away(caller)
            self._say_why(now)
        self._serve()

    def _say_why(self, now: float) -> None:
        if now >= self._said_at + _SAY_EVERY_S:
            self._said_at, funds = now, self._run_state.funds
            logger.info(
                "commands are waiting for the budget: their balance is %.0f ms, one costs %.1f ms, and %d are open",
                1e3 * funds.commands_s,
                1e3 * funds.command_s,
                self._log.head + self._committing - self._applied,
            )

    def _turn_away(self, caller: Caller) -> None:
        self._queued[caller].refused_until = self._loop.time() + _RETRY_AFTER_S
        error = Overloaded(_TOO_FAST, _RETRY_AFTER_S)
        while caller in self._queued:
            self._next_of(caller).refuse(error)
