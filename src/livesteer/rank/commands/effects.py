"""Times what a solver does about commands' effects, such as finding a new dt, between `apply` and `publish`.

The solver does other work there too, so what counts is the time beyond its mean at boundaries that had no effects.
"""

from __future__ import annotations

from livesteer.budget import clock
from livesteer.budget.sensor import Sensor

_SLOWNESS = 8
_SURPLUS_S_MAX = 0.05


class Effects:
    def __init__(self, sensor: Sensor) -> None:
        self._sensor = sensor
        self._began: tuple[float, float] | None = None  # These are readings of `held_s` and `cpu_s`.
        self._commanded = False
        self._usual_s = 0.0
        self._surplus_s = 0.0  # The solver has lately taken so much less than usual after commands.

    def begin(self, commanded: bool, sampled: bool) -> None:
        """As `apply` returns. Only some boundaries with no commands are `sampled`."""
        self._began = (clock.held_s(), clock.cpu_s()) if commanded or sampled else None
        self._commanded = commanded

    def end(self) -> float:
        """As `publish` begins. Returns what effects have added."""
        if not self._began:
            return 0.0
        held_s = max(clock.held_s() - self._began[0], 0.0)
        cpu_s = max(clock.cpu_s() - self._began[1], 0.0)  # Another thread may have called `apply`.
        self._began = None
        if not self._commanded:
            self._usual_s += (held_s - self._usual_s) / _SLOWNESS
            return 0.0
        # Without the surplus, the solver's own variation would add up.
        added_s = held_s - self._usual_s - self._surplus_s
        self._surplus_s = min(max(-added_s, 0.0), _SURPLUS_S_MAX)
        added_s = max(added_s, 0.0)
        self._sensor.add_effects(added_s, min(cpu_s, added_s))
        return added_s
