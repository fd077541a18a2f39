"""Decides which requests a gateway lets in. It has no clock and no I/O: `earn`, `admit` and `done` drive it.

A request is let in at the learned weight of its kind, and charged what it then proves to cost. Charges are counted in
seconds of income, which is the cost divided by the rate that the ranks allow, so a change of rate acts at once. They
go on the asker's own account, in one of three ledgers, and time pays the accounts off in equal parts.

- Prompt work is paid off first. `Ledger`'s rule says who may ask for more.
- Patient work, such as a subscription's, has a ledger of its own with the same rule. It is paid from what is left.
- Expensive work is also paid from what is left. It holds back only the same user's next expensive request.

The last two each get a sixth of the income even while prompt work could use it all.

A cost is the greatest of any rank's, and among thousands of ranks one always stalls. So where a plan foresees the
cost, a reading is clipped to a few times its kind's weight, or at first its guess, unless such readings keep coming.
Even then, a cheap kind's reading is charged only as far as it has raised that weight.

A crowd of connections keeps its user's account full, which would shut out that user's other clients. So while a user is
being refused, a newcomer or a modest connection may borrow a little from that user's coming income.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Hashable
from enum import Enum, auto

from msgspec import Struct

from livesteer.budget.allowance import CALM_STEPS, Allowance
from livesteer.budget.ledger import Ledger
from livesteer.budget.weights import LEAP, Weights

# A request is expensive if it takes longer than this, or more than a second's income.
EXPENSIVE_S = 0.02
# Those who owe for expensive work may ask for more while each owes less than an equal part of that ledger's depth.
# Others may until more than this many users owe the whole depth, or many owe as much between them.
_DEEP_DEBTORS_MAX = 3
_FLOOR = 1 / 6
_ROUND_S = 0.5  # Users' parts of the work are compared this often.
_HOG_S_MIN = _ROUND_S / 16  # of income. At the resting rate, that is a quarter of the budget.
_OVERDRAFT = 0.1  # of a ledger's depth. What requests prove to cost beyond it is owed as expensive work.
_BORROWED_S_MAX = 1.0  # of income, by all users together
_REPAYING = 1 / 12  # of a user's income, so that the crowd's waits hardly grow


class Tier(Enum):
    PROMPT = auto()
    PATIENT = auto()
    EXPENSIVE = auto()
    # It has to wait for the first of its kind to be measured.
    UNTIMED = auto()

    __hash__ = object.__hash__  # Enum's own is in Python, and each query would call it a dozen times.


PROMPT, PATIENT, EXPENSIVE, UNTIMED = Tier


class Job(Struct, eq=False, gc=False):
    """One request, or one try of it."""

    user: Hashable
    connection: Hashable
    kind: Hashable
    guess_s: float
    # The guess may be wrong by any factor, so only one of the kind goes at a time until it has been measured.
    opaque: bool = False
    # A first call may import or compile. If it was expensive but took less than this, one more goes whatever the debt.
    warm_up_s: float = 0.0
    # Its cost may leap with its arguments. If a cheap kind proves expensive, one more goes whatever its user then owes.
    may_leap: bool = False
    # It is a query whose plan foresees its cost, which no command's guess does.
    is_foreseen: bool = False
    # It is the second try of a request whose first has been charged as expensive, and so is not held back for that.
    is_retry: bool = False
    # Its connection is a newcomer, or asks for little, beside its user's crowd.
    may_borrow: bool = False
    # The ledger for it, unless it proves to be expensive.
    least_tier: Tier = PROMPT
    # `Scheduler.weigh` sets the rest.
    tier: Tier = PROMPT
    timed: bool = False
    cost_s: float = 0.0  # its weight, and later what it has been charged
    rate: float = 1.0
    expensive_rate: float = 1.0
    expensive_pace: float = 0.0  # when that was the rate


class Scheduler:
    """Admits each user's requests as their account allows. `_ledgers` has the accounts, for three kinds of request."""

    def __init__(self, depth_s: float, expensive_depth_s: float) -> None:
        self.weights = Weights()
        self._expensive = Ledger(expensive_depth_s)
        self._ledgers = {PROMPT: Ledger(depth_s), PATIENT: Ledger(depth_s), EXPENSIVE: self._expensive}
        self._on_trial: dict[Hashable, Job] = {}  # by kind
        self._expensive_pace = 0.0
        self._borrowed_s: dict[Hashable, float] = {}  # by user, from a refusal until they owe nothing
        self._let_in_s: defaultdict[Hashable, float] = defaultdict(float)  # by user, in this round
        self._round_s = 0.0
        self._hog: Hashable = None  # in the last
        self._was_hogged = False  # by the same user in the one before

    @property
    def is_short(self) -> bool:
        """Whether work is coming faster than it is paid for, though nobody may have had to wait yet."""
        prompt, patient, _ = self._ledgers.values()
        return 6 * (prompt.total + patient.total) > prompt.depth

    @property
    def is_hogged(self) -> bool:
        """Whether one user has had most of the last work, or is the cause of a shortage, while another has little."""
        return self._was_hogged or (self.is_short and _is_uneven(self._ledgers[PROMPT].users.values(), 1 / 3))

    def earn(self, income_s: float, expensive_pace: float) -> None:
        """Expensive debts last long, so they follow `expensive_pace`, to which the rate for them is proportional."""
        prompt, patient, expensive = self._ledgers.values()
        if expensive_pace and expensive_pace != self._expensive_pace:
            for user, owed_s in list(expensive.users.items()) if self._expensive_pace else ():
                expensive.add(user, None, owed_s * (self._expensive_pace / expensive_pace - 1))
            self._expensive_pace = expensive_pace
        self._round_s += income_s
        if self._round_s > _ROUND_S:
            self._end_round()
        if self._borrowed_s:
            self._repay(income_s)
        floor_s = _FLOOR * income_s
        left_s = income_s - 2 * floor_s + patient.pay(floor_s) + expensive.pay(floor_s)
        expensive.pay(patient.pay(prompt.pay(left_s)))

    def forgive_prompt_work(self, unfinished: Collection[Job]) -> None:
        """All but as much as these jobs were charged."""
        prompt = self._ledgers[PROMPT]
        prompt.pay(max(prompt.total - sum([it.cost_s / it.rate for it in unfinished if it.tier is PROMPT]), 0.0))

    def weigh(self, job: Job, rate: float, expensive_rate: float) -> None:
        """Call it before `admit`. The rates are the seconds of such work that a second of income pays for."""
        weight_s = self.weights.get(job.kind, job.guess_s)
        job.timed = weight_s is not None
        job.cost_s = job.guess_s if weight_s is None else weight_s
        job.rate = rate
        job.expensive_rate = expensive_rate
        job.expensive_pace = self._expensive_pace
        if job.opaque and not job.timed and job.kind in self._on_trial:
            job.tier = UNTIMED
        else:
            job.tier = EXPENSIVE if _is_expensive(job, job.cost_s) else job.least_tier

    def has_room(self, job: Job, on_new_connection: bool = False) -> bool:
        if job.tier is UNTIMED:
            return False
        if job.tier is EXPENSIVE:
            return self.wait_s(job) == 0
        ledger = self._ledgers[job.tier]
        if on_new_connection:
            return ledger.room(job.user) > 0
        return ledger.room(job.user, job.connection) > 0 or self._may_borrow(job)

    def runaway_of(self, user: Hashable) -> Hashable:
        """The one connection that has filled most of this user's account for prompt work, or else None."""
        prompt = self._ledgers[PROMPT]
        return prompt.main_holder(user) if prompt.room(user) <= 0 else None

    def has_borrowed_all(self, user: Hashable) -> bool:
        return self._borrowed_s.get(user, 0.0) * len(self._borrowed_s) >= _BORROWED_S_MAX

    def note_refusal(self, job: Job) -> None:
        if job.tier is PROMPT:
            self._borrowed_s.setdefault(job.user, 0.0)

    def owed_s(self, job: Job) -> float:
        """What its connection owes for prompt work, in seconds of such work."""
        return job.rate * self._ledgers[PROMPT].held(job.user, job.connection)

    def wait_s(self, job: Job) -> float:
        """The least time until there is room for it."""
        if job.tier is EXPENSIVE:
            excused = job.cost_s < job.warm_up_s and self.weights.deserves_retry(job.kind, job.guess_s)
            if excused or job.is_retry:
                return 0.0
            return self.expensive_wait_s(None if self.weights.is_in_doubt(job.kind, job.guess_s) else job.user)
        return 0.0 if job.tier is UNTIMED else max(-self._ledgers[job.tier].room(job.user, job.connection), 0.0)

    def expensive_wait_s(self, user: Hashable) -> float:
        users, depth_s = self._expensive.users, self._expensive.depth
        own_s = users[user] - depth_s / len(users) if user in users else 0.0
        all_s = sum([min(it, depth_s) for it in users.values()]) - _DEEP_DEBTORS_MAX * depth_s
        return max(own_s, all_s, 0.0)

    def held_back(self) -> dict[Hashable, float]:
        """The users whose next expensive request has to wait, and for how long at least."""
        return {user: wait_s for user in self._expensive.users if (wait_s := self.expensive_wait_s(user))}

    def admit(self, job: Job) -> None:
        """Charge its weight. Call it only if it `has_room`, or if there is reason to let it in all the same."""
        if self._borrowed_s and self._may_borrow(job) and self._ledgers[PROMPT].room(job.user, job.connection) <= 0:
            self._borrowed_s[job.user] += job.cost_s / job.rate
        else:
            self._charge(job, job.cost_s)
        self._let_in_s[job.user] += job.cost_s / job.rate
        if job.tier is EXPENSIVE and not self._repeats_leap(job):
            self.weights.note_retry(job.kind, job.guess_s)
        if job.opaque and not job.timed:
            self._on_trial[job.kind] = job

    def done(self, job: Job, cost_s: float | None = None, whole: bool = False, learn: bool = True) -> None:
        """Call it when the job has ended, with what it was seen to cost, and again if more of that is heard later.

        Unless the cost is of the `whole` job, it is only the least that the job has cost.
        """
        if self._on_trial.get(job.kind) is job:
            del self._on_trial[job.kind]
        if cost_s is None or (cost_s <= job.cost_s and not whole):
            return
        if job.is_foreseen:
            if not job.timed and job.tier is not EXPENSIVE and _is_expensive(job, cost_s):
                cost_s = min(cost_s, LEAP * job.guess_s)
            cost_s = self.weights.clip(job.kind, job.guess_s, cost_s)
        if learn:
            is_in_doubt = job.may_leap and (self._is_first_leap(job, cost_s) or self._repeats_leap(job))
            self.weights.learn(job.kind, job.guess_s, cost_s, at_once=job.opaque or job.is_foreseen)
            if is_in_doubt:
                self.weights.note_leap(job.kind, job.guess_s)
        if job.is_foreseen and job.tier is not EXPENSIVE and _is_expensive(job, cost_s):
            cost_s = min(cost_s, self.weights.get(job.kind, job.guess_s) or job.cost_s)
        if cost_s > job.cost_s and (_is_expensive(job, cost_s) or (self._is_overdrawn(job) and not job.is_foreseen)):
            job.tier = EXPENSIVE  # A surprise must not use up the room of other users.
        self._charge(job, cost_s - job.cost_s)
        job.cost_s = cost_s

    def withdraw(self, job: Job) -> None:
        """Call it in place of `done` for a job that has caused no work after all."""
        self.done(job)
        self._charge(job, -job.cost_s)

    def _is_first_leap(self, job: Job, cost_s: float) -> bool:
        """Only for a user who was not held back, so that slow and quick calls in turn run up no endless debt."""
        return (
            job.timed
            and job.tier is not EXPENSIVE
            and _is_expensive(job, cost_s)
            and not self.expensive_wait_s(job.user)
        )

    def _repeats_leap(self, job: Job) -> bool:
        """A second try of the slow call says nothing about other calls."""
        return job.is_retry and self.weights.is_in_doubt(job.kind, job.guess_s)

    def _may_borrow(self, job: Job) -> bool:
        is_crowded = job.user in self._borrowed_s
        return is_crowded and job.may_borrow and job.tier is PROMPT and not self.has_borrowed_all(job.user)

    def _repay(self, income_s: float) -> None:
        prompt = self._ledgers[PROMPT]
        for user, borrowed_s in list(self._borrowed_s.items()):
            if user in prompt.users:
                prompt.add(user, None, part_s := min(_REPAYING * income_s / len(prompt.users), borrowed_s))
                self._borrowed_s[user] -= part_s
            else:
                prompt.add(user, None, self._borrowed_s.pop(user))

    def _end_round(self) -> None:
        let_in_s, before = self._let_in_s, self._hog
        has_hog = _is_uneven(let_in_s.values(), 2 / 3) and max(let_in_s.values()) > _HOG_S_MIN
        self._hog = max(let_in_s, key=let_in_s.__getitem__) if has_hog else None
        self._was_hogged, self._round_s = has_hog and self._hog == before, 0.0
        let_in_s.clear()

    def _is_overdrawn(self, job: Job) -> bool:
        ledger = self._ledgers[job.tier]
        return ledger.room(job.user, job.connection) < -_OVERDRAFT * ledger.depth

    def _charge(self, job: Job, cost_s: float) -> None:
        if job.tier is EXPENSIVE:
            change = self._expensive_pace / job.expensive_pace if job.expensive_pace else 1.0
            self._expensive.add(job.user, None, cost_s / (change * job.expensive_rate))
        else:
            self._ledgers[job.tier].add(job.user, job.connection, cost_s / job.rate)


def _is_uneven(parts: Collection[float], most: float) -> bool:
    return len(parts) > 1 and max(parts) > max(most * sum(parts), 4 * min(parts))


def _is_expensive(job: Job, cost_s: float) -> bool:
    return cost_s > EXPENSIVE_S or cost_s > job.rate


class Income:
    """Follows the ranks' clock, which leaves out time in which the solver runs without steering.

    Reports come once a period. So that income is even, the gateway's own clock may run one period ahead of the last.
    In a step that goes on and on no report comes, and the gateway's clock counts alone.
    """

    def __init__(self) -> None:
        self._heard = Allowance()
        self._heard_at = 0.0
        self._period_s = 0.0
        self._earned_until_s = 0.0  # on the ranks' clock

    def take_s(self, allowance: Allowance, now: float, stalled: bool, gap_s: float = 0.0) -> float:
        """The seconds that have been earned since the last call. Steered boundaries are `gap_s` apart."""
        if allowance.period != self._heard.period:
            periods = allowance.period - self._heard.period
            if periods > 0 and self._heard.period:
                self._period_s = (allowance.clock_s - self._heard.clock_s) / periods
                if allowance.answer_steps > 1:  # The next may grow so long.
                    self._period_s = max(self._period_s, 3 * gap_s)
                elif allowance.is_roomy:
                    self._period_s = max(self._period_s, CALM_STEPS * gap_s)
                self._earned_until_s = min(self._earned_until_s, allowance.clock_s + self._period_s)
            else:  # An attempt begins, and its clock with it.
                self._earned_until_s = allowance.clock_s
            self._heard = allowance
            self._heard_at = now
        ahead_s = now - self._heard_at if stalled else min(now - self._heard_at, self._period_s)
        earned_s = max(allowance.clock_s + ahead_s - self._earned_until_s, 0.0)
        self._earned_until_s += earned_s
        return earned_s
