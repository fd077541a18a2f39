"""Updates a model up to its end, and never beyond."""

from __future__ import annotations

from typing import Any

from livesteer.bmi.calls import optional

_ROUNDING = 1e-3  # of a time step, by which a sum of many may be off


class Clock:
    def __init__(self, model: Any, end: float) -> None:
        self._model = model
        self._last_step = 0.0
        self.end = end
        self.now = float(model.get_current_time())
        self.is_over = self.now >= end

    def advance(self) -> None:
        """By one time step. If less is left, the model goes to its end if it can, and otherwise stays where it is."""
        model, before = self._model, self.now
        step = float(optional(model, "get_time_step", self._last_step))
        excess, slack = before + step - self.end, _ROUNDING * step
        if excess > 0:
            optional(model, "update_until", None, self.end)
        if not excess > 0 or (excess <= slack and model.get_current_time() == before):
            model.update()
        self.now = float(model.get_current_time())
        self._last_step = self.now - before
        self.is_over = excess > 0 or self.now >= self.end - _ROUNDING * self._last_step
