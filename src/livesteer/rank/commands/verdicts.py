"""How the ranks agree on the way that a command has ended, once any of the solver's code has run in it.

They meet straight after each handler, and after its reactions. So a rank on which one has raised goes on to nothing
else while the others may still be inside. If those are in `steering.agree`, that call meets this one and raises, and
the run goes on. Nothing can fetch them out of a collective of the solver's own, so then the watchdog ends the job.

Inside `end_step`, the meeting after a batch's last change also carries the solver's proposal.
"""

from __future__ import annotations

import math
import zlib
from collections.abc import Iterable
from contextlib import suppress

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.model.entries import Cause, Fate
from livesteer.model.errors import UsageError
from livesteer.model.shortfall import Shortfall, Tally
from livesteer.rank.collectives.comm import Communicator, anywhere, from_first, least_of
from livesteer.rank.collectives.failures import Failures
from livesteer.rank.collectives.proposal import Proposal
from livesteer.rank.log.fates import read_vote, vote_for
from livesteer.wire import codec

_CHANGES_NAMED_MAX = 8
_NAME_CHARS_MAX = 48
_decode_reason = codec.decoder(tuple[Cause, str]).decode
_decode_names = codec.decoder(list[str]).decode


class Result(Struct, frozen=True, gc=False):
    """What this rank knows of how a command has ended. These are fields of its `Receipt`, in order."""

    fate: Fate
    decided: bool = False
    pieces: int = 0
    raised: tuple[int, ...] = ()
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


def refusal(cause: Cause, error: str) -> Result:
    """One that all ranks have reached alike."""
    return Result("rejected", True, error=error, cause=cause)


class Verdicts:
    """Every method that takes or gives an outcome is collective."""

    __slots__ = ("__dict__", "__weakref__", "proposal")  # native/step.c uses these in place.

    def __init__(self, comm: Communicator, failures: Failures) -> None:
        self.proposal: Proposal | None = None  # There is one inside `end_step`.
        self.more_follow = False  # True if the batch will go on after the command that is running.
        self._comm = comm
        self._failures = failures
        self._deserted = False  # True if `agree` has raised here only because the command had failed elsewhere.

    def note_change(self) -> None:
        """Call it on all ranks when the solver's state may change."""
        if self.proposal:
            self.proposal.least = None

    def note_own_change(self) -> None:
        """Call it when this rank's state has changed, or a change has been taken back."""
        if self.proposal:
            self.proposal.is_stale = True

    def agree(self, value: float) -> float:
        """`Steering.agree`, for a handler or a reaction. Its reduction has the shape of `conclude`'s."""
        is_number = value == value
        votes = least_of(self._comm, value if is_number else 0.0, is_number, math.inf, -1.0, *self._proposed(False))
        if votes[2] < math.inf:
            fate, rank = read_vote(votes[2])
            why = {"failed": "has raised", "deleted": "lacks the object"}.get(fate, "has returned without calling it")
            self._deserted = fate == "failed"
            raise UsageError(f"agree can't finish in this command, since rank {rank} {why}")
        return votes[0] if votes[1] else math.nan

    def conclude(self, own: Result, is_done: bool = False) -> Result:
        """Decide the fate of a command that has just run the solver's code. It `is_done` if that was the last of it."""
        proposed = self._proposed(is_done and not (self.more_follow or self._deserted or own.fate == "failed"))
        if self._deserted:
            own, self._deserted = Result("applied"), False
        vote = vote_for(own.fate, self._comm.rank)
        if own.fate == "failed":
            self._failures.watch(own.error)
        try:
            while True:  # Ranks that are in `agree` will come again.
                votes = least_of(self._comm, math.inf, 1.0, vote, 0.0, *proposed)
                if not votes[3]:
                    break
        finally:
            self._failures.relax()
        if self.proposal:
            self.proposal.least = votes[5:] if votes[4] else None
        fate, rank = read_vote(votes[2])
        if fate != "failed":
            return replace(own, fate=fate, decided=True)
        self._failures.share()
        return replace(self.explain(own, fate, rank), ranks_in_all=self._comm.size)

    def compare(self, results: list[Result]) -> list[tuple[Fate, int]]:
        """The fate of each, and the first rank that had it."""
        ranks = [it.raised[-1] if it.raised else self._comm.rank for it in results]
        votes = [vote_for(it.fate, rank) for it, rank in zip(results, ranks, strict=True)]
        return list(map(read_vote, least_of(self._comm, *votes)))

    def explain(self, own: Result, fate: Fate, rank: int) -> Result:
        """Give all ranks the reason of the first that has rejected a command, or on which it has failed."""
        comm = self._comm
        reason = codec.encode((own.cause, own.error.encode(errors="replace").decode())) if rank == comm.rank else None
        cause, error = _decode_reason(comm.broadcast(reason, rank))
        raised = (comm.rank, rank) if own.fate == fate else (rank,)
        return Result(fate, True, own.pieces * (fate == "failed"), raised, error, cause)

    def gather(self, names: Iterable[str], digest: int) -> tuple[tuple[str, ...], int]:
        """The first few, in order, of the names that any rank has, and a digest of the ranks' own, or 0 if any is."""
        comm, own = self._comm, {name[:_NAME_CHARS_MAX] for name in names}
        votes = np.zeros(comm.size + 1)
        votes[comm.rank], votes[-1] = -digest, -len(own)
        comm.minimum(votes)
        known: set[str] = set()
        while votes[-1] and (told := from_first(comm, codec.encode(sorted(own)) if own - known else None)):
            known.update(_decode_names(told[1]))
        return tuple(sorted(known)[:_CHANGES_NAMED_MAX]), zlib.crc32(votes[:-1].tobytes()) if votes[:-1].all() else 0

    def on_all(self, here: bool) -> bool:
        return not anywhere(self._comm, not here)

    def _proposed(self, asks: bool) -> list[float]:
        """Whether this rank has proposed, and then the proposal's words."""
        if not (proposal := self.proposal):
            return []
        with suppress(Exception):  # It is asked again after the batch, where no other rank is left in a command.
            if asks and len(words := proposal.ask()) == proposal.width:
                return [1.0, *words]
        return [0.0] * (1 + proposal.width)
