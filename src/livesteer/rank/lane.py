"""The boundary lane: a rank answers stock views from the solver's live arrays, inside `publish`.

The ballot decides which batches a boundary answers, so that all ranks answer each one at the same step. For each
gateway it carries the lowest and the highest batch that is staged, and the boundary answers up to the lowest. Only a
node's last rank to vote gives a lowest, since the others' would be out of date. A node that has lacked a batch for a
while abstains, so a frozen agent holds the others up for one step or so. One whose batches have lately come late is
waited for that much longer, or it would miss them all.

None of that is needed for a right answer. A rank labels its answers with their step and with the batches that it
really had, and never answers a batch at a later boundary. The gateway asks again for whatever some rank has missed.
"""

from __future__ import annotations

from math import inf
from typing import Any

from livesteer.frames.board import LAST
from livesteer.rank.answering import PiecesAtBoundary
from livesteer.rank.catalogue import Objects
from livesteer.rank.node import Node
from livesteer.views.batch import answer_staged

_PATIENCE_S, _LAG_S_MAX = 0.1, 2.0


class _Gateway:
    """The numbers of one gateway's batches. They are floats, as they are in the votes."""

    __slots__ = (
        "answered",
        "awaited",
        "awaited_at",
        "chosen",
        "high",
        "lag_s",
        "low",
        "now",
        "number",
        "patience_s",
        "staged",
    )

    def __init__(self, number: int, first_vote: int) -> None:
        self.number, self.low, self.high = number, first_vote + 2 * number, first_vote + 2 * number + 1
        self.staged = self.chosen = self.answered = 0.0
        self.now = 0.0  # the last that this boundary answers, from its `apply` to its `publish`
        self.awaited = self.awaited_at = 0.0  # one that another node had, and since when
        self.lag_s, self.patience_s = 0.0, _PATIENCE_S  # how long this one has lacked it, and may hold it up


class Lane:
    """`due` says that the next boundary has questions to answer. It is the same on all ranks."""

    __slots__ = ("_gateways", "_pieces", "due", "end")

    def __init__(self, gateways: int, first_vote: int, objects: Objects) -> None:
        self.end = first_vote + 2 * gateways  # of its votes
        self.due = False
        self._gateways = [_Gateway(number, first_vote) for number in range(gateways)]
        self._pieces = PiecesAtBoundary(objects)

    def cast(self, votes: Any, node: Node | None, last: bool, now: float) -> None:
        """Fill in its votes, to be combined by minimum. Only if this rank is `last` does it give the lowest."""
        for it in self._gateways:
            it.staged = staged = float(node.rings[it.number][LAST]) if node else 0.0
            if lacks := staged < it.awaited:
                it.lag_s = now - it.awaited_at
            votes[it.low] = staged if last and (not lacks or it.lag_s < it.patience_s) else inf
            votes[it.high] = -staged

    def count(self, votes: Any, now: float) -> None:
        for it in self._gateways:
            if (highest := -votes[it.high]) > it.chosen:
                if it.chosen < (lowest := votes[it.low]) < inf:
                    it.chosen, self.due = lowest, True
                if it.staged >= it.awaited:
                    usual_s = 2 * it.lag_s if it.lag_s < _LAG_S_MAX else 0.0  # or it was out of touch
                    it.patience_s = max(_PATIENCE_S, usual_s, it.patience_s / 2)
                    it.awaited, it.awaited_at, it.lag_s = highest, now, 0.0

    def begin(self) -> None:
        """At `apply`: settle what this boundary answers, since a later ballot may come before its `publish`."""
        for it in self._gateways:
            it.now = it.chosen

    def answer(self, node: Node | None, step: int, time: float, index: int, ordinal: int) -> None:
        asked = []
        self.due = False
        for it in self._gateways:
            if it.now > it.answered:
                asked.append((it.number, int(it.answered + 1.0), int(it.now)))
            it.answered = it.now
            if it.chosen > it.now:
                self.due = True
        if node:
            pieces = self._pieces
            pieces.step, pieces.time = step, time
            answer_staged(node.board, node.outbox, asked, (step, time, index, ordinal), pieces.of)
            if pieces.holding:
                pieces.let_go()
