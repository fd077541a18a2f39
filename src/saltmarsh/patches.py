"""One rank's patches: a table in key order, and stacked field arrays in which each patch has a row.

Rows stay put through a regrid, so it costs only the patches that changed. New patches take the lowest free rows.
"""

from __future__ import annotations

import hashlib
import math
from collections.abc import Iterator

import numpy as np

from saltmarsh import stencil
from saltmarsh.options import DRY_M, Options
from saltmarsh.quadtree import Grid

STATIC = ("bed", "inflow")
MEASURED = ("level", "u", "v", "bed")
FLAT_BED_M = -10.0  # under the one-field mode
BLOCK_CELLS = 1 << 16

# `floor` is the level that a refine command holds a patch at, up to the step `until`. `built` is 1 if a command has
# changed the patch's bed, which no merge may then flatten.
PATCH = np.dtype([("key", "<i8"), ("level", "<i8"), ("floor", "<i8"), ("until", "<i8"), ("built", "<i8")])
_CHANGED = -1.0  # no depth is negative
_HUGE_PAGE_BYTES = 2 << 20


def field_names(options: Options) -> tuple[str, ...]:
    names = ("level",) if options.one_field else ("level", "u", "v", *STATIC)
    return (*names, "age") if options.witness else names


def _zeros(shape: tuple[int, ...]) -> np.ndarray:
    """A large array starts on a huge page. Otherwise its two ends lie in small ones, which slows the stencil."""
    count, page = math.prod(shape), _HUGE_PAGE_BYTES // 8
    if count < page:
        return np.zeros(shape)
    block = np.zeros(count + 2 * page)
    first = -block.ctypes.data % _HUGE_PAGE_BYTES // 8
    return block[first : first + count].reshape(shape)


class Memory:
    """Where field arrays come from. This one is ordinary memory, in which two arrays a field alternate."""

    def __init__(self) -> None:
        self._spare: list[np.ndarray] = []

    def take(self, shape: tuple[int, ...]) -> np.ndarray:
        self._spare = [array for array in self._spare if array.shape == shape]
        return self._spare.pop() if self._spare else _zeros(shape)

    def give_back(self, array: np.ndarray) -> None:
        self._spare.append(array)

    def writable(self, name: str, array: np.ndarray, rows: np.ndarray | None) -> np.ndarray:
        """The version of a field's array in which these rows, or with None all, may be changed."""
        return array


class Patches:
    """`table` and `row` have an entry for each patch. `fields` and `measured` have one for each row."""

    def __init__(self, options: Options, grid: Grid, memory: Memory, table: np.ndarray) -> None:
        self.grid = grid
        self.memory = memory
        self.full = int(not options.one_field)
        self.revision = 0
        self._set_table(table, np.arange(len(table)))
        n = grid.patch_size
        rows = self._room_for(len(table))
        self.fields = {name: memory.take((rows, n, n)) for name in field_names(options)}
        self.measured = np.zeros((rows, 3))
        self._absent = {name: np.full((1, n, n), FLAT_BED_M * (name == "bed")) for name in ("u", "v", *STATIC)}

    def __len__(self) -> int:
        return len(self.row)

    @staticmethod
    def _room_for(count: int) -> int:
        return count + count // 10 + 8

    def _set_table(self, table: np.ndarray, row: np.ndarray) -> None:
        self.table, self.row = table, row
        self.key, self.level = table["key"].copy(), table["level"].copy()
        self.corner, self.side = self.grid.boxes(self.key, self.level)
        self.revision += 1

    def flat(self, name: str) -> np.ndarray:
        """A field as the kernels take it; one constant row if this run doesn't store it."""
        return (self.fields[name] if name in self.fields else self._absent[name]).reshape(-1)

    @property
    def state(self) -> stencil.State:
        return self.flat("level"), self.flat("u"), self.flat("v"), self.flat("bed")

    def state_in(self, arrays: dict[str, np.ndarray]) -> stencil.State:
        """The state, with these arrays in place of their fields."""
        level, u, v, bed = (arrays[name].reshape(-1) if name in arrays else self.flat(name) for name in MEASURED)
        return level, u, v, bed

    @property
    def shore(self) -> np.ndarray:
        """Whether each patch holds the water's edge."""
        measured = self.measured[self.row]
        return (measured[:, stencil.SHALLOWEST] <= DRY_M) & (measured[:, stencil.DEEPEST] > DRY_M)

    @property
    def earthworks(self) -> np.ndarray:
        """Whether each patch has a built bed that a merge would move by more than the depth of a dry cell."""
        found, half = np.zeros(len(self), bool), self.grid.patch_size // 2
        for block in self.blocks(np.flatnonzero(self.table["built"])):
            bed = self.fields["bed"][self.row[block]].reshape(-1, half, 2, half, 2)
            corners = [bed[:, :, j, :, i] for j in range(2) for i in range(2)]
            merged = ((corners[0] + corners[1]) + (corners[2] + corners[3])) * 0.25
            found[block] = np.any([(np.abs(it - merged) > DRY_M).any(axis=(1, 2)) for it in corners], axis=0)
        return found

    def blocks(self, which: np.ndarray | None = None) -> Iterator[np.ndarray]:
        """Indices into the table, a few at a time, so that temporary arrays stay small."""
        which = np.arange(len(self)) if which is None else which
        length = BLOCK_CELLS // self.grid.patch_size**2
        return (which[start : start + length] for start in range(0, len(which), length))

    def measure(self, rows: np.ndarray | None = None) -> None:
        rows = self.row if rows is None else rows
        stencil.measure(self.state, self.full, self.grid.patch_size, rows, self.measured)

    def note_change(self, name: str, rows: np.ndarray | None) -> None:
        """Mark rows for `measure_changed`. The mark lies among their measurements, so it moves with them."""
        if name in MEASURED:
            self.measured[self.row if rows is None else rows, stencil.SHALLOWEST] = _CHANGED

    def measure_changed(self) -> None:
        self.measure(self.row[self.measured[self.row, stencil.SHALLOWEST] == _CHANGED])

    def edit(self, name: str, rows: np.ndarray | None) -> np.ndarray:
        self.fields[name] = self.memory.writable(name, self.fields[name], rows)
        return self.fields[name]

    def read(self, which: np.ndarray) -> np.ndarray:
        """A copy of some patches' values, shaped (patches, fields, size, size)."""
        rows = self.row[which]
        return np.stack([array[rows] for array in self.fields.values()], axis=1)

    def replace(self, kept: np.ndarray, table: np.ndarray, values: np.ndarray) -> None:
        """Drop the patches that the mask doesn't keep, and add new ones with values as `read` gives them."""
        row = self.row[kept]
        count = len(row) + len(table)
        if count > len(self.measured) or 2 * self._room_for(count) < len(self.measured):
            self._move(row, self._room_for(count))
            row = np.arange(len(row))
        free = np.ones(len(self.measured), bool)
        free[row] = False
        added = np.flatnonzero(free)[: len(table)]
        if len(added):
            for index, name in enumerate(list(self.fields)):
                self.edit(name, added)[added] = values[:, index]
            self.measure(added)
        table = np.concatenate((self.table[kept], table))
        order = np.argsort(table["key"], kind="stable")
        self._set_table(table[order], np.concatenate((row, added))[order])

    def _move(self, row: np.ndarray, rows: int) -> None:
        """Pack these rows at the start of new arrays."""
        for name, old in self.fields.items():
            self.fields[name] = self.memory.take((rows, *old.shape[1:]))
            np.take(old, row, axis=0, out=self.fields[name][: len(row)], mode="clip")
            self.memory.give_back(old)
        self.measured = np.concatenate((self.measured[row], np.zeros((rows - len(row), 3))))

    def change_memory(self, memory: Memory) -> None:
        """Copy every field into arrays from another source."""
        for name, old in self.fields.items():
            self.fields[name] = memory.take(old.shape)
            self.fields[name][...] = old
            self.memory.give_back(old)
        self.memory = memory

    def volume(self) -> float:
        """Cubic metres of water on this rank."""
        total = 0.0
        for block in self.blocks():
            rows = self.row[block]
            depth = self.fields["level"][rows] - (self.fields["bed"][rows] if self.full else FLAT_BED_M)
            total += float(np.maximum(depth, 0).mean(axis=(1, 2)) @ self.side[block] ** 2)
        return total

    def checksum(self) -> int:
        """A sum of one hash a patch, so that it doesn't matter which rank holds which."""
        return sum(
            digest(np.array([self.key[index], self.level[index]]), *(array[row] for array in self.fields.values()))
            for index, row in enumerate(self.row)
        )


def digest(*parts: np.ndarray) -> int:
    """A 64-bit hash of the bytes of some contiguous arrays."""
    hashed = hashlib.sha256()
    for part in parts:
        hashed.update(part.data)
    return int.from_bytes(hashed.digest()[:8], "little")
