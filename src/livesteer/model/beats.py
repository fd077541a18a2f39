"""When a record is due. The ranks go by this, and so do the gateways that tell which steps are lacking."""

from __future__ import annotations

_SOON_STEPS = 16
_ROUNDING = 1e-9  # of an interval of model time. A step that falls short of its end by less has reached it.


def always_takes_turn(every: int, every_time: float) -> bool:
    """Whether a step that the budget leaves out is reported at once. Otherwise the next will soon show the gap."""
    return bool(every_time) or every > _SOON_STEPS


def due_after(step: int, first_step: int, every: int) -> int:
    """A record by steps is next due at the first published step from the one that this returns."""
    return step + every - (step - first_step) % every


def intervals_in(elapsed: float, every_time: float) -> float:
    """A record by time is due whenever this changes."""
    return (elapsed / every_time + _ROUNDING) // 1
