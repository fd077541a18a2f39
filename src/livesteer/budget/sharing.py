"""How many steps' queries the ranks answer at one boundary. It is pure, and every rank holds an equal copy.

Where a boundary costs much the same for one query as for twenty, refusing half saves little. A load that is too much is
then answered at every second or fourth step instead. That saves only the fixed cost, which no spike raises, and it
doubles waits. One user's flood must not do that to modest users.
"""

from __future__ import annotations

from collections import deque

from livesteer.budget.controller import TARGET, Controller
from livesteer.budget.reading import Reading

_APART_S_MAX = 2.0
_STEPS_MAX, _BRIEF_S = 4, 0.2  # More steps than this share a boundary only if they take less time than this together.
# Twice as many steps share a boundary below these savings: the first if none do yet, and otherwise the second.
_SAVINGS_LOW = 0.25, -0.25
_SAVINGS_SPENT = -0.5, -0.75  # Refusals are near, so it is tried however little it promises.
_SAVINGS_FALL_MAX = 0.5
# Sharing must promise this part of the budget if it adds such a wait, and less in proportion for a shorter one.
_GAIN, _WAIT_S = 0.3, 0.15
_BOUNDARY_PERIODS = 8  # The cheapest boundary of so many periods shows the most that can be fixed cost.


class Sharing:
    def __init__(self) -> None:
        self.steps = 1
        self._savings = 0.0
        self._is_answering = False
        self._boundaries_s: deque[float] = deque(maxlen=_BOUNDARY_PERIODS)  # what the queries of one have cost

    def settle(self, reading: Reading, controller: Controller, step_s: float, answer_steps: int) -> None:
        """End a period in which the ranks answered `answer_steps` apart, after the controller has."""
        before, savings = self._savings, controller.savings
        self._savings = savings
        steps, budget = self.steps, controller.allowance.budget
        apart_s = steps * step_s
        was_answering, self._is_answering = self._is_answering, bool(reading.spent.answers)
        if was_answering and self._is_answering and reading.steps:  # A load's first period is partly empty.
            self._boundaries_s.append(reading.spent.quick / max(reading.steps // answer_steps, 1))
        # Half as many steps to a boundary would add at most this share, and twice as many would save half of it.
        gain = min(self._boundaries_s, default=0.0) / apart_s
        more_fit = savings >= 1 or (savings > 0 and sum(controller.recent) + gain < TARGET * budget)
        is_worthwhile = gain / 2 > _GAIN * budget * min(apart_s / _WAIT_S, 1.0)
        may_double = 2 * apart_s < (_APART_S_MAX if steps < _STEPS_MAX else _BRIEF_S)
        is_needed = savings < (_SAVINGS_LOW if is_worthwhile else _SAVINGS_SPENT)[steps > 1]
        # A first sudden fall may be a flood's, and gateways have yet to say whose.
        is_falling = savings < before and (savings > before - _SAVINGS_FALL_MAX or before < 0 or reading.signals.short)
        # Savings also rise because queries are refused, which is no reason to stop short.
        is_refusing = savings < 0 and (reading.signals.short if 2 * apart_s < _BRIEF_S else reading.signals.flooded)
        if reading.signals.hogged:
            self.steps = 1
        elif more_fit or apart_s >= _APART_S_MAX:
            self.steps = max(steps // 2, 1)
        elif may_double and (is_refusing or (is_needed and is_falling)):
            self.steps = 2 * steps
