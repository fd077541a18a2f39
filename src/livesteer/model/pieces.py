"""Pieces: what all the ranks of one node hold of one object at one step. Views are functions of these.

Making them costs next to nothing. Tables are built on first use, and pass to the next step's pieces while the
layouts stay the same.
"""

from __future__ import annotations

import operator
from collections.abc import Iterator, Mapping, Sequence
from copy import copy
from functools import cached_property, partial, reduce
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model import cover
from livesteer.model.errors import UsageError
from livesteer.model.expressions import Source, declared_columns, resolve
from livesteer.model.grid import Grid, grid_of
from livesteer.model.kinds import code_at
from livesteer.model.parts import Layout, MeshPart, ParametersPart, Part, PointsPart, Rows, Storage
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import Stack, derive_buffers, interior, read_field, recipes, stacks

__all__ = ["MeshPieces", "ParametersPieces", "Pieces", "PointsPieces", "interior", "make_pieces"]


def _same(these: Sequence[Any], those: Sequence[Any]) -> bool:
    return len(these) == len(those) and all(map(operator.is_, these, those))


def _stored(spec: ObjectSpec, part: MeshPart | PointsPart, field: str) -> Any:
    try:
        return part.fields[field]
    except KeyError:
        raise UsageError(f"rank {part.rank} has not published {spec.name}.{field}") from None


class MeshPieces:
    """`owners` are the ranks of the parts. Kernels use `table`, `derived`, `memo`, `storages` and `bounds`."""

    finer = b""  # for a simulation's own view of nested levels: the outline of the patches that cover others
    globe: Sequence[float] | None = None  # for such a view too: the ellipsoid, if x and y are angles
    summarise: Any = None  # for native/remote.c, in a rank that has fields on a device

    def __init__(self, spec: ObjectSpec, parts: list[MeshPart], step: int, time: float, previous: Any) -> None:
        self.parts = parts = [part for part in parts if len(part.layout.level)]
        self._lay_out(spec, [part.layout for part in parts], [part.rank for part in parts], step, time, previous)

    def _lay_out(
        self, spec: ObjectSpec, layouts: list[Layout], owners: list[int], step: int, time: float, previous: Any
    ) -> None:
        self.spec, self.step, self.time, self.layouts, self.owners = spec, step, time, layouts, owners
        self.memo: dict[Any, Any] = {}  # for work that the questions of this step share
        self._table: object = None
        self.grid: Grid
        self.derived: dict[str, Any]
        if isinstance(previous, MeshPieces) and previous.spec is spec:
            self.grid, self.derived = previous.grid, previous.derived
            if previous.layouts == layouts and previous.owners == owners:
                self._table = previous._table
        else:
            self.grid = grid_of(spec)
            self.derived = recipes(spec, lambda field: partial(derive_buffers, field))

    @property
    def count(self) -> int:
        return sum([len(layout.level) for layout in self.layouts])

    @property
    def table(self) -> object:
        """A private, checked copy of the layouts."""
        if self._table is None:
            self._table = self._make_table(self.count)
        return self._table

    def _make_table(self, count: int) -> object:
        return _native.table(self.spec.name, self.grid.native, count, self.layouts, self.owners)

    def cover(self) -> int:
        return int.from_bytes(_native.cover(self.table), "little")

    def stacks(self, region: Region | None = None) -> Iterator[Stack]:
        """The patches that have a cell in the region, in stacks of one rank, level and shape."""
        for part in self.parts:
            for stack in stacks(self.spec, part, region, self.finer):
                stack.globe = self.globe
                if region is None or stack.mask.any():
                    yield stack

    def check(self, field: str) -> None:
        """Raises UsageError unless a stored field's arrays fit the layouts."""
        _native.check(self, field)

    def storages(self, field: str) -> list[Storage] | Mapping[int, Storage]:
        """Each part's arrays of a stored field."""
        return [_stored(self.spec, part, field) for part in self.parts]

    def bounds(self, field: str, side: int) -> list[np.ndarray | None] | Mapping[int, memoryview | None]:
        """Each part's low (0) or high (1) bounds, by row, if the solver gave any."""
        return [part.bounds.get(field, (None, None))[side] for part in self.parts]


class _Index:
    """Some rows of each table, by id."""

    def __init__(self, spec: ObjectSpec, tables: list[Rows], chosen: list[np.ndarray]) -> None:
        self.spec, self.tables = spec, tables
        pairs = list(zip(tables, chosen, strict=True))
        ids = np.concatenate([np.empty(0, np.int64), *(table.ids[rows] for table, rows in pairs)])
        positions = np.concatenate([np.empty((0, spec.dim)), *(table.positions[rows] for table, rows in pairs)])
        order = np.argsort(ids)
        self.ids, self.positions = ids[order], positions[order]
        self.part = np.repeat(np.arange(len(tables)), [len(rows) for rows in chosen])[order]
        self.row = np.concatenate([np.empty(0, np.int64), *chosen])[order]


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
        return _Index(self.spec, self._tables, [np.flatnonzero(~table.ghost) for table in self._tables])

    def only(self, chosen: list[np.ndarray]) -> PointsPieces:
        """Some rows of each part. Sorting millions of points takes long, and the built-in views need only a few."""
        pieces = copy(self)
        pieces._index = _Index(self.spec, self._tables, chosen)
        return pieces

    def column(self, part: PointsPart, field: Source) -> np.ndarray:
        """A field of one part, in its own order and with its ghosts. A stored one is not copied.

        The function of a derived one gets copies, since it may work in its arguments.
        """
        if not resolve(self.spec, field).calls:
            return read_field(self.spec, field, partial(_stored, self.spec, part))
        return read_field(self.spec, field, lambda name: np.array(_stored(self.spec, part, name), np.float64))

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
        return reduce(operator.or_, [cover.of_points(self.spec, table) for table in self._tables], 0)

    def select(self, region: Region | None = None, ids: Any = None) -> np.ndarray:
        """The numbers of the rows that are in the region and have one of the ids."""
        for table in () if ids is None else self._tables:
            table.check_ids(self.spec.name)
        rows = np.arange(self.count) if ids is None else np.flatnonzero(np.isin(self.ids, ids))
        return rows if region is None else rows[region.contains(*self.positions[rows].T)]

    def take(self, field: Source, rows: np.ndarray) -> np.ndarray:
        """A copy of some rows of a field: (n,) or (n, k)."""
        return read_field(self.spec, field, lambda name: self._take(name, rows))

    def __getitem__(self, field: Source) -> np.ndarray:
        return self.take(field, np.arange(self.count))

    def _take(self, field: str, rows: np.ndarray) -> np.ndarray:
        owners, places = self._index.part[rows], self._index.row[rows]
        values = None
        for number in np.flatnonzero(np.bincount(owners)).tolist():
            column, here = _stored(self.spec, self.parts[number], field), owners == number
            if values is None:
                values = np.empty((len(rows), *column.shape[1:]), column.dtype)
            values[here] = column[places[here]]
        if values is not None:
            return values
        columns = (
            _stored(self.spec, self.parts[0], field).shape[1:] if self.parts else declared_columns(self.spec, field)
        )
        return np.empty((0, *columns), self.spec.fields[field].dtype)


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


def make_pieces(spec: ObjectSpec, parts: Sequence[Part], step: int, time: float, previous: Any = None) -> Pieces:
    """`previous` is the same object's pieces at another step. No reference to it is kept."""
    return code_at(spec.traits.pieces)(spec, parts, step, time, previous)
