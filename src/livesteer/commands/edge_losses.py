"""Measures what an array loses at its region's edge, in this rank's cells.

A cell takes the array's mean if the region holds its centre, and otherwise nothing. So one that the edge runs through
gets another integral than the array has in its part of the region. Those differences add up over the ranks.

On a nested mesh no rank knows which of its cells finer ones hide. So each counts all of its own, and takes away what
the next coarser level's cells count for under its patches. The sum is then that of the cells which views show.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator
from functools import reduce
from typing import Any, NamedTuple

import numpy as np

from livesteer.commands.cells import PatchCells, overlapping
from livesteer.commands.cut_cells import CutCells
from livesteer.commands.outlines import Outline, touched
from livesteer.commands.polygons import InPolygon
from livesteer.commands.resampling import Stretched
from livesteer.commands.values import Write
from livesteer.model.grid import Grid, grid_of
from livesteer.model.parts import Layout
from livesteer.model.region import Region
from livesteer.model.shortfall import Tally
from livesteer.model.staggering import extras

Finder = Callable[..., list[PatchCells]]  # as `overlapping`
Find = Callable[[Write, Region, Finder], list[PatchCells]]  # It leaves out the cells that are not valid.


class Misplaced(NamedTuple):
    """Some cells on the edge. For each it has the integral that it was to get, the one that it gets, and its y."""

    asked: np.ndarray
    got: np.ndarray
    ys: np.ndarray
    sign: int = 1  # It is -1 if they are hidden.


def tally_of(found: list[Misplaced], region: Region, radians: float, magnitude: Callable[[], float]) -> Tally | None:
    """`magnitude` gives the integral of the array's absolute values in the region. `radians` is a latitude's unit."""
    if not any([len(it.asked) for it in found]) or not (whole := magnitude()):
        return None
    count, asked, changed, lost = 0, 0.0, 0.0, 0.0
    for it in found:
        count += it.sign * len(it.asked)
        asked += it.sign * float(it.asked.sum())
        changed += it.sign * float(it.got.sum())
        lost += it.sign * float(((it.asked - it.got) * np.cos(it.ys * radians)).sum())
    latitudes = (np.reshape(region.bounds, (2, -1))[:, 1] * radians).clip(-math.pi / 2, math.pi / 2)
    whole *= float(np.cos(latitudes.mean()))
    return Tally(straddling=count, edge_asked=asked, edge_changed=changed, misplaced=lost / whole)


def in_cut_cells(cut: CutCells, centres: np.ndarray, region: Region, values: np.ndarray, box: np.ndarray) -> Misplaced:
    is_chosen = region.contains(*centres.T)
    asked, whole = cut.integrals(values, box)
    got = whole * is_chosen
    is_off = cut.has_part(inside=~is_chosen) & (asked != got)
    return Misplaced(asked[is_off], got[is_off], centres[is_off, 1])


def of_box(write: Write, find: Find, grid: Grid, array: Stretched, region: Region, radians: float) -> Tally | None:
    if array.follows_cells:
        return None
    found = []
    for sign, blocks in _counted(write, find, grid, region, overlapping):
        for block in array.lay_over(blocks):
            if edge := array.on_edge(block, region):
                asked, got, is_off = edge
                is_off = is_off & _counts(grid, block)
                ys = np.broadcast_to(block.centres()[1], is_off.shape)
                found.append(Misplaced(asked[is_off], got[is_off], ys[is_off], sign))
    return tally_of(found, region, radians, lambda: array.magnitude)


def of_polygon(
    write: Write, find: Find, grid: Grid, values: np.ndarray, box: np.ndarray, region: Region, radians: float
) -> Tally | None:
    """The array lies between the two corners of `box`."""
    columns: dict[tuple[int, ...], list[np.ndarray]] = {}  # of cells, by sign, level, and first and end of their layers
    for sign, blocks in _counted(write, find, grid, region, touched):
        for block in blocks:
            spans, counts = np.array(block.spans()), _counts(grid, block)
            patches, ys, xs = np.nonzero(counts.any(1) if grid.dim == 3 else counts)
            cells = spans[patches, :2, 0] + np.column_stack([xs, ys])
            layers = np.column_stack([spans[:, 2:, 0], _ends(grid, block)[:, 2:]])
            for own in np.unique(layers, axis=0) if grid.dim == 3 else layers[:1]:
                columns.setdefault((sign, block.level, *own), []).append(cells[(layers[patches] == own).all(1)])

    outline, found = Outline(region), []
    for (sign, level, *ends), listed in columns.items():
        if len(cells := np.concatenate(listed)):
            lows, highs = [_along_x_and_y(grid.edges, level, it) for it in (cells, cells + 1)]
            flat = _through(values, box[:, 2], grid.edges(level, 2, np.array(ends))) if ends else values
            cut, centres = CutCells.of_boxes(lows, highs, outline), _along_x_and_y(grid.centres, level, cells)
            found.append(in_cut_cells(cut, centres, region, flat, box[:, :2])._replace(sign=sign))
    whole, height = InPolygon(values, box, region, np.array([grid.low, grid.high])), np.ptp(box[:, 2])
    return tally_of(found, region, radians, lambda: whole.magnitude() * height)


def _along_x_and_y(position: Callable[[int, int, Any], Any], level: int, cells: np.ndarray) -> np.ndarray:
    return np.column_stack([position(level, axis, cells[:, axis]) for axis in (0, 1)])


def _through(values: np.ndarray, ends: np.ndarray, between: np.ndarray) -> np.ndarray:
    """The integral along z, between two heights, of an array that is stretched between two `ends`."""
    thickness = np.diff(np.linspace(ends[0], ends[1], len(values) + 1).clip(*between))
    return np.einsum("z,zyx->yx", thickness[thickness > 0], values[thickness > 0])


def _counted(
    write: Write, find: Find, grid: Grid, region: Region, finder: Finder
) -> Iterator[tuple[int, list[PatchCells]]]:
    """Blocks whose cells are added, and then those whose cells are taken away."""
    spec, layout = write.target.spec, write.target.layout
    if not (spec.nested and spec.levels > 1):
        yield 1, find(write, region, finder)
        return
    yield 1, finder(spec, layout, region, True, grid.stagger)  # No rank knows which hidden cells are valid.
    finer = np.flatnonzero(layout.level > 0)
    level = layout.level[finer] - 1
    ratio = grid_of(spec).refinement[level + 1] // grid_of(spec).refinement[level]
    lo, hi = [(corner[finer] + (ratio - 1) // 2) // ratio for corner in (layout.lo, layout.hi)]
    some = (lo < hi).all(1)
    yield -1, finder(spec, Layout(level[some], lo[some], hi[some], finer[some]), region, True, grid.stagger)


def _ends(grid: Grid, block: PatchCells) -> np.ndarray:
    """Where the values that each of its patches counts end. A face or vertex that two have counts in the later one."""
    ends, more = block.patch_ends(), np.array(extras(grid.stagger, grid.dim))
    return ends + more * (ends == np.array(grid.counts) // grid.scales[block.level])


def _counts(grid: Grid, block: PatchCells) -> np.ndarray:
    """A flag for each of its values."""
    ends = _ends(grid, block).reshape(-1, *[1] * grid.dim, grid.dim)
    return reduce(np.logical_and, [it < ends[..., axis] for axis, it in enumerate(block.indices())], block.mask)
