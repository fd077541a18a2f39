"""The boundary lane: a rank answers built-in views from the solver's live arrays, inside `publish`.

The ballot decides which batches a boundary answers, so that all ranks answer each one at the same step. For each
gateway it finds the highest batch that any node has, but none beyond the lowest of the nodes that are wary, which
agent/wariness.py explains. Only such a node's last rank to vote gives a lowest, since the others' would be out of date.
One that has lacked a batch for a while abstains, so a frozen agent holds the others up for a step or so at most. One
whose batches have lately come late is waited for that much longer. native/ballot.c does this.

None of that is needed for a right answer. A rank labels its answers with their step and with the batches that it
really had, and never answers a batch at a later boundary. The gateway asks again for whatever some rank has missed.
"""

from __future__ import annotations

from typing import Any

from livesteer.model.pieces import make_pieces
from livesteer.rank.bindings.binding import Bindings
from livesteer.rank.bindings.device.asking import foresee
from livesteer.rank.monitors.monitors import Duties
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.views.batch import answer_staged


class Lane:
    __slots__ = ("_bindings", "_duties", "_holding", "_mark", "_objects", "_previous")

    def __init__(self, objects: Objects, bindings: Bindings, duties: Duties) -> None:
        self._duties = duties
        self._bindings = bindings
        self._objects = objects
        self._mark = (0, 0.0, 0, 0)
        self._previous: dict[str, Any] = {}  # The last pieces of objects other than meshes, whose tables may last.
        self._holding = False  # True while those refer to the solver's arrays.

    def answer(
        self,
        node: Node,
        batches: list[tuple[int, int, int]],
        mark: tuple[int, float, int, int],
        with_persistent: bool = True,
    ) -> float:
        """`mark` is the step, time, index and ordinal. Returns the questions' marginal cost in seconds."""
        self._mark = mark
        asked = batches + node.persistent.batches(mark[3]) if node.persistent and with_persistent else batches
        if self._bindings.any_remote:
            foresee(node.board, asked, self._objects.live_meshes)
        marginal_s = answer_staged(node.board, node.outbox, asked, mark, self._pieces_of)
        if self._holding:
            self._let_go()
        return marginal_s

    def serve(self, node: Node | None, mark: tuple[int, float, int, int], may_look: bool) -> bool:
        self._mark = mark
        news = self._duties.serve(mark, self._pieces_of if may_look else None, node)
        if self._holding:
            self._let_go()
        return news

    def stand(self, mark: tuple[int, float, int, int]) -> None:
        self._mark = mark
        self._duties.stand(mark, self._pieces_of)
        if self._holding:
            self._let_go()

    def _pieces_of(self, key: str) -> Any:
        """The pieces of the object with this query key, or None if it isn't here."""
        step, time, _, _ = self._mark
        if mesh := self._objects.live_meshes.get(key):
            return mesh.at(step, time)
        if not (it := self._objects.by_query_key.get(key)):
            return None if key else self._duties  # An empty key means the run itself.
        self._holding = True
        self._previous[key] = make_pieces(it.spec, [it.live_part()], step, time, self._previous.get(key))
        return self._previous[key]

    def _let_go(self) -> None:
        self._holding = False
        self._previous = {key: it for key, it in self._previous.items() if key in self._objects.by_query_key}
        for it in self._previous.values():
            it.parts = []
