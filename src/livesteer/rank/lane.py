"""The boundary lane: a rank answers stock views from the solver's live arrays, inside `publish`.

The ballot decides which batches a boundary answers, so that all ranks answer each one at the same step. For each
gateway it carries the lowest and the highest batch that is staged, and the boundary answers up to the lowest. Only a
node's last rank to vote gives a lowest, since the others' would be out of date. A node that has lacked a batch for a
while abstains, so a frozen agent holds the others up for one step or so.

None of that is needed for a right answer. A rank labels its answers with their step and with the batches that it
really had, and never answers a batch at a later boundary. The gateway asks again for whatever some rank has missed.
"""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from typing import Any

from livesteer.model.pieces import make_pieces
from livesteer.rank.node import Node
from livesteer.rank.objects import Steerable
from livesteer.views import batch

_PATIENCE_S = 0.1


class Lane:
    """`due` says that the next boundary has questions to answer. It is the same on all ranks."""

    def __init__(self, gateways: int) -> None:
        self.width = 2 * gateways
        self.due = False
        self.highest = [0] * gateways  # that any node has staged
        self._answered, self._chosen = [0] * gateways, [0] * gateways
        self._now: list[int] = []  # what this boundary answers, from its `apply` to its `publish`
        self._staged = [0] * gateways
        self._awaited = [(0, 0.0)] * gateways  # a batch that another node had, and since when this one has known
        self._idle = [math.inf, 0.0] * gateways
        self._pieces: dict[str, Any] = {}

    def cast(self, node: Node | None, ballot: int, now: float, in_use: bool) -> list[float]:
        """Votes, to be combined by minimum. Unless the lane is `in_use`, the ranks don't work out who is last."""
        if not node:
            return self._idle
        last = not in_use or node.votes_last(ballot)
        votes: list[float] = []
        self._staged = node.board.staged()
        for staged, (awaited, since) in zip(self._staged, self._awaited, strict=True):
            votes += (staged if last and (staged >= awaited or now < since + _PATIENCE_S) else math.inf, -staged)
        return votes

    def count(self, votes: Sequence[float], now: float) -> None:
        for gateway, chosen in enumerate(self._chosen):
            lowest, highest = votes[2 * gateway], int(-votes[2 * gateway + 1])
            if highest > chosen:
                if chosen < lowest < math.inf:
                    self._chosen[gateway], self.due = int(lowest), True
                if self._staged[gateway] >= self._awaited[gateway][0]:
                    self._awaited[gateway] = (highest, now)
                self.highest[gateway] = highest

    def begin(self) -> bool:
        """At `apply`: settle what this boundary answers, since a later ballot may come before its `publish`."""
        self._now = self._chosen[:] if self.due else []
        return self.due

    def answer(self, node: Node | None, objects: Mapping[str, Steerable], step: int, time: float, index: int) -> None:
        """`objects` are by their query keys."""
        pieces: dict[str, Any] = {}

        def pieces_of(key: str) -> Any:
            if key not in pieces and (it := objects.get(key)):
                pieces[key] = make_pieces(it.spec, [it.live_part()], step, time, self._pieces.get(key))
            return pieces.get(key)

        for gateway, (after, last) in enumerate(zip(self._answered, self._now, strict=True)):
            if last > after and node and node.outbox.has_room:
                first, through, questions = node.board.questions(gateway, after + 1, last)
                answers = batch.answer(questions, pieces_of, node.outbox.space()) if questions else b""
                if not node.outbox.put((gateway, after + 1, last, first, through, step, time, index), answers):
                    node.outbox.put((gateway, after + 1, last, 1, 0, step, time, index), b"")
        for it in pieces.values():
            it.parts = []  # the next step needs only its tables, and the solver's arrays must be free to go
        self._pieces = {key: it for key, it in (self._pieces | pieces).items() if key in objects}
        self._answered, self.due = self._now, self._now != self._chosen
