"""The pieces of a rank's objects, for the length of one boundary that answers questions."""

from __future__ import annotations

from typing import Any

from livesteer.model.pieces import make_pieces
from livesteer.rank.catalogue import Objects


class PiecesAtBoundary:
    """Set `step` and `time` first. Afterwards, call `let_go` if it is `holding` any of the solver's arrays."""

    __slots__ = ("_objects", "_previous", "holding", "step", "time")

    def __init__(self, objects: Objects) -> None:
        self.step = 0
        self.time = 0.0
        self.holding = False
        self._objects = objects
        self._previous: dict[str, Any] = {}  # The last pieces of objects other than meshes, whose tables may last.

    def of(self, key: str) -> Any:
        """The pieces of the object with this query key, or None if it isn't here."""
        if mesh := self._objects.live_meshes.get(key):
            return mesh.at(self.step, self.time)
        if not (it := self._objects.by_query_key.get(key)):
            return None
        self.holding = True
        self._previous[key] = make_pieces(it.spec, [it.live_part()], self.step, self.time, self._previous.get(key))
        return self._previous[key]

    def let_go(self) -> None:
        self.holding = False
        self._previous = {key: it for key, it in self._previous.items() if key in self._objects.by_query_key}
        for it in self._previous.values():
            it.parts = []
