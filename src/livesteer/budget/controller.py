"""Turns each period's reading into rates of work. It is pure, and every rank holds an equal copy.

Steering aims at a target a little under the budget. Upkeep and fresh frames come off that first, since no request can
be refused to save them. What is left goes to quick queries, then commands, then background work, but the last two each
have a floor. So an expensive command or a slow view takes no more than its floor from other people's queries. Only
scheduled actions take more, since they can't wait.

A gateway knows what it admits only in the seconds that answers report, and one of those can cost the step nothing, or
four seconds. So the rate of queries is found by feedback: it falls in proportion while their share is over its aim, and
rises while it is under. It rises past its resting value only while a gateway is short, so it never winds up.
Where the ranks answer, they see all that gateways admit, so the rate goes straight to what fits once they owe.
An overload gets ahead before that acts, and then pays it back, so that the mean stays at the aim.
An agent's pace for gathers is found in the same way.

A cost that comes once, such as a host's stall inside a call, is shown but cuts no rate. No refusal would have saved it.

Only addition, multiplication and division are used, so that different machines get the same bits.
"""

from __future__ import annotations

from itertools import repeat

from livesteer.budget.allowance import Allowance
from livesteer.budget.monitors import MonitorsPace
from livesteer.budget.reading import Reading, Signals, Spent

# The margin is for what no clock shows, such as the solver's caches going cold, and its reduction being wider.
TARGET = 0.9  # of the budget
UNSEEN_S = 2e-5  # comes off the target for each ballot, down to the next share of the budget
TARGET_MIN = 0.8
COMMANDS_TARGET = 0.8  # at most, for a storm of commands, since their reductions also leave ranks out of step
LEFT_MIN = 0.25  # of the target is left for requests, however much upkeep takes
COMMANDS_FLOOR = 1 / 3  # of what would be left with no monitors, or of half the target if that is more
_BESIDE_COMMANDS_MIN = 1 / 12  # of the target is left for other requests, while commands take that floor
BACKGROUND_FLOOR = 1 / 6
_BULK_FLOOR = 0.25  # of what threads may take, so that slow views never stop a gather
RESTING_RATE = 4.0  # times the budget: enough for the standard load's bursts
RECENT_S = 4.0  # shares are means over about this long
_RECENT_STEPS = 16  # or so many steps. The savings and debts below are then longer in proportion.
_SHOWN_GAPS = 3  # The status has the mean over at least so many batches of commands.
RESPONSE_S = 1.0  # a rate corrects its error in about this long
_FALL_MAX = 4.0  # in one period, so that a rank that was paused in a call holds nobody up for long
_BURST_MAX = 2.5  # times their aim: queries that take more in one period are an overload, whatever came before
_SAVING_S = 8.0  # queries that have been under their aim may use the last tenth too, for about this long
_RESERVE = 5.0  # times those savings may be put by for slow spells of the host, which no refusal would shorten
_STEADY = 1.5  # That reserve is lost once queries come so many times as fast as before.
_GRACE = 1.0  # times those savings may be owed before the rate is cut, so that shared boundaries are tried first
_PAST_GRACE = 1.25  # However small their aim is, queries may owe so many times that, or no cut would ever come.
_LEAP = 0.25  # of the budget: a kind of work that takes so much more than usual in one period may have had a hiccup
_LEAPS_S = 16.0  # A leap is remembered for about this long.
_RESAVING = 0.15  # of its aim, with which a flood pays back the savings that it has spent
_OWING_S = 6.0  # Queries may owe so many seconds of their aim, and pay that off with up to half of it.
_RANGE = 200.0  # a rate stays within this factor of its resting value


def recent_s(step_s: float) -> float:
    """The time over which shares are means. An account's credit is usually the budget of so long."""
    return max(RECENT_S, _RECENT_STEPS * step_s)


def follow(rate: float, resting: float, load: float, elapsed_s: float, short: bool) -> float:
    """The next value of a rate whose work has taken `load` times its aim for `elapsed_s`."""
    gain = min(elapsed_s / RESPONSE_S, 0.5)
    moved = rate / min(1 + gain * (load - 1), _FALL_MAX)
    if not short and load > 1:  # the rate is holding nobody back yet, so it has far to fall
        moved = min(moved, rate / min(load * load, 2.0))
    elif not short:
        moved = min(moved, max(resting, rate * (1 - min(elapsed_s / RECENT_S, 0.5))))
    return min(max(moved, resting / _RANGE), resting * _RANGE)


def shares_of(spent: Spent, elapsed_s: float) -> Spent:
    """Overhead is a share of the time that the solver would have taken alone."""
    own_s = max(elapsed_s - sum(spent), elapsed_s / _RANGE)
    return Spent._make([it / own_s for it in spent]) if own_s > 0 else Spent()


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
    """`recent` has the shares of step time that steering has lately added, hiccups apart.

    `pressure` is 1 when upkeep, frames and quick queries have just taken all that is theirs, in the last second or so.
    """

    def __init__(self, budget: float) -> None:
        self.allowance = Allowance(0, budget, RESTING_RATE * budget, Spent().shown, pace=TARGET * budget)
        self.recent = Spent()
        self.pressure = 0.0
        self.savings = 0.0  # what queries have in hand, as a part of the most; negative while they owe
        self.orders = MonitorsPace()
        self._last_cut = 1.0  # the factor by which the rate fell in the last period
        # What gateways have lately admitted for the ranks to answer, and what that has taken. Both fade.
        self._admitted_s = self._answering_s = 0.0
        self._fitting = 0.0  # the seconds that gateways may admit for each that queries may take
        self._saved_s = 0.0  # of their aim that queries have lately left unused; negative while they owe
        self._spent_savings_s = 0.0  # that a flood would have to pay back
        self._recent_spent = self._shown_spent = Spent()  # The second has the hiccups too.
        self._leaps = [_Leaps() for _ in Spent._fields]
        self._recent_s = self._shown_s = 0.0
        self._actions_s = 0.0  # that scheduled actions have lately taken

    def settle(self, reading: Reading, budget: float, step_s: float = 0.0, gap_s: float = 0.0) -> None:
        """End a period. `step_s` is the usual step time, and `gap_s` the time between batches of commands."""
        before, elapsed_s, signals = self.allowance, reading.elapsed_s, reading.signals
        was_over = sum(self.recent) > budget
        stretch = recent_s(step_s) / RECENT_S
        kept = RECENT_S / (RECENT_S + elapsed_s / stretch)
        shown_s = max(stretch * RECENT_S, _SHOWN_GAPS * gap_s)
        shown_kept = shown_s / (shown_s + elapsed_s)
        self._shown_spent = _faded(self._shown_spent, shown_kept, reading.spent)
        self._shown_s = shown_kept * self._shown_s + elapsed_s
        lasting = self._without_hiccups(reading, budget, stretch)
        self._recent_s = kept * self._recent_s + elapsed_s
        self._actions_s = kept * self._actions_s + reading.actions_s
        self._recent_spent = _faded(self._recent_spent, kept, lasting)
        self.recent = recent = shares_of(self._recent_spent, self._recent_s)

        target = max(TARGET * budget - UNSEEN_S * reading.ballots / (elapsed_s or 1.0), TARGET_MIN * budget)
        # Several stalls in a row raise the mean for long, so that counts only while periods bear it out.
        now = shares_of(reading.spent, elapsed_s)
        fixed = min(recent.fixed, 2 * now.fixed)
        commands_floor = COMMANDS_FLOOR * max(target - max(fixed - recent.orders, 0.0), target / 2)
        commanded = min(recent.commands, commands_floor)
        least = max(LEFT_MIN * target, commanded + _BESIDE_COMMANDS_MIN * target)
        if recent.orders:
            spared = self.orders.settle(reading, now, recent, budget, target, least) / least
            commands_floor, commanded, least = spared * commands_floor, spared * commanded, spared * least
        left = max(target - fixed - recent.meetings, least)
        if acted := min(self._actions_s / (self._recent_s or 1.0) * (1 + sum(recent)), recent.commands):
            commanded = max(commanded, min(acted, left - _BESIDE_COMMANDS_MIN * target))
        background_floor = min(BACKGROUND_FLOOR * left, (left - commanded) / 2)
        for_background = min(recent.background + recent.copies, background_floor)
        quick_aim = left - commanded - for_background
        for_commands = left - recent.quick - for_background
        for_a_storm = for_commands - max(target - COMMANDS_TARGET * budget, 0.0)
        command_rate = max(for_a_storm, min(for_commands, COMMANDS_FLOOR * target), commands_floor)
        background_rate = max(left - recent.quick - recent.commands, background_floor)

        # A regrid makes its period longer, and must not make the queries in it seem a greater share.
        own_s = max(elapsed_s - reading.spent.quick, elapsed_s / _RANGE) or 1.0
        usual_aim = quick_aim
        as_before_s = self._admitted_s * elapsed_s / (self._recent_s or 1.0)
        is_steady = 0 < reading.admitted_s < _STEADY * as_before_s and not (signals.flooded or was_over)
        quick_aim += self._balance(lasting.quick, quick_aim, own_s, budget, stretch, signals.flooded, is_steady)
        quick_load = reading.spent.quick / own_s / quick_aim
        threads_aim = background_rate - min(recent.copies, background_rate / 2)
        bulk_aim = max(threads_aim - recent.views, _BULK_FLOOR * threads_aim)
        bulk_load = reading.spent.transfers / own_s / bulk_aim
        pressure = (fixed + quick_load * quick_aim) / (target - left + quick_aim)
        self.pressure += (min(pressure, _FALL_MAX) - self.pressure) * min(elapsed_s / RESPONSE_S, 0.5)
        self._admitted_s = kept * self._admitted_s + reading.admitted_s
        self._answering_s = kept * self._answering_s + lasting.quick * bool(reading.spent.answers)
        scale = budget / before.budget
        if self._admitted_s and self._recent_s and 2 * self._answering_s > self._recent_spent.quick:
            rate = self._ranks_rate(scale * before.rate, RESTING_RATE * budget, usual_aim, quick_aim, signals)
        else:
            rate = self._agents_rate(scale * before.rate, RESTING_RATE * budget, quick_aim, quick_load, reading)
        self.allowance = Allowance(
            period=before.period + 1,
            budget=budget,
            rate=rate,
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
            growth = min(reading.admitted_s / as_before_s, _RANGE)
            usual = usual._replace(answers=growth * usual.answers, agents=growth * usual.agents)
        usual_s = [(it + _LEAP * budget) * reading.elapsed_s for it in usual]
        return Spent._make(map(_Leaps.without_hiccup, self._leaps, reading.spent, usual_s, repeat(kept)))

    def _agents_rate(self, before: float, resting: float, aim: float, load: float, reading: Reading) -> float:
        short = reading.signals.short
        if self.recent.quick < aim and load < _BURST_MAX:  # a burst that the last few seconds have room for
            load = min(load, 1.0)
        if short:  # gateways hear of a cut late and have savings, so it has yet to show
            load = max(load * self._last_cut, min(load, 1.0))
        rate = follow(before, resting, load, reading.elapsed_s, short)
        self._last_cut = min(rate / before, 1.0)
        self._fitting = 0.0
        return rate

    def _ranks_rate(self, before: float, resting: float, usual_aim: float, aim: float, signals: Signals) -> float:
        """It goes by what gateways have admitted, since their savings hide a cut for a second or two.

        Boundaries have a fixed cost, so fewer queries each seem costlier. That brings on a further cut only if
        a flood's debt would otherwise stay.
        """
        fitting = max(self._admitted_s / self._answering_s, self._admitted_s / self._recent_s / _FALL_MAX / usual_aim)
        is_over = self.recent.quick > ((usual_aim + aim) / 2 if signals.flooded else usual_aim)
        self._fitting = fitting if is_over else max(fitting, self._fitting)
        if self.savings < (0.0 if signals.short else -_GRACE):
            rate = min(aim * self._fitting, 2 * before)
        else:
            most = resting * _RANGE if signals.short else max(resting, aim * fitting)
            rate = min(before * (1 + max(self.savings, 0.0)), most)
        return max(rate, resting / _RANGE)

    def _balance(
        self, spent_s: float, aim: float, own_s: float, budget: float, stretch: float, flooded: bool, is_steady: bool
    ) -> float:
        """By how much queries may now pass their aim. They pay back what they have taken beyond it.

        Savings are there to spare a swell from refusals. So a flood pays those back too, once, and then has the same
        aim as any other load.
        """
        most_s = (1 - TARGET) * budget * _SAVING_S
        if flooded:
            self._saved_s -= (part_s := min(_RESAVING * aim * own_s / stretch, self._spent_savings_s))
            self._spent_savings_s -= part_s
        elif self._saved_s >= most_s:
            self._spent_savings_s = max(self._spent_savings_s * is_steady, self._saved_s)
        owing_s = max(_OWING_S * aim, _PAST_GRACE * _GRACE * most_s)
        reserve_s = _RESERVE * most_s if is_steady else most_s
        saved_s = max(min(self._saved_s, reserve_s) + (aim * own_s - spent_s) / stretch, -owing_s)
        self._saved_s, saved_s = min(saved_s, reserve_s), min(saved_s, most_s)
        self.savings = saved_s / most_s
        return saved_s / _SAVING_S if saved_s > 0 else max(saved_s / (RECENT_S + 3 * own_s / stretch), -aim / 2)
