"""Cuts the cells that an outline runs through into trapezoids, each of which is wholly inside its region or outside.

A cell's trapezoids depend only on its own corners and on the outline, so they are the same on any number of ranks.
"""

from __future__ import annotations

import numpy as np

from livesteer import _native
from livesteer.commands.outlines import Outline, cross
from livesteer.commands.polygons import ranges

_SLIVER = 1e-6  # A part that is less than this share of its cell is rounding.


class CutCells:
    """`corners` are those of convex cells, in order. `cells` and `sides` pair each with the sides that may cross it."""

    @np.errstate(all="ignore")
    def __init__(self, corners: np.ndarray, outline: Outline, cells: np.ndarray, sides: np.ndarray) -> None:
        count, edges = corners.shape[:2]
        following = np.roll(corners, -1, 1)
        # The lines of a cell are its own edges, and then its sides of the outline.
        owners = np.append(np.arange(count).repeat(edges), cells)
        starts = np.concatenate([corners.reshape(-1, 2), outline.starts[sides]])
        ends = np.concatenate([following.reshape(-1, 2), outline.ends[sides]])
        spans = np.sort([starts[:, 1], ends[:, 1]], 0).clip(
            *[it(corners[..., 1], 1)[owners] for it in (np.min, np.max)]
        )

        # A cell is first cut into level strips, wherever one of its lines ends or a side meets an edge.
        along, edge = (outline.ends - outline.starts)[sides, None], (following - corners)[cells]
        on_edge = cross(along, outline.starts[sides, None] - corners[cells]) / cross(along, edge)
        meets = (on_edge > 0) & (on_edge < 1)
        heights = np.append(spans, (corners[cells, :, 1] + on_edge * edge[..., 1])[meets])
        of_cells = np.concatenate([owners, owners, cells[meets.nonzero()[0]]])
        cuts, numbers = np.unique(of_cells + 1j * heights, return_inverse=True)  # These sort by cell, and then by y.

        lines, strips = ranges(*numbers[: spans.size].reshape(2, -1))
        ys, (x, y), (dx, dy) = cuts.imag[[strips, strips + 1]], starts[lines].T, (ends - starts)[lines].T
        xs = x + (ys - y) * (dx / dy)
        order = np.lexsort([xs.sum(0), strips])
        is_in_cell = (lines[order] < count * edges).cumsum()[:-1] % 2 == 1  # Two of a cell's edges span each strip.
        left, right = order[:-1][is_in_cell], order[1:][is_in_cell]
        xs = np.concatenate([xs[:1, left], np.maximum(xs[:, right], xs[:, left]), xs[1:, left]])
        areas = (xs[1] - xs[0] + xs[2] - xs[3]) * (ys[1, left] - ys[0, left]) / 2

        kept, self._count = areas > 0, count
        self._corners = np.stack([xs, ys[[0, 0, 1, 1]][:, left]], -1).swapaxes(0, 1)[kept]
        self._cells, self._areas = owners[lines[left]][kept], areas[kept]
        self._is_inside = outline.region.contains(*self._corners.mean(1).T)

    @classmethod
    def of_boxes(cls, lows: np.ndarray, highs: np.ndarray, outline: Outline) -> CutCells:
        xs, ys = np.stack([lows, highs], -1).swapaxes(0, 1)
        corners = np.stack([xs[:, [0, 1, 1, 0]], ys[:, [0, 0, 1, 1]]], -1)
        return cls(corners, outline, *outline.crossing((lows + highs) / 2, (highs - lows) / 2))

    def has_part(self, inside: np.ndarray | bool) -> np.ndarray:
        """Whether each cell has more than a sliver inside the region, or else outside it."""
        wanted = np.broadcast_to(inside, self._count)[self._cells]
        return self._by_cell(self._areas * (self._is_inside == wanted)) > _SLIVER * self._by_cell(self._areas)

    def integrals(self, values: np.ndarray, box: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Of an array of (y, x) between two corners: over each cell's part in the region, and over all of the cell."""
        xs, ys = [np.linspace(box[0, axis], box[1, axis], values.shape[1 - axis] + 1) for axis in (0, 1)]
        values = values if values.dtype == np.float32 else values.astype(np.float64, copy=False)
        means, vertices = np.empty((len(self._areas), 3)), self._corners.reshape(-1, 2)
        numbers = np.arange(len(vertices), dtype=np.int32).reshape(-1, 4)
        _native.resample_cells(numbers, np.ascontiguousarray(vertices), values, xs, ys, 0, means)
        integrals = means[:, 0] * self._areas
        return self._by_cell(integrals * self._is_inside), self._by_cell(integrals)

    def _by_cell(self, amounts: np.ndarray) -> np.ndarray:
        return np.bincount(self._cells, amounts, self._count)
