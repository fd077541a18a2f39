"""An object's pieces, read from the frames of a node's ranks."""

from __future__ import annotations

from functools import cached_property
from typing import Any

import numpy as np

from livesteer.frames import reader
from livesteer.frames.reader import LazyFields, RankFrame, Reads
from livesteer.model.parts import MeshPart, ParametersPart, PointsPart, Storage
from livesteer.model.pieces import MeshPieces, Pieces, make_pieces
from livesteer.model.spec import ObjectSpec
from livesteer.wire import tree


class PublishedMesh(MeshPieces):
    """The stock views need only each field's arrays. Parts are made on demand."""

    def __init__(self, spec: ObjectSpec, frames: list[RankFrame], reads: Reads, mark: tree.Mark, previous: Any) -> None:
        key = self._key = spec.key
        self._frames, self._reads, layouts, ranks = [], reads, [], []
        for frame in frames:
            layout = frame.contents.tables.get(key)
            if layout and len(layout.level):
                self._frames.append(frame)
                layouts.append(layout)
                ranks.append(frame.contents.rank)
        self._lay_out(spec, layouts, ranks, mark.step, mark.time, previous)

    @cached_property
    def parts(self) -> list[MeshPart]:  # type: ignore[override]
        fields: list[Any] = [LazyFields(frame, self._key, self._reads) for frame in self._frames]
        return list(map(MeshPart, self.owners, self.layouts, fields))

    def storages(self, field: str) -> list[Storage]:
        return reader.storages(self._frames, self._key, field, self._reads)

    def bounds(self, field: str, side: int) -> list[np.ndarray | None]:
        return reader.bounds(self._frames, self._key, field, side)


def read_pieces(spec: ObjectSpec, frames: list[RankFrame], reads: Reads, mark: tree.Mark, previous: Any) -> Pieces:
    if spec.kind == "mesh":
        return PublishedMesh(spec, frames, reads, mark, previous)
    key = spec.key
    parts: list[Any] = []
    for frame in frames:
        if key in frame.contents.tables and spec.kind == "points":
            fields: Any = LazyFields(frame, key, reads)
            parts.append(PointsPart(frame.contents.rank, frame.contents.tables[key], fields))
        elif key in frame.contents.tables:
            parts.append(ParametersPart(frame.contents.rank, frame.values(key)))
    return make_pieces(spec, parts, mark.step, mark.time, previous)
