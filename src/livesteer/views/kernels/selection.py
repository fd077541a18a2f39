"""Kernels that find the cells that a region selects.

They deal in jobs. A job is a box of one patch's cells, with flags that say whether a mask applies within it.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.grid import COUNT, ORIGIN, SPACING
from livesteer.model.jit import Box, Cells, Floats, FloatTable, Ints, IntTable, allocating, helper, kernel
from livesteer.model.region import EDGE_SIGN, EDGE_SLOPE, EDGE_X0, EDGE_Y0, EDGE_Y1
from livesteer.model.table import AREA, HI, LEVEL, LO, SCALE, SIZE
from livesteer.views.kernels.access import coarsen, meets, members, within

# Columns of a job. FIRST and END are three each, counted from the patch's own first cell.
PATCH, FIRST, END, FLAGS = 0, 1, 4, 7
WHOLE, CLIPPED, COVERED = 1, 2, 4  # all of its patch; crossed by a polygon's outline; partly under a finer level
_OUTSIDE = -1
_BOX_LEVEL = 6  # a covering box is its low and high corners, then its level


@helper
def cells_in(job: Ints) -> int:
    return (job[END] - job[FIRST]) * (job[END + 1] - job[FIRST + 1]) * (job[END + 2] - job[FIRST + 2])


@helper
def cell_width(patches: IntTable, patch: int, axis: int) -> int:
    """In finest cells. A 2-D mesh is one cell thick at every level."""
    return min(patches[SCALE, patch], patches[HI + axis, patch] - patches[LO + axis, patch])


@helper
def _centre(axes: FloatTable, level: int, axis: int, cell: int) -> float:
    return axes[ORIGIN, axis] + (cell + 0.5) * axes[SPACING + level, axis]


@helper
def _centres_below(axes: FloatTable, level: int, axis: int, bound: float) -> int:
    most = axes[COUNT, axis]
    count = int(min(max((bound - axes[ORIGIN, axis]) / axes[SPACING + level, axis], 0.0), most))
    while count > 0 and _centre(axes, level, axis, count - 1) >= bound:
        count -= 1
    while count < most and _centre(axes, level, axis, count) < bound:
        count += 1
    return count


@helper
def _corner(patches: IntTable, job: Ints) -> tuple[int, int, int]:
    """A job's level, and its first cell's x and y in that level."""
    patch, scale = job[PATCH], patches[SCALE, job[PATCH]]
    return (
        patches[LEVEL, patch],
        patches[LO, patch] // scale + job[FIRST],
        patches[LO + 1, patch] // scale + job[FIRST + 1],
    )


@helper
def _crossing(edges: FloatTable, edge: int, y: float) -> float:
    return edges[edge, EDGE_X0] + (y - edges[edge, EDGE_Y0]) * edges[edge, EDGE_SLOPE]


@helper
def _classify(patches: IntTable, job: Ints, axes: FloatTable, edges: FloatTable, winding: Ints) -> int:
    """0 if a polygon holds all of a job's centres, _OUTSIDE if none, and CLIPPED if it may hold some."""
    (level, i, j), rows = _corner(patches, job), job[END + 1] - job[FIRST + 1]
    left, right = _centre(axes, level, 0, i), _centre(axes, level, 0, i + job[END] - job[FIRST] - 1)
    bottom, top = _centre(axes, level, 1, j), _centre(axes, level, 1, j + rows - 1)
    for row in range(rows):
        winding[row] = 0
    for edge in range(len(edges)):
        low, high = edges[edge, EDGE_Y0], edges[edge, EDGE_Y1]
        if low <= top and high > bottom:
            a, b = _crossing(edges, edge, max(low, bottom)), _crossing(edges, edge, min(high, top))
            if min(a, b) > right:
                for row in range(rows):
                    if low <= _centre(axes, level, 1, j + row) < high:
                        winding[row] += int(edges[edge, EDGE_SIGN])
            elif max(a, b) > left:
                return CLIPPED
    inside = 0
    for row in range(rows):
        inside += winding[row] != 0
    return 0 if inside == rows else CLIPPED if inside else _OUTSIDE


@helper
def _clip(patches: IntTable, patch: int, ranges: IntTable, job: Ints) -> int:
    """Cut a patch's job down to its level's range of cells, and return its flags."""
    level, flags = patches[LEVEL, patch], WHOLE
    for axis in range(3):
        low, size = coarsen(patches[LO + axis, patch], patches[SCALE, patch]), job[END + axis]
        first, end = max(ranges[level, axis] - low, 0), min(ranges[level, axis + 3] - low, size)
        flags = _OUTSIDE if first >= end else min(flags, WHOLE * (end - first == size))
        job[FIRST + axis], job[END + axis] = first, end
    return flags


@helper
def _area(patches: IntTable, groups: IntTable, group: int, reach: Any) -> int:
    """Of a group's patches, within reach."""
    if within(groups, group, reach):
        return groups[AREA, group]
    total = 0
    for patch in members(patches, group):
        area = 1
        for axis in range(3):
            area *= max(
                min(patches[HI + axis, patch], reach[axis + 3]) - max(patches[LO + axis, patch], reach[axis]), 0
            )
        total += area
    return total


@allocating
def find_jobs(
    patches: IntTable,
    groups: IntTable,
    axes: FloatTable,
    edges: FloatTable,
    box: Box,
    reach: Cells,
    ceilings: Floats,
    floor: float,
) -> Any:
    """As `select`. If patches are given ceilings, those that are below the floor get no job."""
    ranges, winding = np.empty((len(axes) - SPACING, 6), np.int64), np.empty(0, np.int64)
    for level in range(len(ranges)):
        for side in range(6):
            ranges[level, side] = _centres_below(axes, level, side % 3, box[side])
    finest = ranges[-1]  # a patch whose finest cells are all in the box has all its own in it
    inner = (finest[0], finest[1], finest[2], finest[3], finest[4], finest[5])
    jobs, count, area = np.empty((patches.shape[1], FLAGS + 1), np.int64), 0, 0
    for group in range(groups.shape[1]):
        if not meets(groups, group, reach):
            continue
        area, inside = area + _area(patches, groups, group, reach), within(groups, group, inner)
        for patch in members(patches, group):
            if (len(ceilings) and ceilings[patch] < floor) or not (inside or meets(patches, patch, reach)):
                continue
            for axis in range(3):
                jobs[count, FIRST + axis], jobs[count, END + axis] = 0, patches[SIZE + axis, patch]
            flags = WHOLE if inside else _clip(patches, patch, ranges, jobs[count])
            jobs[count, PATCH] = patch
            if flags != _OUTSIDE and len(edges):
                if len(winding) < patches[SIZE + 1, patch]:
                    winding = np.empty(patches[SIZE + 1, patch], np.int64)
                flags = _classify(patches, jobs[count], axes, edges, winding) or flags
            jobs[count, FLAGS] = flags
            count += flags != _OUTSIDE
    return jobs[:count], area


@kernel
def select(patches: IntTable, groups: IntTable, axes: FloatTable, edges: FloatTable, box: Box, reach: Cells) -> Any:
    """Jobs for the centres in a box and perhaps a polygon, and the area of the patches inside the box's reach."""
    return find_jobs(patches, groups, axes, edges, box, reach, np.empty(0, np.float64), 0.0)


@helper
def _copy_job(source: Ints, target: Ints) -> None:
    for column in range(FLAGS + 1):
        target[column] = source[column]


@helper
def _slab(job: Ints, most: int) -> tuple[int, int]:
    width, height = job[END] - job[FIRST], job[END + 1] - job[FIRST + 1]
    return max(1, most // width), max(1, most // (width * height))


@allocating
def split(jobs: IntTable, most: int) -> IntTable:
    """Cut jobs into slabs of whole rows, with at most `most` cells if a row allows."""
    slabs, count = np.empty((0, FLAGS + 1), np.int64), 0
    for filling in (False, True):
        slabs, count = np.empty((count, FLAGS + 1), np.int64), 0
        for job in jobs:
            rows, planes = _slab(job, most)
            for k in range(job[FIRST + 2], job[END + 2], planes):
                for j in range(job[FIRST + 1], job[END + 1], rows):
                    if filling:
                        slab = slabs[count]
                        _copy_job(job, slab)
                        slab[FIRST + 1], slab[END + 1] = j, min(j + rows, job[END + 1])
                        slab[FIRST + 2], slab[END + 2] = k, min(k + planes, job[END + 2])
                        slab[FLAGS] &= ~WHOLE if cells_in(slab) < cells_in(job) else -1
                    count += 1
    return slabs


@helper
def _under(patches: IntTable, job: Ints, boxes: IntTable, box: int, axis: int) -> tuple[int, int]:
    """Along one axis, the job's cells whose centres are in a box, counted from its first."""
    patch, first = job[PATCH], job[FIRST + axis]
    low, width = patches[LO + axis, patch], cell_width(patches, patch, axis)
    start = (2 * (boxes[box, axis] - low) + width - 1) // (2 * width)
    end = (2 * (boxes[box, axis + 3] - low) + width - 1) // (2 * width)
    return max(start, first) - first, min(end, job[END + axis]) - first


@helper
def _covers(patches: IntTable, patch: int, boxes: IntTable, box: int) -> Any:
    corners = (boxes[box, 0], boxes[box, 1], boxes[box, 2], boxes[box, 3], boxes[box, 4], boxes[box, 5])
    return boxes[box, _BOX_LEVEL] > patches[LEVEL, patch] and meets(patches, patch, corners)


@allocating
def uncover(patches: IntTable, jobs: IntTable, boxes: IntTable) -> IntTable:
    """Flag the jobs that finer boxes cover in part, and drop those that one box covers whole. Works in place."""
    count = 0
    for job in jobs:
        hidden = 0
        for box in range(len(boxes)):
            if _covers(patches, job[PATCH], boxes, box):
                cells = 1
                for axis in range(3):
                    first, end = _under(patches, job, boxes, box, axis)
                    cells *= max(end - first, 0)
                hidden = max(hidden, cells)
        if hidden:
            job[FLAGS] = job[FLAGS] & ~WHOLE | COVERED
        if hidden < cells_in(job):
            _copy_job(job, jobs[count])
            count += 1
    return jobs[:count]


@helper
def wind(patches: IntTable, job: Ints, axes: FloatTable, edges: FloatTable, keep: Ints) -> None:
    """Make `keep` nonzero for the cells of a job's first plane that are in the polygon, as `Region.contains` does."""
    (level, i, j), width, rows = _corner(patches, job), job[END] - job[FIRST], job[END + 1] - job[FIRST + 1]
    for cell in range(width * rows):
        keep[cell] = 0
    bottom, top = _centre(axes, level, 1, j), _centre(axes, level, 1, j + rows - 1)
    for edge in range(len(edges)):
        low, high = edges[edge, EDGE_Y0], edges[edge, EDGE_Y1]
        for row in range(rows if low <= top and high > bottom else 0):
            y = _centre(axes, level, 1, j + row)
            if low <= y < high:
                left = min(_centres_below(axes, level, 0, _crossing(edges, edge, y)) - i, width)
                if left > 0:
                    keep[row * width + left - 1] += int(edges[edge, EDGE_SIGN])
    for row in range(rows):
        for cell in range(row * width + width - 2, row * width - 1, -1):
            keep[cell] += keep[cell + 1]


@helper
def mask(patches: IntTable, job: Ints, axes: FloatTable, edges: FloatTable, boxes: IntTable, keep: Ints) -> None:
    """Make `keep` nonzero for the cells of a job that count."""
    width, rows = job[END] - job[FIRST], job[END + 1] - job[FIRST + 1]
    if job[FLAGS] & CLIPPED:
        wind(patches, job, axes, edges, keep)
        for cell in range(width * rows, cells_in(job)):
            keep[cell] = keep[cell - width * rows]
    else:
        for cell in range(cells_in(job)):
            keep[cell] = 1
    for box in range(len(boxes) if job[FLAGS] & COVERED else 0):
        if _covers(patches, job[PATCH], boxes, box):
            (i0, i1), (j0, j1) = _under(patches, job, boxes, box, 0), _under(patches, job, boxes, box, 1)
            k0, k1 = _under(patches, job, boxes, box, 2)
            for k in range(k0, k1):
                for j in range(j0, j1):
                    for i in range(i0, i1):
                        keep[(k * rows + j) * width + i] = 0
