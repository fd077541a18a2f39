"""A node's patches as one table, and their fields as addresses, so that one kernel call serves all its ranks.

Kernels trust both. So the table is a private copy, and every address is checked here against its array's shape.
The values behind an address may change at any time, and no kernel takes an index from them.
"""

from __future__ import annotations

from collections.abc import Sequence
from functools import cache, cached_property
from importlib import import_module
from typing import Any

import numpy as np

from livesteer.model.errors import UsageError
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout, Packed, Storage
from livesteer.model.spec import ObjectSpec

# Rows of `Table.patches`, which has a column for each patch. LO, HI and SIZE are three rows each: x, y and z.
# LO and HI are in finest cells, and SIZE in the patch's own, each of which is SCALE finest cells wide.
LO, HI, SIZE, SCALE, LEVEL, PART, ROW = 0, 3, 6, 9, 10, 11, 12
GROUP = 16  # patches under one bounding box; ranks tend to hold neighbours side by side
AREA = 6  # `Table.groups` has the rows LO and HI, and this for the sum of its patches' areas in finest cells

# `Table.facts` has a row for each part: its patches' three sizes (0 where they differ), the rows that its storage
# needs, and the cells of its largest patch.
ROWS_NEEDED, CELLS_MAX = 3, 4

# Columns of an address table, which has a row for each part if all are stacked, and otherwise for each patch.
# A patch's first interior cell is at BASE + ROW * ROW_STRIDE. STRIDE is three columns, in bytes.
BASE, ROW_STRIDE, STRIDE, KIND = 0, 1, 2, 5
KINDS = {np.dtype(code): kind for kind, code in enumerate(["f8", "f4", "i8", "i4", "i2", "i1", "u8", "u4", "u2", "u1"])}
KINDS[np.dtype(bool)] = KINDS[np.dtype("u1")]
_NO_ORDER = np.empty(0, np.int64)

BAD_NUMBER, EMPTY, OUTSIDE = 1, 2, 3
_FAULTS = {
    BAD_NUMBER: "has a negative row, or a level outside those declared",
    EMPTY: "is empty: hi must be above lo",
    OUTSIDE: "reaches outside the domain",
}


@cache
def load_builder() -> Any:
    return import_module("livesteer.model.table_kernel").build


class Table:
    """Built from layouts that each hold at least one patch."""

    def __init__(self, spec: ObjectSpec, layouts: list[Layout], owners: list[int]) -> None:
        self.spec, self.layouts, self.owners, self.grid = spec, layouts, owners, grid_of(spec)
        dim, self.starts = self.grid.dim, [0]
        for layout in layouts:
            count = len(layout.level)
            shapes = layout.level.shape, layout.row.shape, layout.lo.shape, layout.hi.shape
            if shapes != ((count,), (count,), (count, dim), (count, dim)):
                raise UsageError(f"the columns of a layout of {spec.name} differ in length, or are not {dim}-D")
            self.starts.append(self.starts[-1] + count)
        columns = [getattr(layout, name) for name in ("level", "row", "lo", "hi") for layout in layouts]
        joined = np.concatenate([self.starts, *columns], axis=None, dtype=np.int64)
        fault, self.patches, self.groups, tiles, self.facts = load_builder()(
            joined[len(self.starts) :], joined[: len(self.starts)], dim, self.grid.scales, self.grid.axes
        )
        if fault:
            raise UsageError(f"a patch of {spec.name} {_FAULTS[fault]}")
        self.summaries: dict[tuple[str, int], tuple[Any, np.ndarray]] = {}  # each with the versions that it is of
        self.order = _NO_ORDER  # the patches as layouts list them, once one has needed that
        self.cover = int.from_bytes(tiles.tobytes(), "little")
        self.cells_max = max(self.facts[:, CELLS_MAX].tolist(), default=0)

    @cached_property
    def ranks(self) -> np.ndarray:
        return np.array(self.owners, np.int64)

    def addresses(self, field: str, storages: Sequence[Storage]) -> np.ndarray:
        """Where a field's cells are. The result is good only while the storages live."""
        if all(isinstance(storage, np.ndarray) for storage in storages):
            rows = [self._stacked(field, part, storage) for part, storage in enumerate(storages)]  # type: ignore[arg-type]
            return np.array(rows, np.int64).reshape(-1, KIND + 1)
        where = np.empty((self.starts[-1], KIND + 1), np.int64)
        for part, storage in enumerate(storages):
            span = slice(self.starts[part], self.starts[part + 1])
            if isinstance(storage, np.ndarray):
                where[span] = self._stacked(field, part, storage)
            elif isinstance(storage, Packed):
                where[span] = self._packed(field, span, storage)
            else:
                where[span] = self._listed(field, part, span, storage)
        return where

    def _stacked(self, field: str, part: int, stack: np.ndarray) -> list[int]:
        *sizes, needed, _ = self.facts[part].tolist()
        shape = None if 0 in sizes else tuple([size + 2 * self.spec.ghosts for size in sizes[self.grid.dim - 1 :: -1]])
        if stack.shape[1:] != shape or len(stack) < needed:
            wanted = f"({needed} or more rows of {shape or 'patches that differ in size'})"
            raise self._mismatch(field, f"it has shape {stack.shape}, and the layout has {wanted}")
        return self._address(field, stack, stack.strides[0])

    def _listed(self, field: str, part: int, span: slice, arrays: Sequence[np.ndarray]) -> list[list[int]]:
        if len(arrays) < (needed := self.facts[part, ROWS_NEEDED]):
            raise self._mismatch(field, f"it lists {len(arrays)} arrays, and {needed} are needed")
        shapes = (self.patches[SIZE : SIZE + self.grid.dim, span][::-1].T + 2 * self.spec.ghosts).tolist()
        rows = []
        for row, shape in zip(self.patches[ROW, span].tolist(), shapes, strict=True):
            patch = arrays[row]
            if patch.shape != tuple(shape):
                raise self._mismatch(field, f"array {row} has shape {patch.shape}, not {tuple(shape)}")
            rows.append(self._address(field, patch, 0))
        return rows

    def _packed(self, field: str, span: slice, packed: Packed) -> np.ndarray:
        nx, ny, nz = self.patches[SIZE:SCALE, span]
        flat, starts = packed.flat, np.array(packed.starts[: len(nx)], np.int64)
        room = flat.size - nx.astype(np.float64) * ny * nz
        if flat.ndim != 1 or starts.shape != nx.shape or starts.min() < 0 or (starts > room).any():
            raise self._mismatch(field, "a patch lies outside its packed array")
        step, kind = flat.strides[0], self._kind(field, flat)
        base = flat.ctypes.data + starts * step
        return np.stack(np.broadcast_arrays(base, 0, step, nx * step, nx * ny * step, kind), axis=1)

    def _address(self, field: str, array: np.ndarray, row_stride: int) -> list[int]:
        strides = array.strides[: -1 - self.grid.dim : -1]
        base = array.ctypes.data + self.spec.ghosts * sum(strides)
        return [base, row_stride, *(*strides, 0)[:3], self._kind(field, array)]

    def _kind(self, field: str, array: np.ndarray) -> int:
        if array.dtype not in KINDS:
            raise UsageError(f"{self.spec.name}.{field} is {array.dtype}; views read native float32, float64 and ints")
        return KINDS[array.dtype]

    def _mismatch(self, field: str, detail: str) -> UsageError:
        return UsageError(f"{self.spec.name}.{field} does not fit its layout: {detail}")
