"""Kernels that summarise jobs, and choose which ones a maximum has to read."""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from livesteer.model.grid import SPACING
from livesteer.model.jit import Floats, FloatTable, Ints, IntTable, helper, kernel
from livesteer.model.table import LEVEL, LO, STRIDE
from livesteer.views.kernels.access import load, origin, value_at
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
    mask,
)

# Columns of a summary, of a job or of a patch. VALUE is the sum, or the greatest sign * value, of the COUNT finite
# cells. AT and BAD_AT number cells within the job. Until it is read COUNT is -1, and VALUE is an upper bound, or
# infinite if the cells must be read.
VALUE, AT, COUNT, BAD, BAD_AT = range(5)
_COLUMNS = 5


@kernel
def blank_memo(bounds: Floats) -> FloatTable:
    memo = np.zeros((len(bounds), _COLUMNS), np.float64)
    for patch in range(len(bounds)):
        memo[patch, VALUE], memo[patch, COUNT] = bounds[patch] if math.isfinite(bounds[patch]) else math.inf, -1
    return memo


@kernel
def recall(jobs: IntTable, memo: FloatTable, sign: int) -> FloatTable:
    """The jobs' summaries, as far as their patches' tell."""
    found = np.empty((len(jobs), _COLUMNS), np.float64)
    for job in range(len(jobs)):
        patch = jobs[job, PATCH]
        for column in range(_COLUMNS):
            found[job, column] = memo[patch, column]
        if not jobs[job, FLAGS] & WHOLE:
            found[job, COUNT], found[job, BAD] = -1, 0
            if memo[patch, BAD] or not sign:
                found[job, VALUE] = math.inf
    return found


@helper
def _place(patches: IntTable, jobs: IntTable, job: int, at: float) -> tuple[int, int, int, int]:
    """A cell's centre in half finest cells, z first, and its level."""
    patch, width, rows = jobs[job, PATCH], jobs[job, END] - jobs[job, FIRST], jobs[job, END + 1] - jobs[job, FIRST + 1]
    line, i = divmod(int(at), width)
    k, j = divmod(line, rows)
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
def shortlist(patches: IntTable, jobs: IntTable, found: FloatTable, most: int, chunk_cells: int) -> Any:
    """The jobs to read next: all that must be, and the `most` likeliest to win. Also where their chunks end."""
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
    count += ranked
    ends, chunks, cells = np.empty(count, np.int64), 0, 0
    for place in range(count):
        cells += cells_in(jobs[chosen[place]])
        if cells >= chunk_cells or place == count - 1:
            ends[chunks], chunks, cells = place + 1, chunks + 1, 0
    return chosen[:count], ends[:chunks]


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
def read_jobs(patches: IntTable, where: IntTable, jobs: IntTable, chosen: Ints) -> Floats:
    """Some jobs' cells, end to end."""
    cells = 0
    for job in chosen:
        cells += cells_in(jobs[job])
    values, at = np.empty(cells, np.float64), 0
    for job in chosen:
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
) -> None:
    """Summarise the chosen jobs from their cells, and remember those that are whole patches."""
    keep, at = np.empty(0, np.int64), 0
    for job in chosen:
        cells = values[at : at + cells_in(jobs[job])]
        at += len(cells)
        if jobs[job, FLAGS] & (CLIPPED | COVERED) or not _summarise_plain(cells, sign, found[job]):
            if len(keep) < len(cells):
                keep = np.empty(len(cells), np.int64)
            mask(patches, jobs[job], axes, edges, boxes, keep)
            _summarise(cells, keep, sign, found[job])
        for column in range(_COLUMNS if jobs[job, FLAGS] & WHOLE else 0):
            memo[jobs[job, PATCH], column] = found[job, column]


@kernel
def best(patches: IntTable, jobs: IntTable, found: FloatTable) -> Any:
    """The greatest value and its place, whose level is -1 if there is none."""
    leader = _leader(patches, jobs, found)
    if leader < 0:
        return 0.0, 0, 0, 0, -1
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
