"""Kernels that summarise jobs, and choose which ones a maximum has to read."""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from livesteer.model.grid import SPACING
from livesteer.model.jit import Box, Cells, Floats, FloatTable, Ints, IntTable, allocating, helper, kernel
from livesteer.model.table import LEVEL, LO, PART, ROW, STRIDE
from livesteer.views.kernels.access import load, meets, members, origin, value_at, within
from livesteer.views.kernels.selection import (
    CLIPPED,
    COVERED,
    END,
    FIRST,
    FLAGS,
    PATCH,
    WHOLE,
    cell_width,
    cells_in,
    find_jobs,
    mask,
    split,
    uncover,
)

# Columns of a summary, of a job or of a patch. VALUE is the sum, or the greatest sign * value, of the COUNT finite
# cells. AT and BAD_AT number cells within the job. Until it is read COUNT is -1, and VALUE is an upper bound, or
# infinite if the cells must be read.
VALUE, AT, COUNT, BAD, BAD_AT = range(5)
_COLUMNS = 5
# A memo has a column for each patch. Its first rows are a summary, of which only COUNT is set until the patch has been
# read whole. The last is a number that no finite cell exceeds, or infinity if some cell may not be finite.
_CEILING = _COLUMNS
_LIKELIEST = 3  # groups that a search for a maximum starts with


@kernel
def blank_memo(patches: IntTable, parts: int, bounds: Floats, sign: int) -> FloatTable:
    """`bounds` is as `MeshPieces.bounds` returns it."""
    memo, part, first = np.empty((_CEILING + 1, patches.shape[1]), np.float64), 0, parts
    for patch in range(patches.shape[1]):
        while part < patches[PART, patch]:
            part, first = part + 1, first + int(bounds[part])
        bound = sign * bounds[first + patches[ROW, patch]] if patches[ROW, patch] < bounds[part] else math.inf
        memo[_CEILING, patch], memo[COUNT, patch] = bound if math.isfinite(bound) else math.inf, -1
    return memo


@allocating
def _floor(patches: IntTable, groups: IntTable, reach: Any, ceilings: Floats) -> float:
    """A ceiling that the patches of only a few groups reach, leaving out the infinite ones."""
    highest = np.full(_LIKELIEST, -math.inf)
    for group in range(groups.shape[1]):
        inside, greatest = within(groups, group, reach), -math.inf
        for patch in members(patches, group) if meets(groups, group, reach) else range(0):
            if greatest < ceilings[patch] < math.inf and (inside or meets(patches, patch, reach)):
                greatest = ceilings[patch]
        for place in range(_LIKELIEST if greatest > highest[-1] else 0):
            highest[place], greatest = max(highest[place], greatest), min(highest[place], greatest)
    return highest[-1]


@kernel
def survey(
    patches: IntTable,
    groups: IntTable,
    axes: FloatTable,
    edges: FloatTable,
    boxes: IntTable,
    box: Box,
    reach: Cells,
    memo: FloatTable,
    floor: float,
    cells_max: int,
) -> Any:
    """The jobs of the patches that may reach the floor, their summaries as far as the memo tells, the floor, and the
    area accounted for. An infinite floor asks for one that only a few patches reach. Jobs are split if `cells_max`.
    """
    floor = _floor(patches, groups, reach, memo[_CEILING]) if floor == math.inf else floor
    jobs, area = find_jobs(patches, groups, axes, edges, box, reach, memo[_CEILING], floor)
    jobs = split(jobs, cells_max) if cells_max else jobs
    jobs = uncover(patches, jobs, boxes) if len(boxes) else jobs
    found = np.zeros((len(jobs), _COLUMNS), np.float64)
    for job in range(len(jobs)):
        patch = jobs[job, PATCH]
        found[job, VALUE], found[job, COUNT] = memo[_CEILING, patch], -1
        for column in range(_COLUMNS if jobs[job, FLAGS] & WHOLE and memo[COUNT, patch] >= 0 else 0):
            found[job, column] = memo[column, patch]
    return jobs, found, floor, area


@helper
def _place(patches: IntTable, jobs: IntTable, job: int, at: float) -> tuple[int, int, int, int]:
    """A cell's centre in half finest cells, z first, and its level."""
    patch, width, rows = jobs[job, PATCH], jobs[job, END] - jobs[job, FIRST], jobs[job, END + 1] - jobs[job, FIRST + 1]
    line, i = divmod(int(at), width) if at else (0, 0)  # ties among unread jobs are common, as on dry land
    k, j = divmod(line, rows) if line else (0, 0)
    return (
        2 * patches[LO + 2, patch] + (2 * (jobs[job, FIRST + 2] + k) + 1) * cell_width(patches, patch, 2),
        2 * patches[LO + 1, patch] + (2 * (jobs[job, FIRST + 1] + j) + 1) * cell_width(patches, patch, 1),
        2 * patches[LO, patch] + (2 * (jobs[job, FIRST] + i) + 1) * cell_width(patches, patch, 0),
        patches[LEVEL, patch],
    )


@helper
def _ahead(patches: IntTable, jobs: IntTable, found: FloatTable, job: int, other: int) -> Any:
    """Whether a job beats another, or might if it is unread."""
    if found[job, VALUE] != found[other, VALUE]:
        return found[job, VALUE] > found[other, VALUE]
    at, other_at = found[job, AT] * (found[job, COUNT] > 0), found[other, AT] * (found[other, COUNT] > 0)
    return _place(patches, jobs, job, at) < _place(patches, jobs, other, other_at)


@helper
def _leader(patches: IntTable, jobs: IntTable, found: FloatTable) -> int:
    leader = -1
    for job in range(len(jobs)):
        if found[job, COUNT] > 0 and (leader < 0 or _ahead(patches, jobs, found, job, leader)):
            leader = job
    return leader


@kernel
def shortlist(patches: IntTable, jobs: IntTable, found: FloatTable, most: int) -> Ints:
    """The jobs to read next: all that must be, and the `most` likeliest to win."""
    leader, ranking = _leader(patches, jobs, found), most < len(jobs)
    chosen, likely = np.empty(len(jobs), np.int64), np.empty(most + 1 if ranking else 0, np.int64)
    count = ranked = 0
    for job in range(len(jobs)):
        needed = found[job, VALUE] == math.inf
        if found[job, COUNT] >= 0 or not (needed or leader < 0 or _ahead(patches, jobs, found, job, leader)):
            continue
        if needed or not ranking:
            chosen[count] = job
            count += 1
            continue
        place = ranked
        while place and _ahead(patches, jobs, found, job, likely[place - 1]):
            likely[place] = likely[place - 1]
            place -= 1
        likely[place], ranked = job, min(ranked + 1, most)
    for place in range(ranked):
        chosen[count + place] = likely[place]
    return chosen[: count + ranked]


@helper
def _read_run(kind: int, address: int, stride: int, values: Floats, start: int, count: int) -> None:
    out = values[start : start + count]
    if kind == 0 and stride == 8:
        for n in range(count):
            out[n] = load(address + 8 * n, np.float64)
    else:
        for n in range(count):
            out[n] = value_at(kind, address + n * stride)


@kernel
def read_jobs(patches: IntTable, where: IntTable, jobs: IntTable, chosen: Ints, chunk_cells: int) -> Floats:
    """The first jobs' cells, end to end: as many jobs as it takes to fill a chunk."""
    count = cells = 0
    while count < len(chosen) and cells < chunk_cells:
        count, cells = count + 1, cells + cells_in(jobs[chosen[count]])
    values, at = np.empty(cells, np.float64), 0
    for job in chosen[:count]:
        slot, base, kind = origin(patches, where, jobs[job, PATCH])
        along, between, planes = where[slot, STRIDE], where[slot, STRIDE + 1], where[slot, STRIDE + 2]
        base += jobs[job, FIRST] * along + jobs[job, FIRST + 1] * between
        width, rows = jobs[job, END] - jobs[job, FIRST], jobs[job, END + 1] - jobs[job, FIRST + 1]
        if between == width * along:
            width, rows = width * rows, 1
        for k in range(jobs[job, FIRST + 2], jobs[job, END + 2]):
            for j in range(rows):
                _read_run(kind, base + k * planes + j * between, along, values, at, width)
                at += width
    return values


@helper(fastmath={"reassoc"})
def _sum(values: Floats) -> float:
    total = 0.0
    for n in range(len(values)):
        total += values[n]
    return total


@helper(fastmath=True)
def _greatest(values: Floats, sign: float) -> float:
    """Of values that are all finite."""
    greatest = sign * values[0]
    for n in range(len(values)):
        value = sign * values[n]
        greatest = value if value > greatest else greatest
    return greatest


@helper
def _summarise_plain(values: Floats, sign: int, summary: Floats) -> bool:
    """The quick way, which gives up unless every cell is finite."""
    value, at = _sum(values), 0
    if not math.isfinite(value):
        return False
    if sign:
        value = _greatest(values, float(sign))
        while at < len(values) - 1 and values[at] != sign * value:
            at += 1
        value = sign * values[at]
    summary[VALUE], summary[AT], summary[COUNT], summary[BAD] = value, at, len(values), 0
    return True


@helper
def _summarise(values: Floats, keep: Ints, sign: int, summary: Floats) -> None:
    best, at, count, bad, bad_at = -math.inf if sign else 0.0, 0, 0, 0, 0
    for n in range(len(values)):
        if not keep[n]:
            continue
        if not math.isfinite(values[n]):
            bad, bad_at = bad + 1, bad_at if bad else n
            continue
        count += 1
        if not sign:
            best += values[n]
        elif sign * values[n] > best:
            best, at = sign * values[n], n
    summary[VALUE], summary[AT], summary[COUNT], summary[BAD], summary[BAD_AT] = best, at, count, bad, bad_at


@kernel
def measure(
    patches: IntTable,
    jobs: IntTable,
    found: FloatTable,
    memo: FloatTable,
    chosen: Ints,
    values: Floats,
    sign: int,
    axes: FloatTable,
    edges: FloatTable,
    boxes: IntTable,
) -> int:
    """Summarise the first chosen jobs from their cells, and remember those that are whole patches. Returns how many."""
    keep, at, count = np.empty(0, np.int64), 0, 0
    while at < len(values):
        job, count = chosen[count], count + 1
        cells = values[at : at + cells_in(jobs[job])]
        at += len(cells)
        if jobs[job, FLAGS] & (CLIPPED | COVERED) or not _summarise_plain(cells, sign, found[job]):
            if len(keep) < len(cells):
                keep = np.empty(len(cells), np.int64)
            mask(patches, jobs[job], axes, edges, boxes, keep)
            _summarise(cells, keep, sign, found[job])
        if jobs[job, FLAGS] & WHOLE:
            for column in range(_COLUMNS):
                memo[column, jobs[job, PATCH]] = found[job, column]
            memo[_CEILING, jobs[job, PATCH]] = found[job, VALUE] if sign and not found[job, BAD] else math.inf
    return count


@kernel
def best(patches: IntTable, jobs: IntTable, found: FloatTable) -> Any:
    """The greatest value, which is minus infinity if there is none, and its place."""
    leader = _leader(patches, jobs, found)
    if leader < 0:
        return -math.inf, 0, 0, 0, 0
    z, y, x, level = _place(patches, jobs, leader, found[leader, AT])
    return found[leader, VALUE], z, y, x, level


@kernel
def first_bad(patches: IntTable, jobs: IntTable, found: FloatTable) -> Any:
    """How many cells are not finite, and the least of their places."""
    bad, first = 0, (0, 0, 0, 0)
    for job in range(len(jobs)):
        if found[job, BAD]:
            place = _place(patches, jobs, job, found[job, BAD_AT])
            if not bad or place < first:
                first = place
            bad += int(found[job, BAD])
    return bad, first[0], first[1], first[2], first[3]


@helper
def _accumulate(pairs: FloatTable, row: int, term: float) -> None:
    """Knuth's two-sum: the second of a pair collects what rounding takes from the first."""
    before = pairs[row, 0]
    after = pairs[row, 0] = before + term
    taken = after - before
    pairs[row, 1] = pairs[row, 1] + ((before - (after - taken)) + (term - taken)) if math.isfinite(after) else 0.0


@kernel
def total(patches: IntTable, jobs: IntTable, found: FloatTable, axes: FloatTable) -> Any:
    """The count of finite cells, and pairs for their integral, their area and their plain sum."""
    pairs, count = np.zeros((3, 2), np.float64), 0
    for job in range(len(jobs)):
        level = SPACING + patches[LEVEL, jobs[job, PATCH]]
        area = axes[level, 0] * axes[level, 1] * axes[level, 2]
        count += int(found[job, COUNT])
        _accumulate(pairs, 0, found[job, VALUE] * area)
        _accumulate(pairs, 1, found[job, COUNT] * area)
        _accumulate(pairs, 2, found[job, VALUE])
    return count, pairs
