"""Times what a solver does for steering's sake between two of its calls, such as finding a new dt after a command.

The solver does other work there too, so what counts is the time beyond its mean at the steps that had no such cause.
"""

from __future__ import annotations

from livesteer.budget import clock

_SLOWNESS = 8
_SURPLUS_S_MAX = 0.05


class ExtraWork:
    def __init__(self) -> None:
        self.usual_s = 0.0
        self._began: tuple[float, float] | None = None  # These are readings of `held_s` and `cpu_s`.
        self._is_caused = False
        self._surplus_s = 0.0  # The solver has lately taken so much less than usual at steps that had a cause.

    def begin(self, is_caused: bool, sampled: bool) -> None:
        """Only some steps with no cause are `sampled`."""
        self._began = (clock.held_s(), clock.cpu_s()) if is_caused or sampled else None
        self._is_caused = is_caused

    def end(self) -> tuple[float, float]:
        """What the cause has added, by `held_s` and by `cpu_s`."""
        if not self._began:
            return 0.0, 0.0
        held_s = max(clock.held_s() - self._began[0], 0.0)
        cpu_s = max(clock.cpu_s() - self._began[1], 0.0)  # Another thread may have made the first call.
        self._began = None
        if not self._is_caused:
            self.usual_s += (held_s - self.usual_s) / _SLOWNESS
            return 0.0, 0.0
        # Without the surplus, the solver's own variation would add up.
        added_s = held_s - self.usual_s - self._surplus_s
        self._surplus_s = min(max(-added_s, 0.0), _SURPLUS_S_MAX)
        added_s = max(added_s, 0.0)
        return added_s, min(cpu_s, added_s)
