"""The ranks' one grant of time for steering.

Every rank holds a copy, and all copies are equal: they count in whole microseconds, and learn only from votes. So the
ranks take the same decisions about commands and frames with no further collective.

Income is a fixed share of the time that passes. Upkeep and fresh frames are paid first. The rest fills two balances,
one for commands and one for queries, and what one can't hold goes to the other. A copy of the whole state, a
command that costs more than a balance can hold, or a costly query that would overdraw its own, becomes a loan. That is
repaid from part of the income, so that it doesn't stop everybody's work. Commands and queries have one loan each, and
until that is repaid any further charge is their balance's, whose debt stops them all. Only an agent's view that costs
more than the savings is always lent, since gateways see the loan grow and hold the next ones back.
Where steps are long, commands may also overdraw their balance by a fixed amount.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from livesteer.grant import constants

KINDS = ("upkeep", "commands", "frames", "answers", "agents")
_PAUSE_STEPS, _PAUSE_US_MIN = 3, 200_000  # a period that is longer than usual by more had a pause, which earns nothing
_BALLOT_GAP_US_MAX, _SKIPPED_MAX = 20_000, 200
_FRAME_GAP_US = 15_000  # frames that came faster would be gone before a query reached them
_SPARE_FRAME_GAP_US, _WANTED_US = 500_000, 1_000_000
_COPIES = 2  # are made at the start, since getting pages for one takes ten times as long as filling them
_HYSTERESIS, _PERIOD_S_MAX = 1.25, 0.7
_FIRST_COMMAND_US, _FIRST_PERIODS = 200, 4
_UNTIMED_US = int(2e6 * constants.UNTIMED_S)
_LIGHT_SHARE = 0.1  # of the budget; queries that take less aren't worth delaying
_DOUBTS, _FORGETTING = 2, 0.25  # see `believe`; the second is a share of the budget
_QUERIES, _COMMANDS, _FRAMES = range(3)  # the loans


class Usage(NamedTuple):
    """What the ranks have agreed on for one period. Each cost is that of the busiest core anywhere."""

    elapsed_us: int
    upkeep_us: int = 0
    commands_us: int = 0
    frames_us: int = 0
    answers_us: int = 0
    agents_us: int = 0
    frame_us: int = 0  # what one fresh frame takes
    lasting_us: int = 0  # spent on a frame that isn't one of the fresh ones
    watched: int = 0  # somebody has used the run lately
    wanted: int = 0  # a request is waiting for a frame
    cramped: int = 0  # some rank can't keep frames
    last_step_us: int = 0  # what the period's last steps took, each; 0 if that is not known
    voting_us: int = -1  # the part of upkeep that fewer ballots would save; -1 for all
    followed: int = 0  # somebody has lately asked for a particular step, as a subscription does
    plain_frame_us: int = 0  # what a fresh frame takes if little has changed, as after a step with no regrid
    views_us: int = 0  # agents' views that each cost more than the savings; not part of `agents_us`


class Funds(Struct, frozen=True, array_like=True, gc=False):
    """The grant as gateways see it. Amounts are seconds of step time."""

    ballot: int = 0  # counts the periods, so that the newest can be told; 0 before the first
    income: float = 0.0  # a share of the time that passes
    full_s: float = 0.0  # what a balance can hold
    queries_s: float = 0.0
    commands_s: float = 0.0
    loan_s: float = 0.0
    command_s: float = 0.0  # what one command has cost lately
    spent_s: float = 0.0  # on queries, since the attempt began
    lent_s: float = 0.0  # the queries' part of the loans
    batch_gap_s: float = 0.0  # the least time between two batches for the ranks


def overdraft_s(income: float, step_s: float) -> float:
    """How far below 0 the commands' balance may go. journal/commands-overdraft.md has the reasons."""
    beyond_s = max(step_s - constants.OVERDRAFT_FROM_S, 0.0)
    return income * min(constants.OVERDRAFT_STEPS * beyond_s, constants.OVERDRAFT_S_MAX)


def left_after_upkeep(income: float, shares: Sequence[float]) -> float:
    """The income that reaches requests, if the KINDS of work have lately taken these shares of the time."""
    taken = sum([share for kind, share in zip(KINDS, shares, strict=False) if kind in ("upkeep", "frames")])
    return max(income - taken, income * (1 - constants.UPKEEP_SHARE - constants.LEAST_FRAMES_SHARE))


class Grant:
    def __init__(self, budget: float) -> None:
        self.budget = budget
        self.ballots = self.step_us = self.frame_us = self.lasting_us = 0
        self.queries_us = self._commands_us = self.full_us = int(budget * constants.EARNED_SHARE * 1e6)
        self.command_us = _FIRST_COMMAND_US
        self.untimed_us = _UNTIMED_US  # for one that its gateway had not timed; less while they keep proving cheap
        self.regular = True  # fresh frames are kept, so agents answer; otherwise the ranks do
        self.frame_steps = 1  # how many steps apart they are
        self.lasting_due = True
        self.skipped_steps = 0  # after each that has a ballot
        self._ballot_us, self._unwanted_us = 0, _WANTED_US
        self._stepless_us = 0  # periods in which the solver only tried steps belong to the next that it accepts
        self._loans_us = [0, 0, 0]
        self._spent_us = 0  # on queries
        self._overspent_us = 0  # the part of the frames' loan that is for fresh ones
        self._doubts = self._doubted_us = 0
        self._promised_us = 0  # to commands, in this period
        self._unlasting_us = self._lasting_frames = 0  # since the last lasting frame, and how many there have been
        self._recent_us = [0] * (1 + len(KINDS))  # time passed and time spent, both fading
        self._unpaused_us = list(self._recent_us)  # the same, without periods whose pauses make work seem light
        self._batch_gap_s = 0.0

    @property
    def period_s(self) -> float:
        """The accounts are settled this often, or less where ballots are dear, and at most once a step."""
        period_s = self._ballot_us / (self.budget * constants.ACCOUNTS_SHARE * 1e6)
        return min(max(period_s, constants.PERIOD_S), _PERIOD_S_MAX) if self.ballots >= _FIRST_PERIODS else 0.0

    @property
    def loan_us(self) -> int:
        return sum(self._loans_us)

    @property
    def rich(self) -> bool:
        return 2 * self.queries_us >= self.full_us and not self.loan_us

    @property
    def commands_us(self) -> int:
        """What commands may still spend."""
        return self._commands_us + int(1e6 * overdraft_s(self.budget * constants.EARNED_SHARE, self.step_us / 1e6))

    @property
    def is_overdrawn(self) -> bool:
        """Whether commands have cost far more than gateways expected."""
        return self.commands_us < -self.full_us

    @property
    def commands_left_us(self) -> int:
        return self.commands_us - self._promised_us

    @property
    def commands_affordable(self) -> int:
        """How many the next boundary may apply. A command that was paid for when acked waits for no debt."""
        return max(self.commands_left_us // self.command_us, 1)

    @property
    def shares(self) -> list[float]:
        """The part of step time that each of KINDS has taken lately."""
        return _shares(self._recent_us)

    def funds(self) -> tuple[float, ...]:
        """The fields of Funds."""
        return (
            self.ballots,
            self.budget * constants.EARNED_SHARE,
            self.full_us / 1e6,
            self.queries_us / 1e6,
            self._commands_us / 1e6,
            self.loan_us / 1e6,
            self.command_us / 1e6,
            self._spent_us / 1e6,
            self._loans_us[_QUERIES] / 1e6,
            self._batch_gap_s,
        )

    def settle(self, usage: Usage, steps: int, ballots: int, commands: int) -> None:
        """End a period, which has had so many steps, ballots and commands."""
        self.ballots, self._promised_us = self.ballots + 1, 0
        elapsed_us = usage.elapsed_us
        if self.step_us:
            elapsed_us = min(elapsed_us, max((steps + _PAUSE_STEPS) * self.step_us * 5 // 4, _PAUSE_US_MIN))
        self._stepless_us = elapsed_us + self._stepless_us * bool(self.step_us)  # setting up is part of no step
        if steps:
            self.step_us, self._stepless_us = _follow(self.step_us, self._stepless_us // steps + 1, 3), 0
        if commands:
            self.command_us = _follow(self.command_us, usage.commands_us // commands + 1, 4)
        self._doubted_us = max(self._doubted_us - int(elapsed_us * self.budget * _FORGETTING), 0)
        self._doubts *= self._doubted_us > 0
        self._earn(elapsed_us, usage)
        # What seems a pause may have been a long step, so it pays for the agents' work in it, as far as it would earn.
        earned_us = int((usage.elapsed_us - elapsed_us) * self.budget * constants.EARNED_SHARE)
        agents_us = max(usage.agents_us - earned_us, 0)
        self._charge(usage.commands_us, usage.answers_us + agents_us, usage.lasting_us)
        lent_us = max(usage.agents_us + usage.views_us - earned_us, 0) - agents_us
        self._loans_us[_QUERIES] += lent_us
        self._spent_us += lent_us
        cheap = commands and 4 * usage.commands_us < self.full_us
        self.untimed_us = self.untimed_us // 3 if cheap else _UNTIMED_US
        # As soon as steps lengthen, none is left out. A pause that is over says nothing about those to come.
        mean_us = usage.elapsed_us // (steps or 1) + 1
        step_us = max(min(usage.last_step_us or mean_us, mean_us), self.step_us)
        voting_us = usage.upkeep_us if usage.voting_us < 0 else usage.voting_us
        self._plan_ballots(voting_us // (ballots or 1), step_us)
        self._choose_lane(usage, step_us * max(steps / (ballots or 1), self.skipped_steps + 1))
        self._plan_frames(usage, step_us)
        self._plan_batches(usage, step_us)
        kept = max(1 - elapsed_us / (constants.RECENT_S * 1e6), 0.5)
        shown = usage._replace(frames_us=usage.frames_us + usage.lasting_us, agents_us=usage.agents_us + usage.views_us)
        spent_us = shown[: 1 + len(KINDS)]
        self._recent_us = [int(old * kept) + new for old, new in zip(self._recent_us, spent_us, strict=True)]
        if elapsed_us == usage.elapsed_us:
            self._unpaused_us = [int(old * kept) + new for old, new in zip(self._unpaused_us, spent_us, strict=True)]

    def believe(self, commands_us: int, sure_us: int) -> int:
        """What to charge for a period's commands, on which every rank has computed for at least `sure_us`.

        Nothing tells a rank that was paused from one that waited for a command's sake, and the others may have spun
        meanwhile. But pauses are rare, so the first two long waits cost only the savings, until they are forgotten.
        """
        if (doubted_us := commands_us - sure_us - self.full_us) <= 0:
            return commands_us
        self._doubts, self._doubted_us = self._doubts + 1, self._doubted_us + commands_us - sure_us
        return commands_us - doubted_us * (self._doubts <= _DOUBTS)

    def note_commands(self, count: int) -> None:
        self._promised_us += count * self.command_us

    def note_lasting_frame(self) -> None:
        self._unlasting_us, self.lasting_due = 0, False
        self._lasting_frames += 1

    def _earn(self, elapsed_us: int, usage: Usage) -> None:
        share = self.budget * constants.EARNED_SHARE
        full_us = int(
            share * max(constants.SAVED_S * 1e6, constants.SAVED_STEPS * max(self.step_us, 1e6 * self.period_s))
        )
        grown_us, self.full_us = max(full_us - self.full_us, 0), full_us
        if self.ballots <= _FIRST_PERIODS:  # a run starts with full savings, however long its steps prove to be
            self.queries_us, self._commands_us = self.queries_us + grown_us, self._commands_us + grown_us
        income_us = self._pay_upkeep(int(elapsed_us * share), usage)
        income_us -= sum([self._repay(loan, int(income_us * it)) for loan, it in enumerate(constants.LOAN_SHARES)])
        for_commands_us = int(income_us * constants.COMMANDS_SHARE)
        if 4 * self._commands_us > full_us:  # savings that nobody is asking for must not starve the queries
            for_commands_us = min(usage.commands_us + for_commands_us // 4, for_commands_us)
        arrears_us = max(self._commands_us - full_us, 0)
        commands_us = self._commands_us - arrears_us + for_commands_us
        queries_us = self.queries_us + income_us - for_commands_us + max(commands_us - full_us, 0)
        commands_us = min(commands_us, full_us) + max(queries_us - full_us, 0)
        self.queries_us, self._commands_us = min(queries_us, full_us), min(commands_us, full_us)
        surplus_us = max(commands_us - full_us, 0)
        for loan in (_QUERIES, _COMMANDS, _FRAMES):
            surplus_us -= self._repay(loan, surplus_us)
        # A stream of commands that a fault holds up goes on earning, so that its backlog can be paid for.
        stream_us = min(self._recent_us[1 + KINDS.index("commands")], int(constants.ARREARS_S * share * 1e6))
        self._commands_us += min(arrears_us + surplus_us, stream_us)

    def _pay_upkeep(self, earned_us: int, usage: Usage) -> int:
        """Returns what is left. Refusing every request would save no upkeep, but fresh frames can be done without."""
        most_us = int(earned_us * constants.UPKEEP_SHARE)
        upkeep_us = min(usage.upkeep_us, most_us)
        frames_us = min(usage.frames_us, max(most_us - upkeep_us, int(earned_us * constants.LEAST_FRAMES_SHARE)))
        self._loans_us[_FRAMES] += usage.frames_us - frames_us
        self._overspent_us = min(self._overspent_us + usage.frames_us - frames_us, self._loans_us[_FRAMES])
        return earned_us - upkeep_us - frames_us

    def _repay(self, loan: int, most_us: int) -> int:
        repaid_us = min(most_us, self._loans_us[loan])
        self._loans_us[loan] -= repaid_us
        return repaid_us

    def _charge(self, commands_us: int, queries_us: int, lasting_us: int) -> None:
        loans_us = self._loans_us
        if commands_us > self.full_us and not loans_us[_COMMANDS]:
            loans_us[_COMMANDS] = commands_us
        else:
            self._commands_us -= commands_us
        # Where upkeep leaves little, these frames could take all of the queries' income, and keep them in debt.
        if 8 * lasting_us > self.full_us or self._overspent_us > self.full_us or lasting_us > self.queries_us:
            loans_us[_FRAMES] += lasting_us
        else:
            self.queries_us -= lasting_us
        self._spent_us += queries_us
        if queries_us > max(self.queries_us, constants.COSTLY_SHARE * self.full_us) and not loans_us[_QUERIES]:
            loans_us[_QUERIES] = queries_us
        else:
            self.queries_us -= queries_us
        # Where upkeep leaves little, even a small debt would stop all queries for many seconds.
        left_us = 1e6 * left_after_upkeep(self.budget * constants.EARNED_SHARE, self.shares)
        if self.queries_us < -left_us * constants.SAVED_S and not loans_us[_QUERIES]:
            loans_us[_QUERIES], self.queries_us = -self.queries_us, 0

    def _plan_ballots(self, ballot_us: int, step_us: int) -> None:
        self._ballot_us = _follow(self._ballot_us, min(ballot_us, 2 * self._ballot_us + 50), 4)
        gap_us = min(self._ballot_us / (self.budget * constants.BALLOTS_SHARE), _BALLOT_GAP_US_MAX)
        self.skipped_steps = min(max(int(gap_us / step_us) - 1, 0), _SKIPPED_MAX) if self.period_s else 0

    def _choose_lane(self, usage: Usage, ballots_apart_us: float) -> None:
        """Where steps are so short that their calls take more than the ballots' share allows, frames get that less."""
        self.frame_us = usage.frame_us
        share = constants.FRAMES_SHARE if usage.watched else constants.SPARE_FRAMES_SHARE
        if self.skipped_steps and usage.watched:
            upkeep_share = self._ballot_us / (ballots_apart_us * self.budget)
            share = min(max(share + 2 * constants.BALLOTS_SHARE - upkeep_share, constants.SPARE_FRAMES_SHARE), share)
        over_us = max(self.step_us, constants.FRESH_S * 1e6) if usage.watched else self.step_us
        affordable_us = self.budget * share * over_us * (_HYSTERESIS if self.regular else 1)
        overspent = 2 * self._overspent_us > self.full_us * self.regular  # by dear frames among cheap ones
        self.regular = self.frame_us <= affordable_us and not usage.cramped and not overspent

    def _plan_frames(self, usage: Usage, step_us: int) -> None:
        """Every step is kept for a subscriber while there is plenty to pay with, or for anyone if that costs little.

        Otherwise frames are only just fresh. So they are after a request has had to ask for one, since each then lasts
        long enough for a slow network.
        """
        self._unwanted_us = 0 if usage.wanted else self._unwanted_us + usage.elapsed_us
        every = self.rich and step_us >= _FRAME_GAP_US and self._unwanted_us >= _WANTED_US
        every = every and self._affords_each_step(usage, step_us)
        self.frame_steps = 1 if every else math.ceil(constants.FRESH_S * 1e6 / step_us)
        self.lasting_us = max(usage.lasting_us or self.lasting_us, self.frame_us)
        self._unlasting_us += usage.elapsed_us
        earned_us = self._unlasting_us * self.budget
        wanted = usage.wanted and (self.rich or earned_us * constants.WANTED_FRAMES_SHARE >= self.lasting_us)
        spare = (
            self._unlasting_us >= _SPARE_FRAME_GAP_US and earned_us * constants.SPARE_FRAMES_SHARE >= self.lasting_us
        )
        starting = self._lasting_frames < _COPIES and not self.regular
        # Only what these frames owe counts. The agents' reports may overspend for ever, with no fresh frame to give up.
        repaid = self._loans_us[_FRAMES] - self._overspent_us <= 2 * self.lasting_us + self.full_us
        self.lasting_due = bool(self.lasting_due or ((wanted or spare) and repaid) or starting)

    def _affords_each_step(self, usage: Usage, step_us: int) -> bool:
        """Further frames would be plain ones, since the work for a regrid is done once however many follow it."""
        shares, further = dict(zip(KINDS, _shares(self._unpaused_us), strict=True)), 1 - 1 / self.frame_steps
        shares["frames"] += further * usage.plain_frame_us / step_us
        cheap = self.frame_us <= step_us * self.budget * constants.FRAMES_SHARE * _HYSTERESIS
        if not usage.followed:
            return cheap and sum(shares.values()) <= self.budget * constants.LAVISH_SHARE
        unasked = self.budget * constants.EARNED_SHARE * constants.UPKEEP_SHARE
        return cheap or shares["upkeep"] + shares["frames"] <= unasked

    def _plan_batches(self, usage: Usage, step_us: int) -> None:
        """Much of what a boundary's answers cost is the same however many they are, so it pays to wait for company."""
        self._batch_gap_s = 0.0
        if self.rich and not usage.followed and step_us < constants.FRESH_S * 1e6:
            beyond = sum(_shares(self._unpaused_us)) / self.budget - constants.LAVISH_SHARE
            asked = (usage.answers_us + usage.agents_us) / (usage.elapsed_us or 1)
            beyond = min(beyond, asked / self.budget - _LIGHT_SHARE)
            strain = beyond / (constants.FRUGAL_SHARE - constants.LAVISH_SHARE)
            self._batch_gap_s = constants.FRESH_S * min(max(strain, 0.0), 1.0)


def _shares(recent_us: list[int]) -> list[float]:
    elapsed_us, *spent_us = recent_us
    return [it / elapsed_us if elapsed_us else 0.0 for it in spent_us]


def _follow(usual: int, reading: int, slowness: int) -> int:
    """A running mean that starts at its first reading."""
    return usual + (reading - usual) // slowness if usual else reading
