"""The stock writes to an unstructured mesh. Their docstrings are what clients are shown.

A value depends only on where its cell or vertex is. So ghosts are written just as their owners are, with no messages.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from livesteer import _native
from livesteer.commands.handlers import Staged, stage_rows
from livesteer.commands.resampling import EXTREMES, MAX, MEAN, MIN, NOTABLE, SAMPLE, elements_at, magnitude
from livesteer.commands.values import Target, add, put
from livesteer.model.region import Region
from livesteer.model.shortfall import Shortfall
from livesteer.model.topology import Topology, matches

_MISPLACED = 1 / 8  # Moving an edge to those of the cells misplaces about this share of what is within a cell of it.


def _is_on_vertices(target: Target, field: str) -> bool:
    return target.spec.fields[field].association == "vertex"


def _with_owned(target: Target, field: str, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    return rows, rows[target.topology.owned[_is_on_vertices(target, field)][rows]]


def _selected(target: Target, field: str, region: Region) -> tuple[np.ndarray, np.ndarray]:
    """The rows to write, and those of them that this rank owns."""
    return _with_owned(target, field, target.topology.select(region, _is_on_vertices(target, field)))


def rows_at(target: Target, field: str, at: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The field's rows that are exactly at any of these places, and at which."""
    return matches(target.topology.positions(_is_on_vertices(target, field)), at)


def set_values(target: Target, field: str, value: float, region: Region) -> Staged:
    """Set a field in a region."""
    return stage_rows(target, field, *_selected(target, field, region), put, value)


def add_to_values(target: Target, field: str, value: float, region: Region) -> Staged:
    """Add to a field in a region, stopping at the field's limits."""
    return stage_rows(target, field, *_selected(target, field, region), add, value)


def scatter_values(
    target: Target,
    field: str,
    values: np.ndarray,
    region: Region,
    resample: str = SAMPLE,
    extent: np.ndarray | None = None,
    at: np.ndarray | None = None,
    radians: float = 0.0,
) -> Staged:
    """Stretch an array over a region's bounds, lowest y first. By default each cell takes its mean over that cell."""
    if at is not None:
        rows, numbers = rows_at(target, field, at)
        return stage_rows(target, field, *_with_owned(target, field, rows), put, values[numbers])
    assert extent is not None
    topology, (rows, owned) = target.topology, _selected(target, field, region)
    if resample == SAMPLE:
        at = topology.positions(_is_on_vertices(target, field))[rows]
        index = [elements_at(at[:, axis], extent[axis], extent[axis + 2], values.shape[1 - axis]) for axis in (1, 0)]
        return stage_rows(target, field, rows, owned, put, values[tuple(index)])

    array, walls = _Raster(values, extent.reshape(2, 2), radians), np.reshape(target.spec.domain, (2, 2))
    box = array.box.clip(*walls)
    is_whole = region.is_box and bool((np.reshape(region.bounds, (2, 2)).clip(*walls) == box).all())
    if resample in EXTREMES and is_whole:
        return _stage_extremes(target, field, array, resample)
    staged = stage_rows(target, field, rows, owned, put, array.over(topology, rows, resample).values)
    if resample == MEAN and is_whole and (box != walls).any():
        return staged._replace(shortfall=_straddled(topology, array, region, walls))
    return staged


class _Taken(NamedTuple):
    values: np.ndarray
    within: np.ndarray  # the mean, with zeros beyond the array's ends
    coverage: np.ndarray  # the share of each cell that the array covers


class _Raster(NamedTuple):
    """Beyond its ends a mean goes on with its outermost elements. `radians` is the unit of y, if that is a latitude."""

    values: np.ndarray
    box: np.ndarray  # two corners
    radians: float

    def over(self, topology: Topology, rows: np.ndarray, method: str) -> _Taken:
        xs, ys = [np.linspace(self.box[0, axis], self.box[1, axis], self.values.shape[1 - axis] + 1) for axis in (0, 1)]
        coordset, found = topology.coordset, np.empty((len(rows), 3))
        if self.radians:  # as sums weigh the cells
            coordset = coordset.copy()
            for it in (ys, coordset[:, 1]):
                np.sin((it * self.radians).clip(-np.pi / 2, np.pi / 2), out=it)
        sign = {MAX: 1, MIN: -1}.get(method, 0)
        values = self.values if self.values.dtype == np.float32 else self.values.astype(np.float64, copy=False)
        _native.resample_cells(topology.connectivity[rows], coordset, values, xs, ys, sign, found)
        return _Taken(self.values.flat[found[:, 0].astype(np.intp)] if sign else found[:, 0], *found.T[1:])


def _stage_extremes(target: Target, field: str, array: _Raster, method: str) -> Staged:
    """A dike must reach every cell that it touches. Where the array covers part of a cell, the old value competes."""
    rows = target.topology.near(*array.box)
    new, _, coverage = array.over(target.topology, rows, method)
    rows, new, is_partly = rows[coverage > 0], new[coverage > 0], coverage[coverage > 0] < 1

    def compete(declared: object, cells: np.ndarray, values: np.ndarray, where: object) -> None:
        values = values.astype(cells.dtype)
        cells[...] = np.where(is_partly, EXTREMES[method](cells, values), values)

    return stage_rows(target, field, *_with_owned(target, field, rows), compete, new)


def _straddled(topology: Topology, array: _Raster, region: Region, walls: np.ndarray) -> Shortfall | None:
    """Reports the cells on the array's edge that get another integral than the array has in them.

    No rank sees the whole edge. So a cell is reported if cells of its size would misplace a notable share along all of
    it, or if it alone misplaces a tenth of that.
    """
    box, rows = array.box.clip(*walls), topology.near(*array.box)
    corners = topology.coordset[topology.connectivity[rows]]
    on_edge = ((corners < box[0]) | (corners > box[1])).any((1, 2)) & topology.owned[False][rows]
    rows, sizes = rows[on_edge], np.exp2(np.ceil(2 * np.log2(np.ptp(corners[on_edge], axis=1))) / 2)
    got, asked, coverage = array.over(topology, rows, MEAN)
    areas = topology.weights(False)[rows]
    got, asked = got * areas * region.contains(*topology.centres(rows).T), asked * areas
    if not (is_off := (asked != got) & (coverage < 1)).any():
        return None

    def held_by(corners: np.ndarray) -> float:
        return magnitude(array.values, array.box, np.array([corners[0], corners.max(0)]).clip(*walls))

    notable, outwards = NOTABLE * held_by(box), np.array([[-1], [1]]) * (box != walls)
    is_reported = is_off & (abs(asked - got) > notable / 10)
    for size in np.unique(sizes[is_off & ~is_reported], axis=0):
        if _MISPLACED * (held_by(box + outwards * size) - held_by(box - outwards * size)) > notable:
            is_reported |= is_off & (sizes == size).all(1)
    if not (count := int(is_reported.sum())):
        return None
    return Shortfall(straddling=count, asked=float(asked[is_reported].sum()), changed=float(got[is_reported].sum()))
