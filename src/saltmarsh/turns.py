"""Turns by the wall clock, for measuring what steering adds to a step.

Turn n runs from n times its length in Unix time, and even ones are steered. A load on any machine therefore knows the
phase with no channel. Only rank 0 reads the clock, and the ranks switch at the first boundary in a turn.
"""

from __future__ import annotations

from enum import IntEnum
from typing import NamedTuple

FOR_EVER = 1e12


class Turn(IntEnum):
    """Below any dt, so that a wish for the next turn rides in the reduction that each step has anyway."""

    STEERED = -1
    BARE = -2
    CONTROL = -3  # bare, in place of a steered turn, with memory of its own


class Timetable(NamedTuple):
    seconds: float = 0.0  # of one turn; 0 for no turns
    until: float = FOR_EVER  # the Unix time from which steering stays on
    control: bool = False

    def turn_at(self, now: float) -> Turn:
        if not self.seconds or now >= self.until:
            return Turn.STEERED
        if now // self.seconds % 2:
            return Turn.BARE
        return Turn.CONTROL if self.control else Turn.STEERED
