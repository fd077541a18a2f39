"""Updates a model until it has reached its end."""

from __future__ import annotations

import math
from contextlib import suppress
from typing import Any

from livesteer.bmi.calls import optional

_ROUNDING = 1e-3  # of a time step, by which a sum of many may be off


class Clock:
    def __init__(self, model: Any, end: float) -> None:
        self._model = model
        self.end = end
        self.now = float(model.get_current_time())
        self.is_over = self.now >= end

    def advance(self) -> None:
        """By one time step. If less is left, the model goes just to its end if it can."""
        model, before = self._model, self.now
        if self.end < before + self._next_step() < math.inf:
            optional(model, "update_until", None, self.end)
        if float(model.get_current_time()) == before:
            model.update()
        self.now = float(model.get_current_time())
        self.is_over = self.now >= self.end - _ROUNDING * (self.now - before)

    def _next_step(self) -> float:
        """0 if the model can't say, as some can't before their first update."""
        with suppress(Exception):
            return float(self._model.get_time_step())
        return 0.0
