"""The ranks' one grant of time for steering.

Every rank holds a copy, and all copies are equal: they count in whole microseconds, and learn only from ballots. So the
ranks take the same decisions about commands and frames with no further collective.

Income is a fixed share of the time that passes. Upkeep is paid first. The rest fills two balances, one for commands
and one for queries with their frames, and what one can't hold goes to the other. A single charge that is more than a
balance can ever hold becomes a loan, repaid from part of the income, so that it doesn't stop everybody's work.
"""

from __future__ import annotations

from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct

from livesteer.grant import constants

KINDS = ("upkeep", "commands", "frames", "answers", "agents")
_PAUSE_STEPS, _PAUSE_US_MIN = 4, 50_000  # a longer time between ballots is a pause, which earns no more
_FRAME_GAP_US = 15_000  # frames that came faster would be gone before a query reached them
_SPARE_FRAME_GAP_US = 500_000
_HYSTERESIS = 1.25
_FIRST_COMMAND_US = 200


class Frame(IntEnum):
    """The two kinds differ only for arrays that are read in place, which a lasting frame copies."""

    NONE = 0
    FRESH = 1
    LASTING = 2


class Usage(NamedTuple):
    """What a ballot says of the time since the one before. Each cost is that of the busiest core anywhere."""

    elapsed_us: int
    upkeep_us: int = 0
    commands_us: int = 0
    frames_us: int = 0
    answers_us: int = 0
    agents_us: int = 0
    frame_us: int = 0  # what one frame takes, if one was kept
    watched: int = 0  # somebody has used the run lately
    wanted: int = 0  # a request is waiting for a frame
    cramped: int = 0  # some rank can't keep frames


class Funds(Struct, frozen=True, array_like=True, gc=False):
    """The grant as gateways see it. Amounts are seconds of step time."""

    ballot: int = 0  # grows, so that the newest can be told; 0 if there is no step to protect
    income: float = 0.0  # a share of the time that passes
    full_s: float = 0.0  # what a balance can hold
    queries_s: float = 0.0
    commands_s: float = 0.0
    loan_s: float = 0.0
    command_s: float = 0.0  # what one command has cost lately


class Grant:
    def __init__(self, budget: float) -> None:
        self.budget = budget
        self.ballots = self.step_us = self.frame_us = self.lasting_us = self.loan_us = 0
        self.queries_us = self.commands_us = self.full_us = int(budget * constants.EARNED_SHARE * 1e6)
        self.command_us = _FIRST_COMMAND_US
        self.regular = True  # fresh frames are kept, so agents answer; otherwise the ranks do
        self.wanted = False
        self._upkeep_us = 0  # of one ballot
        self._unframed_us = 0  # since the last frame
        self._unlasting_us: int | None = None  # and since the last lasting one
        self._recent_us = [0] * (1 + len(KINDS))  # time passed and time spent, both fading

    @property
    def ballot_gap_s(self) -> float:
        """How far apart ballots must be, for upkeep to stay within its share."""
        return self._upkeep_us / (self.budget * constants.BALLOTS_SHARE * 1e6)

    @property
    def commands_affordable(self) -> int:
        """How many the next boundary may apply. An acked command never waits behind a debt, so it is at least 1."""
        return max(self.commands_us // self.command_us, 1)

    @property
    def shares(self) -> list[float]:
        """The part of step time that each of KINDS has taken lately."""
        elapsed_us, *spent_us = self._recent_us
        return [it / elapsed_us if elapsed_us else 0.0 for it in spent_us]

    def funds(self) -> tuple[float, ...]:
        """The fields of Funds."""
        return (
            self.ballots,
            self.budget * constants.EARNED_SHARE,
            self.full_us / 1e6,
            self.queries_us / 1e6,
            self.commands_us / 1e6,
            self.loan_us / 1e6,
            self.command_us / 1e6,
        )

    def settle(self, usage: Usage, steps: int, commands: int) -> None:
        """Take in a ballot. So many steps have passed and so many commands have applied since the last."""
        self.ballots += 1
        elapsed_us = usage.elapsed_us
        self._unframed_us += elapsed_us
        if self._unlasting_us is not None:
            self._unlasting_us += elapsed_us
        if self.step_us:
            elapsed_us = min(elapsed_us, max(_PAUSE_STEPS * self.step_us * (steps or 1), _PAUSE_US_MIN))
        if steps:
            self.step_us = _follow(self.step_us, elapsed_us // steps + 1, 4)
        if commands:
            self.command_us = _follow(self.command_us, usage.commands_us // commands + 1, 4)
        self._upkeep_us = _follow(self._upkeep_us, min(usage.upkeep_us, 2 * self._upkeep_us + 20), 8)
        self._earn(elapsed_us, usage.upkeep_us)
        self._charge(usage.commands_us, usage.frames_us + usage.answers_us + usage.agents_us)
        self._choose_lane(usage)
        kept = max(1 - elapsed_us / (constants.RECENT_S * 1e6), 0.5)
        spent_us = (elapsed_us, *usage[1 : 1 + len(KINDS)])
        self._recent_us = [int(old * kept) + new for old, new in zip(self._recent_us, spent_us, strict=True)]

    def frame_due(self, news: bool) -> Frame:
        """What to keep of this step. `news` says that commands have applied since the last frame."""
        if self._unlasting_us is None:
            return Frame.LASTING
        rich = 2 * self.queries_us >= self.full_us and not self.loan_us
        waited_us, cost_us = self._unlasting_us * self.budget, self.lasting_us
        if self.wanted and (rich or waited_us * constants.WANTED_FRAMES_SHARE >= cost_us):
            return Frame.LASTING
        if self._unlasting_us >= _SPARE_FRAME_GAP_US and waited_us * constants.SPARE_FRAMES_SHARE >= cost_us:
            return Frame.LASTING
        if not self.regular:
            return Frame.NONE
        gap_us = max(self.frame_us / (self.budget * constants.FRAMES_SHARE * _HYSTERESIS), _FRAME_GAP_US)
        return Frame.FRESH if max(self._unframed_us, self.step_us) >= gap_us or (news and rich) else Frame.NONE

    def note_frame(self, frame: Frame) -> None:
        self._unframed_us = 0
        if frame is Frame.LASTING:
            self._unlasting_us, self.wanted = 0, False

    def _earn(self, elapsed_us: int, upkeep_us: int) -> None:
        share = self.budget * constants.EARNED_SHARE
        full_us = self.full_us = int(share * max(constants.SAVED_S * 1e6, constants.SAVED_STEPS * self.step_us))
        income_us = int(elapsed_us * share) - upkeep_us
        repaid_us = min(int(max(income_us, 0) * constants.LOAN_SHARE), self.loan_us)
        for_commands_us = int((income_us - repaid_us) * constants.COMMANDS_SHARE)
        commands_us = self.commands_us + for_commands_us
        queries_us = self.queries_us + income_us - repaid_us - for_commands_us + max(commands_us - full_us, 0)
        commands_us = min(commands_us, full_us) + max(queries_us - full_us, 0)
        self.queries_us, self.commands_us = min(queries_us, full_us), min(commands_us, full_us)
        self.loan_us = max(self.loan_us - repaid_us - max(commands_us - full_us, 0), 0)

    def _charge(self, commands_us: int, queries_us: int) -> None:
        """Gateways send no costly query during a loan. They can't tell a costly command, so it gets no second one."""
        if commands_us > self.full_us and not self.loan_us:
            self.loan_us = commands_us
        else:
            self.commands_us -= commands_us
        if queries_us > self.full_us:
            self.loan_us += queries_us
        else:
            self.queries_us -= queries_us

    def _choose_lane(self, usage: Usage) -> None:
        if usage.frame_us:
            often = self.regular and self.frame_us
            self.frame_us = (
                _follow(self.frame_us, min(usage.frame_us, 4 * self.frame_us), 8) if often else usage.frame_us
            )
        share = constants.FRAMES_SHARE if usage.watched else constants.SPARE_FRAMES_SHARE
        over_us = max(self.step_us, constants.FRESH_S * 1e6) if usage.watched else self.step_us
        affordable_us = self.budget * share * over_us * (_HYSTERESIS if self.regular else 1)
        self.regular = self.frame_us <= affordable_us and not usage.cramped
        self.wanted = bool(usage.wanted)


def _follow(usual: int, reading: int, slowness: int) -> int:
    """A running mean that starts at its first reading."""
    return usual + (reading - usual) // slowness if usual else reading
