"""The ranks decide each command's fate together, so that any one of them, or a checkpoint, can tell it.

Most are decided as they run (applier.py). The rest, which are stock writes that needed no vote, take one reduction
for each batch. That can't be left to the next ballot, since a rank may take a checkpoint before
then, alone. So it is started at once, and where the communicator allows, it is finished only when it can hold nobody
up, or a checkpoint needs it. Until then a receipt speaks only for its own rank, and says so.

Under MPI it blocks. MPI moves a reduction on only inside its own calls, and the other ranks may be outside them,
waiting for that very checkpoint.
"""

from __future__ import annotations

from collections import deque
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from livesteer.frames.receipts import KEPT, ReceiptRings
from livesteer.model.entries import FATES, Cause, Fate, Outcome
from livesteer.rank.comm import Communicator
from livesteer.wire.receipts import ACTIONS, ENTRIES, Receipt

_RANKS_MAX = 1 << 20


def vote_for(fate: Fate, rank: int) -> int:
    """The least of these names the fate that holds, and the first rank that had it."""
    return FATES.index(fate) * _RANKS_MAX + rank


def read_vote(vote: float) -> tuple[Fate, int]:
    place, rank = divmod(int(vote), _RANKS_MAX)
    return FATES[place], rank


class _Comparison(NamedTuple):
    batch: int
    receipts: list[Receipt]
    votes: np.ndarray
    request: Any


class Fates:
    """`known` are a checkpoint's outcomes, which later checkpoints pass on."""

    def __init__(self, comm: Communicator, rings: ReceiptRings | None, known: list[Outcome]) -> None:
        self.unwritten: list[Receipt] = []  # which wait for the model time
        self.under_way: deque[_Comparison] = deque()
        self._comm, self._rings = comm, rings
        self._start = getattr(comm, "start_minimum", None) if getattr(comm, "overlaps", False) else None
        self._undecided: list[Receipt] = []
        self._kept: tuple[deque[Receipt | Outcome], ...] = tuple(deque(maxlen=size) for size in KEPT)
        self._revisions: list[Receipt] = []  # all of this attempt's, since nothing limits how many the log may lack
        for outcome in known:
            self._kept[ACTIONS if outcome.action else ENTRIES].append(outcome)

    def note(self, receipt: Receipt) -> None:
        self.unwritten.append(receipt)
        (self._revisions if receipt.revises else self._kept[receipt.series]).append(receipt)
        if not receipt.decided:
            self._undecided.append(receipt)

    def compare(self, batch: int, at_once: bool = False) -> bool:
        """Collective, after a batch. True if the ranks had to meet, as they do if the fates are needed `at_once`."""
        own, self._undecided, rank = self._undecided, [], self._comm.rank
        if not own:
            return False
        votes = np.array([vote_for(it.fate, rank) for it in own], np.float64)
        if self._start and not at_once:
            self.under_way.append(_Comparison(batch, own, votes, self._start(votes)))
            return False
        self._comm.minimum(votes)
        _decide(own, votes)
        return True

    def settle(self, batch: int) -> None:
        """Take in what has been compared. It waits for other ranks only for the batches up to this one."""
        while self.under_way:
            first = self.under_way[0]
            if first.batch <= batch:
                first.request.Wait()
            elif not first.request.Test():
                return
            self.under_way.popleft()
            _decide(first.receipts, first.votes)
            if self._rings:
                for receipt in first.receipts:
                    self._rings.amend(receipt)

    def write(self, time: float | None) -> None:
        """Let the agent read the receipts that are new."""
        receipts, self.unwritten = self.unwritten, []
        for receipt in receipts:
            if receipt.time is None:
                receipt.time = time
        if self._rings:
            self._rings.write(receipts)

    def outcomes(self) -> list[Outcome]:
        """The newest, as all ranks know them once they are settled: revisions, then of actions, then of entries."""
        return [shared(it) for it in (*self._revisions, *self._kept[ACTIONS], *self._kept[ENTRIES])]


def _decide(receipts: list[Receipt], votes: np.ndarray) -> None:
    for receipt, vote in zip(receipts, votes.tolist(), strict=True):
        (receipt.fate, rank), receipt.decided = read_vote(vote), True
        if receipt.fate == "failed":
            receipt.raised = (*receipt.raised, rank)
            receipt.cause = Cause.HANDLER


def shared(it: Receipt | Outcome) -> Outcome:
    """Without what only this rank knows. The last rank in `raised` is the first on which anything raised."""
    if isinstance(it, Outcome):
        return it
    if it.raised:
        is_own = it.fate == "failed" and it.changed is None  # Its fate was compared only after its batch.
        it = replace(it, raised=it.raised[-1:], error="" if is_own else it.error)
    return it.outcome(whole=False)
