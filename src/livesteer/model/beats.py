"""When a record is due, and when a clock has reached a model time. The ranks and the gateways both go by this."""

from __future__ import annotations

import math

_SOON_STEPS = 16
_SINGLE_ROUNDING, _OF_A_STEP = 2**-21, 1e-3
_ROUNDING = 1e-9  # of a model time, or of an interval. A step that falls short of it by less has reached it.


def always_takes_turn(every: int, every_time: float) -> bool:
    """Whether a step that the budget leaves out is reported at once. Otherwise the next will soon show the gap."""
    return bool(every_time) or every > _SOON_STEPS


def due_after(step: int, first_step: int, every: int) -> int:
    """A record by steps is next due at the first published step from the one that this returns."""
    return step + every - (step - first_step) % every


def intervals_in(elapsed: float, every_time: float) -> float:
    """A record by time is due whenever this changes."""
    return (elapsed / every_time + _ROUNDING) // 1


def slack_of(time: float, time_before: float = -math.inf) -> float:
    """How far a step's time may fall short of one that it has reached. With no step before, it is the most possible.

    A clock that adds up its steps rounds, so that ten steps of 0.1 come to less than 1. Schedules, the ends of
    branches and the maps that tracks keep all allow for that by this one rule, so that they agree on the step.
    """
    rounding = _SINGLE_ROUNDING if _is_rounded_to_single(time) else _ROUNDING
    return max(min(rounding * abs(time), _OF_A_STEP * (time - time_before)), 0.0)


def _is_rounded_to_single(time: float) -> bool:
    """Whether it has a float32's 24 bits and the long decimal that rounding to them leaves, as 0.699999988... has."""
    return (math.frexp(time)[0] * 2**24).is_integer() and bool(time % 1) and float(f"{time:.10g}") != time
