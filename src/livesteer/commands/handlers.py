"""What the stock commands do inside a rank.

A cell's new value depends only on its old one and its centre, so results are the same for any placement. Arguments
have passed `prepare`, so nothing here fails. Each handler returns the pieces that it touched on this rank, and its
docstring is what clients are shown.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import cache
from typing import Any, Protocol

import numpy as np

from livesteer.commands.boxes import Cut, centres_of
from livesteer.model.grid import grid_of
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.stacks import Stack, stacks

CHUNK_BYTES = 1 << 17  # stays in a core's cache, and is small enough that malloc keeps its pages

Change = Callable[[Field, np.ndarray, Any], np.ndarray]  # from old values and the command's, to new ones


class Target(Protocol):
    spec: ObjectSpec

    def part(self) -> Any: ...
    def edit(self, field: str, rows: np.ndarray) -> Any: ...
    def __setitem__(self, name: str, value: Any) -> None: ...


@cache
def _range_of(dtype: np.dtype) -> tuple[Any, Any]:
    if dtype.kind == "f":
        return float(np.finfo(dtype).min), float(np.finfo(dtype).max)
    return (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)


def limits(field: Field, dtype: np.dtype) -> tuple[Any, Any]:
    """What a command may write: the field's range, within its type's."""
    low, high = _range_of(dtype)
    if field.low is not None and field.low > low:
        low = field.low if dtype.kind == "f" else math.ceil(field.low)
    if field.high is not None and field.high < high:
        high = field.high if dtype.kind == "f" else math.floor(field.high)
    return low, high


def _replaced(field: Field, old: np.ndarray, values: Any) -> np.ndarray:
    # An uploaded array may not have been checked, and by now it is too late to refuse it.
    values, (low, high) = np.asarray(values), limits(field, old.dtype)
    if values.dtype.kind != "f" and old.dtype.kind in "iu":
        own_low, own_high = limits(Field(), values.dtype)
        return np.clip(values, max(low, own_low), min(high, own_high)).astype(old.dtype)
    if old.dtype.kind != "f" and float(high) > high:
        high = math.nextafter(high, 0)
    return np.where(np.isfinite(values), np.clip(values.astype(np.float64), low, high).astype(old.dtype), old)


def _added(field: Field, old: np.ndarray, value: float) -> np.ndarray:
    """A sum stops at the field's limit, and a value that is already past it is left alone."""
    low, high = limits(field, old.dtype)
    if old.dtype.kind == "f":
        new: np.ndarray = old.astype(np.float64) + value
    elif old.dtype.itemsize < 8:
        new = old.astype(np.int64) + int(max(-(2.0**40), min(value, 2.0**40)))
    else:
        new = old.astype(object) + int(value)
    new = np.maximum(old, np.minimum(new, high)) if value > 0 else np.minimum(old, np.maximum(new, low))
    return new.astype(old.dtype)


def _write_cells(target: Target, field: str, region: Region, change: Change, values: Callable[[Stack], Any]) -> int:
    touched = []
    for stack in stacks(target.spec, target.part(), region):
        hit = np.logical_or.reduce(stack.mask.reshape(stack.shape[0], -1), 1)
        if hit.any():
            touched.append(stack if hit.all() else stack.only(hit))
    if not touched:
        return 0
    rows = np.concatenate([stack.rows for stack in touched])
    storage = target.edit(field, rows)
    with np.errstate(all="ignore"):
        for stack in touched:
            cells = stack.read(storage)
            np.copyto(cells, change(target.spec.fields[field], cells, values(stack)), where=stack.mask)
            stack.write(storage, cells)
    return len(rows)


def _write_value(target: Target, field: str, value: float, region: Region, change: Change) -> int:
    """A box of a stacked float64 field, which is most commands, is written by slices and needs no masks."""
    spec, part = target.spec, target.part()
    centres = centres_of(grid_of(spec), part.layout)
    if centres.misses(region.bounds):
        return 0
    storage = part.fields[field]
    if not (region.is_box and isinstance(storage, np.ndarray) and storage.dtype == np.float64):
        return _write_cells(target, field, region, change, lambda stack: value)
    rows, cuts = centres.select(region.bounds)
    if not rows:
        return 0
    index = np.array(rows)
    storage = target.edit(field, index)
    if spec.ghosts:
        storage = storage[(slice(None), *[slice(spec.ghosts, -spec.ghosts)] * spec.dim)]
    declared = spec.fields[field]
    if change is _added:
        most = max(CHUNK_BYTES * len(storage) // storage.nbytes, 1)
        for first in range(0, len(rows), most):
            _add_to_rows(declared, storage, index[first : first + most], cuts[first : first + most], value)
    else:
        low, high = limits(declared, storage.dtype)
        value = value if low < value < high else _replaced(declared, np.zeros(()), value).item()
        for row, cut in zip(rows, cuts, strict=False):
            storage[(row, *cut)] = value
        storage[index[len(cuts) :]] = value
    return len(rows)


def _add_to_rows(field: Field, storage: np.ndarray, rows: np.ndarray, cuts: list[Cut], value: float) -> None:
    cells, (low, high) = storage[rows], limits(field, storage.dtype)
    views = [cells[(place, *cut)] for place, cut in enumerate(cuts)]
    views.append(cells[len(cuts) :])
    farthest = float((np.maximum if value > 0 else np.minimum).reduce(cells, None)) + value
    if value and (farthest < high if value > 0 else farthest > low):
        for view in views:
            view += value
    else:
        with np.errstate(all="ignore"):
            for view in views:
                view[...] = _added(field, view, value)
    storage[rows] = cells


def set_cells(target: Target, field: str, value: float, region: Region) -> int:
    """Set a field in a region."""
    return _write_value(target, field, value, region, _replaced)


def add_to_cells(target: Target, field: str, value: float, region: Region) -> int:
    """Add to a field in a region, stopping at the field's limits."""
    return _write_value(target, field, value, region, _added)


def scatter_cells(target: Target, field: str, values: np.ndarray, region: Region) -> int:
    """Stretch an array over a region's bounds, lowest y first. Each cell takes the element under its centre."""
    box = grid_of(target.spec).box(region.bounds)

    def under(stack: Stack) -> np.ndarray:
        index = []
        for axis, centres in enumerate(stack.centres):
            size = values.shape[-1 - axis]
            share = (centres - box[axis]) / (box[axis + 3] - box[axis])
            index.append(np.clip(share * size, 0, size - 1).astype(np.int64))
        return values[tuple(index[::-1])]

    return _write_cells(target, field, region, _replaced, under)


def _rows(target: Target, region: Region | None, ids: np.ndarray | None) -> np.ndarray:
    table = target.part().rows
    rows = np.arange(len(table.ids)) if ids is None else np.flatnonzero(np.isin(table.ids, ids))
    return rows if region is None or not len(rows) else rows[region.contains(*table.positions[rows].T)]


def _write_points(target: Target, field: str, rows: np.ndarray, change: Change, values: Any) -> int:
    """Ghost rows are written too, so that they go on agreeing with their owners, but only owned ones count."""
    if not len(rows):
        return 0
    column = target.edit(field, rows)
    with np.errstate(all="ignore"):
        column[rows] = change(target.spec.fields[field], column[rows].T, values).T
    return int(np.count_nonzero(~target.part().rows.ghost[rows]))


def set_points(target: Target, field: str, value: float, region: Region | None, ids: np.ndarray | None) -> int:
    """Set a field at the points in a region, or with the given ids."""
    return _write_points(target, field, _rows(target, region, ids), _replaced, value)


def add_to_points(target: Target, field: str, value: float, region: Region | None, ids: np.ndarray | None) -> int:
    """Add to a field at the points in a region, or with the given ids, stopping at the field's limits."""
    return _write_points(target, field, _rows(target, region, ids), _added, value)


def scatter_points(target: Target, field: str, values: np.ndarray, ids: np.ndarray) -> int:
    """Give each of some points its own value."""
    rows = _rows(target, None, ids)
    if not len(rows):
        return 0
    order = np.argsort(ids)
    mine = values[order[np.searchsorted(ids, target.part().rows.ids[rows], sorter=order)]]
    return _write_points(
        target, field, rows, lambda f, old, new: np.broadcast_to(_replaced(f, old, new), old.shape), mine
    )


def set_parameters(target: Target, /, **values: Any) -> int:
    """Set the parameters that are named, and keep the others."""
    for name, value in values.items():
        target[name] = value
    return 1
