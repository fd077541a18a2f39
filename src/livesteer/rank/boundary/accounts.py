"""One rank's copy of the budget: its sensor, and the controller and rhythm that all ranks hold alike."""

from __future__ import annotations

import math
import os
from collections.abc import Callable, Sequence
from operator import neg, sub
from typing import NamedTuple

from msgspec.structs import replace

from livesteer.budget import clock
from livesteer.budget.allowance import CALM_STEPS
from livesteer.budget.calm import Calm
from livesteer.budget.controller import TARGET, Controller
from livesteer.budget.lane_choice import UNWATCHED_SHARE
from livesteer.budget.laps import Laps
from livesteer.budget.reading import Reading, Signals, Spent
from livesteer.budget.rhythm import PERIOD_S, STARTING_PERIODS, Rhythm
from livesteer.budget.sensor import Sensor
from livesteer.frames import board, outbox
from livesteer.rank.commands.schedules import Pace
from livesteer.rank.node import Node
from livesteer.rank.publishing.publisher import Publisher

_BALLOTS = 12  # in a period, if they fit; settling the accounts takes as long as five
_PERIOD_S_MAX = 3.0
_BALLOTS_MIN = 2  # in a period, however long the cadence
_INTAKE_MAX = 0.8  # of the commands' time. Gateways price commands by what is left.
_LANE_TURN_S = 3.0


class _Most(NamedTuple):
    """The votes that come before the sensor's. The greatest of each counts."""

    budget: float = 0.0  # with its number, so that the newest counts. A node whose agent is lost hears of no change.
    admitted_s: float = 0.0
    crowding: float = 1.0
    actions_s: float = 0.0


_MOST = len(_Most._fields)


class Accounts:
    """They are settled once a period, by votes that ride in a ballot."""

    __slots__ = ("__dict__", "__weakref__", "past_s", "skipped_steps")  # native/step.c uses these in place.

    WIDTH = _MOST + Sensor.WIDTH

    def __init__(self, budget: float, sensor: Sensor, publisher: Publisher) -> None:
        self.sensor = sensor
        self._publisher = publisher
        self.controller = Controller(budget)
        self.rhythm = Rhythm()
        self._calm = Calm()
        self.is_calm = False  # True if this period is longer than usual, since the last has had nothing to decide.
        self._was_calm = False
        self.laps = Laps()
        self.has_budget: Callable[[], bool] = lambda: True  # While it is false, nothing that is spent is owed.
        self.pace = Pace(budget)
        self.past_s = 0.0  # The earlier periods have taken so long.
        self.due_s = 0.0  # how long the sensor's period is to be
        self.ballot_steps = 1  # Ballots are so many steps apart.
        self.skipped_steps = 0  # So many boundaries follow one that counts a ballot, and have none.
        self.sharers = 1.0  # how many ranks take turns on this one's core
        self.calls = 0  # the board's CALLS, as last seen
        self.is_commanded = False  # for the signal of that name
        self.has_backlog = False  # of commands that have proved too slow for their batches
        self._node: Node | None = None
        self._served = 0  # the agent's count of requests for a lasting frame, when the last one had been kept
        self._admitted_s: list[float] = []  # the board's totals, as last seen
        # The last step at which commands may have run: now, and when this rank last voted.
        self.commands_step = self._voted_step = -1
        self.actions_s = self._counted_actions_s = 0.0  # Scheduled actions' total time: now, and in the last period.
        self._lane = os.environ.get("LIVESTEER_LANE", "")

    @property
    def now_s(self) -> float:
        """How long the attempt had been stepping at its last timed reduction. It is the same on all ranks."""
        return self.past_s + self.sensor.elapsed_s

    def note_copy(self) -> None:
        """Gateways repeat their request while the copy is made, and that must not bring a second."""
        if self._node:
            self._served = self._node.board.ints[board.WANTED]
        self.rhythm.note_copy()

    def cast(self, node: Node | None, cramped: bool) -> list[float]:
        """Votes, to be combined by minimum. A rank is `cramped` if it could not keep its last frame."""
        now = clock.now_s()
        self._voted_step = self.commands_step
        self._node = node
        commanded, self.is_commanded = self.is_commanded, False
        actions_s, self._counted_actions_s = self.actions_s - self._counted_actions_s, self.actions_s
        if not node:
            signals = Signals(frameless=cramped or self._keeps_no_frames(now), commanded=commanded)
            return [*map(neg, _Most(actions_s=actions_s)), *self.sensor.cast_period(signals, 1.0)]
        floats, words = node.board.floats, node.outbox.ints
        self.calls = node.board.ints[board.CALLS]
        signals = Signals(
            watched=floats[board.WATCHED_UNTIL] > now,
            followed=floats[board.FOLLOWED_UNTIL] > now,
            wanted=node.board.ints[board.WANTED] != self._served,
            frameless=cramped or floats[board.FRAMELESS_UNTIL] > now or self._keeps_no_frames(now),
            short=floats[board.SHORT_UNTIL] > now,
            hogged=floats[board.HOGGED_UNTIL] > now,
            flooded=floats[board.FLOODED_UNTIL] > now,
            pressed=floats[board.PRESSED_UNTIL] > now,
            sharing=not words[outbox.SPARE],
            commanded=commanded,
        )
        words[outbox.SLACK_US] += (int(1e6 * self.sensor.slack_s) - words[outbox.SLACK_US]) // 2
        words[outbox.CORE] = clock.core()
        self.sharers = max(words[outbox.SHARERS] / (words[outbox.CORES] or 1), 1.0)
        free_s = UNWATCHED_SHARE * self.controller.allowance.budget * self.rhythm.step_s / self.sharers
        self.sensor.frame_s = self._publisher.plan_frames(signals.watched, free_s)
        before_s, self._admitted_s = self._admitted_s, node.board.admitted_s()
        admitted_s = max(map(sub, self._admitted_s, before_s), default=0.0)
        most = _Most(floats[board.BUDGET], max(admitted_s, 0.0), self.sharers * self.sensor.slowness, actions_s)
        return [*map(neg, most), *self.sensor.cast_period(signals, self.sharers)]

    def count(self, votes: Sequence[float], in_step: bool) -> None:
        controller, rhythm = self.controller, self.rhythm
        self.past_s = self.now_s
        most = _Most._make(map(neg, votes[:_MOST]))
        reading = self.sensor.count_period(votes[_MOST:], in_step, rhythm.skipped_steps > 0)
        actions_s = min(most.actions_s, reading.spent.commands)
        reading = reading._replace(admitted_s=most.admitted_s, actions_s=actions_s, follows_calm=self._was_calm)
        if not self.has_budget():
            reading = reading._replace(spent=Spent(), drift_lost=0.0, admitted_s=0.0, actions_s=0.0, intake_s=0.0)
        if starting := controller.allowance.period < STARTING_PERIODS:
            commanded = Spent(commands=reading.spent.commands, meetings=reading.spent.meetings)
            reading = reading._replace(spent=commanded, drift_lost=0.0)
            self.sensor.forget_leads()
        if not rhythm.regular:  # A longer cadence saves this part, and no refusal would.
            intake_s = min(reading.intake_s, _INTAKE_MAX * (reading.spent.commands - reading.actions_s))
            spent = reading.spent._replace(commands=reading.spent.commands - intake_s, intake=intake_s)
            reading = reading._replace(spent=spent)
        budget = board.unnumbered(most.budget) or controller.allowance.budget
        billed = reading._replace(spent=rhythm.batches.billed(reading.spent))
        least = rhythm.skipped_steps + max(rhythm.span_steps * (not in_step), 1)
        controller.settle(billed, budget, rhythm.step_s, rhythm.batches.gap_s, least)
        blocked = not rhythm.span_steps
        rhythm.settle(reading, controller)
        if blocked != (not rhythm.span_steps):
            self.sensor.forget_drift()
        lag_steps = rhythm.span_steps * (not in_step)
        self.ballot_steps = ballot_steps = max(rhythm.skipped_steps + max(lag_steps, 1), rhythm.cadence)
        self.skipped_steps = ballot_steps - max(lag_steps, 1)
        controller.allowance = replace(
            controller.allowance,
            command_rate=rhythm.batches.rate_for_gateways(controller.allowance.command_rate),
            commands_step=self._voted_step,
            crowding=most.crowding,
            answer_steps=math.ceil(rhythm.answer_steps / ballot_steps) * ballot_steps,
            lag_steps=lag_steps,
            expensive_meetings=rhythm.batches.are_expensive,
            backlogged=self.has_backlog and rhythm.batches.slow_a_backlog,
            thinned_from=controller.orders.thinned_from,
        )
        self.pace = Pace(controller.allowance.budget, rhythm.step_s)
        period_s = self._plan_period(reading)
        # The mean lags far behind steps that have grown much longer, and each period would then take a step too many.
        step_s = reading.elapsed_s / reading.steps if reading.steps else 0.0
        step_s = step_s if step_s > 2 * rhythm.step_s else rhythm.step_s
        period_s = max(period_s, _BALLOTS_MIN * step_s * ballot_steps * (rhythm.cadence > 1))
        may_be_calm = CALM_STEPS * step_s > period_s and not starting
        calm_s = self._calm.next_steps(reading, controller, rhythm) * step_s if may_be_calm else 0.0
        self._was_calm, self.is_calm = self.is_calm, calm_s > period_s
        self.sensor.watch_over(TARGET * budget if self.is_calm else 0.0)
        period_s = max(period_s, calm_s)
        self.due_s = 0.0 if starting else period_s - 1.5 * step_s * ballot_steps

    def _plan_period(self, reading: Reading) -> float:
        if not reading.signals.watched:  # The run has budget to spare, and should change its lane soon if that ends.
            return PERIOD_S
        # Every rank of a core pays for the settling, so crowded and slow cores have longer periods, except in debt.
        crowding = 1.0 if self.controller.queries.account.owed_s else self.controller.allowance.crowding
        longest_s = min(max(crowding, 2.0) * PERIOD_S, _PERIOD_S_MAX)
        return min(max(_BALLOTS * self.rhythm.cadence * reading.elapsed_s / reading.ballots, PERIOD_S), longest_s)

    def _keeps_no_frames(self, now: float) -> bool:
        """For tests on a small run: LIVESTEER_LANE is `boundary`, or `both` to change lanes every few seconds."""
        return self._lane == "boundary" or (self._lane == "both" and now // _LANE_TURN_S % 2 == 1)
