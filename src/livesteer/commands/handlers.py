"""What the stock commands do inside a rank.

A cell's new value depends only on its old one and its centre, so results are the same for any placement. Arguments
have passed `prepare`, so nothing here fails. Each handler returns the pieces that it touched on this rank, and its
docstring is what clients are shown.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from livesteer.commands.batch import Batch, pack_write
from livesteer.commands.values import Target, added, replaced
from livesteer.model.grid import grid_of
from livesteer.model.region import Region
from livesteer.model.spec import Field
from livesteer.model.stacks import Stack, stacks

Change = Callable[[Field, np.ndarray, Any], np.ndarray]  # from old values and the command's, to new ones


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
    batch = Batch(target, field)
    if region.is_box and batch.possible:
        return batch.write(pack_write(region.bounds, change is added, value))[0]
    if batch.misses(region.bounds):
        return 0
    return _write_cells(target, field, region, change, lambda stack: value)


def set_cells(target: Target, field: str, value: float, region: Region) -> int:
    """Set a field in a region."""
    return _write_value(target, field, value, region, replaced)


def add_to_cells(target: Target, field: str, value: float, region: Region) -> int:
    """Add to a field in a region, stopping at the field's limits."""
    return _write_value(target, field, value, region, added)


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

    return _write_cells(target, field, region, replaced, under)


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
    return _write_points(target, field, _rows(target, region, ids), replaced, value)


def add_to_points(target: Target, field: str, value: float, region: Region | None, ids: np.ndarray | None) -> int:
    """Add to a field at the points in a region, or with the given ids, stopping at the field's limits."""
    return _write_points(target, field, _rows(target, region, ids), added, value)


def scatter_points(target: Target, field: str, values: np.ndarray, ids: np.ndarray) -> int:
    """Give each of some points its own value."""
    rows = _rows(target, None, ids)
    if not len(rows):
        return 0
    order = np.argsort(ids)
    mine = values[order[np.searchsorted(ids, target.part().rows.ids[rows], sorter=order)]]
    return _write_points(
        target, field, rows, lambda f, old, new: np.broadcast_to(replaced(f, old, new), old.shape), mine
    )


def set_parameters(target: Target, /, **values: Any) -> int:
    """Set the parameters that are named, and keep the others."""
    for name, value in values.items():
        target[name] = value
    return 1
