"""Stages the built-in write to an unstructured mesh.

A value depends only on where its cell or vertex is. So ghosts are written just as their owners are, with no messages.
"""

from __future__ import annotations

from functools import partial
from typing import Any, NamedTuple

import numpy as np

from livesteer import _native
from livesteer.commands.cut_cells import CutCells
from livesteer.commands.edge_losses import in_cut_cells, tally_of
from livesteer.commands.handlers import Staged, stage_rows
from livesteer.commands.outlines import Outline
from livesteer.commands.polygons import InPolygon
from livesteer.commands.resampling import EXTREMES, MAX, MEAN, MIN, SAMPLE, elements_at, magnitude
from livesteer.commands.values import SET, Target, Write
from livesteer.model.region import Region
from livesteer.model.shortfall import NOTABLE, Shortfall, Tally
from livesteer.model.topology import Topology, matches

_SAMPLES = 12  # along each side of a cell that a polygon's edge runs through
_MISPLACED = 1 / 8  # Moving an edge to those of the cells misplaces about this share of what is within a cell of it.


def _is_on_vertices(target: Target, field: str) -> bool:
    return target.spec.fields[field].association == "vertex"


def _stage(write: Write, rows: np.ndarray, values: Any) -> Staged:
    topology, on_vertices = write.target.topology, _is_on_vertices(write.target, write.field)
    return stage_rows(
        write, rows, topology.owned[on_vertices][rows], values, lambda: topology.weights(on_vertices)[rows]
    )


def rows_at(target: Target, field: str, at: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The field's rows that are exactly at any of these places, and at which."""
    return matches(target.topology.positions(_is_on_vertices(target, field)), at)


def write_values(
    target: Target,
    field: str,
    value: float | None = None,
    region: Any = None,
    how: str = SET,
    program: str = "",
    values: Any = None,
    resample: str = SAMPLE,
    extent: Any = None,
    at: np.ndarray | None = None,
    radians: float = 0.0,
) -> Staged:
    write = Write(target, field, values if value is None else value, how, program)
    if at is not None:
        rows, numbers = rows_at(target, field, at)
        return _stage(write, rows, values[numbers])
    topology = target.topology
    rows = topology.select(region, _is_on_vertices(target, field))
    if value is not None or resample == SAMPLE:
        write.fall_short(_gaps(target, field, region))
        if value is not None:
            return _stage(write, rows, value)
        at = topology.positions(_is_on_vertices(target, field))[rows]
        index = [elements_at(at[:, axis], extent[axis], extent[axis + 2], values.shape[1 - axis]) for axis in (1, 0)]
        return _stage(write, rows, values[tuple(index)])

    array, walls = _Raster(values, extent.reshape(2, 2), radians), np.reshape(target.spec.domain, (2, 2))
    box = array.box.clip(*walls)
    is_whole = region.is_box and bool((np.reshape(region.bounds, (2, 2)).clip(*walls) == box).all())
    if resample in EXTREMES and (is_whole or target.rules.reaches_thin_regions):
        return _stage_extremes(write, array, resample, None if is_whole else region)
    write.fall_short(_gaps(target, field, region))
    if resample == MEAN and write.keeps_integral and (is_whole or target.rules.accounts_for_cells):
        if not region.is_box:
            write.fall_short(_across_polygon(topology, array, region, walls))
        elif (np.reshape(region.bounds, (2, 2)).clip(*walls) != walls).any():
            write.fall_short(_straddled(topology, array, region, walls))
        if target.rules.measures_losses:
            write.count(_lost_at_edge(topology, array, region, walls))
    return _stage(write, rows, array.over(topology, rows, resample).values)


def _near(topology: Topology, outline: Outline, scale: int) -> tuple[np.ndarray, np.ndarray]:
    """Each cell that a side may run through if it were so many times its size, with that side."""
    runs = topology.runs()
    firsts = np.unique(outline.crossing(runs.middles, runs.halves + scale * runs.radii)[0]) * runs.size
    rows = (firsts[:, None] + np.arange(runs.size)).ravel()
    rows = rows[rows < len(topology.connectivity)]
    own, sides = outline.crossing(topology.positions(False)[rows], scale * runs.radii[rows // runs.size])
    return rows[own], sides


def _cut(topology: Topology, outline: Outline, rows: np.ndarray, sides: np.ndarray) -> tuple[np.ndarray, CutCells]:
    """Takes cells that are each paired with a side, and gives each once."""
    rows, cells = np.unique(rows, return_inverse=True)
    return rows, CutCells(topology.coordset[topology.connectivity[rows]], outline, cells, sides)


def _crossed(topology: Topology, outline: Outline) -> tuple[np.ndarray, np.ndarray]:
    """Each cell that a side runs through, with that side."""
    near, sides = _near(topology, outline, 1)
    is_crossed = outline.crosses(topology.coordset[topology.connectivity[near]], sides)
    return near[is_crossed], sides[is_crossed]


def _lost_at_edge(topology: Topology, array: _Raster, region: Region, walls: np.ndarray) -> Tally | None:
    if not len(topology.connectivity) or not topology.meets(*region.bounds):
        return None
    rows, sides = _crossed(topology, outline := Outline(region))
    if not (is_own := topology.owned[False][rows]).any():
        return None
    rows, cut = _cut(topology, outline, rows[is_own], sides[is_own])
    found = in_cut_cells(cut, topology.positions(False)[rows], region, array.values, array.box)
    whole = InPolygon(array.values, array.box, Region(region.bounds, region.polygons), walls)
    return tally_of([found], region, array.radians, whole.magnitude)


def _gaps(target: Target, field: str, region: Region) -> Shortfall | None:
    """Counts the cells that have a gap of the region (outlines.py).

    A rank may lack a cell's neighbours, so the centre's mirror images beyond the cell's edges stand for theirs.
    """
    topology, (low, high) = target.topology, np.reshape(region.bounds, (2, 2))
    if not target.rules.reaches_thin_regions or not len(topology.connectivity):
        return None
    reach = 2 * topology.runs().radius  # No link is longer, and one may end beyond this rank's cells.
    if not topology.meets(*(low - reach), *(high + reach)):
        return None
    if (region.is_box and (high - low >= reach).all()) or (outline := Outline(region)).is_plump:
        return None
    centres, (rows, sides) = topology.positions(False), _near(topology, outline, 2)
    rows, sides = rows[topology.owned[False][rows]], sides[topology.owned[False][rows]]
    a = corners = topology.coordset[topology.connectivity[rows]]
    b, count = np.roll(corners, -1, 1), corners.shape[1]
    if not _is_on_vertices(target, field):
        a = centres[rows, None].repeat(count, 1)
        b = np.where((corners == b).all(2, keepdims=True), a, corners + b - a)  # A triangle may repeat a corner.
    links = (rows[:, None] * count + np.arange(count)).ravel()
    found = rows[outline.gaps(links, sides.repeat(count), a.reshape(-1, 2), b.reshape(-1, 2))[0] // count]
    if len(outline.bounds) > 1:
        is_small = (np.ptp(outline.bounds, axis=1)[outline.polygon[sides]] < np.ptp(corners, axis=1) / 2).all(1)
        holds_none = ~(region.contains(*a.T) | region.contains(*b.T)).any(0)
        found = np.append(found, rows[is_small & holds_none & outline.crosses(corners, sides)])
    return Shortfall(gaps=len(np.unique(found))) if len(found) else None


class _Taken(NamedTuple):
    values: np.ndarray
    within: np.ndarray  # the mean, with zeros beyond the array's ends
    coverage: np.ndarray  # the share of each cell that the array covers


class _Raster(NamedTuple):
    """Beyond its ends a mean goes on with its outermost elements. `radians` is the unit of y, if that is a latitude."""

    values: np.ndarray
    box: np.ndarray  # two corners
    radians: float

    def over(self, topology: Topology, rows: np.ndarray, method: str, part: np.ndarray | None = None) -> _Taken:
        """With the two corners of a `part`, the array ends there."""
        xs, ys = [np.linspace(self.box[0, axis], self.box[1, axis], self.values.shape[1 - axis] + 1) for axis in (0, 1)]
        coordset, found = topology.coordset, np.empty((len(rows), 3))
        array = self.values
        if part is not None:
            (x0, x1), (y0, y1) = [
                (it[1:-1].searchsorted(low, "right"), it[1:-1].searchsorted(high) + 1)
                for it, (low, high) in zip((xs, ys), part.T, strict=True)
            ]
            array, xs, ys = array[y0:y1, x0:x1], xs[x0 : x1 + 1].clip(*part[:, 0]), ys[y0 : y1 + 1].clip(*part[:, 1])
        if self.radians:  # as sums weigh the cells
            coordset = coordset.copy()
            for it in (ys, coordset[:, 1]):
                np.sin((it * self.radians).clip(-np.pi / 2, np.pi / 2), out=it)
        sign = {MAX: 1, MIN: -1}.get(method, 0)
        values = array if array.dtype == np.float32 else array.astype(np.float64, copy=False)
        _native.resample_cells(topology.connectivity[rows], coordset, values, xs, ys, sign, found)
        return _Taken(array.flat[found[:, 0].astype(np.intp)] if sign else found[:, 0], *found.T[1:])


def _stage_extremes(write: Write, array: _Raster, method: str, part: Region | None) -> Staged:
    """A dike must reach every cell that it touches. Where it covers part of a cell, the old value competes."""
    topology = write.target.topology
    if part:
        cut, sides = _crossed(topology, outline := Outline(part))
    rows = np.union1d(cut, topology.select(part, False)) if part else topology.near(*array.box)
    if part and len(cut) and len(outline.bounds) > 1 and write.target.rules.unites_polygons:
        cut, parts = _cut(topology, outline, cut, sides)
        cut = cut[parts.has_part(inside=False)]
    new, _, coverage = array.over(topology, rows, method)
    is_partly = (coverage < 1) | (np.isin(rows, cut) if part else False)
    rows, new, is_partly = rows[coverage > 0], new[coverage > 0], is_partly[coverage > 0]
    return _stage(write, rows, partial(write.competed, EXTREMES[method], values=new, is_partly=is_partly))


def _straddled(topology: Topology, array: _Raster, region: Region, walls: np.ndarray) -> Shortfall | None:
    """Reports the cells on the array's edge that get another integral than the array has in them.

    No rank sees the whole edge. So a cell is reported if cells of its size would misplace a notable share along all of
    it, or if it alone misplaces a tenth of that.
    """
    box = np.reshape(region.bounds, (2, 2)).clip(*walls)
    is_whole = bool((box == array.box.clip(*walls)).all())
    if (box[0] >= box[1]).any():
        return None
    rows = topology.near(*(array.box if is_whole else box))
    corners = topology.coordset[topology.connectivity[rows]]
    on_edge = ((corners < box[0]) | (corners > box[1])).any((1, 2)) & topology.owned[False][rows]
    rows, sizes = rows[on_edge], np.exp2(np.ceil(2 * np.log2(np.ptp(corners[on_edge], axis=1))) / 2)
    got, asked, coverage = array.over(topology, rows, MEAN)
    if not is_whole:
        _, asked, coverage = array.over(topology, rows, MEAN, box)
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
    return _shortfall(asked, got, is_reported)


def _shortfall(asked: np.ndarray, got: np.ndarray, is_reported: np.ndarray) -> Shortfall | None:
    if not (count := int(is_reported.sum())):
        return None
    return Shortfall(straddling=count, asked=float(asked[is_reported].sum()), changed=float(got[is_reported].sum()))


def _across_polygon(topology: Topology, array: _Raster, polygon: Region, walls: np.ndarray) -> Shortfall | None:
    """Reports each cell that has corners on both sides of the edge, and alone misplaces a tenth of a notable share."""
    rows = topology.near(*np.reshape(polygon.bounds, (2, 2)))
    rows = rows[topology.owned[False][rows]]
    corners, is_chosen = topology.coordset[topology.connectivity[rows]], polygon.contains(*topology.centres(rows).T)
    on_edge = (polygon.contains(*corners.T) != is_chosen).any(0)
    rows, corners, is_chosen = rows[on_edge], corners[on_edge], is_chosen[on_edge]
    u, v = (np.indices((_SAMPLES, _SAMPLES)).reshape(2, -1, 1, 1) + 0.5) / _SAMPLES
    a, b, c, d = corners[:, [0, 1, 2, -1]].swapaxes(0, 1)  # A triangle's last corner counts twice.
    along, across = (b - a) * (1 - v) + (c - d) * v, (d - a) * (1 - u) + (c - b) * u
    weights = np.abs(along[..., 0] * across[..., 1] - along[..., 1] * across[..., 0])
    xs, ys = np.moveaxis(a + (b - a) * u + across * v, -1, 0)
    (left, bottom), (right, top), (count, size) = *array.box, array.values.shape
    samples = array.values[elements_at(ys, bottom, top, count), elements_at(xs, left, right, size)]
    samples = samples * weights / weights.sum(0) * topology.weights(False)[rows]
    asked, got = (samples * polygon.contains(xs, ys)).sum(0), samples.sum(0) * is_chosen
    notable = NOTABLE * InPolygon(array.values, array.box, polygon, walls).rough_magnitude() if len(rows) else 0.0
    return _shortfall(asked, got, abs(asked - got) > notable / 10)
