"""What the next boundary is to do. It is decided from what all ranks know alike, so they all do the same."""

from __future__ import annotations

from enum import IntEnum

from msgspec import Struct

from livesteer.budget.rhythm import Rhythm


class Frame(IntEnum):
    """The two kinds differ only for arrays that are read in place, which a lasting frame copies."""

    NONE = 0
    FRESH = 1
    LASTING = 2


class Situation(Struct, gc=False):
    """Where the run stands after a ballot."""

    applied: int
    frontier: int  # Every rank holds the entries up to this one.
    unfinished: int  # The clock has ended so many batches in a row with entries left over.
    unframed_steps: int  # So many steps have passed since the last frame.
    unanswered_steps: int  # So many have passed since the ranks last answered.
    uncommanded_steps: int  # So many have passed since the last batch of commands.
    cancelling: bool  # True if a waiting entry cancels a schedule.
    asked: bool  # True if there are questions that every node holds.
    unframed_commands: bool  # True if commands have run since the last frame.


class Due(Struct, gc=False):
    last: int  # The entries up to this one are to be applied.
    answers: bool
    frame: Frame


def are_answers_due(unanswered_steps: int, rhythm: Rhythm) -> bool:
    """All of `decide` that is needed while there are only questions."""
    return unanswered_steps + 1 >= rhythm.answer_steps


def decide(situation: Situation, rhythm: Rhythm) -> Due:
    # Entries wait only behind a backlog of expensive ones, and never behind a single one.
    steps = situation.uncommanded_steps + 1
    held = steps < rhythm.backlog_steps and situation.unfinished > 1 and not situation.cancelling
    last = situation.applied if held or steps < rhythm.command_steps else situation.frontier
    answers = situation.asked and are_answers_due(situation.unanswered_steps, rhythm)
    # A command's result is shown at once, since every query waits for a frame that has the confirmed ones.
    commanded = situation.unframed_commands or last > situation.applied
    if rhythm.copy_due:
        frame = Frame.LASTING
    elif rhythm.regular and (commanded or situation.unframed_steps + 1 >= rhythm.frame_steps):
        frame = Frame.FRESH
    else:
        frame = Frame.NONE
    return Due(last, answers, frame)
