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
from livesteer.model.parts import Layout, MeshPart, Packed, ParametersPart, Part, PointsPart, Rows
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import Stack, interior, read_field, stacks
from livesteer.model.table import Table

__all__ = ["MeshPieces", "ParametersPieces", "Pieces", "PointsPieces", "interior", "make_pieces"]


def _same(these: Sequence[Any], those: Sequence[Any]) -> bool:
    return len(these) == len(those) and all(map(operator.is_, these, those))


def _stored(spec: ObjectSpec, part: MeshPart | PointsPart, field: str) -> Any:
    try:
        return part.fields[field]
    except KeyError:
        raise UsageError(f"rank {part.rank} has not published {spec.name}.{field}") from None


class MeshPieces:
    """`owners` are the ranks of the parts, and `memo` is for work that queries of this step share."""

    def __init__(self, spec: ObjectSpec, parts: list[MeshPart], step: int, time: float, previous: Any) -> None:
        self.parts = parts = [part for part in parts if len(part.layout.level)]
        self._lay_out(spec, [part.layout for part in parts], [part.rank for part in parts], step, time, previous)

    def _lay_out(
        self, spec: ObjectSpec, layouts: list[Layout], owners: list[int], step: int, time: float, previous: Any
    ) -> None:
        self.spec, self.step, self.time, self._layouts, self.owners = spec, step, time, layouts, owners
        self.memo: dict[Any, Any] = {}
        self._addresses: dict[str, np.ndarray] = {}
        table: Table | None = vars(previous).get("table") if isinstance(previous, MeshPieces) else None
        if table and (table.layouts, table.owners) == (layouts, owners) and table.spec.key == spec.key:
            self.table, self.grid, self.count = table, table.grid, table.starts[-1]
        else:
            self.grid, self.count = grid_of(spec), sum([len(layout.level) for layout in layouts])

    @cached_property
    def table(self) -> Table:
        return Table(self.spec, self._layouts, self.owners)

    @property
    def ranks(self) -> np.ndarray:
        return self.table.ranks

    def cover(self) -> int:
        return self.table.cover if self.count else 0

    def stacks(self, region: Region | None = None) -> Iterator[Stack]:
        """The patches that have a cell in the region, in stacks of one rank, level and shape."""
        for part in self.parts:
            yield from (stack for stack in stacks(self.spec, part, region) if region is None or stack.mask.any())

    def addresses(self, field: str) -> np.ndarray:
        """A stored field, as kernels take it."""
        where = self._addresses.get(field)
        if where is None:
            where = self._addresses[field] = self._find_addresses(field)
        return where

    def versions(self, field: str) -> Any:
        """What stays equal from step to step while a static field does. None if that can't be told."""
        declared = self.spec.fields[field]
        if declared.derive is None:
            return self._stored_version(field) if declared.static else None
        found = list(map(self.versions, declared.inputs))
        return None if None in found else found

    def bounds(self, field: str, side: int) -> np.ndarray:
        """The solver's low (0) or high (1) bounds: how many each part gave, and then all of them, by part and row."""
        given = [part.bounds.get(field, (None, None))[side] for part in self.parts]
        counts = [0 if by_row is None else by_row.size for by_row in given]
        return np.concatenate([counts, *[it for it in given if it is not None]], axis=None, dtype=np.float64)

    def _find_addresses(self, field: str) -> np.ndarray:
        storages = [_stored(self.spec, part, field) for part in self.parts]
        storages = [storage if isinstance(storage, (np.ndarray, Packed)) else list(storage) for storage in storages]
        self.memo[field] = storages  # keeps them alive
        return self.table.addresses(field, storages)

    def _stored_version(self, field: str) -> Any:
        return None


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
        return sum([len(it.ghost) - int(np.count_nonzero(it.ghost)) for it in self._tables])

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
        """Like `count`, this is wanted after every change, queries or not, so it does without the index."""
        owned = [table.positions[~table.ghost] for table in self._tables]
        return cover.of_positions(self.spec, np.concatenate(owned)) if owned else 0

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
