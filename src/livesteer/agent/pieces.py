"""An object's pieces, read from the frames of a node's ranks.

A node may have dozens of ranks, and most questions touch a few. So the tables alone say which ranks matter, and a
rank's frame, its header and each of its arrays are found when a question first needs them.
"""

from __future__ import annotations

import threading
from collections.abc import Callable
from functools import cached_property
from typing import Any, NamedTuple

from livesteer.frames import reader
from livesteer.frames.reader import Contents, FrameLost, LazyFields, RankFrame, RankReader, Reads
from livesteer.model.cells import CellsPieces
from livesteer.model.kinds import code_at
from livesteer.model.parts import CellsPart, MeshPart, ParametersPart, PointsPart
from livesteer.model.pieces import MeshPieces, Pieces, make_pieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import TooSlow
from livesteer.wire import tree

_ON_LOOP_CELLS_MAX = 1 << 20


class RankFrames(dict[int, RankFrame]):
    """The ranks' frames with one serial, by rank. Looking one up raises FrameLost if it has gone before it was read,
    or is of another step than the first.
    """

    __slots__ = ("_first", "_readers", "lost")

    def __init__(self, known: list[RankFrame], readers: dict[int, RankReader]) -> None:
        self._first, self._readers, self.lost = known[0], readers, False
        for frame in known:
            self[frame.reader.rank] = frame

    def __missing__(self, rank: int) -> RankFrame:
        if not (frame := self._readers[rank].frame(self._first.serial)) or not tree.is_one_step(frame, self._first):
            self.lost = True
            raise FrameLost
        self[rank] = frame
        return frame


class Holders(NamedTuple):
    """The ranks that have an object, and their tables. Those with no patch of a mesh are left out."""

    ranks: list[int]
    tables: list[Any]

    @classmethod
    def of(cls, spec: ObjectSpec, contents: list[Contents]) -> Holders:
        key = spec.key
        having = [it for it in contents if key in it.tables]
        if spec.traits.boxes:
            having = [it for it in having if it.tables[key] and len(it.tables[key].level)]
        return cls([it.rank for it in having], [it.tables[key] for it in having])


class _ByPart(dict[int, Any]):
    """What `find(frame, *args)` gives for each part's frame, when it is first looked up."""

    __slots__ = ("_args", "_find", "_frames", "_ranks")

    def __init__(self, frames: RankFrames, ranks: list[int], find: Callable[..., Any], *args: Any) -> None:
        self._frames, self._ranks, self._find, self._args = frames, ranks, find, args

    def __missing__(self, part: int) -> Any:
        found = self[part] = self._find(self._frames[self._ranks[part]], *self._args)
        return found


class PublishedMesh(MeshPieces):
    """The built-in views need only each field's arrays. Parts are made on demand."""

    def __init__(
        self, spec: ObjectSpec, holders: Holders, frames: RankFrames, reads: Reads, mark: tree.Mark, previous: Any
    ) -> None:
        self._key, self._frames, self._reads = spec.key, frames, reads
        self._found: dict[Any, _ByPart] = {}
        self._lay_out(spec, holders.tables, holders.ranks, mark.step, mark.time, previous)

    @cached_property
    def parts(self) -> list[MeshPart]:  # type: ignore[override]
        fields: list[Any] = [LazyFields(self._frames[rank], self._key, self._reads) for rank in self.owners]
        return list(map(MeshPart, self.owners, self.layouts, fields))

    def storages(self, field: str) -> _ByPart:
        if field not in self._found:
            self._found[field] = _ByPart(self._frames, self.owners, reader.storage, self._key, field, self._reads, True)
        return self._found[field]

    def bounds(self, field: str, side: int) -> _ByPart:
        if (field, side) not in self._found:
            self._found[field, side] = _ByPart(self._frames, self.owners, reader.bounds, self._key, field, side)
        return self._found[field, side]


class PublishedCells(CellsPieces):
    def __init__(
        self, spec: ObjectSpec, holders: Holders, frames: RankFrames, reads: Reads, mark: tree.Mark, previous: Any
    ) -> None:
        fields: list[Any] = [LazyFields(frames[rank], spec.key, reads) for rank in holders.ranks]
        super().__init__(spec, list(map(CellsPart, holders.ranks, holders.tables, fields)), mark.step, mark.time, None)

    def within(self, tiles: int, needs: Any) -> list[CellsPart]:
        """An agent that indexed a large mesh on its event loop would seem to have fallen silent."""
        parts = super().within(tiles, needs)
        unready = sum([len(it.topology.connectivity) for it in parts if needs not in it.topology.made])
        if unready > _ON_LOOP_CELLS_MAX and threading.current_thread() is threading.main_thread():
            raise TooSlow
        return parts


def published_points(
    spec: ObjectSpec, holders: Holders, frames: RankFrames, reads: Reads, mark: tree.Mark, previous: Any
) -> Pieces:
    fields: list[Any] = [LazyFields(frames[rank], spec.key, reads) for rank in holders.ranks]
    return make_pieces(
        spec, list(map(PointsPart, holders.ranks, holders.tables, fields)), mark.step, mark.time, previous
    )


def published_parameters(
    spec: ObjectSpec, holders: Holders, frames: RankFrames, reads: Reads, mark: tree.Mark, previous: Any
) -> Pieces:
    parts = [ParametersPart(rank, frames[rank].values(spec.key)) for rank in holders.ranks]
    return make_pieces(spec, parts, mark.step, mark.time, previous)


def read_pieces(
    spec: ObjectSpec, holders: Holders, frames: RankFrames, reads: Reads, mark: tree.Mark, previous: Any
) -> Pieces:
    return code_at(spec.traits.published)(spec, holders, frames, reads, mark, previous)
