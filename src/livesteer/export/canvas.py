"""Paints any box of one level's regular grid from a mesh's patches, and reads only the patches that it touches.

Coarser cells are repeated. Finer ones are averaged, each by its area, and then only those that no finer one covers.
As in the view `mean`, a cell that is NaN or masked has no weight.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from livesteer.export.blocks import uncovered
from livesteer.export.fields import Fields, common_dtype, converted, enlarged
from livesteer.model.errors import BadRequest
from livesteer.model.memory import available_bytes
from livesteer.model.region import Region

CELLS_MAX, SIDE_MAX = 1 << 36, 1 << 24  # of a raster
_SCANNED_CELLS = 1 << 22  # So many are painted at a time, to find those that are selected.
_COPIES = 4  # of a box, that painting it and working on it may hold at once

Box = tuple[slice, ...]  # as ([z,] y, x)


def boxes_of(shape: Sequence[int], block: Sequence[int]) -> Iterator[Box]:
    """Those that make up an array, in its own order."""
    axes = [
        [slice(at, min(at + side, end)) for at in range(0, end, side)] for end, side in zip(shape, block, strict=True)
    ]
    return itertools.product(*axes)


def block_for(shape: Sequence[int], cells: int) -> list[int]:
    """The shape of a block that has about so many cells, and sides as alike as the array allows."""
    block = list(shape)
    for rest, axis in zip(range(len(shape), 0, -1), np.argsort(shape).tolist(), strict=True):
        block[axis] = min(shape[axis], max(round(cells ** (1 / rest)), 1))
        cells //= block[axis]
    return block


class Canvas:
    """`lo` and `hi` bound the selected cells, x first and in cells of `level`. That is the finest one by default."""

    def __init__(self, fields: Fields, level: int | None) -> None:
        grid, levels = fields.grid, fields.patches["level"]
        self.fields, self.level = fields, int(levels.max()) if level is None else level
        if grid.stagger and (levels != self.level).any():
            raise BadRequest("staggered values of several levels lie on no one grid; save a window, or use .zarr")
        self.averages = bool((levels > self.level).any())
        self._table = np.asarray(fields.patches)  # A record array is many times slower to index.
        self._region = None if fields.region is None else Region.from_wire(fields.region)
        # The pieces that are painted, coarsest first: each one's patch, and its box in that patch's level.
        self._patches = np.argsort(levels, kind="stable")
        self._levels, self._lo, self._hi = (it[self._patches] for it in (levels, fields.patches["lo"], fields.ends))
        if self.averages and fields.spec.nested:
            self._levels, self._lo, self._hi, self._patches, _ = map(np.array, zip(*uncovered(fields), strict=True))
        scales, target = grid.scales[self._levels], grid.scales[self.level]
        self._first, self._end = self._lo * scales // target, -(-self._hi * scales // target)
        self._strip: tuple[Any, np.ndarray] = (
            None,
            self._patches,
        )  # The pieces that meet the rows which were last asked.
        self.lo, self.hi = self._first.min(0), self._end.max(0)
        if self._region:
            self._narrow(self._region)
        if math.prod(self.shape) > CELLS_MAX or max(self.shape) > SIDE_MAX:
            raise BadRequest(
                f"as one grid at level {self.level}, this has {' x '.join(map(str, self.shape[::-1]))} cells, too much "
                "for a raster; give a smaller region or a lower level, save a window, or use .zarr"
            )
        are_floats = all([it.dtype.kind == "f" for it in fields.values.values()])
        self._has_gaps = (are_floats and not (self._region or fields.missing)) or self._crop()

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(np.maximum(self.hi - self.lo, 0)[::-1].tolist())

    def dtype_of(self, field: str) -> np.dtype:
        """Whole numbers keep their type only if there are no gaps, and none is averaged."""
        own = self.fields.values[field].dtype
        if self.averages:
            return common_dtype([own]) if own.kind == "f" else np.dtype(np.float64)
        return common_dtype([own, np.float32] if self._has_gaps else [own])

    def paint(self, field: str | None, box: Box) -> np.ndarray:
        """A field's values, with NaN in the gaps. With no field, it says which cells are no gaps."""
        lo, hi = (self.lo + [getattr(it, side) for it in box[::-1]] for side in ("start", "stop"))
        shape, dtype = (hi - lo)[::-1].tolist(), np.dtype(bool) if field is None else self.dtype_of(field)
        if self.averages:
            total, weight = np.zeros(shape), np.zeros(shape)
        else:
            picture = np.full(shape, np.nan if dtype.kind == "f" else 0, dtype)
        for piece, first, end in self._touching(lo, hi):
            where = tuple([slice(a - at, b - at) for a, b, at in zip(first, end, lo.tolist(), strict=True)][::-1])
            values, is_selected = self._cut(field, piece, first, end, dtype)
            if self.averages:
                total[where] += values
                weight[where] += is_selected
            else:
                picture[where] = values
        if not self.averages:
            return picture
        with np.errstate(all="ignore"):
            return weight > 0 if field is None else (total / weight).astype(dtype, copy=False)

    def _touching(self, lo: np.ndarray, hi: np.ndarray) -> Iterator[tuple[int, list[int], list[int]]]:
        """The pieces that meet a box, each with the part of the box that it meets."""
        rows, near = self._strip
        if rows != (asked := (*lo[1:].tolist(), *hi[1:].tolist())):
            near = np.flatnonzero(((self._first[:, 1:] < hi[1:]) & (self._end[:, 1:] > lo[1:])).all(1))
            self._strip = asked, near
        first, end = np.maximum(self._first[near], lo), np.minimum(self._end[near], hi)
        meets = (first < end).all(1)
        return zip(near[meets].tolist(), first[meets].tolist(), end[meets].tolist(), strict=True)

    def _cut(self, field: str | None, piece: int, first: list[int], end: list[int], dtype: np.dtype) -> tuple[Any, Any]:
        """One piece's values in a box of the canvas's cells. If those are averaged: their sums, and their weights."""
        fields, patch = self.fields, self._patches.item(piece)
        by_level, level = fields.grid.by_level, self._levels.item(piece)
        own_level, origin = self._table["level"].item(patch), self._table["lo"][patch].tolist()
        own, target = by_level[own_level][0], by_level[self.level][0]
        fine = by_level[max(level, self.level)][0]  # The piece is first painted on this level.
        up, down = [a // b for a, b in zip(own, fine, strict=True)], [a // b for a, b in zip(target, fine, strict=True)]
        lo, hi = first, end
        if level > self.level:
            lo = [max(at * by, own) for at, by, own in zip(first, down, self._lo[piece].tolist(), strict=True)]
            hi = [min(at * by, own) for at, by, own in zip(end, down, self._hi[piece].tolist(), strict=True)]
        layers = slice(lo[-1] // up[-1] - origin[-1], (hi[-1] - 1) // up[-1] + 1 - origin[-1])
        origin[-1] += layers.start
        values = None if field is None else enlarged(fields.cells(field, patch, layers), origin, up, lo, hi)
        is_selected: Any = True
        if self._region:
            centres = self._centres(own_level, [np.arange(a, b) // by for a, b, by in zip(lo, hi, up, strict=True)])
            is_selected = self._region.contains(*centres)
        if fields.missing and fields.spec.nested and own_level < fields.spec.levels - 1:
            is_selected = is_selected & ~self._maybe_covered(max(level, self.level), lo, hi)
        if values is not None and self.averages and (is_missing := np.isnan(values)).any():
            is_selected = is_selected & ~is_missing
        if values is None:
            values = is_selected
        elif is_selected is True and not self.averages:
            values = converted(str(field), values, dtype)
        else:
            values = converted(str(field), np.where(is_selected, values, values.dtype.type(0)), dtype)
            values = values if self.averages or dtype.kind != "f" else np.where(is_selected, values, np.nan)
        if level <= self.level:
            return values, is_selected
        if field and is_selected is True and not any([at % by for at, by in zip(lo + hi, 2 * down, strict=True)]):
            split = [it for a, b, by in list(zip(first, end, down, strict=True))[::-1] for it in (b - a, by)]
            return values.reshape(split).sum(tuple(range(1, len(split), 2)), np.float64) / math.prod(down), 1.0
        sums = [np.broadcast_to(it, np.subtract(hi, lo)[::-1]) for it in (values, is_selected)]
        for axis, (a, b, start, by) in enumerate(list(zip(first, end, lo, down, strict=True))[::-1]):
            starts = np.maximum(np.arange(a, b) * by - start, 0)
            sums = [np.add.reduceat(it, starts, axis, np.float64) for it in sums]
        return sums[0] / math.prod(down), sums[1] / math.prod(down)

    def _centres(self, level: int, cells: list[np.ndarray]) -> Sequence[np.ndarray]:
        """x first, and each along its own axis of an array."""
        centres = [self.fields.grid.centres(level, axis, it) for axis, it in enumerate(cells)]
        return np.meshgrid(*centres[::-1], indexing="ij", sparse=True)[::-1]

    def _maybe_covered(self, level: int, lo: list[int], hi: list[int]) -> np.ndarray:
        """Which cells of a box may lie under a finer patch of a node that is missing."""
        fields, grid = self.fields, self.fields.grid
        places, found = self._centres(level, list(map(np.arange, lo, hi))), np.zeros(np.subtract(hi, lo)[::-1], bool)
        widest = [np.diff(grid.edges(level, axis, np.arange(lo[axis], hi[axis] + 1))).max() for axis in range(grid.dim)]
        for gap in fields.missing:
            bounds = np.reshape(gap.region or fields.spec.domain, (2, -1))
            bounds = bounds + np.outer([-0.499, 0.499], widest[: bounds.shape[1]])
            found |= Region(tuple(bounds.ravel())).contains(*places)
        return found

    def _narrow(self, region: Region) -> None:
        """To the patches' cells whose centres may be within the region's bounds."""
        grid, patches = self.fields.grid, self.fields.patches
        bounds = np.reshape(grid.box(region.bounds), (2, 1, 3))[..., : grid.dim]
        at = (np.clip(bounds, grid.low, grid.high) - grid.low) / grid.spacing[patches["level"]]
        for level in () if grid.is_regular else np.unique(patches["level"]).tolist():
            at[:, patches["level"] == level] = grid.span(region.bounds, level)[:, None]
        scales, target = grid.scales[patches["level"]], grid.scales[self.level]
        first = np.maximum(np.floor(at[0]).astype(np.int64), patches["lo"]) * scales // target
        end = -(-np.minimum(np.ceil(at[1]).astype(np.int64), self.fields.ends) * scales // target)
        self.lo, self.hi = np.maximum(first.min(0), self.lo), np.minimum(end.max(0), self.hi)

    def _crop(self) -> bool:
        """To the selected cells. It reads no values. Returns whether any others are left among them."""
        used, count, axes = [np.zeros(it, bool) for it in self.shape], 0, range(len(self.shape))
        for box in boxes_of(self.shape, block_for(self.shape, _SCANNED_CELLS)) if all(self.shape) else ():
            selected = self.paint(None, box)
            count += int(np.count_nonzero(selected))
            for axis in axes:
                used[axis][box[axis]] |= selected.any(tuple([other for other in axes if other != axis]))
        if not count:
            raise BadRequest("the region holds no cell's centre, so there is nothing to export")
        first, last = np.transpose([np.flatnonzero(it)[[0, -1]] for it in used[::-1]])
        self.lo, self.hi = self.lo + first, self.lo + last + 1
        return bool(count < math.prod(self.shape))


class Band:
    """One field on a canvas, as an array that is painted when it is sliced."""

    def __init__(self, canvas: Canvas, field: str) -> None:
        self._canvas, self._field = canvas, field
        self.shape, self.dtype = canvas.shape, canvas.dtype_of(field)

    def __getitem__(self, box: Box) -> np.ndarray:
        """Each slice has a start and a stop, and no step."""
        check_fits([it.stop - it.start for it in box], self.dtype.itemsize, self._canvas.level)
        return self._canvas.paint(self._field, box)


def check_fits(shape: Sequence[int], cell_bytes: int, level: int) -> None:
    if (size := math.prod(shape) * max(cell_bytes, 4)) > 1 << 26 and _COPIES * size > available_bytes():
        raise BadRequest(
            f"as one grid at level {level}, this has {' x '.join(map(str, shape[::-1]))} cells and takes "
            f"{size / 1e9:.3g} GB, too much for this machine; take a part of it, a lower level or a smaller region"
        )
