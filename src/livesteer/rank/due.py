"""What the next boundary is to do. It is decided from what all ranks know alike, so they all do the same."""

from __future__ import annotations

from enum import IntEnum
from typing import NamedTuple

from livesteer.budget.rhythm import Rhythm


class Frame(IntEnum):
    """The two kinds differ only for arrays that are read in place, which a lasting frame copies."""

    NONE = 0
    FRESH = 1
    LASTING = 2


class Standing(NamedTuple):
    """Where the run stands after a ballot."""

    applied: int
    frontier: int  # the last entry that every rank holds
    unfinished: int  # how many batches in a row have ended with entries left over
    unframed_steps: int  # since the last frame
    unframed_commands: bool  # some have run since the last frame


def choose_last(standing: Standing, rhythm: Rhythm) -> int:
    """The last entry to apply. Entries wait only behind a backlog of dear ones, and never behind a single one."""
    return standing.applied if rhythm.overdrawn and standing.unfinished > 1 else standing.frontier


def choose_frame(standing: Standing, rhythm: Rhythm) -> Frame:
    """A command's result is shown at once, unless the budget is short."""
    if rhythm.copy_due:
        return Frame.LASTING
    commanded = standing.unframed_commands or standing.frontier > standing.applied
    if rhythm.regular and (standing.unframed_steps + 1 >= rhythm.frame_steps or (commanded and not rhythm.frugal)):
        return Frame.FRESH
    return Frame.NONE
