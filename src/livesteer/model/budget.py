"""How much steering a step can afford.

Every input comes from a ballot, so all ranks keep the same accounts and make the same choices. Each step waits for
its slowest rank, so the cost that counts is the greatest anywhere. Accounts are settled once a period: a step, or as
many as fill PERIOD_S. A period costs a frame and a settlement, so periods lengthen while credit is low.

Upkeep can't be put off: the calls of every step, and what agents do for anything but queries, frames, entries and
bulk data. What it leaves of the budget is shared by weight among the accounts that aren't full. So no kind of
work can starve another, and each gets what the others don't use. An account may go into debt for work that can't be
split; nothing more is then spent from it until steps have paid that back.

Ranks' work is charged by the clock. What an agent's work costs the step can't be timed anywhere, so it is charged at a
price that `audit` measures.
"""

from __future__ import annotations

from collections import deque
from typing import NamedTuple

from livesteer.model.audit import Baseline, Price

PERIOD_S = 0.04
_STRETCH_S = 0.025  # for queries, and twice that for frames. Past 100 ms in all, replies would be stale
# Periods begin to lengthen once queries have spent this much of their savings, and are at their longest at twice this.
# Only then do agents begin to have queries held for batches, which clients feel more than an older frame.
_STRETCHED_FROM = 0.15
EARNING_PERIODS = 3  # a checkpoint or a pause earns no more than these, however long it is
KINDS = ("upkeep", "commands", "frames", "bulk", "queries")
_AIM = 0.6  # of the budget; the rest is slack for what nothing measures, such as a client's network traffic
_LEFT_LEAST = 0.6  # of that, for the accounts, however much of it upkeep takes
_UNWATCHED_SHARE, _UNWATCHED_INTERVAL_S = 0.002, 5.0
_SMOOTHING_S = 3.0
_AMPLE_CREDIT = 0.6  # of an account's limit
_SHORT_CREDIT, _RATIONED = 0.2, 0.6  # an account is rationed if it has lately been below the first for the second
_SURE, _ODDS_WHEN_SURE, _ODDS_TO_WATCH = 0.04, 1 / 8, 1 / 64
_REST_S_MAX = 1.5  # with longer steps, queries are never held for an audit


def burst_s(period_s: float) -> float:
    """How long a stretch of its share an account may save up. With no reduction in the solver, periods can be long."""
    return max(1.0, 4 * period_s)


class Period(NamedTuple):
    """What the ballot says of a period: the greatest of each figure on any rank."""

    elapsed_s: float
    steps: float
    regrids: float  # of those steps
    demand: float  # 1 if any agent has been asked anything lately, and 2 if a gateway is refusing queries too
    guess: float  # at the price of agents' time
    upkeep_s: float
    commands_s: float
    frames_s: float
    bulk_s: float
    queries_s: float


class Account:
    def __init__(self, weight: float, bursts: float) -> None:
        self.weight, self.bursts = weight, bursts
        self.credit_s = self.full_s = 0.0
        self.spending = self.income = 0.0  # shares of step time: what it has used lately, and what it could use
        self.refused = False  # some of its work is being turned away, whether for credit, a CPU or a link
        self.short = 0.0  # for how much of the recent past that has been so, or its credit low

    @property
    def lack(self) -> float:
        """From 0 while its credit is ample, through 1 at half of that, to 2 with none."""
        return min(max(2 - 2 * self.credit_s / (_AMPLE_CREDIT * self.full_s), 0.0), 2.0) if self.full_s else 0.0


class Counted(Account):
    """For the ranks' own work, which comes in units whose cost is known only when their period is settled."""

    def __init__(self, weight: float, bursts: float, unit_s: float) -> None:
        super().__init__(weight, bursts)
        self.unit_s = unit_s
        self.unsettled = deque([0])  # units, by period

    def affordable(self, period_s: float, extra_s: float = 0.0) -> int:
        """Periods that have ended, and are not settled yet, have earned as well as spent."""
        earned_s = (len(self.unsettled) - 1) * period_s * self.income
        credit_s = self.credit_s + earned_s - sum(self.unsettled) * self.unit_s
        return 0 if credit_s < 0 else 1 + int((credit_s + extra_s) / max(self.unit_s, 1e-6))

    def learn(self, spent_s: float) -> None:
        if (units := self.unsettled.popleft()) and spent_s:
            self.unit_s += (spent_s / units - self.unit_s) / 4


class Priced(Account):
    """For agents' work. Its credit is in step time, and `price` turns an agent's time into that."""

    def __init__(self, weight: float, bursts: float, seed: int) -> None:
        super().__init__(weight, bursts)
        self.price = Price(seed)

    @property
    def risk(self) -> float:
        """The share of step time that it may be taking beyond what is charged."""
        return self.spending * (self.price.bound / self.price.value - 1)


class Budget:
    def __init__(self, budget: float) -> None:
        self.budget = budget
        self.commands, self.frames = Counted(6, 0.7, 1e-3), Counted(5, 0.35, 0.0)
        self.bulk, self.queries = Priced(2, 0.6, 1), Priced(3, 1.0, 2)
        self.step_s = self.period_s = self.overhead = 0.0
        self.age_s, self.length_s = 0.0, PERIOD_S  # of the present period, and the age at which it ends
        self._accounts = (self.commands, self.frames, self.bulk, self.queries)
        for account in self._accounts:  # the first of each kind of work faults its pages in
            account.credit_s = account.bursts * _AIM * budget * burst_s(0.0)
        self._baseline = Baseline()
        self._began_s = self._recent_s = self._upkeep = 0.0
        self._settled = 0
        self._frame_at = float("-inf")
        self._watched = self._bulk_moves = False
        self.begun = False  # a period has, and it is still open whether its first step is kept

    @property
    def now_s(self) -> float:
        """A clock that reads alike on all ranks."""
        return self._began_s + self.age_s

    @property
    def shares(self) -> list[float]:
        """Of step time, that each of KINDS has taken lately."""
        return [self._upkeep, *[account.spending for account in self._accounts]]

    def next_period(self) -> None:
        """Begin a period, and draw what rests in it. The one that ends here is settled by the next ballot."""
        self._began_s, self.age_s, self.begun = self.now_s, 0.0, True
        self.commands.unsettled.append(0)
        self.frames.unsettled.append(0)
        queries, bulk = self.queries, self.bulk
        price, room = queries.price, self.budget - self.overhead
        wanted = queries.short > _RATIONED or queries.risk > room
        trusted = queries.spending * (price.guess / price.value - 1) > room  # only a low price keeps it in the budget
        spent = 1 - queries.credit_s / queries.full_s if queries.full_s else 0.0
        self.length_s = PERIOD_S + _STRETCH_S * max(self.frames.lack, min(spent / _STRETCHED_FROM - 1, 1.0))
        # Work that credit holds back makes up for a rest. Work that a CPU or a link holds back can't, so it rests less.
        odds = self._odds(queries) if wanted else _ODDS_TO_WATCH * trusted
        price.draw(odds * (self.period_s < _REST_S_MAX), 2 if queries.lack else 4)
        bulk.price.draw(self._odds(bulk) if self._bulk_moves else 0.0, 2 if bulk.short > _RATIONED else 4)

    def settle(self, period: Period, batches_s: float) -> None:
        """`batches_s` is the time of the collectives that commands and relays have added, and of their effects."""
        elapsed_s, bulk, queries = max(period.elapsed_s, 1e-9), self.bulk.price, self.queries.price
        rested = bulk.rested
        costs = (
            period.commands_s + batches_s,
            period.frames_s,
            period.bulk_s * bulk.value,
            period.queries_s * queries.value,
        )
        surprise_s = self._baseline.surprise_s(elapsed_s, period.upkeep_s + sum(costs), period.steps, period.regrids)
        bulk.learn(period.bulk_s, surprise_s, elapsed_s, period.guess)
        queries.learn(period.queries_s, surprise_s, elapsed_s, period.guess)
        self.commands.learn(period.commands_s)
        self.frames.learn(period.frames_s)
        self._watched, self.queries.refused = period.demand > 0, period.demand > 1
        self._bulk_moves = period.bulk_s > 0 or (self._bulk_moves and rested)
        if self._settled > 2:  # a checkpoint or a pause says nothing of the steps to come
            elapsed_s = min(elapsed_s, EARNING_PERIODS * self.period_s + sum(costs))
        self._time(elapsed_s, period.steps)
        self._pay(elapsed_s, period.upkeep_s, costs)

    def commands_affordable(self, batch_s: float = 0.0) -> int:
        """`batch_s` is what a batch costs whatever its size. One that is worth that may go into debt."""
        return self.commands.affordable(self.period_s, batch_s)

    def count_commands(self, count: int) -> None:
        self.commands.unsettled[-1] += count

    def frame_possible(self, news: bool) -> bool:
        """Whether this step could be kept. `news` means that commands have applied since the last frame."""
        # Frames begin periods, so that gateways hear of a rest as it starts. Others need ample credit.
        if not (self.begun or (news and self.length_s == PERIOD_S)):
            return False
        interval_s = PERIOD_S / 2
        if not (news or self._watched):
            interval_s = min(self.frames.unit_s / _UNWATCHED_SHARE, _UNWATCHED_INTERVAL_S)
        return self.now_s >= self._frame_at + interval_s and self.frames.affordable(self.period_s) > 0

    def frame_due(self, news: bool) -> bool:
        """Whether to keep this step. If so, the frame is counted."""
        due, self.begun = self.frame_possible(news), False
        if due:
            self._frame_at = self.now_s
            self.frames.unsettled[-1] += 1
        return due

    def _odds(self, account: Priced) -> float:
        """Of a trial. They become rare once what is in doubt is a small part of the budget."""
        doubt = account.spending * account.price.deviation / account.price.value
        return 1.0 if max(doubt, account.risk / 2) > _SURE * self.budget else _ODDS_WHEN_SURE

    def _time(self, elapsed_s: float, steps: float) -> None:
        self._settled += 1
        gain = 1 / min(max(self._settled - 1, 1), 8)  # the first period is the solver's set-up
        self.period_s += gain * (elapsed_s - self.period_s)
        self.step_s += gain * (elapsed_s / max(steps, 1) - self.step_s)
        if gain > 1 / 4:
            self._baseline.start(self.step_s)

    def _pay(self, elapsed_s: float, upkeep_s: float, costs: tuple[float, ...]) -> None:
        aim, burst = _AIM * self.budget, burst_s(self.period_s)
        self._recent_s = min(self._recent_s, max(_SMOOTHING_S, 2 * burst)) + elapsed_s
        gain = elapsed_s / self._recent_s
        self._upkeep += gain * (upkeep_s / elapsed_s - self._upkeep)
        left, spending, weights = max(aim - self._upkeep, _LEFT_LEAST * aim), 0.0, 0.0
        for account, cost_s in zip(self._accounts, costs, strict=True):
            account.full_s = account.bursts * aim * burst
            account.credit_s = min(account.credit_s - cost_s, account.full_s)
            account.spending += gain * (cost_s / elapsed_s - account.spending)
            short = account.refused or account.credit_s < _SHORT_CREDIT * account.full_s
            account.short += gain * (short - account.short)
            spending, weights = spending + account.spending, weights + account.weight
        self.overhead = (spent := self._upkeep + spending) / max(1 - spent, 0.01)
        for account in self._accounts:
            account.income = max(left * account.weight / weights, left - spending + account.spending)
        needs_s = [
            cost_s + max(-it.credit_s, 0.0) + it.spending * elapsed_s
            for it, cost_s in zip(self._accounts, costs, strict=True)
        ]
        # Savings come second, or an idle account's would be taken from one that is in use.
        if income_s := self._share_out(left * elapsed_s, weights, needs_s):
            self._share_out(income_s, weights, [income_s] * len(needs_s))

    def _share_out(self, income_s: float, weights: float, wants_s: list[float]) -> float:
        """By weight, with what one doesn't want or can't hold going to the others. Returns what is left."""
        claims = [
            (min(want_s, it.full_s - it.credit_s) / it.weight, place, it)
            for place, (it, want_s) in enumerate(zip(self._accounts, wants_s, strict=True))
        ]
        for claim_s, _, account in sorted(claims):
            paid_s = min(income_s / weights, claim_s) * account.weight
            account.credit_s += paid_s
            income_s, weights = income_s - paid_s, weights - account.weight
        return max(income_s, 0.0)
