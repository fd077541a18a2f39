"""Plans a boundary. It goes only by what all ranks know alike, so they all do the same."""

from __future__ import annotations

from enum import IntEnum

from msgspec import Struct

from livesteer.budget.rhythm import Rhythm


class Frame(IntEnum):
    """The two kinds differ only for arrays that are read in place, which a lasting frame copies."""

    NONE = 0
    FRESH = 1
    LASTING = 2


class Due(Struct, gc=False):
    """The work of the next boundary. Whatever that doesn't do, as when the solver doesn't publish there, stays due."""

    last: int  # The entries up to this one are to be applied.
    answers: bool = False
    frame: Frame = Frame.NONE


class Situation(Struct, gc=False):
    """Where the run stands. The boundary and its presenter keep one up to date, and `decide` only reads it."""

    due: Due
    may_copy: bool  # False if there is no gateway, and so nobody to keep a lasting frame for.
    applied: int = 0
    frontier: int = 0  # Every rank holds the entries up to this one.
    is_chosen: bool = False  # True if `end_step` has chosen this boundary's entries, so that new ones wait a step.
    unfinished: int = 0  # The clock has ended so many batches in a row with entries left over.
    cancelling: bool = False  # True if a waiting entry cancels a schedule.
    firing: bool = False  # True if one is an alarm's action.
    asked: bool = False  # True if there are questions that every node holds.
    unframed_commands: bool = False  # True if commands have run since the last frame.
    # How many boundaries there have been, and had been at the last frame, answers and batch that took a collective.
    steps: int = 0
    framed_at: int = 0
    answered_at: int = 0
    commanded_at: int = 0
    # The seconds that the ranks have counted together, and had counted at the last answers.
    now_s: float = 0.0
    answered_s: float = 0.0


def are_answers_due(situation: Situation, rhythm: Rhythm) -> bool:
    """All of `decide` that is needed while there are only questions."""
    return situation.steps - situation.answered_at + 1 >= rhythm.fetch_steps or are_answers_late(situation, rhythm)


def are_answers_late(situation: Situation, rhythm: Rhythm) -> bool:
    """The rhythm counts steps, and takes a few periods to follow ones that have grown much longer."""
    return situation.now_s - situation.answered_s > 2 * rhythm.fetch_steps * rhythm.step_s


def is_frame_due(situation: Situation, rhythm: Rhythm) -> bool:
    return rhythm.regular and situation.steps - situation.framed_at + 1 >= rhythm.frame_steps


def may_meet(situation: Situation, rhythm: Rhythm) -> bool:
    """Whether the budget lets the next boundary take collectives for entries."""
    steps = situation.steps - situation.commanded_at + 1
    is_backlog = situation.unfinished > 1 and not situation.cancelling  # A single expensive entry holds up no other.
    is_affordable = steps >= rhythm.command_steps or (situation.firing and not situation.unfinished)
    return is_affordable and not (is_backlog and steps < rhythm.backlog_steps)


def decide(situation: Situation, rhythm: Rhythm) -> Due:
    due = situation.due
    last = due.last if situation.is_chosen else situation.frontier if may_meet(situation, rhythm) else situation.applied
    # A command's result is shown at once, since every query waits for a frame that has the confirmed ones.
    is_commanded = situation.unframed_commands or last > situation.applied
    if rhythm.copy_due:
        frame = Frame.LASTING if situation.may_copy else due.frame
    elif (rhythm.regular and is_commanded) or is_frame_due(situation, rhythm):
        frame = Frame.FRESH
    else:
        frame = due.frame
    return Due(last, due.answers or (situation.asked and are_answers_due(situation, rhythm)), frame)
