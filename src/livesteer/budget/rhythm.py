"""How often the ranks do what no single request asks for: vote, keep a frame, or copy the state.

Each has a share of the budget, and is done as often as its measured time fits into that. The rules are pure, and every
rank holds an equal copy, so they decide alike with no further collective.
"""

from __future__ import annotations

import math

from livesteer.budget.batches import Batches
from livesteer.budget.controller import Controller
from livesteer.budget.lane_choice import UNWATCHED_SHARE, LaneChoice
from livesteer.budget.reading import Reading
from livesteer.budget.weights import LEAP

PERIOD_S = 0.5  # the ranks compare their readings this often, or half as often where ballots are few
FRESH_S = 0.05  # frames are this far apart where steps are too short to have one each
# Shares of the budget.
BALLOTS_SHARE = 0.1
DRIFT_SHARE = 0.6  # for the waits of ranks that drift apart, before ballots grow longer than a few seconds
FETCHING_SHARE = 0.4  # for getting at the solver's arrays, when the ranks answer
FOLLOWED_SHARE = 0.7  # in place of that, while somebody subscribes, or if answers would be seconds apart
STARTING_PERIODS = 4  # are one ballot each, and not charged, since they compile code and fault pages in

_FRAME_GAP_S = 0.015  # frames that came faster would be gone before a query reached them
_BALLOT_GAP_S_MAX = 0.02
_SPARE_COPY_GAP_S = 0.5
_FIRST_COPIES = 2  # are made at the start, since the first may compile the solver's functions, and so is no guide
_HYSTERESIS = 1.25
_SKIPPED_MAX = 200
_SPAN_STEPS_MAX = 512
_SPAN_S_MAX = 2.0
_TRIALS_SHARE = 0.02  # of the budget, for finding out whether ballots that block have become cheap again


class Rhythm:
    __slots__ = ("__dict__", "cadence", "copy_due", "fetch_steps", "regular", "step_s")  # native/step.c reads these.

    def __init__(self) -> None:
        self.step_s = 0.0
        self.skipped_steps = 0  # after each step that has a ballot
        self.cadence = 1  # The budget has ballots so many steps apart, or more. The steps between are then rests.
        self.span_steps = 0  # with no `agree`: a ballot is counted this many steps after it is cast
        self.regular = True  # fresh frames are kept, so agents answer; otherwise the ranks do
        self.frame_steps = 1  # how many steps apart fresh frames are
        self.fetch_steps = 1  # how many steps apart the ranks fetch the solver's arrays for answers, at least
        self.answer_steps = 1  # the same, but no less than the cadence
        self.command_steps = 1  # the same for batches of commands
        self.copy_due = True  # the next boundary keeps a lasting frame
        self.backlog_steps = 1.0  # and for those of a backlog of expensive ones
        self.batches = Batches()
        self._lane = LaneChoice()
        self._blocking_owes_s = 0.0  # what the last ballots that blocked have cost
        self._drift_lost = 0.0
        self._stepless_s = 0.0  # periods in which the solver only tried steps belong to the next that it accepts
        self._unwanted_s = math.inf  # since a request last had to wait for a lasting frame
        self._uncopied_s = 0.0
        self._copies = 0
        self._copy_credit_s = 0.0
        self._copy_was_wanted = False

    def note_copy(self) -> None:
        self.copy_due = False
        self._uncopied_s = 0.0
        self._copies += 1

    @property
    def is_easy(self) -> bool:
        """Whether the budget spaces nothing out, and no change of lane is in view."""
        is_spaced = self.skipped_steps or self.answer_steps > 1 or self.batches.gap_s or self.batches.backlog_gap_s
        return not (is_spaced or self._lane.is_in_doubt)

    def settle(self, reading: Reading, controller: Controller) -> None:
        """End a period, after the controller has."""
        allowance = controller.allowance
        self._follow_steps(reading)
        # Steps that have grown longer count at once, so that none of them is left out.
        step_s = max(self.step_s, reading.elapsed_s / (reading.steps or 1), 1e-6)
        self._plan_answers(reading, allowance.budget, step_s)
        if allowance.period >= STARTING_PERIODS:
            self._plan_ballots(reading, allowance.budget, step_s)
        self._plan_frames(reading, controller, step_s)
        self.cadence = 1 if self.regular else controller.cadence.steps
        self.answer_steps = max(self.fetch_steps, controller.cadence.steps)
        for_copies = max(allowance.background_rate - controller.recent.background, allowance.background_rate / 2)
        self._plan_copies(reading, allowance.budget, for_copies)
        self.batches.settle(reading, controller, self.step_s)
        self.command_steps = self.batches.steps_apart(step_s)
        self.backlog_steps = max(self.batches.backlog_gap_s / step_s, 1.0)

    def _follow_steps(self, reading: Reading) -> None:
        """A period counts as only a few steps longer than usual, since it may have had a pause."""
        if not self.step_s:  # setting up is part of no step
            self.step_s = reading.elapsed_s / reading.steps if reading.steps else 0.0
            return
        self._stepless_s += min(reading.elapsed_s, max(_HYSTERESIS * (reading.steps + 3) * self.step_s, PERIOD_S))
        if reading.steps:
            self.step_s += (self._stepless_s / reading.steps - self.step_s) / 3
            self._stepless_s = 0.0

    def _plan_ballots(self, reading: Reading, budget: float, step_s: float) -> None:
        share = BALLOTS_SHARE * budget
        gap_s = min(reading.ballot_s / share, _BALLOT_GAP_S_MAX)
        self.skipped_steps = min(max(int(gap_s / step_s) - 1, 0), _SKIPPED_MAX)
        span = self.span_steps
        self._blocking_owes_s -= _TRIALS_SHARE * budget * reading.elapsed_s
        may_block = self._blocking_owes_s <= 0 and not reading.signals.short
        # Ranks that lag for many periods in turn lose time, though in each period one of them has not waited.
        is_losing, self._drift_lost = reading.drift_lost > self._drift_lost, reading.drift_lost
        is_needed = reading.drift_lost > DRIFT_SHARE * budget / 2
        if reading.drift > share and reading.drift_s_max > share * reading.elapsed_s:
            if not span:
                self._blocking_owes_s = min(reading.drift, 4 * budget) * min(reading.elapsed_s, 2 * PERIOD_S)
            span += 1 + span // 4
        elif is_losing and reading.drift_lost > DRIFT_SHARE * budget:
            span += 1 + span // 4
        elif reading.drift < share / 8 and not is_needed and (span > 1 or may_block):
            span -= 1 + span // 8
        # Requests wait for two ballots, so one is longer than this only where the budget itself is at stake.
        if span * step_s > _SPAN_S_MAX and max(reading.drift, reading.drift_lost) < DRIFT_SHARE * budget:
            span = min(span, self.span_steps - (reading.drift < share and not is_needed))
        self.span_steps = max(min(span, _SPAN_STEPS_MAX), 0)

    def _plan_answers(self, reading: Reading, budget: float, step_s: float) -> None:
        """Fetching the solver's arrays costs the same for one query as for a hundred, so it has a share of its own."""
        share = FOLLOWED_SHARE if reading.signals.followed else FETCHING_SHARE
        fetching_s = min(reading.fetch_s / (share * budget), _SPAN_S_MAX)
        fetching_s = max(fetching_s, reading.fetch_s / (FOLLOWED_SHARE * budget))
        self.fetch_steps = math.ceil(fetching_s / step_s)

    def _plan_frames(self, reading: Reading, controller: Controller, step_s: float) -> None:
        """After a request has had to wait for a frame they are far apart, so that each outlasts a slow network."""
        self._unwanted_s = 0.0 if reading.signals.wanted else self._unwanted_s + reading.elapsed_s
        brief = step_s < _FRAME_GAP_S
        self.frame_steps = math.ceil(FRESH_S / step_s) if brief or self._unwanted_s < 1.0 else 1
        # The mean lags when steps grow shorter, and one long step stays in it for a while.
        own_step_s = reading.elapsed_s / reading.steps if reading.steps else step_s
        self._lane.settle(reading, controller, FRESH_S if own_step_s < _FRAME_GAP_S else own_step_s)
        self.regular = self._lane.keeps_frames

    def _plan_copies(self, reading: Reading, budget: float, rate: float) -> None:
        """A copy that is asked for is made as soon as the earlier ones have been paid for."""
        # A stall inside one copy must not hold the next one back.
        spent_s = min(reading.spent.copies, LEAP * reading.copy_s) if self._copy_was_wanted else 0.0
        self._copy_credit_s = min(self._copy_credit_s + rate * reading.elapsed_s - spent_s, budget)
        self._uncopied_s += reading.elapsed_s
        wanted = reading.signals.wanted and self._copy_credit_s >= 0
        spare = self._uncopied_s >= max(_SPARE_COPY_GAP_S, 2 * reading.copy_s / (UNWATCHED_SHARE * budget))
        self._copy_was_wanted = wanted or (self._copy_was_wanted and self.copy_due)
        self.copy_due = self.copy_due or wanted or spare or (self._copies < _FIRST_COPIES and not self.regular)
