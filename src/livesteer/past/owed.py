"""Which steps a monitor owes: all that were due, from its first to the furthest that the run is known to have reached.

Each stored step names the due step before it, which shows the gaps up to the last that is held. Nothing follows that
one, so `after_last` works out what is lacking there. Series and alarms both go by it.
"""

from __future__ import annotations

import math
from typing import NamedTuple

from msgspec import Struct

from livesteer.model.beats import always_takes_turn, due_after, intervals_in


class Reach(Struct, frozen=True):
    """How far the newest attempt that took a step is known to have come. This is a stored format."""

    attempt: int = 0
    step: int = -1
    time: float = math.nan
    has_stopped: bool = True
    has_ended: bool = False
    is_heard: bool = False  # No turn can have been lost after the last that has come.


class Owed(NamedTuple):
    """One monitor's due steps."""

    last_step: int | None = None  # that may have been due
    every: int = 1
    every_time: float = 0.0
    first_time: float = math.nan
    last_time: float = math.nan
    is_heard: bool = False
    may_be_short: bool = True  # The budget may have left out the last steps.

    @property
    def is_shown_by_turns(self) -> bool:
        """Whether a due step would have left a turn, or a hole among those that are held."""
        return self.is_heard and (not self.may_be_short or always_takes_turn(self.every, self.every_time))


class Last(NamedTuple):
    """The last due step that is held."""

    step: int
    time: float
    spacing: int  # the least that two have been apart, or 0
    stride: int = 0  # as in `Due`


def after_last(owed: Owed, first_step: int, last: Last | None) -> range:
    """The steps that may have been due since. A solver that doesn't publish at even steps may have had fewer."""
    if owed.last_step is None:
        return range(0)
    if not last:
        return range(first_step, owed.last_step + 1, owed.every)
    if not owed.every_time:
        stride = (owed.every > 1 and last.stride) or last.spacing or 1  # Format 5 counted only the published steps.
        due = due_after(last.step, first_step, owed.every) if stride < owed.every else last.step + stride
        return range(due + (last.step - due) % stride, owed.last_step + 1, max(stride, owed.every))
    then, now = (intervals_in(it - owed.first_time, owed.every_time) for it in (last.time, owed.last_time))
    if then == now:
        return range(0)
    is_sure = now > then  # A time that isn't known is NaN.
    return range(last.step + (1 if is_sure else last.spacing or 1), owed.last_step + 1)
