"""What a write to a mesh must learn from the other ranks' patches.

A thin dike can hold the centres of one level and fall between those of the next. Such a cell is *hidden* if the region
holds no cell near it of the finest level that covers it. Near means within three cells, so that a polygon's corner
doesn't count. The patches over and under a cell may be on any ranks, so those that suspect one ask all the others.
The same goes for a cell in a *gap* (commands/outlines.py), which matters only if no finer patch covers it, and the
write has not missed altogether. A gather that is put back must know which cells are covered now.
"""

from __future__ import annotations

from collections.abc import Iterator
from itertools import product
from typing import Any

import numpy as np

from livesteer.commands.cells import blocks
from livesteer.commands.outlines import Outline, gaps_of_level, patches_near
from livesteer.commands.polygons import ranges
from livesteer.commands.reach import is_gather, shadows
from livesteer.compat.rules import Rules
from livesteer.model.entries import Command
from livesteer.model.grid import Grid, grid_of
from livesteer.model.region import Region
from livesteer.model.staggering import extras, stagger_of
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.objects.ghosts import pool
from livesteer.rank.objects.objects import Mesh

_NEAR = 3
_CELLS_AT_ONCE = 4096
# A suspect has its level, the level that covers it, and x, y and z of a finest cell at its centre. In a gap, both
# levels are its own.
_COLUMNS = 5


def consult(comm: Communicator, mesh: Mesh | None, command: Command, rules: Rules) -> dict[str, Any]:
    """Further arguments for staging the write. Collective: one reduction, and two more at most."""
    field, region = command.args["field"], Region.from_wire(command.args["region"])
    mesh = mesh if mesh and field in mesh.spec.fields else None
    if is_gather(command):
        return {"finer": _pooled(comm, _finer_near(mesh, region) if mesh else np.empty(0, np.int64))}
    found = [*_suspects(mesh, field, region)] if mesh and mesh.spec.nested else []
    if mesh and rules.reaches_thin_regions:
        found += [*_in_gaps(mesh, field, outline := Outline(region)), *_at_seams(mesh, field, outline)]
    suspects = _pooled(comm, np.concatenate([np.empty((0, _COLUMNS), np.int64), *found])).reshape(-1, _COLUMNS)
    if not len(suspects):
        return {}
    suspects = np.unique(suspects, axis=0) if rules.reaches_thin_regions else suspects  # A seam may name a cell again.
    is_own, votes = np.zeros(len(suspects), bool), np.ones(len(suspects) + 1)
    if mesh:
        layout, scales = mesh.layout, grid_of(mesh.spec).scales[mesh.layout.level]
        cells = suspects[:, 2 : 2 + mesh.spec.dim]
        patches, inside = _meeting(layout.lo * scales, layout.hi * scales, cells, cells + 1)
        is_own[inside[suspects[inside, 0] == layout.level[patches]]] = True
        votes[inside[suspects[inside, 1] < layout.level[patches]]] = 0
    votes[-1] = not (mesh and blocks(mesh.spec, mesh.layout, region, True, stagger_of(mesh.spec, field)))
    comm.minimum(votes)
    counted, is_gap, has_missed = is_own & (votes[:-1] > 0), suspects[:, 0] == suspects[:, 1], votes[-1]
    return {"hidden": int((counted & ~is_gap).sum()), "gaps": 0 if has_missed else int((counted & is_gap).sum())}


def _finer_near(mesh: Mesh, region: Region) -> np.ndarray:
    """A row of level, lo and hi for each of this rank's patches above level 0 that may cover a part of the region."""
    grid, layout = grid_of(mesh.spec), mesh.layout
    (first, end), ratio = grid.span(region.bounds, 0), grid.refinement[layout.level]
    is_near = ((layout.lo // ratio <= end + 1) & (layout.hi // ratio >= first - 1)).all(1)
    return np.column_stack([layout.level, layout.lo, layout.hi]).astype(np.int64)[is_near & (layout.level > 0)]


def _pooled(comm: Communicator, own: np.ndarray) -> np.ndarray:
    """All ranks' int64, end to end."""
    sizes = np.full(comm.size, np.inf)
    sizes[comm.rank] = own.size
    comm.minimum(sizes)
    return np.concatenate([np.empty(0, np.int64), *[it[0] for it in pool(comm, own.ravel(), sizes.astype(np.int64))]])


def _in_gaps(mesh: Mesh, field: str, outline: Outline) -> Iterator[np.ndarray]:
    """This rank's cells that lie in gaps."""
    layout, grid = mesh.layout, grid_of(mesh.spec).staggered(stagger_of(mesh.spec, field))
    for level in np.unique(layout.level).tolist():
        lo, hi = layout.lo[layout.level == level], layout.hi[layout.level == level]
        first, end = gaps_of_level(grid, level, outline, np.array([lo.min(0), hi.max(0)])).swapaxes(0, 1)
        if not len(first):
            continue
        first = first - extras(grid.stagger, grid.dim)  # A face or vertex belongs to the cells on both its sides.
        patches, gaps = _meeting(lo, hi, first, end)
        first, end = np.maximum(lo[patches], first[gaps]), np.minimum(hi[patches], end[gaps])
        for axis in range(grid.dim):  # Each box becomes its cells.
            boxes, along = ranges(first[:, axis], end[:, axis])
            first, end = first[boxes], end[boxes]
            first[:, axis] = along
        yield _in_a_gap(grid, level, first)


def _at_seams(mesh: Mesh, field: str, outline: Outline) -> Iterator[np.ndarray]:
    """Coarser cells that would border this rank's patches, if the region slips between a value there and a finer one.

    Wherever a field's values lie, each half of a cell has one of them. So two values are neighbours if their halves
    face each other across a patch's edge.
    """
    layout, grid = mesh.layout, grid_of(mesh.spec).staggered(stagger_of(mesh.spec, field))
    if outline.region.is_box or outline.is_plump:
        return
    reach = np.array([grid.thickest(0), grid.thickest(1)])
    for level, own in patches_near(mesh.spec, layout, outline, reach, first_level=1):
        first = grid.span(outline.region.bounds, level)[0]
        inner, outer = _facing_halves(layout.lo[own], layout.hi[own], first, grid.stagger)
        is_inside = ((outer >= 0) & (outer < 2 * np.array(grid.counts) // grid.scales[level]))[:, :2].all(1)
        for coarser in range(level):
            ratio = grid.scales[coarser] // grid.scales[level]
            kept = np.flatnonzero(is_inside & (inner // (2 * ratio) != outer // (2 * ratio)).any(1))
            a, b = _positions(grid, level, inner[kept]), _positions(grid, coarser, outer[kept] // ratio)
            links, sides = outline.crossing((a + b) / 2, np.abs(b - a) / 2 + reach / grid.refinement[level, :2] / 8)
            if len(links):
                slipped = kept[links[outline.gaps(links, sides, a[links], b[links])[0]]]
                yield _in_a_gap(grid, coarser, outer[slipped] // (2 * ratio))


def _facing_halves(lo: np.ndarray, hi: np.ndarray, first: np.ndarray, stagger: int) -> tuple[np.ndarray, np.ndarray]:
    """The half cells along the inside of some patches' sides, and those outside. In 3-D they are of one layer."""
    inner: list[np.ndarray] = []
    outer: list[np.ndarray] = []
    for axis, is_far in product((0, 1), (False, True)):
        count = 1 + (stagger >> (1 - axis) & 1)  # Where a cell's two halves have one value, one of them will do.
        patches, along = ranges(count * lo[:, 1 - axis], count * hi[:, 1 - axis])
        along *= 2 // count
        for found, is_before in ((inner, is_far), (outer, not is_far)):
            found.append(halves := 2 * np.maximum(lo, first)[patches])
            halves[:, 1 - axis] = along
            halves[:, axis] = 2 * (hi if is_far else lo)[patches, axis] - is_before
    return np.concatenate(inner), np.concatenate(outer)


def _positions(grid: Grid, level: int, halves: np.ndarray) -> np.ndarray:
    """Of the values that some half cells have."""
    return np.column_stack([grid.centres(level, it, (halves[:, it] + (grid.stagger >> it & 1)) // 2) for it in (0, 1)])


def _in_a_gap(grid: Grid, level: int, cells: np.ndarray) -> np.ndarray:
    suspects, centres = np.full((len(cells), _COLUMNS), level), cells * grid.scales[level] + grid.scales[level] // 2
    suspects[:, 2 : 2 + grid.dim] = np.minimum(centres, np.subtract(grid.counts, 1))
    return suspects


def _suspects(mesh: Mesh, field: str, region: Region) -> Iterator[np.ndarray]:
    """The selected cells that this rank's patches cover, with none of their own level near them in the region."""
    spec, layout = mesh.spec, mesh.layout
    grid = grid_of(spec).staggered(stagger_of(spec, field))
    is_centred = 1 - np.array(extras(grid.stagger, grid.dim))
    for level in range(int(layout.level.max(initial=0))):
        found = []
        for block in shadows(spec, layout, region, grid.stagger, level):
            spans = np.array(block.spans())
            mask = np.broadcast_to(block.mask, (len(spans), *np.diff(spans[0]).ravel()[::-1]))
            number, *offsets = mask.nonzero()
            found.append((np.array(block.rows)[number], spans[number, :, 0] + np.transpose(offsets[::-1])))
        if not found:
            continue
        patches, cells = map(np.concatenate, zip(*found, strict=True))
        for finer in np.unique(layout.level[patches]).tolist():
            own, ratio = layout.level[patches] == finer, grid.scales[level] // grid.scales[finer]
            nearest = cells[own] * ratio + ratio // 2 * is_centred
            alone = np.flatnonzero(~_has_any(grid, finer, region, nearest, 0))
            alone = alone[~_has_any(grid, finer, region, nearest[alone], _NEAR)]
            suspects = np.zeros((len(alone), _COLUMNS), np.int64)
            centres = cells[own][alone] * grid.scales[level] + grid.scales[level] // 2 * is_centred
            ends = layout.hi[patches[own][alone]] * grid.scales[finer]  # A face may lie on its patch's far edge.
            suspects[:, :2], suspects[:, 2 : 2 + grid.dim] = (level, finer), np.minimum(centres, ends - 1)
            yield suspects


def _has_any(grid: Grid, level: int, region: Region, cells: np.ndarray, reach: int) -> np.ndarray:
    """For each of a level's cells, whether the region holds any that is within so many of it."""
    found: list[Any] = [np.zeros(0, bool)]
    for start in range(0, len(cells), _CELLS_AT_ONCE):
        some, centres = cells[start : start + _CELLS_AT_ONCE], []
        for axis in range(grid.dim):
            near = (some[:, axis, None] + np.arange(-reach, reach + 1)).clip(0, grid.values(level, axis) - 1)
            shape = [-1 if it == axis else 1 for it in range(grid.dim)]
            centres.append(grid.centres(level, axis, near).reshape(len(some), *shape[::-1]))
        found.append(region.contains(*centres).reshape(len(some), -1).any(1))
    return np.concatenate(found)


def _meeting(lo: np.ndarray, hi: np.ndarray, first: np.ndarray, end: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each of some patches, with each of one or more boxes that it overlaps."""
    near, order = np.flatnonzero(((lo < end.max(0)) & (hi > first.min(0))).all(1)), first[:, 0].argsort()
    own, at = ranges(*first[order, 0].searchsorted([lo[near, 0] - (end - first)[:, 0].max() + 1, hi[near, 0]]))
    patches, boxes = near[own], order[at]
    meets = ((lo[patches] < end[boxes]) & (hi[patches] > first[boxes])).all(1)
    return patches[meets], boxes[meets]
