"""An object's pieces, read from the frames of a node's ranks."""

from __future__ import annotations

from functools import cached_property, lru_cache
from typing import Any

import numpy as np

from livesteer.frames.reader import LazyFields, RankFrame, Reads
from livesteer.model.errors import UsageError
from livesteer.model.parts import MeshPart, ParametersPart, PointsPart
from livesteer.model.pieces import MeshPieces, Pieces, make_pieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.table import KINDS
from livesteer.views.common import load_kernels
from livesteer.wire import codec, tree


@lru_cache(1024)
def _wanted(key: str, field: str, dtype: str) -> tuple[bytes, bytes, bytes, int, int]:
    """A field as `locate` takes it. No header has an empty dtype, so one that views can't read is never found."""
    known = np.dtype(dtype)
    return key.encode(), field.encode(), known.str.encode() * (known in KINDS), KINDS.get(known, 0), known.itemsize


class PublishedMesh(MeshPieces):
    """The stock views need only addresses, which kernels take from the headers. Parts are made on demand."""

    def __init__(self, spec: ObjectSpec, frames: list[RankFrame], reads: Reads, mark: tree.Mark, previous: Any) -> None:
        key = self._key = spec.key
        self._frames, self._reads, layouts, ranks = [], reads, [], []
        headers: list[Any] = []
        for frame in frames:
            layout = frame.contents.tables.get(key)
            if layout and len(layout.level):
                self._frames.append(frame)
                layouts.append(layout)
                ranks.append(frame.contents.rank)
                shares = frame.head.shares
                headers += frame.reader.addresses, len(shares).to_bytes(4, "little"), shares
        self._headers = b"".join(headers)
        self._lay_out(spec, layouts, ranks, mark.step, mark.time, previous)

    @cached_property
    def parts(self) -> list[MeshPart]:  # type: ignore[override]
        fields: list[Any] = [LazyFields(frame, self._key, self._reads) for frame in self._frames]
        bounds = [frame.share(self._key).bounds for frame in self._frames]
        return list(map(MeshPart, self.owners, self._layouts, fields, bounds))

    def bounds(self, field: str, side: int) -> np.ndarray:
        names = self._key.encode(), field.encode()
        found = load_kernels().gather_bounds(self._headers, len(self._frames), *names, side, codec.FLOAT64)
        if len(found):
            return found
        for part in self.parts:
            given = part.bounds.get(field, (None, None))[side]
            if given is not None and not (isinstance(given, np.ndarray) and given.shape[:1] in ((), (given.size,))):
                raise UsageError(
                    f"rank {part.rank} must give set_bounds a NumPy array with one number for each row of "
                    f"{self.spec.name}[{field!r}], not a {type(given).__name__} of shape {np.shape(given)}"
                )
        return super().bounds(field, side)

    def _find_addresses(self, field: str) -> np.ndarray:
        compiled, spec = load_kernels(), self.spec
        wanted = _wanted(self._key, field, spec.fields[field].dtype)
        where = compiled.locate(self._headers, self.table.facts, spec.ghosts, self.grid.dim, *wanted)
        if not len(where):
            return super()._find_addresses(field)
        self._reads.add(compiled.unchanged, where)
        return where

    def _stored_version(self, field: str) -> Any:
        self.addresses(field)  # so that the frame is confirmed as if it had been read
        return [frame.share(self._key).fields[field] for frame in self._frames]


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
            parts.append(ParametersPart(frame.contents.rank, frame.share(key).values))
    return make_pieces(spec, parts, mark.step, mark.time, previous)
