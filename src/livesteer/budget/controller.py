"""Turns each period's reading into rates of work. It is pure, and every rank holds an equal copy.

Steering aims at a target a little under the budget. Upkeep, monitors and fresh frames come off that first, since no
request can be refused to save them. Of what is left, commands may take two thirds whatever queries ask for, and
background work a sixth. Quick queries get the rest, and the other two get what queries leave.

A cost that comes once, such as a host's stall inside a call, is shown but cuts no rate. No refusal would have saved it.

Only addition, multiplication and division are used, so that different machines get the same bits.
"""

from __future__ import annotations

from itertools import repeat

from livesteer.budget.allowance import Allowance
from livesteer.budget.cadence import CEILING, Cadence, shared_part
from livesteer.budget.monitors import MonitorsPace
from livesteer.budget.queries import RANGE, RESTING_RATE, QueryPace, follow
from livesteer.budget.reading import Reading, Spent

# The margin is for what no clock shows, such as the solver's caches going cold, and its reduction being wider.
TARGET = 0.9  # of the budget. Queries that are no flood may go up to the CEILING, since holding them saves little.
UNSEEN_S = 2e-5  # comes off the target for each ballot, down to the next share of the budget
TARGET_MIN = 0.8
COMMANDS_TARGET = 0.8  # at most, for a storm of commands, since their reductions also leave ranks out of step
LEFT_MIN = 0.25  # of the target is left for requests, however much upkeep takes
_COMMANDS_FIRST = 2 / 3  # of what is left
_COMMANDS_KEEP = 0.4  # of the budget. Beyond this they yield to the queries' cost that no refusal would save.
COMMANDS_FLOOR = 1 / 3  # at least, of what would be left with no monitors, or of half the target if that is more
_BESIDE_COMMANDS_MIN = 1 / 12  # of the target is left for other requests, while commands take that floor
_MARGINAL_FLOOR = 0.2  # of the budget, less what monitors take. Refusing a load that costs no more saves too little.
BACKGROUND_FLOOR = 1 / 6
_BULK_FLOOR = 0.25  # of what threads may take, so that slow views never stop a gather
RECENT_S = 4.0  # shares are means over about this long
_RECENT_STEPS = 16  # or so many steps. The savings and debts below are then longer in proportion.
_SHOWN_GAPS = 3  # The status has the mean over at least so many batches of commands.
_BURST_MAX = 2.0  # Queries that come so many times as fast as before explain any leap in their cost.
_LEAP = 0.25  # of the budget: a kind of work that takes so much more than usual in one period may have had a hiccup
_LEAPS_S = 16.0  # A leap is remembered for about this long.


def recent_s(step_s: float) -> float:
    """The time over which shares are means. An account's credit is usually the budget of so long."""
    return max(RECENT_S, _RECENT_STEPS * step_s)


def shares_of(spent: Spent, elapsed_s: float) -> Spent:
    """Overhead is a share of the time that the solver would have taken alone."""
    own_s = max(elapsed_s - sum(spent), elapsed_s / RANGE)
    return Spent._make([it / own_s for it in spent]) if own_s > 0 else Spent()


def _kept(over_s: float, elapsed_s: float, before_s: float) -> float:
    """The part of a sum over `before_s` that is kept. A calm period must not outweigh the short ones that follow it."""
    return over_s / max(over_s + elapsed_s, before_s)


def _faded(before: Spent, kept: float, more: Spent) -> Spent:
    return Spent._make([kept * a + b for a, b in zip(before, more, strict=True)])


class _Leaps:
    """The time by which one kind of work has been costlier than usual. A leap that comes alone is a hiccup."""

    def __init__(self) -> None:
        self._recent_s = self._excused_s = 0.0

    def without_hiccup(self, spent_s: float, usual_s: float, kept: float) -> float:
        """What was excused in the last period counts after all, as far as it has come again."""
        leap_s = max(spent_s - usual_s, 0.0)
        again_s, self._excused_s = min(self._excused_s, leap_s), max(leap_s - self._recent_s, 0.0)
        self._recent_s = kept * self._recent_s + leap_s
        return spent_s - self._excused_s + again_s


class Controller:
    """`recent` has the shares of step time that steering has lately added, hiccups apart."""

    def __init__(self, budget: float) -> None:
        self.allowance = Allowance(0, budget, RESTING_RATE * budget, Spent().shown, pace=TARGET * budget)
        self.recent = Spent()
        self.cadence = Cadence()
        self.queries = QueryPace(budget)
        self.orders = MonitorsPace()
        self._admitted_s = 0.0  # that gateways have lately sent for the ranks to answer
        self._recent_spent = self._shown_spent = Spent()  # The second has the hiccups too.
        self._leaps = [_Leaps() for _ in Spent._fields]
        self._recent_s = self._shown_s = 0.0
        self._actions_s = 0.0  # that scheduled actions have lately taken

    def settle(self, reading: Reading, budget: float, step_s: float = 0.0, gap_s: float = 0.0, apart: int = 1) -> None:
        """End a period. `step_s` is the usual step time, and `gap_s` the time between batches of commands.

        Ballots are `apart` steps apart whatever the cadence.
        """
        before, elapsed_s, signals = self.allowance, reading.elapsed_s, reading.signals
        stretch = recent_s(step_s) / RECENT_S
        kept = _kept(stretch * RECENT_S, elapsed_s, self._recent_s if reading.follows_calm else 0.0)
        shown_s = max(stretch * RECENT_S, _SHOWN_GAPS * gap_s)
        shown_kept = _kept(shown_s, elapsed_s, self._shown_s if reading.follows_calm else 0.0)
        self._shown_spent = _faded(self._shown_spent, shown_kept, reading.spent)
        self._shown_s = shown_kept * self._shown_s + elapsed_s
        lasting = self._without_hiccups(reading, budget, stretch)
        self._recent_s = kept * self._recent_s + elapsed_s
        self._actions_s = kept * self._actions_s + reading.actions_s
        self._recent_spent = _faded(self._recent_spent, kept, lasting)
        now_spent = reading.spent
        if (change := self.cadence.settle(reading, lasting, budget, step_s, apart, self.queries)) != 1:
            # Nothing is to be refused for a cost that the new cadence saves.
            self._recent_spent, lasting, now_spent = [
                _faded(shared_part(it, reading), change - 1, it) for it in (self._recent_spent, lasting, now_spent)
            ]
            reading = reading._replace(marginal=self.queries.follow_cadence(change, reading.marginal))
        self.recent = recent = shares_of(self._recent_spent, self._recent_s)

        target = max(TARGET * budget - UNSEEN_S * reading.ballots / (elapsed_s or 1.0), TARGET_MIN * budget)
        # Several stalls in a row raise the mean for long, so that counts only while periods bear it out.
        now = shares_of(now_spent, elapsed_s)
        fixed = min(recent.fixed, 2 * now.fixed)
        commands_floor = COMMANDS_FLOOR * max(target - max(fixed - recent.orders, 0.0), target / 2)
        commanded = min(recent.commands, commands_floor)
        least = max(LEFT_MIN * target, commanded + _BESIDE_COMMANDS_MIN * target)
        if recent.orders:
            spared = self.orders.settle(reading, now, recent, budget, target, least) / least
            commands_floor, commanded, least = spared * commands_floor, spared * commanded, spared * least
        left = max(target - fixed - recent.meetings, least)
        unrefused = (1 - reading.marginal) * recent.quick + min(
            reading.marginal * recent.quick, _MARGINAL_FLOOR * budget
        )
        first = min(_COMMANDS_FIRST * left, max(left - unrefused, _COMMANDS_KEEP * budget))
        commands_floor = max(commands_floor, min(first, left - _BESIDE_COMMANDS_MIN * target))
        commanded = min(recent.commands, commands_floor)
        if acted := min(self._actions_s / (self._recent_s or 1.0) * (1 + sum(recent)), recent.commands):
            commanded = max(commanded, min(acted, left - _BESIDE_COMMANDS_MIN * target))
        background_floor = min(BACKGROUND_FLOOR * left, (left - commanded) / 2)
        for_background = min(recent.background + recent.copies, background_floor)
        quick_aim = left - commanded - for_background
        for_commands = left - recent.quick - for_background
        for_a_storm = for_commands - max(target - COMMANDS_TARGET * budget, 0.0)
        command_rate = max(for_a_storm, min(for_commands, COMMANDS_FLOOR * target), commands_floor)
        background_rate = max(left - recent.quick - recent.commands, background_floor)

        scale = budget / before.budget
        self.queries.rate *= scale
        floor = max(_MARGINAL_FLOOR * budget - recent.orders, 0.0)
        margin = (CEILING - TARGET) * budget * (not signals.flooded)
        self.queries.settle(reading, lasting.quick, quick_aim + margin, floor, budget, step_s)
        own_s = max(elapsed_s - reading.spent.quick, elapsed_s / RANGE) or 1.0
        threads_aim = background_rate - min(recent.copies, background_rate / 2)
        bulk_aim = max(threads_aim - recent.views, _BULK_FLOOR * threads_aim)
        bulk_load = reading.spent.transfers / own_s / bulk_aim
        self._admitted_s = kept * self._admitted_s + reading.admitted_s
        self.allowance = Allowance(
            period=before.period + 1,
            budget=budget,
            rate=self.queries.rate,
            shares=shares_of(self._shown_spent, self._shown_s).shown,
            command_rate=command_rate,
            background_rate=background_rate,
            clock_s=before.clock_s + elapsed_s,
            commands_s=before.commands_s + reading.spent.commands,
            pace=follow(scale * before.pace, bulk_aim, bulk_load, elapsed_s, signals.pressed),
        )

    def _without_hiccups(self, reading: Reading, budget: float, stretch: float) -> Spent:
        """A leap that more queries explain is no hiccup, so a flood is met in its first period."""
        kept = _LEAPS_S / (_LEAPS_S + reading.elapsed_s / stretch)
        usual = self.recent
        as_before_s = self._admitted_s * reading.elapsed_s / (self._recent_s or 1.0)
        if reading.admitted_s > _BURST_MAX * as_before_s > 0:
            usual = usual._replace(answers=RANGE, agents=RANGE)
        usual_s = [(it + _LEAP * budget) * reading.elapsed_s for it in usual]
        return Spent._make(map(_Leaps.without_hiccup, self._leaps, reading.spent, usual_s, repeat(kept)))
