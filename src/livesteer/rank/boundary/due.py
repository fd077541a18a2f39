"""Plans a boundary. It goes only by what all ranks know alike, so they all do the same."""

from __future__ import annotations

from enum import IntEnum

from msgspec import Struct

from livesteer.budget.rhythm import Rhythm
from livesteer.rank.log.ledger import Ledger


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
    """Where the run stands. The boundary and its presenter keep one up to date."""

    due: Due
    may_copy: bool  # False if there is no gateway, and so nobody to keep a lasting frame for.
    time: float = 0.0  # The solver has given this model time last. It is NaN from an `apply` that was given none.
    is_chosen: bool = False  # True if `end_step` has chosen this boundary's entries, so that new ones wait a step.
    unfinished: int = 0  # The clock has ended so many batches in a row with entries left over.
    # How many boundaries there have been, and had been at the last frame, answers and batch that took a collective.
    steps: int = 0
    framed_at: int = 0
    answered_at: int = 0
    commanded_at: int = 0


def is_frame_due(situation: Situation, rhythm: Rhythm) -> bool:
    return rhythm.regular and situation.steps - situation.framed_at + 1 >= rhythm.frame_steps


def may_meet(situation: Situation, rhythm: Rhythm, ledger: Ledger, frontier: int) -> bool:
    """Whether the budget lets the next boundary take collectives for the entries up to `frontier`."""
    steps = situation.steps - situation.commanded_at + 1
    if steps < rhythm.command_steps and (situation.unfinished or not ledger.holds_firing(frontier)):
        return False
    # A single expensive entry holds up no other.
    return situation.unfinished <= 1 or steps >= rhythm.backlog_steps or ledger.holds_cancellation(frontier)


def decide(situation: Situation, rhythm: Rhythm, ledger: Ledger, frontier: int, is_frame_stale: bool) -> None:
    """Plan the entries and the frame. Every rank holds the entries up to `frontier`. native/step.c plans the answers.

    The last frame `is_frame_stale` if commands have run since.
    """
    due = situation.due
    if not situation.is_chosen:
        due.last = frontier if may_meet(situation, rhythm, ledger, frontier) else ledger.applied
    # A command's result is shown at once, since every query waits for a frame that has the confirmed ones.
    is_commanded = is_frame_stale or due.last > ledger.applied
    if rhythm.copy_due:
        due.frame = Frame.LASTING if situation.may_copy else due.frame
    elif (rhythm.regular and is_commanded) or is_frame_due(situation, rhythm):
        due.frame = Frame.FRESH
