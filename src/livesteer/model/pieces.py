"""Pieces: what all the ranks of one node hold of one object at one step. Views are functions of these.

Making them costs next to nothing. Tables are built on first use, and pass to the next step's pieces while the
layouts stay the same.
"""

from __future__ import annotations

import operator
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any

import numpy as np

from livesteer.model import cover
from livesteer.model.errors import UsageError
from livesteer.model.grid import grid_of
from livesteer.model.parts import MeshPart, Packed, ParametersPart, Part, PointsPart, Rows, Storage
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import Stack, interior, read_field, stacks
from livesteer.model.table import ROW, Table

__all__ = ["MeshPieces", "ParametersPieces", "Pieces", "PointsPieces", "interior", "make_pieces"]


def _same(these: Sequence[Any], those: Sequence[Any]) -> bool:
    return len(these) == len(those) and all(map(operator.is_, these, those))


def _stored(spec: ObjectSpec, part: MeshPart | PointsPart, field: str) -> Any:
    try:
        return part.fields[field]
    except KeyError:
        raise UsageError(f"rank {part.rank} has not published {spec.name}.{field}") from None


class MeshPieces:
    def __init__(self, spec: ObjectSpec, parts: list[MeshPart], step: int, time: float, previous: Any) -> None:
        self.spec, self.step, self.time, self.grid = spec, step, time, grid_of(spec)
        self.parts = [part for part in parts if len(part.layout.level)]
        self.count = sum(len(part.layout.level) for part in self.parts)
        self.memo: dict[Any, Any] = {}  # for work that queries of this step share
        self._layouts = [part.layout for part in self.parts]
        self._addresses: dict[str, tuple[np.ndarray, list[Storage]]] = {}
        table = vars(previous).get("table") if isinstance(previous, MeshPieces) else None
        if table is not None and table.spec.key == spec.key and _same(table.layouts, self._layouts):
            self.table = table

    @cached_property
    def table(self) -> Table:
        return Table(self.spec, self._layouts)

    @cached_property
    def ranks(self) -> np.ndarray:
        """Of the parts."""
        return np.array([part.rank for part in self.parts], np.int64)

    def cover(self) -> int:
        return self.table.cover if self.count else 0

    def stacks(self, region: Region | None = None) -> Iterator[Stack]:
        """The patches that have a cell in the region, in stacks of one rank, level and shape."""
        for part in self.parts:
            yield from (stack for stack in stacks(self.spec, part, region) if region is None or stack.mask.any())

    def addresses(self, field: str) -> np.ndarray:
        """A stored field, as kernels take it."""
        known = self._addresses.get(field)
        if known is None:
            storages = [_stored(self.spec, part, field) for part in self.parts]
            storages = [storage if isinstance(storage, (np.ndarray, Packed)) else list(storage) for storage in storages]
            known = self._addresses[field] = self.table.addresses(field, storages), storages  # keeps them alive
        return known[0]

    def versions(self, field: str) -> list[Any] | None:
        """What stays equal from step to step while a static field does. None if that can't be told."""
        declared = self.spec.fields[field]
        if declared.derive:
            found = [self.versions(source) for source in declared.inputs]
        elif declared.static and all(hasattr(part.fields, "version") for part in self.parts):
            found = [part.fields.version(field) for part in self.parts]  # type: ignore[attr-defined]
        else:
            return None
        return None if None in found else found

    def bounds(self, field: str, sign: int) -> np.ndarray:
        """For each patch, a number that no `sign * value` exceeds. It is not finite where the solver gave none."""
        table, bounds = self.table, np.empty(self.count)
        for part, first, end in zip(self.parts, table.starts, table.starts[1:], strict=False):
            by_row = part.bounds.get(field, (None, None))[sign > 0]
            bounds[first:end] = np.inf if by_row is None else by_row.take(table.patches[ROW, first:end])
        return bounds if sign > 0 else -bounds


class _Index:
    """The rows that a node owns, by id."""

    def __init__(self, spec: ObjectSpec, tables: list[Rows]) -> None:
        self.spec, self.tables = spec, tables
        owned = [np.flatnonzero(~table.ghost) for table in tables]
        pairs = list(zip(tables, owned, strict=True))
        ids = np.concatenate([np.empty(0, np.int64), *(table.ids[rows] for table, rows in pairs)])
        positions = np.concatenate([np.empty((0, spec.dim)), *(table.positions[rows] for table, rows in pairs)])
        order = np.argsort(ids, kind="stable")
        self.ids, self.positions = ids[order], positions[order]
        self.part = np.repeat(np.arange(len(tables)), [len(rows) for rows in owned])[order]
        self.row = np.concatenate([np.empty(0, np.int64), *owned])[order]

    @cached_property
    def cover(self) -> int:
        return cover.of_positions(self.spec, self.positions)


class PointsPieces:
    """Rows are numbered in order of id, and ghosts are left out. `pieces[field]` is a whole column."""

    def __init__(self, spec: ObjectSpec, parts: list[PointsPart], step: int, time: float, previous: Any) -> None:
        self.spec, self.step, self.time = spec, step, time
        self.parts = [part for part in parts if len(part.rows.ids)]
        self._tables = [part.rows for part in self.parts]
        index = vars(previous).get("_index") if isinstance(previous, PointsPieces) else None
        if index is not None and index.spec.key == spec.key and _same(index.tables, self._tables):
            self._index = index

    @cached_property
    def _index(self) -> _Index:
        return _Index(self.spec, self._tables)

    @property
    def count(self) -> int:
        return len(self._index.ids) if self.parts else 0

    @property
    def ids(self) -> np.ndarray:
        return self._index.ids

    @property
    def positions(self) -> np.ndarray:
        return self._index.positions

    @property
    def ranks(self) -> np.ndarray:
        return np.array([part.rank for part in self.parts], np.int64)[self._index.part]

    def cover(self) -> int:
        return self._index.cover if self.parts else 0

    def select(self, region: Region | None = None, ids: Any = None) -> np.ndarray:
        """The numbers of the rows that are in the region and have one of the ids."""
        rows = np.arange(self.count) if ids is None else np.flatnonzero(np.isin(self.ids, ids))
        return rows if region is None else rows[region.contains(*self.positions[rows].T)]

    def take(self, field: str, rows: np.ndarray) -> np.ndarray:
        """A copy of some rows of a field: (n,) or (n, k)."""
        return read_field(self.spec, field, lambda name: self._take(name, rows))

    def __getitem__(self, field: str) -> np.ndarray:
        return self.take(field, np.arange(self.count))

    def _take(self, field: str, rows: np.ndarray) -> np.ndarray:
        owners, places = self._index.part[rows], self._index.row[rows]
        values = None
        for number in np.flatnonzero(np.bincount(owners)).tolist():
            column, here = _stored(self.spec, self.parts[number], field), owners == number
            if values is None:
                values = np.empty((len(rows), *column.shape[1:]), column.dtype)
            values[here] = column[places[here]]
        return np.empty(0, self.spec.fields[field].dtype) if values is None else values


class ParametersPieces:
    """Every rank holds the same values, so one rank's stand for the node's."""

    def __init__(self, spec: ObjectSpec, parts: list[ParametersPart], step: int, time: float, previous: Any) -> None:
        self.spec, self.step, self.time, self.parts = spec, step, time, parts
        self.count = min(1, len(parts))

    @property
    def values(self) -> dict[str, Any]:
        return self.parts[0].values if self.parts else {}

    def cover(self) -> int:
        return cover.ALL if self.parts else 0


Pieces = MeshPieces | PointsPieces | ParametersPieces
_KINDS: dict[str, Any] = {"mesh": MeshPieces, "points": PointsPieces, "parameters": ParametersPieces}


def make_pieces(spec: ObjectSpec, parts: Sequence[Part], step: int, time: float, previous: Any = None) -> Pieces:
    """`previous` is the same object's pieces at another step. No reference to it is kept."""
    return _KINDS[spec.kind](spec, parts, step, time, previous)
