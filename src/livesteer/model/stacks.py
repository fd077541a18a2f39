"""A rank's patches as NumPy stacks: what gathers and a simulation's own views read."""

from __future__ import annotations

import math
import operator
import threading
from collections.abc import Callable, Iterator, Sequence
from contextvars import copy_context
from functools import cache, cached_property
from itertools import pairwise
from pkgutil import resolve_name
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.expressions import Source, resolve
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout, MeshPart, Packed, Storage
from livesteer.model.programs import Program
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.staggering import check_alike, extras, stagger_of
from livesteer.model.topology import equal_area
from livesteer.model.view import TooSlow

STACK_CELLS_MAX = 1 << 17  # unless one patch has more

_LOOP_WAIT_S = 0.01
_FLOAT64 = np.dtype(np.float64)

_DERIVING = threading.RLock()
_resolve = cache(resolve_name)
with np.errstate(all="ignore"):
    _QUIET = copy_context()
_CONTEXT_IS_QUIET = np.lib.NumpyVersion(np.__version__) >= "2.0.0"


def quietly(function: Callable[..., Any], *inputs: Any) -> Any:
    """Call it with NumPy's errors ignored. With cold caches, `errstate` costs as much as a small function does."""
    if _CONTEXT_IS_QUIET:
        return _QUIET.copy().run(function, *inputs)
    with np.errstate(all="ignore"):
        return function(*inputs)


def derive(field: Field, inputs: Sequence[np.ndarray]) -> np.ndarray:
    """A derived field's values. Dry cells give 0/0, which views report and NumPy need not."""
    return _derived(field, [np.asarray(it, np.float64) for it in inputs])


def derive_buffers(field: Field, *inputs: bytearray) -> np.ndarray:
    """The same from buffers of float64, as kernels give them."""
    return _derived(field, list(map(np.frombuffer, inputs)))


def deriving_alone(field: Field) -> Callable[..., np.ndarray]:
    """`derive_buffers` for a rank's kernels. No other thread calls the function, so they can read its own result."""
    run = _QUIET.copy().run if _CONTEXT_IS_QUIET else quietly

    def derive_alone(*inputs: bytearray) -> np.ndarray:
        values = run(_resolve(field.derive), *map(np.frombuffer, inputs))
        shape = (len(inputs[0]) // 8,)
        if type(values) is np.ndarray and values.dtype is _FLOAT64 and values.shape == shape and values.flags.carray:
            return values
        return _checked_copy(field, values, shape)

    return derive_alone


def _derived(field: Field, inputs: list[np.ndarray]) -> np.ndarray:
    """The simulation's functions may keep work arrays, and even return them. So one runs at a time, and is copied."""
    shape = inputs[0].shape
    if not _DERIVING.acquire(timeout=_LOOP_WAIT_S):
        if threading.current_thread() is threading.main_thread():  # an agent's event loop; a rank has no rivals
            raise TooSlow
        _DERIVING.acquire()
    try:
        return _checked_copy(field, quietly(_resolve(field.derive), *inputs), shape)
    finally:
        _DERIVING.release()


def _checked_copy(field: Field, values: Any, shape: tuple[int, ...]) -> np.ndarray:
    if type(values) is not np.ndarray and np.ma.isMaskedArray(values):
        values = np.ma.filled(values.astype(np.float64), np.nan)
    copy = np.array(values, np.float64, order="C")
    if copy.shape != shape:
        raise UsageError(f"{field.derive} must be elementwise, but made shape {copy.shape} from {shape}")
    return copy


def recipes(spec: ObjectSpec, caller: Callable[[Field], Callable[..., np.ndarray]]) -> dict[str, Any]:
    """How kernels get each field: its stagger and ghosts, its program, or its function and that's inputs."""

    def recipe(name: str, field: Field) -> Any:
        if not field.derive:
            return stagger_of(spec, name), spec.ghosts_of(name)
        return (caller(field), field.inputs) if field.inputs else resolve(spec, name).program

    return {name: recipe(name, field) for name, field in spec.fields.items()}


def read_field(spec: ObjectSpec, source: Source, read: Callable[[str], np.ndarray]) -> np.ndarray:
    """The values of a field or an expression, given a way to read stored fields."""

    def read_input(name: Any) -> np.ndarray:
        field = spec.fields[name]
        return derive(field, list(map(read, field.inputs))) if field.derive else read(name)

    formula = resolve(spec, source)
    if formula.halved:
        check_alike(spec, formula.stored)
    if not formula.program:
        return read_input(source)
    program = Program.unpack(formula.program)
    inputs = list(map(read_input, program.inputs))
    return program.evaluate(inputs if spec.traits.boxes else _alike(program, inputs))


def _alike(program: Program, inputs: list[np.ndarray]) -> Sequence[np.ndarray]:
    """Points may hold vectors. Those are combined by component, and a scalar with each component."""
    if not any(0 in operation[1:] for operation in program.operations):  # It has only numbers.
        return [np.empty(len(inputs[0]))] if inputs[0].ndim == 2 else inputs
    if all(it.shape == inputs[0].shape for it in inputs):
        return inputs
    columns = [it if it.ndim > 1 else it[:, None] for it in inputs]
    if len({it.shape[1] for it in columns} - {1}) > 1:
        raise BadRequest(f"{', '.join(program.inputs)} have different numbers of components, so they can't be combined")
    return np.broadcast_arrays(*columns)


def interior(spec: ObjectSpec, layout: Layout, storage: Storage, patch: int, field: str) -> np.ndarray:
    """One patch's values of a field without ghosts, as ([z,] y, x). Nothing is copied."""
    shape = _of_values((layout.hi[patch] - layout.lo[patch]).tolist()[::-1], stagger_of(spec, field))
    if isinstance(storage, Packed):
        start = storage.starts[patch]
        return storage.flat[start : start + math.prod(shape)].reshape(shape)
    return storage[layout.row[patch]][_inside(spec, field, shape)]


def _inside(spec: ObjectSpec, field: str, shape: Sequence[int]) -> tuple[slice, ...]:
    return tuple([slice(it, it + size) for it, size in zip(spec.ghosts_of(field)[::-1], shape, strict=True)])


def _of_values(shape: Sequence[int], stagger: int) -> Sequence[int]:
    return list(map(operator.add, shape, extras(stagger, len(shape))[::-1])) if stagger else shape


class Stack:
    """Some patches of one rank, level and shape. `stack[field]` is their interiors, as (patches, [z,] y, x).

    A staggered field has one more value than `shape` says along each staggered axis. All else here is about cells.
    """

    globe: Sequence[float] | None = None  # the ellipsoid, if x and y are angles

    def __init__(
        self, spec: ObjectSpec, part: MeshPart, patches: np.ndarray, region: Region | None, finer: bytes = b""
    ) -> None:
        """`finer` is the outline of the patches that cover others, on any node."""
        layout = part.layout
        self.rank = part.rank
        self.level = int(layout.level[patches[0]])
        self.lo = layout.lo[patches]  # x first, in cells of this level
        self.rows = layout.row[patches]
        self.shape = (len(patches), *(layout.hi[patches[0]] - self.lo[0]).tolist()[::-1])
        self._spec, self._part, self._patches, self._region, self._finer = spec, part, patches, region, finer

    @cached_property
    def centres(self) -> tuple[np.ndarray, ...]:
        """The cells' x, y and perhaps z, each of which broadcasts to `shape`."""
        grid = grid_of(self._spec)
        return tuple([grid.centres(self.level, axis, self._cells(axis)) for axis in range(grid.dim)])

    @cached_property
    def spacing(self) -> tuple[Any, ...]:
        """A cell's size, x first. Along a stretched axis it is an array that broadcasts to `shape`."""
        grid = grid_of(self._spec)
        sizes = list(grid.by_level[self.level][1])
        for axis, marks in grid.marks.items():
            sizes[axis] = np.diff(marks[self.level][::2])[self._cells(axis)]
        return tuple(sizes)

    @property
    def cell_area(self) -> Any:
        """The product of the spacings, less any part of a cell that finer patches cover."""
        if self.globe:
            raise UsageError("on a mesh in degrees, `cell_area` is no area; sum `values * stack.true_area`, in m2")
        return math.prod(self.spacing) * self._selected[1]

    @property
    def true_area(self) -> Any:
        """As in built-in sums: a volume in 3-D, and in m² on a mesh in degrees. It broadcasts to `shape`."""
        if not self.globe:
            return self.cell_area
        (width, height, *depth), y = self.spacing, self.centres[1]
        edges = np.stack([y - height / 2, y + height / 2])
        east, north = equal_area(np.column_stack([np.ones(edges.size), edges.ravel()]), *self.globe).T
        return math.prod([width * east[0], np.diff(north.reshape(edges.shape), axis=0)[0], *depth, self._selected[1]])

    def _cells(self, axis: int) -> np.ndarray:
        shape = [self.shape[0]] + [1] * self._spec.dim
        shape[-1 - axis] = size = self.shape[-1 - axis]
        return (self.lo[:, axis, None] + np.arange(size)).reshape(shape)

    @cached_property
    def mask(self) -> np.ndarray:
        """True for the cells that the region selects, unless finer patches cover the whole cell."""
        return self._selected[0]

    @cached_property
    def _selected(self) -> tuple[np.ndarray, Any]:
        """The mask, and the share of each selected cell that is open. That is the number 1 unless patches cut any."""
        region = self._region
        mask = np.ones(self.shape, bool) if region is None or self._held_by(region) else region.contains(*self.centres)
        if not self._finer:
            return mask, 1
        mask, grid = np.ascontiguousarray(mask), grid_of(self._spec).native
        if not (cut := _native.uncover(grid, self.level, self.lo, bytearray(self._finer), mask, *self.globe or ())):
            return mask, 1
        shares, (places, values) = np.ones(self.shape), np.frombuffer(cut).reshape(-1, 2).T
        shares.flat[places.astype(np.int64)] = values
        return mask, shares

    def _held_by(self, region: Region) -> bool:
        """Whether the region is a box that holds every centre."""
        grid, sizes = grid_of(self._spec), self.shape[:0:-1]
        box = grid.box(region.bounds)
        return region.is_box and all(
            box[axis] <= grid.centres(self.level, axis, min(lows))
            and grid.centres(self.level, axis, max(lows) + sizes[axis] - 1) < box[axis + 3]
            for axis, lows in enumerate(self.lo.T.tolist())
        )

    def __getitem__(self, field: Source) -> np.ndarray:
        return read_field(self._spec, field, self._read)

    def _read(self, field: str) -> np.ndarray:
        spec, storage = self._spec, self._part.fields[field]
        if isinstance(storage, np.ndarray):
            return storage[(self.rows, *_inside(spec, field, _of_values(self.shape[1:], stagger_of(spec, field))))]
        return np.stack([interior(spec, self._part.layout, storage, patch, field) for patch in self._patches])


def stacks(spec: ObjectSpec, part: MeshPart, region: Region | None = None, finer: bytes = b"") -> Iterator[Stack]:
    """The patches near a region. Some may have no cell in it, as their masks say."""
    layout = part.layout
    near = np.arange(len(layout.level)) if region is None else _near(spec, layout, region)
    if not len(near):
        return
    kinds = np.column_stack([layout.hi[near] - layout.lo[near], layout.level[near]])
    order = np.lexsort(kinds.T)
    near, kinds = near[order], kinds[order]
    edges = [0, *((kinds[1:] != kinds[:-1]).any(1).nonzero()[0] + 1).tolist(), len(near)]
    for first, end in pairwise(edges):
        most = max(1, STACK_CELLS_MAX // math.prod(kinds[first, :-1].tolist()))
        for start in range(first, end, most):
            yield Stack(spec, part, near[start : min(start + most, end)], region, finer)


def _near(spec: ObjectSpec, layout: Layout, region: Region) -> np.ndarray:
    grid = grid_of(spec)
    reach = grid.reach(grid.box(region.bounds))
    if reach is None:
        return np.empty(0, np.int64)
    scale = grid.scales.take(layout.level, 0)
    near = layout.lo[:, 0] * scale[:, 0] < reach[3]
    near &= layout.hi[:, 0] * scale[:, 0] > reach[0]
    for axis in range(1, grid.dim):
        if not np.count_nonzero(near):
            break
        near &= layout.lo[:, axis] * scale[:, axis] < reach[axis + 3]
        near &= layout.hi[:, axis] * scale[:, axis] > reach[axis]
    return near.nonzero()[0]
