"""The loser for finding a batch's slices: with array calls for all its pairs of a box and a patch.

`python -m experiments.speed.array_cuts` is `experiments.speed.commands` with it. It handles only that benchmark's 2-D.
"""

from __future__ import annotations

import tempfile
from itertools import islice

import numpy as np

from experiments.speed import commands
from livesteer.commands.boxes import Centres, Selection

_HALVES = np.arange(0.5, commands.CELLS)[:, None, None]


def select(self, boxes, hiding):
    grid, layout, count = self._grid, self._layout, len(boxes)
    edges = np.array(boxes).T
    least = np.concatenate([edges[:2], -np.nextafter(edges[2:], -np.inf)])
    box, patch = np.logical_and.reduce(self._table[:, None] >= least[:, :, None]).nonzero()
    whole = np.logical_and.reduce(self._table.take(patch, 1) <= -least[[2, 3, 0, 1]].take(box, 1))
    centres = (_HALVES + layout.lo.take(patch, 0).T) * grid.spacing.take(layout.level.take(patch), 0).T
    centres += grid.axes[0, :2, None]
    spans = np.add.reduce(centres[:, None] < edges.take(box, 1).reshape(2, 2, -1), dtype=np.int32).reshape(4, -1)
    live = np.logical_and.reduce(spans[:2] < spans[2:])
    pieces = np.bincount(box[live], minlength=count).tolist()
    if any(hiding[1:]):
        covers, last = whole & np.array(hiding).take(box), np.zeros(len(layout.row), np.int64)
        np.maximum.at(last, patch[covers], box[covers])
        live &= box >= last.take(patch)
    rows, cut = layout.row.take(patch), live & ~whole
    x0, y0, x1, y1 = spans[:, cut].tolist()
    cuts = zip(rows[cut].tolist(), map(slice, y0, y1), map(slice, x0, x1), strict=True)
    wholes = iter(rows[live & whole].tolist())
    counts = np.bincount((2 * box + whole)[live], minlength=2 * count).tolist()
    return [
        Selection(total, list(islice(cuts, some)), list(islice(wholes, all_of)))
        for total, some, all_of in zip(pieces, counts[::2], counts[1::2], strict=True)
    ]


if __name__ == "__main__":
    Centres.select = select
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        commands.main(scratch)
