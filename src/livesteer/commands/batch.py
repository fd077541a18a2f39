"""Writes many boxes of one stacked float64 field, which is what most commands do, by slices and with no masks.

Each cell ends exactly as if the writes had been made one by one. They share the search for their cells, the copy on
write and the check of the field's limits, and a write to a patch is left out if a later one sets all of that patch.

Where the simulation has loaded Numba, `kernels` does the work.
"""

from __future__ import annotations

import math
import struct
from collections.abc import Sequence
from functools import cached_property
from typing import Any, ClassVar

import numpy as np
from msgspec import Struct

from livesteer.commands.boxes import Centres, Cut, centres_of
from livesteer.commands.values import Target, added, limits, replaced
from livesteer.model.compiled import if_numba_is_loaded
from livesteer.model.grid import grid_of
from livesteer.model.spec import Field

WRITE = struct.Struct("8d")
CHUNK_BYTES = 1 << 17  # stays in a core's cache, and is small enough that malloc keeps its pages
_PAIRS_MAX = 1 << 16  # of a box and a patch, in one search
_OVERLAP_WORK: Any = 1000  # tells interleaved fields apart, and gives up on odd strides
_FEW_ROWS = 3  # for so few, a call each is quicker than indexing by an array


def pack_write(bounds: Sequence[float], adds: bool, value: float) -> bytes:
    if len(bounds) == 4:
        return WRITE.pack(bounds[0], bounds[1], -math.inf, bounds[2], bounds[3], math.inf, value, adds)
    return WRITE.pack(*bounds, value, adds)


class _Write(Struct, frozen=True, gc=False):
    bounds: Sequence[float]
    adds: bool
    value: float


class Batch:
    """It is good until the target's layout changes, or another array is bound."""

    kernels: ClassVar[Any] = None

    def __init__(self, target: Target, field: str) -> None:
        part = target.part()
        self._target, self._field, self._layout = target, field, part.layout
        self._storage = storage = part.fields.get(field)
        self.possible = isinstance(storage, np.ndarray) and storage.dtype == np.float64

    @cached_property
    def _centres(self) -> Centres:
        return centres_of(grid_of(self._target.spec), self._layout)

    def misses(self, bounds: Sequence[float]) -> bool:
        """True only if no cell is in the box."""
        return self._centres.misses(bounds)

    def overlaps(self, other: Batch) -> bool:
        """False only if the two can be written in either order."""
        return self.possible and other.possible and np.may_share_memory(self._storage, other._storage, _OVERLAP_WORK)

    def write(self, packed: bytes) -> list[int]:
        """Returns how many patches each write has a cell in. Unless the batch is `possible`, all must miss."""
        pieces = [0] * (len(packed) // WRITE.size)
        if not (pieces and self.possible):
            return pieces
        low, high = limits(field := self._target.spec.fields[self._field], self._storage.dtype)
        numbers = memoryview(bytearray(packed)).cast("d")
        for place, (value, adds) in enumerate(zip(numbers[6::8], numbers[7::8], strict=True)):
            if not (adds or low < value < high):
                numbers[8 * place + 6] = replaced(field, np.zeros(()), value).item()
        if self.kernels and (counted := self._write_compiled(numbers, low, high)):
            return counted
        misses, flat = self._centres.misses, self._target.spec.dim == 2
        near = [
            (place, _Write((x0, y0, x1, y1) if flat else (x0, y0, z0, x1, y1, z1), bool(adds), value))
            for place, (x0, y0, z0, x1, y1, z1, value, adds) in enumerate(WRITE.iter_unpack(numbers))
            if not misses((x0, y0, x1, y1))
        ]
        most = max(_PAIRS_MAX // max(len(self._layout.row), 1), 1)
        for at in range(0, len(near), most):
            places, writes = zip(*near[at : at + most], strict=True)
            with np.errstate(all="ignore"):  # whatever the simulation has set, which the kernels never heed
                for place, count in zip(places, self._write(writes), strict=True):
                    pieces[place] = count
        return pieces

    def _write_compiled(self, numbers: Any, low: float, high: float) -> list[int]:
        """Empty, with nothing written, if the array is not one that a kernel could keep within."""
        spec, layout, storage = self._target.spec, self._layout, self._storage
        if type(storage) is not np.ndarray or not storage.flags.carray or storage.ndim != spec.dim + 1:
            return []
        table = np.ndarray((len(numbers) // 8, 8), np.float64, numbers).T.copy()
        given = (table, grid_of(spec).axes, layout.level, layout.lo, layout.hi, layout.row)
        room = [extent - 2 * spec.ghosts for extent in storage.shape[1:]]
        pieces, found, fits = self.kernels.find_boxes(*given, (len(storage), *[1, *room][-3:]))
        if not fits:
            return []
        if len(found):
            storage = self._target.edit(self._field, layout.row.take(found[:, 0]))
            strides = [math.prod(storage.shape[axis:]) for axis in range(1, spec.dim + 2)]
            cells = storage.reshape(-1)[spec.ghosts * sum(strides[1:]) :]
            self.kernels.write_boxes(*given, found, cells, (strides[0], *[0, *strides[1:]][-3:]), low, high)
        return pieces.tolist()

    def _write(self, writes: Sequence[_Write]) -> list[int]:
        selections = self._centres.select([write.bounds for write in writes], [not write.adds for write in writes])
        touched = {cut[0] for it in selections for cut in it.cuts}.union(*[it.rows for it in selections])
        if touched:
            spec, rows = self._target.spec, np.array(list(touched))
            storage = self._target.edit(self._field, rows)
            if spec.ghosts:
                storage = storage[(slice(None), *[slice(spec.ghosts, -spec.ghosts)] * spec.dim)]
            cells = _Cells(spec.fields[self._field], storage, rows, writes)
            for write, it in zip(writes, selections, strict=True):
                if it.cuts or it.rows:
                    (cells.add if write.adds else cells.set)(write.value, it.cuts, it.rows)
        return [it.pieces for it in selections]


def compile_if_numba_is_loaded() -> None:
    # On some processors NumPy's minimum orders 0 and -0, which the kernels don't, and replays must match to the bit.
    if not np.signbit(np.minimum(-0.0, 0.0)):
        Batch.kernels = if_numba_is_loaded("livesteer.commands.kernels")


class _Cells:
    """Follows bounds on the rows that are written, so that most sums need not be held to the field's limits."""

    def __init__(self, field: Field, storage: np.ndarray, rows: np.ndarray, writes: Sequence[_Write]) -> None:
        self._field, self._storage = field, storage
        self._low, self._high = limits(field, storage.dtype)
        self._chunk = max(CHUNK_BYTES * len(storage) // storage.nbytes, 1)
        self._least, self._most = math.inf, -math.inf
        amounts = [write.value for write in writes if write.adds]
        for first in range(0, len(rows) if amounts else 0, self._chunk):
            cells = storage[rows[first : first + self._chunk]]
            if max(amounts) > 0:
                self._most = float(np.maximum.reduce(cells, None, initial=self._most))
            if min(amounts) < 0:
                self._least = float(np.minimum.reduce(cells, None, initial=self._least))

    def set(self, value: float, cuts: list[Cut], rows: list[int]) -> None:
        storage = self._storage
        self._least, self._most = min(self._least, value), max(self._most, value)  # a NaN stays
        for cut in cuts:
            storage[cut] = value
        if len(rows) > _FEW_ROWS:
            storage[rows] = value
            return
        for row in rows:
            storage[row] = value

    def add(self, value: float, cuts: list[Cut], rows: list[int]) -> None:
        # Rounding is monotonic, so no cell passes a bound that the same amounts are added to.
        if value > 0:
            self._most += value
        else:
            self._least += value
        free = self._most < self._high if value > 0 else value < 0 and self._least > self._low
        storage, amount, few = self._storage, np.array(value, np.float64), len(rows) <= _FEW_ROWS
        change = _add_freely if free else self._add_within_limits
        change([*map(storage.__getitem__, cuts), *map(storage.__getitem__, rows if few else ())], amount)
        for first in range(0, 0 if few else len(rows), self._chunk):
            index = np.array(rows[first : first + self._chunk])
            cells = storage[index]
            change([cells], amount)
            storage[index] = cells

    def _add_within_limits(self, views: list[np.ndarray], amount: np.ndarray) -> None:
        for view in views:
            view[...] = added(self._field, view, amount.item())


def _add_freely(views: list[np.ndarray], amount: np.ndarray) -> None:
    for view in views:
        view += amount
