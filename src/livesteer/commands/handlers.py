"""What the stock commands do inside a rank.

A cell's new value depends only on its old one and its centre, so results are the same for any placement. Arguments
have passed `prepare`. Each handler returns the pieces that it touched on this rank, and its docstring is what clients
are shown.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from livesteer.commands.cells import PatchCells, blocks
from livesteer.commands.values import Change, Target, add, put
from livesteer.model.grid import grid_of
from livesteer.model.region import Region

Ghosts = tuple[np.ndarray, np.ndarray]  # some ghost rows, and whether the region holds each one's owner


def _write_cells(
    target: Target, field: str, region: Region, change: Change, values: Callable[[PatchCells], Any]
) -> int:
    spec, part = target.spec, target.part()
    found = blocks(spec, part.layout, region, isinstance(part.fields.get(field), np.ndarray))
    rows = [row for block in found for row in block.rows]
    if rows:
        storage = target.edit(field, np.array(rows))
        for block in found:
            if change is put and block.mask is True and len(block.rows) > 1:
                block.write(storage, values(block))  # with no need to read them
                continue
            cells = block.read(storage)
            change(spec.fields[field], cells, values(block), block.mask)
            block.write(storage, cells)
    return len(rows)


def set_cells(target: Target, field: str, value: float, region: Region) -> int:
    """Set a field in a region."""
    return _write_cells(target, field, region, put, lambda block: value)


def add_to_cells(target: Target, field: str, value: float, region: Region) -> int:
    """Add to a field in a region, stopping at the field's limits."""
    return _write_cells(target, field, region, add, lambda block: value)


def scatter_cells(target: Target, field: str, values: np.ndarray, region: Region) -> int:
    """Stretch an array over a region's bounds, lowest y first. Each cell takes the element under its centre."""
    box = grid_of(target.spec).box(region.bounds)

    def under(block: PatchCells) -> np.ndarray:
        index = []
        for axis, centres in enumerate(block.centres()):
            size = values.shape[-1 - axis]
            share = (centres - box[axis]) / (box[axis + 3] - box[axis])
            if not target.old_rules:  # on an edge, to within rounding, take the element that starts there
                share += 8 * np.spacing(max(abs(box[axis]), abs(box[axis + 3]))) / (box[axis + 3] - box[axis])
            index.append(np.clip(share * size, 0, size - 1).astype(np.int64))
        return values[tuple(index[::-1])]

    return _write_cells(target, field, region, put, under)


def _rows(target: Target, region: Region | None, ids: np.ndarray | None, ghosts: Ghosts | None = None) -> np.ndarray:
    table = target.part().rows
    chosen = np.ones(len(table.ids), bool) if region is None else region.contains(*table.positions.T)
    if ghosts:
        chosen[ghosts[0]] = ghosts[1]
    return np.flatnonzero(chosen if ids is None else chosen & np.isin(table.ids, ids))


def check_components(field: str, values: Any, stored: np.ndarray) -> None:
    if np.ndim(values) > 1 and values.shape[1:] != stored.shape[1:]:
        raise ValueError(f"values has the shape {values.shape[1:]} for each point, and {field} has {stored.shape[1:]}")


def _write_points(target: Target, field: str, rows: np.ndarray, change: Change, values: Any) -> int:
    """Ghost rows are written too, so that they go on agreeing with their owners, but only owned ones count."""
    if not len(rows):
        return 0
    part = target.part()
    old = part.fields[field][rows]
    check_components(field, values, old)
    change(target.spec.fields[field], old.T, np.transpose(values) if np.ndim(values) else values, True)
    target.edit(field, rows)[rows] = old
    return int(np.count_nonzero(~part.rows.ghost[rows]))


def set_points(
    target: Target,
    field: str,
    value: float,
    region: Region | None,
    ids: np.ndarray | None,
    ghosts: Ghosts | None = None,
) -> int:
    """Set a field at the points in a region, or with the given ids."""
    return _write_points(target, field, _rows(target, region, ids, ghosts), put, value)


def add_to_points(
    target: Target,
    field: str,
    value: float,
    region: Region | None,
    ids: np.ndarray | None,
    ghosts: Ghosts | None = None,
) -> int:
    """Add to a field at the points in a region, or with the given ids, stopping at the field's limits."""
    return _write_points(target, field, _rows(target, region, ids, ghosts), add, value)


def scatter_points(target: Target, field: str, values: np.ndarray, ids: np.ndarray) -> int:
    """Give each of some points its own value, or its own row of a field with several components."""
    rows = _rows(target, None, ids)
    if not len(rows):
        return 0
    order = np.argsort(ids)
    mine = values[order[np.searchsorted(ids, target.part().rows.ids[rows], sorter=order)]]
    return _write_points(target, field, rows, put, mine)


def set_parameters(target: Target, /, **values: Any) -> int:
    """Set the parameters that are named, and keep the others."""
    for name, value in values.items():
        target[name] = value
    return 1
