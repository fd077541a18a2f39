"""An object's pieces, read from the frames of a node's ranks."""

from __future__ import annotations

from functools import cached_property
from typing import Any

import numpy as np

from livesteer.frames.reader import LazyFields, RankFrame, Reads
from livesteer.model.parts import MeshPart, ParametersPart, PointsPart
from livesteer.model.pieces import MeshPieces, Pieces, make_pieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.table import address_table
from livesteer.wire import codec, tree


class PublishedMesh(MeshPieces):
    """The stock views need only addresses, which the headers give. Arrays are made if another view asks for them."""

    def __init__(self, spec: ObjectSpec, frames: list[RankFrame], reads: Reads, mark: tree.Mark, previous: Any) -> None:
        key = self._key = spec.key
        self._reads = reads
        self._frames, layouts, ranks = [], [], []
        for frame in frames:
            layout = frame.contents.tables.get(key)
            if layout and len(layout.level):
                self._frames.append(frame)
                layouts.append(layout)
                ranks.append(frame.contents.rank)
        self._lay_out(spec, layouts, ranks, mark.step, mark.time, previous)

    @cached_property
    def parts(self) -> list[MeshPart]:  # type: ignore[override]
        key, reads = self._key, self._reads
        fields: list[Any] = [LazyFields(frame, key, reads) for frame in self._frames]
        return list(map(MeshPart, self.owners, self._layouts, fields))

    def _find_addresses(self, field: str) -> np.ndarray:
        key, stacked, note = self._key, self.table.stacked, self._reads.add
        rows: list[int] = []
        for part, frame in enumerate(self._frames):
            try:
                (ref,) = frame.refs(key, field)
            except (KeyError, ValueError):  # unpublished, or packed
                return super()._find_addresses(field)
            note(frame.reader, ref)
            rows += stacked(field, part, frame.reader.address + ref.offset, ref.dtype, ref.shape, ref.strides)
        return address_table(rows)

    def _stored_version(self, field: str) -> Any:
        self.addresses(field)  # so that the frame is confirmed as if it had been read
        return [bytes(frame.share(self._key).fields[field]) for frame in self._frames]

    def bounds(self, field: str, side: int) -> list[np.ndarray | None]:
        found = [frame.share(self._key).bounds.get(field) for frame in self._frames]
        return [pair and codec.decode(pair[side]) for pair in found]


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
            parts.append(ParametersPart(frame.contents.rank, codec.decode(frame.share(key).values)))
    return make_pieces(spec, parts, mark.step, mark.time, previous)
