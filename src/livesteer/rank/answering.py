"""The pieces of a rank's objects, for the length of one boundary that answers questions."""

from __future__ import annotations

from typing import Any

from livesteer.model.pieces import make_pieces
from livesteer.rank.catalogue import Objects


class PiecesAtBoundary(dict[str, Any]):
    """Each object's pieces by its query key, or None if it isn't here. They are made when a question first needs them.

    All gateways' questions share them, and so share the solver's bounds and the summaries of tiles.
    """

    __slots__ = ("_objects", "_previous", "step", "time")

    def __init__(self, objects: Objects) -> None:
        self.step = 0
        self.time = 0.0
        self._objects = objects
        self._previous: dict[str, Any] = {}  # The last pieces of objects other than meshes, whose tables may last.

    def __missing__(self, key: str) -> Any:
        pieces: Any = self._objects.live_meshes.get(key)
        if pieces:
            pieces.begin(self.step, self.time)
        elif it := (known := self._objects.by_query_key).get(key):
            pieces = make_pieces(it.spec, [it.live_part()], self.step, self.time, self._previous.get(key))
            self._previous = {name: old for name, old in self._previous.items() if name in known} | {key: pieces}
        self[key] = pieces
        return pieces

    def let_go(self) -> None:
        """The solver's arrays must be free to go after the boundary."""
        while self:
            key, pieces = self.popitem()
            if key in self._previous and pieces:
                pieces.parts = []
            elif pieces:
                pieces.memo.clear()
