"""The boxes that a gather makes of patches: whole ones, coarser samples of them, or parts of large ones."""

from __future__ import annotations

from itertools import product
from typing import NamedTuple

import numpy as np

from livesteer.model.grid import Grid


class Boxes(NamedTuple):
    """Columns with a row for each box, x first. Its cells are its patch's from `first` on, `stride` apart."""

    patch: np.ndarray  # its row in the table that these were made from
    level: np.ndarray
    lo: np.ndarray
    hi: np.ndarray
    first: np.ndarray
    stride: np.ndarray
    is_whole: np.ndarray  # whether it is its patch, cell for cell

    def take(self, rows: np.ndarray) -> Boxes:
        """By their numbers, or by a mask."""
        rows = np.flatnonzero(rows) if rows.dtype == bool else rows
        return Boxes(*[it.take(rows, 0) for it in self])


def coarsened(grid: Grid, level: np.ndarray, lo: np.ndarray, hi: np.ndarray, max_level: int | None) -> Boxes:
    """A finer patch gives the cells of `max_level` whose centres it holds, or no box if it holds none.

    So the boxes of patches that tile a domain tile it too, whichever nodes have them.
    """
    if max_level is None:
        return Boxes(np.arange(len(level)), level, lo, hi, np.zeros_like(lo), np.ones_like(lo), np.ones(len(lo), bool))
    coarse = np.minimum(level, max_level)
    stride = grid.scales[coarse] // grid.scales[level]
    start, end = [-((stride // 2 - it) // stride) for it in (lo, hi)]
    boxes = Boxes(np.arange(len(level)), coarse, start, end, start * stride + stride // 2 - lo, stride, coarse == level)
    return boxes.take((start < end).all(1))


def split(boxes: Boxes, extra: np.ndarray, values_max: int) -> Boxes:
    """Each has `extra` more values than cells along each axis. Cuts are powers of two apart, as coarser cells are."""
    is_large = (boxes.hi - boxes.lo + extra).prod(1) > values_max
    if not is_large.any():
        return boxes
    found = [boxes.take(~is_large)]
    for row in np.flatnonzero(is_large).tolist():
        size = boxes.hi[row] - boxes.lo[row]
        tile = size.copy()
        while (tile + extra).prod() > values_max:
            longest = len(tile) - 1 - tile[::-1].argmax()
            tile[longest] = 1 << (int(tile[longest] - 1).bit_length() - 1)
        offsets = np.array(list(product(*map(range, 0 * size, size, tile))))
        whole = boxes.take(np.full(len(offsets), row))
        lo, first = whole.lo + offsets, whole.first + offsets * whole.stride
        found.append(
            whole._replace(lo=lo, hi=np.minimum(lo + tile, whole.hi), first=first, is_whole=np.zeros(len(lo), bool))
        )
    return Boxes(*map(np.concatenate, zip(*found, strict=True)))
