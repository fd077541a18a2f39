"""Lengthens the periods of a run that is steady and well within its budget. It is pure, and alike on all ranks.

Settling the accounts costs a rank as much as a step's requests do, and in such a run it decides nothing. So each *calm*
period has twice as many steps as the one before, up to CALM_STEPS. It ends early when an agent has news for the
accounts, or steering runs ahead of its target (native/sums.c). journal/calm-periods.md has the measurements.
"""

from __future__ import annotations

from msgspec.structs import replace

from livesteer.budget.allowance import CALM_STEPS
from livesteer.budget.controller import Controller, shares_of
from livesteer.budget.reading import Reading, Signals
from livesteer.budget.rhythm import Rhythm

_STEADY = 1.25  # A period's mean step may differ from the usual one by this factor.


class Calm:
    def __init__(self) -> None:
        self._signals = Signals()  # of the period before

    def next_steps(self, reading: Reading, controller: Controller, rhythm: Rhythm) -> int:
        """End a period, after those two have. Returns how many steps the next may have, or 0 if it is not calm."""
        before, self._signals = self._signals, reading.signals._replace(commanded=False)
        signals = self._signals
        if signals != before or signals.wanted or signals.short or signals.hogged or signals.pressed:
            return 0
        # With clients, each period chooses the fields of frames. With none, the first must get frames at once.
        if signals.watched == rhythm.regular and not signals.frameless:
            return 0
        allowance, usual_s = controller.allowance, rhythm.step_s * reading.steps
        is_steady = reading.in_step and usual_s / _STEADY < reading.elapsed_s < usual_s * _STEADY
        is_owing = controller.queries.account.owed_s or controller.orders.is_weighing
        if not (is_steady and allowance.is_roomy and rhythm.is_easy) or is_owing:
            return 0
        if not replace(allowance, shares=shares_of(reading.spent, reading.elapsed_s)).is_roomy:
            return 0
        return min(2 * reading.steps, CALM_STEPS)
