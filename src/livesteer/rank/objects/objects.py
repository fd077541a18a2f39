"""The objects that a simulation declares: meshes and point sets, and the classes that they build on."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import reduce
from time import monotonic, thread_time
from typing import Any

import numpy as np

from livesteer._native import cut, extent, patches_fit
from livesteer.model.errors import UsageError
from livesteer.model.expressions import resolve
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout, MeshPart, PointsPart, Rows
from livesteer.model.pieces import MeshPieces
from livesteer.model.region import brief
from livesteer.model.remote import Remote
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import extras, stagger_of
from livesteer.rank.objects.audit import Audit
from livesteer.rank.objects.declare import check_layout
from livesteer.rank.objects.fielded import Fielded
from livesteer.rank.objects.steerable import Frames, Steerable

__all__ = ["Fielded", "Frames", "Mesh", "Points", "Steerable"]

_FLOAT64, _INT64 = np.dtype(np.float64), np.dtype(np.int64)
_UNDOUBTED = np.zeros(1, bool)
_BOTH_SIDES = ". A staggered field has the values on both sides of each patch, so one more than it has cells"
Bounds = np.ndarray | Callable[[], np.ndarray] | None


def _copy(given: Any, dtype: np.dtype, *shape: int) -> np.ndarray:
    """A flat copy, or one as (count, dim). Raises ValueError for (dim, count), which reshaping would scramble."""
    array = given.copy() if type(given) is np.ndarray and given.dtype is dtype else np.array(given, dtype, order="C")
    if not shape:
        return array if array.ndim == 1 else array.reshape(-1)
    if array.shape == shape:
        return array
    if shape[0] and array.ndim > 1 and array.shape[-1] != shape[1]:
        raise ValueError(f"the shape is {array.shape}, not {shape}")
    return array.reshape(shape)


def _as_ids(given: Any) -> np.ndarray:
    """A flat copy as int64. It is made from `given` itself, since NumPy may read a list of mixed integers as floats."""
    read = np.asarray(given)
    if read.dtype.kind == "i":
        return read.astype(np.int64).reshape(-1)
    with np.errstate(invalid="ignore"):
        ids: np.ndarray = np.array(given, np.int64)
    if (ids != read).any():
        raise ValueError(f"{read[ids != read][0]} is not")
    return ids.reshape(-1)


def _has_moved(before: Rows, after: Rows) -> bool:
    """Whether any id that this rank owns in both is at another position. A ghost may be a shifted image."""
    if np.array_equal(before.ids, after.ids) and np.array_equal(before.ghost, after.ghost):
        old = new = np.flatnonzero(~after.ghost)
    else:
        old, new = np.flatnonzero(~before.ghost), np.flatnonzero(~after.ghost)
        _, among_old, among_new = np.intersect1d(before.ids[old], after.ids[new], return_indices=True)
        old, new = old[among_old], new[among_new]
    return not np.array_equal(before.positions[old], after.positions[new], equal_nan=True)


class Mesh(Fielded):
    """A mesh of boxes, as `Steering.mesh` declares it. It holds this rank's layout and fields."""

    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        super().__init__(spec, rank, publisher)
        # By field, how many more values than cells its patches have along each axis, x first.
        self.margins = {
            it: tuple((np.multiply(2, spec.ghosts_of(it)) + extras(stagger_of(spec, it), spec.dim)).tolist())
            for it in self.stored
        }
        self._grid, self._staggers = grid_of(spec), {it: stagger_of(spec, it) for it in self.stored}
        self._vetted = False
        self._audits: dict[tuple[str, int], Audit] = {}  # by field and side
        # Bounds are ignored for fields with masks, which queries always scan, and once they have proved untrue.
        self._unbounded = {it for it in spec.fields if resolve(spec, it).masks}
        self.set_layout([], [], [])

    def set_layout(self, level: Any, lo: Any, hi: Any, row: Any = None) -> None:
        """Say which patches this rank owns now: x first, in cells of each patch's level, `hi` exclusive.

        `row` says where each patch lies in the fields' arrays; by default they are in the same order.
        For one patch, the arguments need no lists around them: `set_layout(0, (x0, y0), (x1, y1))`.
        """
        started = thread_time()
        given = lo, hi
        level = _copy(level, _INT64)
        count, dim = len(level), self._lone_ndim
        try:
            lo, hi = _copy(lo, _INT64, count, dim), _copy(hi, _INT64, count, dim)
            row = np.arange(count) if row is None else _copy(row, _INT64)
            if len(row) != count:
                raise ValueError(f"there are {len(row)} rows for {count} patches")
        except ValueError as error:
            raise UsageError(f"{self.spec.name} needs a level, a row and two {dim}-D corners a patch") from error
        if dim == 1:
            lo, hi = np.hstack([lo, np.zeros_like(lo)]), np.hstack([hi, np.ones_like(hi)])
        layout = Layout(level, lo, hi, row)
        if count and not self._vetted:  # agents check every layout; this tells the modeller at once about the first
            check_layout(self.spec, layout, given)
            self._vetted = True
        self.layout = layout
        self._extents: dict[tuple[int, ...], tuple[int, tuple[int, ...] | None]] = {}  # by margin
        self._packings: dict[int, tuple[bytes, int]] = {}  # by stagger
        self._set_table(layout, count > 0)
        self._publisher.binding_s += thread_time() - started

    def set_bounds(self, field: str, high: Bounds = None, low: Bounds = None) -> None:
        """Hand over bounds of a field, by row, that the solver has anyway. They hold for the next publish only.

        A function that returns them is called only if they are needed.
        """
        if field not in self.spec.fields:
            raise UsageError(f"{self.spec.name} has no field {field!r}; it has {', '.join(self.spec.fields)}")
        if field not in self._unbounded:
            if not self.bounds:
                self._bindings.bounded.append(self.bounds)
            self.bounds[field] = low, high

    def audited_bounds(self, field: str, side: int, pieces: MeshPieces | None = None) -> np.ndarray | None:
        """The low or the high ones, unless they are untrue, or checking them would fetch cells from a device."""
        if (given := self.bounds.get(field, (None, None))[side]) is None or field in self._unbounded or self.has_remote:
            return None
        bounds = self._checked_bounds(field, given)
        if not (audit := self._audits.get((field, side))):
            audit = self._audits[field, side] = Audit(self.spec, field, side)
        if (now := monotonic()) < audit.due_at or self.is_empty:
            return bounds
        try:
            fault = audit.find_fault(now, pieces or self.part(), bounds, self._publisher.sharers)
        except Exception:  # The field can't be read or derived, which is what queries will be told.
            return bounds
        if fault:
            self._unbounded.add(field)
            problem = self.misfit(field, f"{fault}, so replies may have been wrong; its bounds are no longer used")
            self._publisher.report(f"{self.key} bounds {field}", str(problem))
        return None if fault else bounds

    def lacks(self, field: Any, box: Sequence[float]) -> bool:
        """Whether it is a stored field, and this rank has none of its values in the box."""
        grid, layout, stagger = self._grid, self.layout, self._staggers.get(field)
        return stagger is not None and not cut(grid.native, layout.level, layout.lo, layout.hi, grid.box(box), stagger)

    def part(self) -> MeshPart:
        return super().part()  # type: ignore[return-value]

    def columns(self) -> list[np.ndarray]:
        return [self.layout.level, self.layout.lo, self.layout.hi, self.layout.row]

    def packing(self, field: str) -> tuple[bytes, int]:
        """With a field's patches end to end and no ghosts: where each starts, as int64, and the values of all."""
        if (stagger := stagger_of(self.spec, field)) not in self._packings:
            sizes = reduce(np.multiply, (self.layout.hi - self.layout.lo + extras(stagger, self.spec.dim)).T)
            self._packings[stagger] = (sizes.cumsum() - sizes).tobytes(), int(sizes.sum())
        return self._packings[stagger]

    def owned_rows(self) -> np.ndarray:
        return self.layout.row

    def _sides(self, field: str) -> tuple[np.ndarray | None, ...]:
        return tuple([self.audited_bounds(field, side) for side in (0, 1)])

    def _checked_bounds(self, field: str, bounds: Any) -> np.ndarray:
        if callable(bounds):
            try:
                bounds = self._bindings.call(bounds)
            except Exception as error:
                raise self.misfit(field, f"has bounds from a function that failed: {error!r}") from error
        if type(bounds) is np.ndarray and bounds.dtype is _FLOAT64 and bounds.ndim == 1:
            return bounds
        if type(bounds) is np.ndarray and bounds.dtype.kind in "fiub" and bounds.shape[:1] in ((), (bounds.size,)):
            return bounds.astype(np.float64).reshape(-1)
        raise UsageError(
            f"rank {self._rank} must give set_bounds a NumPy array with one number for each row of "
            f"{self.spec.name}[{field!r}], not {brief(bounds)}"
        )

    def _part(self, arrays: Any, bounds: Any) -> MeshPart:
        return MeshPart(self._rank, self.layout, arrays, bounds)

    def _as_declared(self, field: str, values: Any, used_rows: Callable[[], np.ndarray] | None) -> Any:
        """A 1-D mesh's arrays gain the axis of its one row."""
        values = super()._as_declared(field, values, used_rows)
        if not self.spec.is_row or isinstance(values, Remote):
            return values
        if isinstance(values, list):
            return [it if it is None or it.ndim != 1 else it[None] for it in values]
        return values[:, None] if values.ndim == 2 else values

    def _is_plain_stack(self, field: str, shape: tuple[int, ...]) -> bool:
        rows, patch_shape = self._extent(field)
        if fits := rows > 0 and shape[1:] == patch_shape and shape[0] >= rows:
            self._fitting[field].add(shape)
        return fits

    def _is_plain_list(self, field: str, patches: list[Any]) -> bool:
        layout, margin = self.layout, self.margins[field]
        return patches_fit(patches, np.ndarray, self.dtypes[field], layout.lo, layout.hi, layout.row, margin)

    def _extent(self, field: str) -> tuple[int, tuple[int, ...] | None]:
        """How many rows its arrays need, and the shape of each, unless they differ."""
        layout, margin = self.layout, self.margins[field]
        if margin not in self._extents:
            self._extents[margin] = extent(layout.lo, layout.hi, layout.row, margin)
        return self._extents[margin]

    def _check_fit(self, field: str, array: Any) -> None:
        layout, ghosts = self.layout, self.margins[field]
        if not len(layout.row):
            return
        rows, shape = self._extent(field)
        more = "" if self.stored[field].association == "element" else _BOTH_SIDES
        if (has := len(array) if getattr(array, "ndim", 1) else 0) < rows:
            raise self.misfit(field, f"has {has} rows, and the layout needs {rows}")
        if not isinstance(array, np.ndarray):
            shapes = (layout.hi - layout.lo + ghosts)[:, ::-1].tolist()
            if [list(np.shape(array[row])) for row in layout.row.tolist()] != shapes:
                raise self.misfit(field, "has a patch whose shape is not its box plus ghosts, with x last" + more)
        elif array.shape[1:] != shape:
            wanted = f"{shape}, with ghosts and with x last" if shape else "a list, since its patches differ in size"
            raise self.misfit(field, f"has patches of shape {array.shape[1:]}, and the layout needs {wanted}{more}")


class Points(Fielded):
    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        super().__init__(spec, rank, publisher)
        self.ids_last = False  # True if the solver has declared that its ids stay with points that move.
        self.rows = Rows(np.empty(0, np.int64), np.empty((0, spec.dim)), np.empty(0, bool))
        self.set_rows([] if spec.ids else None, [])

    def set_rows(self, ids: Any = None, positions: Any = (), ghost: Any = None) -> None:
        """Say which points this rank holds now. `ghost` marks copies of points that other ranks own.

        An id must name the same point for the whole run. Points that move look just like points that are renumbered,
        so once one has moved, requests by id are refused unless the set was declared with `ids=True`. A set that was
        declared with `ids=False` takes none.
        """
        started = thread_time()
        if (ids is None) == self.spec.ids:
            raise UsageError(
                f"{self.spec.name} needs an id for each point; if it has none that last, declare it with ids=False"
                if ids is None
                else f"{self.spec.name} was declared with ids=False, so give set_rows only positions"
            )
        if ids is None:  # replies still tell one step's points apart, by numbers that can't be taken for the solver's
            ids = np.arange(np.size(positions) // self.spec.dim) - ((self._rank + 1) << 32)
        try:
            ids = _copy(ids, _INT64) if type(ids) is np.ndarray and ids.dtype is _INT64 else _as_ids(ids)
        except (ValueError, OverflowError) as error:
            raise UsageError(f"the ids of {self.spec.name} must be whole numbers below 2^63: {error}") from error
        try:
            positions = _copy(positions, _FLOAT64, len(ids), self.spec.dim)
            ghost = np.zeros(len(ids), bool) if ghost is None else np.array(ghost, bool).reshape(len(ids))
        except ValueError as error:
            raise UsageError(
                f"{self.spec.name} needs an id, a position and a ghost flag for each point: {error}"
            ) from error
        rows = Rows(ids, positions, ghost, _UNDOUBTED)
        if self.spec.ids and not self.ids_last and (self.rows.doubted[0] or _has_moved(self.rows, rows)):
            rows = Rows(ids, positions, ghost, np.ones(1, bool))
        self.rows = rows
        self._set_table(rows, len(ids) > 0)
        self._publisher.binding_s += thread_time() - started

    def check_ids(self) -> None:
        """Raise BadRequest if requests by id must be refused."""
        self.rows.check_ids(self.spec.name)

    def part(self) -> PointsPart:
        return super().part()  # type: ignore[return-value]

    def columns(self) -> list[np.ndarray]:
        return [self.rows.ids, self.rows.positions, self.rows.ghost, self.rows.doubted]

    def row_keys(self) -> list[np.ndarray]:
        return [self.rows.ids] if self.spec.ids else [self.rows.positions]

    def owned_rows(self) -> np.ndarray:
        return (~self.rows.ghost).nonzero()[0]

    def _part(self, arrays: Any, bounds: Any) -> PointsPart:
        return PointsPart(self._rank, self.rows, arrays)

    def _check_fit(self, field: str, array: Any) -> None:
        if not isinstance(array, np.ndarray) or array.shape[:1] != self.rows.ids.shape:
            raise self.misfit(field, f"must be an array with a row for each of the {len(self.rows.ids)} points")
        if (count := self.stored[field].components) and array.shape[1:] != (count,):
            raise self.misfit(field, f"has the shape {array.shape}, and is declared with {count} components")
