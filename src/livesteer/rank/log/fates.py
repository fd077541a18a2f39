"""The ranks decide each command's fate together, so that any one of them, or a checkpoint, can tell it.

Each is decided as its command runs, so none is open while the solver has control.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from heapq import heappop, heappush

from msgspec.structs import replace

from livesteer.frames.receipts import KEPT, ReceiptRings
from livesteer.model.entries import FATES, Fate, Outcome
from livesteer.wire.receipts import ACTIONS, ENTRIES, Receipt

_RANKS_MAX = 1 << 20


def vote_for(fate: Fate, rank: int) -> int:
    """The least of these names the fate that holds, and the first rank that had it."""
    return FATES.index(fate) * _RANKS_MAX + rank


def read_vote(vote: float) -> tuple[Fate, int]:
    place, rank = divmod(int(vote), _RANKS_MAX)
    return FATES[place], rank


class Fates:
    """`known` are a checkpoint's outcomes, which later checkpoints pass on."""

    __slots__ = ("__dict__", "unwritten")  # native/trials.c adds to this, and to `kept`.

    def __init__(self, rings: ReceiptRings | None, known: list[Outcome]) -> None:
        self.unwritten: list[Receipt] = []  # These receipts wait for the model time.
        self._rings = rings
        self.kept: tuple[deque[Receipt | Outcome], ...] = tuple(deque(maxlen=size) for size in KEPT)
        # All of this attempt's revisions are kept, since nothing limits how many the log may lack.
        self._revisions: list[Receipt] = []
        self.on_overwritten: Callable[[Outcome], None] = lambda _: None  # It is given those of `watch`.
        self._watched: list[tuple[int, Receipt]] = []  # A heap, by number.
        for outcome in known:
            self.kept[ACTIONS if outcome.action else ENTRIES].append(outcome)

    def note(self, receipt: Receipt) -> None:
        self.unwritten.append(receipt)
        (self._revisions if receipt.revises else self.kept[receipt.series]).append(receipt)

    def watch(self, receipt: Receipt) -> None:
        """This one of the actions' series changes a saved outcome. No gateway would miss it if it were lost."""
        heappush(self._watched, (receipt.number, receipt))

    def write(self, time: float | None) -> None:
        """Let the agent read the receipts that are new."""
        for receipt in self.unwritten:
            if receipt.time is None:
                receipt.time = time
        if self._rings:
            self._rings.write(self.unwritten)
            while self._watched and self._watched[0][0] <= self._rings.newest[ACTIONS] - KEPT[ACTIONS]:
                self.on_overwritten(shared(heappop(self._watched)[1]))
        self.unwritten = []  # This comes last, so that an interrupt loses none.

    def outcomes(self) -> list[Outcome]:
        """The newest, as all ranks know them: revisions, then of actions, then of entries."""
        return [shared(it) for it in (*self._revisions, *self.kept[ACTIONS], *self.kept[ENTRIES])]


def shared(it: Receipt | Outcome) -> Outcome:
    """Without what only this rank knows. The last rank in `raised` is the first on which anything raised."""
    if isinstance(it, Outcome):
        return it
    return (replace(it, raised=it.raised[-1:]) if it.raised else it).outcome(whole=False)
