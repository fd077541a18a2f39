"""Kernels that list patches. `livesteer.views.listing` says which of them a node sends, and why."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.jit import Box, Cells, FloatTable, Ints, IntTable, Key, allocating, helper, kernel
from livesteer.model.table import LEVEL, LO, PART, SCALE, SIZE
from livesteer.views.kernels.access import coarsen
from livesteer.views.kernels.output import as_bytes
from livesteer.views.kernels.selection import CLIPPED, END, FIRST, FLAGS, PATCH, find_jobs, wind

_KEYS = _REST = 5
_WEIGHT, _RANK, _TOTAL = 4, 3, 4


@allocating
def _selecting(patches: IntTable, jobs: IntTable, axes: FloatTable, edges: FloatTable) -> Ints:
    """The patches of the jobs that select a cell."""
    listed, count = np.empty(len(jobs), np.int64), 0
    for job in range(len(jobs)):
        selected = not jobs[job, FLAGS] & CLIPPED
        if not selected:
            plane = (jobs[job, END] - jobs[job, FIRST]) * (jobs[job, END + 1] - jobs[job, FIRST + 1])
            keep = np.empty(plane, np.int64)
            wind(patches, jobs[job], axes, edges, keep)
            for cell in range(plane):
                selected |= keep[cell] != 0
        listed[count] = jobs[job, PATCH]
        count += selected
    return listed[:count]


@helper
def _key(patches: IntTable, patch: int) -> tuple[int, int, int, int]:
    scale = patches[SCALE, patch]
    x, y, z = patches[LO, patch], patches[LO + 1, patch], patches[LO + 2, patch]
    return patches[LEVEL, patch], coarsen(z, scale), coarsen(y, scale), coarsen(x, scale)


@allocating
def _sheet(patches: IntTable, ranks: Ints, listed: Ints) -> Any:
    """Some bytes, which hold columns of (level, z, y, x, 1) and then of (three sizes, rank, 0)."""
    count = len(listed)
    out = np.empty((8 * _KEYS + 4 * _REST) * count, np.uint8)
    keys = out[: 8 * _KEYS * count].view(np.int64).reshape(_KEYS, count)
    rest = out[8 * _KEYS * count :].view(np.int32).reshape(_REST, count)
    for n in range(count):
        patch = listed[n]
        keys[0, n], keys[1, n], keys[2, n], keys[3, n] = _key(patches, patch)
        keys[_WEIGHT, n], rest[_RANK, n], rest[_TOTAL, n] = 1, ranks[patches[PART, patch]], 0
        for axis in range(3):
            rest[axis, n] = patches[SIZE + axis, patch]
    return out, keys, rest


@kernel
def list_patches(patches: IntTable, ranks: Ints, jobs: IntTable, axes: FloatTable, edges: FloatTable) -> Any:
    """The sheet of the jobs that select a cell. Their patches are also left at the front of `jobs`."""
    listed = _selecting(patches, jobs, axes, edges)
    for n in range(len(listed)):
        jobs[n, PATCH] = listed[n]
    return _sheet(patches, ranks, listed)[1:]


@allocating
def _in_order(listed: Ints, order: Ints) -> None:
    marked, count = np.zeros(len(order), np.int8), 0
    for patch in listed:
        marked[patch] = 1
    for patch in order:
        if marked[patch]:
            listed[count] = patch
            count += 1


@kernel
def layout(
    patches: IntTable,
    groups: IntTable,
    ranks: Ints,
    order: Ints,
    axes: FloatTable,
    edges: FloatTable,
    box: Box,
    reach: Cells,
    quota: int,
    limit: int,
    last: Key,
) -> Any:
    """How many patches match, whether the sheet is a ladder, the sheet, and the area accounted for.

    `order` is all the patches by key. It may be left empty, and if it turns out to be needed the count is -1.
    """
    jobs, area = find_jobs(patches, groups, axes, edges, box, reach, np.empty(0, np.float64), 0.0)
    listed, count, least = _selecting(patches, jobs, axes, edges), 0, 0
    total = len(listed)
    if last[0] >= 0:
        for patch in listed:
            listed[count] = patch
            count += _key(patches, patch) <= last
        listed = listed[:count]
    if len(listed) > quota and not len(order):
        total, listed = -1, listed[:0]
    ladder, rows = quota < min(limit, len(listed)), min(limit, len(listed))
    if len(listed) > quota:
        _in_order(listed, order)
    elif quota < limit:
        for n in range(len(listed)):
            least = n if _key(patches, listed[n]) < _key(patches, listed[least]) else least
    count = 0 if ladder else rows
    while ladder and 1 << count < 2 * rows:
        listed[count] = listed[min(1 << count, rows) - 1]
        count += 1
    out, keys, rest = _sheet(patches, ranks, listed[:count])
    for rung in range(1, count * ladder):
        keys[_WEIGHT, rung] = min(1 << rung, rows) - (1 << rung - 1)
    if count and quota < limit:
        rest[_TOTAL, least] = total
    return total, ladder, as_bytes(out), area
