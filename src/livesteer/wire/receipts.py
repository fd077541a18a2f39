"""Receipts: how the outcomes of commands travel from the ranks to the log.

There are two series, each numbered from 1. An entry's receipt has the entry's index for its number. The receipts of
scheduled actions are numbered anew in each attempt, with one for each change: scheduled, and then run or cancelled.
That series also carries revisions: an entry whose outcome is saved gets a receipt there if this attempt changes it.
"""

from __future__ import annotations

from msgspec import Struct
from msgspec.structs import replace

from livesteer.model.entries import FATES, Cause, Fate, Outcome
from livesteer.model.shortfall import Shortfall, Tally, added_up, shortfall_of

ENTRIES, ACTIONS = SERIES = (0, 1)
_RANKS_NAMED_MAX = 64


def may_have_raised(rank: int, named: tuple[int, ...]) -> bool:
    """An outcome names only the first of many ranks."""
    return rank in named or (len(named) == _RANKS_NAMED_MAX and rank > named[-1])


class Receipt(Struct, array_like=True, gc=False):
    """What some ranks made of one command."""

    series: int
    number: int
    index: int
    hash: int  # This is the entry's short hash.
    step: int
    time: float | None
    fate: Fate
    decided: bool  # True if the ranks have compared their fates, so that this one holds for all of them.
    pieces: int = 0
    raised: tuple[int, ...] = ()  # The check or the handler raised on these ranks.
    error: str = ""
    cause: Cause | None = None
    part: int = 0
    undone: bool = False
    ranks_in_all: int = 0
    changed: tuple[str, ...] | None = None
    shortfall: Shortfall | None = None
    reached: int = 0
    positions: tuple[float, ...] = ()
    dealt: int = 0
    tallies: tuple[Tally, ...] = ()
    closing: bool = False
    revises: bool = False
    cost_s: float = 0.0  # The command held no rank for longer than this.

    def absorb(self, other: Receipt) -> None:
        """Add what other ranks made of the same command."""
        if other.decided or (not self.decided and FATES.index(other.fate) < FATES.index(self.fate)):
            self.fate = other.fate
            self.decided = other.decided
        self.pieces = self.pieces + other.pieces
        self.cost_s = max(self.cost_s, other.cost_s)
        if other.raised:
            self.raised = tuple(sorted({*self.raised, *other.raised})[:_RANKS_NAMED_MAX])
        if other.error and (not self.error or other.raised[:1] == self.raised[:1]):
            self.error = other.error
        self.cause = self.cause or other.cause
        self.positions = self.positions or other.positions
        self.dealt = self.dealt or other.dealt
        self.changed = other.changed if self.changed is None else self.changed
        if other.shortfall:
            self.shortfall = other.shortfall + self.shortfall
        if other.tallies:
            self.tallies = added_up(self.tallies + other.tallies)

    def outcome(self, whole: bool) -> Outcome:
        """`whole` says that every rank has been added. Only then can a write's loss be judged."""
        outcome = self._as_agreed(whole)
        has_written = self.fate in ("applied", "partial") or (self.fate == "missed" and self.part)
        if not (whole and has_written and (shortfall := shortfall_of(outcome.shortfall, self.tallies))):
            return outcome
        if self.fate == "partial":
            return replace(outcome, shortfall=shortfall, error=self.error or str(shortfall))
        if short := [it.part for it in self.tallies if it.is_notable]:
            outcome = replace(outcome, status="partial", agreed=self.fate, part=short[0], error=str(shortfall))
        return replace(outcome, shortfall=shortfall)

    def _as_agreed(self, whole: bool) -> Outcome:
        error = self.error
        if self.fate == "rejected" and not error:
            error = "it was refused, and the reason was lost among too many others"
        elif self.raised and not error:
            error = f"the handler raised on rank {self.raised[0]}, whose output says why"
        elif self.fate == "missed" and not error:
            error = "it touched no cell or point; check its region, which must hold a cell's centre, or its ids"
        elif self.fate == "partial" and not error:
            error = str(self.shortfall) if whole and self.shortfall else "some of its input did not arrive"
        # A revision of a waiting action names the step at which it has not run after all.
        waiting = self.fate == "scheduled"
        step, time = (None, None) if waiting and not self.revises else (self.step, self.time)
        return Outcome(
            self.index,
            step,
            self.fate,
            self.pieces if whole else None,
            self.raised,
            error,
            time,
            action=self.series == ACTIONS and (waiting or not self.revises),
            closing=self.closing,
            revised=self.revises,
            cause=self.cause,
            part=self.part,
            undone=self.undone,
            ranks_in_all=self.ranks_in_all,
            changed=self.changed,
            reached=self.reached,
            positions=self.positions,
            dealt=self.dealt,
            shortfall=self.shortfall if whole and self.fate == "partial" else None,
        )


class Receipts(Struct, tag=True, array_like=True):
    """Sent up as soon as all the ranks below that can be heard have applied the commands."""

    attempt: int
    ranks: bytes
    receipts: list[Receipt]


class Rewind(Struct, tag=True, array_like=True):
    """From a gateway that lacks some: send again the receipts after these numbers, one for each series."""

    attempt: int
    after: tuple[int, int]
    last: bool = False  # Another attempt is about to begin, so no sum may wait for more ranks.
