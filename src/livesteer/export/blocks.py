"""A mesh's patches as boxes that AMR readers take correctly.

Those readers hide a coarse cell only if a box on the next level covers all of it, and yt gives a box one parent. A
nested mesh need not be like that. If it is, apart from boxes with several parents, then its patches are only split
between their parents. Otherwise each patch is cut down to what no finer one covers, so that no boxes overlap, and what
is left of a partly covered cell goes to a finer level.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from livesteer.export.fields import Fields, enlarged
from livesteer.model.grid import grid_of

Corner = tuple[int, ...]
Box = tuple[Corner, Corner]  # low, and exclusive high


class ExportedBox(NamedTuple):
    level: int
    lo: Corner
    hi: Corner
    patch: int  # whose values it has
    parent: int = -1  # the number of the block that it lies in


def blocks(fields: Fields, parent_ratio: int | None = None) -> list[ExportedBox]:
    """Coarsest first. With `parent_ratio`, a block is that many times finer than its parent."""
    if not fields.spec.nested:
        return _patches(fields)
    return _hierarchy(_patches(fields), grid_of(fields.spec).scales[:, 0].tolist(), parent_ratio) or uncovered(fields)


def uncovered(fields: Fields) -> list[ExportedBox]:
    """What no finer patch covers, as boxes that don't overlap. Coarsest first."""
    return sorted(_leaves(_patches(fields), grid_of(fields.spec).scales))


def _patches(fields: Fields) -> list[ExportedBox]:
    table = fields.patches
    return sorted(
        ExportedBox(level, tuple(lo), tuple(hi), number)
        for number, (level, lo, hi) in enumerate(
            zip(*(table[it].tolist() for it in ("level", "lo", "hi")), strict=True)
        )
    )


def cells_of(fields: Fields, field: str, block: ExportedBox) -> np.ndarray:
    """As ([z,] y, x)."""
    scales, level, origin = grid_of(fields.spec).scales, fields.patches["level"], fields.patches["lo"]
    factor = scales[level[block.patch]] // scales[block.level]
    return enlarged(fields.cells(field, block.patch), origin[block.patch], factor, block.lo, block.hi)


def _hierarchy(patches: list[ExportedBox], scales: list[int], parent_ratio: int | None) -> list[ExportedBox] | None:
    """None unless every patch is made of whole cells of the level before, and lies within that level."""
    levels = sorted({patch.level for patch in patches})
    found, first = [patch for patch in patches if patch.level == levels[0]], 0
    for coarse, level in pairwise(levels):
        ratio, end = scales[coarse] // scales[level], len(found)
        parents = np.array([(it.lo, it.hi) for it in found[first:]]) * ratio
        for patch in (it for it in patches if it.level == level):
            box = patch.lo, patch.hi
            pieces = [
                ExportedBox(level, *_shared(box, _box(parents[at])), patch.patch, first + at)
                for at in _meeting(parents, box)
            ]
            whole = sum(_size((it.lo, it.hi)) for it in pieces) == _size(box)
            if not whole or parent_ratio not in (None, ratio) or any(at % ratio for at in patch.lo + patch.hi):
                return None
            found += pieces
        first = end
    return found


def _leaves(patches: list[ExportedBox], scales: np.ndarray) -> Iterator[ExportedBox]:
    levels = np.array([patch.level for patch in patches])
    boxes = np.array([(it.lo, it.hi) for it in patches]) * scales[levels][:, None]  # in finest cells
    for patch, box in zip(patches, map(_box, boxes), strict=True):
        finer = boxes[np.searchsorted(levels, patch.level, "right") :]
        for level, (lo, hi) in _visible(box, patch.level, finer[_meeting(finer, box)], scales):
            yield ExportedBox(level, *_box(np.array([lo, hi]) // scales[level]), patch.patch)


def _visible(box: Box, level: int, holes: np.ndarray, scales: np.ndarray) -> Iterator[tuple[int, Box]]:
    """What the holes leave of a box of this level's cells, as boxes with the level whose cells each is made of."""
    pending = [(box, level, holes)]
    while pending:
        box, level, holes = pending.pop()
        holes, scale = holes[_meeting(holes, box)], scales[level]
        if not len(holes):
            yield level, box
            continue
        lo, hi = holes[0]
        touched = _shared(box, _box(np.array([lo // scale, -(-hi // scale)]) * scale))
        covered = _box(np.array([-(-lo // scale), hi // scale]) * scale)
        pending += [(rest, level, holes[1:]) for rest in _without(box, touched)]
        pending += [(rim, level + 1, holes) for rim in _without(touched, covered)]


def _box(corners: np.ndarray) -> Box:
    lo, hi = corners.tolist()
    return tuple(lo), tuple(hi)


def _size(box: Box) -> int:
    return math.prod(max(high - low, 0) for low, high in zip(*box, strict=True))


def _shared(one: Box, other: Box) -> Box:
    return tuple(map(max, one[0], other[0])), tuple(map(min, one[1], other[1]))


def _meeting(boxes: np.ndarray, box: Box) -> list[int]:
    return np.flatnonzero(((boxes[:, 0] < box[1]) & (boxes[:, 1] > box[0])).all(1)).tolist()


def _without(box: Box, hole: Box) -> Iterator[Box]:
    hole = _shared(box, hole)
    if not _size(hole):
        yield box
        return
    lo, hi = map(list, box)
    for axis, (first, end) in enumerate(zip(*hole, strict=True)):
        if lo[axis] < first:
            yield tuple(lo), (*hi[:axis], first, *hi[axis + 1 :])
        if end < hi[axis]:
            yield (*lo[:axis], end, *lo[axis + 1 :]), tuple(hi)
        lo[axis], hi[axis] = first, end
