"""Fields on a regular grid, which is all that GeoTIFF and NetCDF hold."""

from __future__ import annotations

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from livesteer.export import cells
from livesteer.export.fields import Fields, enlarged, in_memory
from livesteer.model.errors import BadRequest
from livesteer.model.memory import available_bytes
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import extras

_COPIES = 4  # of a raster, that making and writing it may hold at once


@dataclass
class Raster:
    values: dict[str, np.ndarray]  # by field, as ([z,] y, x) with every axis rising; NaN where there is no value
    units: dict[str, str]
    low: list[float]  # the corner of the first cell, x first
    spacing: list[float]
    crs: str
    facts: dict[str, Any]  # such as the step
    centres: Sequence[np.ndarray] = ()  # by axis, if stretched or staggered; where stretched, the spacing is NaN


def flatten(fields: Fields) -> Raster:
    """The cells that the region selects, at the finest level among them. Coarser cells are repeated."""
    fields = in_memory(fields)
    facts = {"object": fields.spec.name, "step": fields.step, "time": fields.time} | time_unit_of(fields.spec)
    if not fields.spec.traits.boxes:
        values, gaps, corner, spacing = cells.sampled(fields)
        values = {name: with_gaps(name, raster, gaps) for name, raster in values.items()}
        return Raster(values, fields.units, corner, spacing, fields.spec.crs, facts)
    grid, levels = fields.grid, fields.patches["level"]
    region, finest = None if fields.region is None else Region.from_wire(fields.region), int(levels.max())
    if grid.stagger and levels.min() < finest:
        raise BadRequest("staggered values of several levels lie on no one grid; save a window, or use .zarr")
    factors = grid.scales[levels] // grid.scales[finest]
    lows, highs = fields.patches["lo"] * factors, fields.ends * factors
    lo, hi = lows.min(0), highs.max(0)
    if region is not None:
        lo, hi = _around(fields, region, factors, lo, hi)
    shape = (hi - lo)[::-1].tolist()
    check_size(fields, shape, finest)
    values = {name: np.zeros(shape, value.dtype) for name, value in fields.values.items()}
    selected = np.zeros(shape, bool)
    for number in np.argsort(levels, kind="stable").tolist():
        first, end = np.maximum(lows[number], lo), np.minimum(highs[number], hi)
        if (first < end).all():
            where = tuple(map(slice, (first - lo)[::-1], (end - lo)[::-1]))
            box = fields.patches["lo"][number], factors[number], first, end
            selected[where] = True if region is None else enlarged(_mask(fields, number, region), *box)
            if fields.missing and fields.spec.nested and levels[number] < fields.spec.levels - 1:
                selected[where] &= ~_maybe_covered(fields, finest, first, end)
            for name, raster in values.items():
                raster[where] = enlarged(fields.cells(name, number), *box)
    crop = _bounding(selected)
    values = {name: with_gaps(name, raster[crop], ~selected[crop]) for name, raster in values.items()}
    lo, hi = lo + np.array([(it.start, it.stop) for it in crop[::-1]]).T
    low = grid.low + (lo - np.divide(extras(grid.stagger, grid.dim), 2)) * grid.spacing[finest]
    axes = () if grid.is_regular else range(grid.dim)
    centres = [grid.centres(finest, axis, np.arange(lo[axis], hi[axis]), true=True) for axis in axes]
    return Raster(values, fields.units, low.tolist(), grid.spacing[finest].tolist(), fields.spec.crs, facts, centres)


def time_unit_of(spec: ObjectSpec, key: str = "time_unit") -> dict[str, str]:
    """An attribute that gives the unit of the model time, if one is declared."""
    return {key: spec.time_unit} if spec.time_unit else {}


def common_dtype(dtypes: Iterable[Any]) -> np.dtype:
    """One that holds them all, and that file formats have."""
    dtype = np.result_type(*dtypes)
    if dtype.kind == "f":
        return np.dtype(np.float32 if dtype.itemsize <= 4 else np.float64)
    return np.dtype(np.uint8) if dtype.kind == "b" else dtype


def converted(name: str, values: np.ndarray, dtype: np.dtype) -> np.ndarray:
    if values.dtype.kind in "iu" and dtype.kind == "f" and max(int(values.max()), -int(values.min())) > 1 << 53:
        raise BadRequest(f"{name} has whole numbers beyond 2^53, which this file would round; use .zarr")
    return values.astype(dtype, copy=False)


def with_gaps(name: str, values: np.ndarray, gaps: np.ndarray) -> np.ndarray:
    """With NaN in the gaps. Whole numbers keep their type only if there are none."""
    if not gaps.any():
        return values.astype(common_dtype([values.dtype]), copy=False)
    values = np.where(gaps, values.dtype.type(0), values)
    values = converted(name, values, common_dtype([values.dtype, np.float32]))
    values[gaps] = np.nan
    return values


def _around(
    fields: Fields, region: Region, factors: np.ndarray, lo: np.ndarray, hi: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Narrow a box of the raster's cells to the patches' cells whose centres may be within the region's bounds."""
    grid, patches = fields.grid, fields.patches
    bounds = np.reshape(grid.box(region.bounds), (2, 1, 3))[..., : grid.dim]
    at = (np.clip(bounds, grid.low, grid.high) - grid.low) / grid.spacing[patches["level"]]
    for level in () if grid.is_regular else np.unique(patches["level"]).tolist():
        at[:, patches["level"] == level] = grid.span(region.bounds, level)[:, None]
    first = np.maximum(np.floor(at[0]).astype(np.int64), patches["lo"]) * factors
    end = np.minimum(np.ceil(at[1]).astype(np.int64), fields.ends) * factors
    return np.maximum(first.min(0), lo), np.minimum(end.max(0), hi)


def _mask(fields: Fields, number: int, region: Region) -> np.ndarray:
    grid, level, lo, hi = (
        fields.grid,
        fields.patches["level"][number],
        fields.patches["lo"][number],
        fields.ends[number],
    )
    centres = [grid.centres(level, axis, np.arange(lo[axis], hi[axis])) for axis in range(grid.dim)]
    return region.contains(*np.meshgrid(*centres[::-1], indexing="ij", sparse=True)[::-1])


def _maybe_covered(fields: Fields, level: int, lo: np.ndarray, hi: np.ndarray) -> np.ndarray:
    """Which cells of a box may lie under a finer patch of a node that is missing."""
    grid = fields.grid
    centres = [grid.centres(level, axis, np.arange(lo[axis], hi[axis])) for axis in range(grid.dim)]
    places, found = np.meshgrid(*centres[::-1], indexing="ij", sparse=True)[::-1], np.zeros((hi - lo)[::-1], bool)
    widest = [np.diff(grid.edges(level, axis, np.arange(lo[axis], hi[axis] + 1))).max() for axis in range(grid.dim)]
    for gap in fields.missing:
        bounds = np.reshape(gap.region or fields.spec.domain, (2, -1))
        bounds = bounds + np.outer([-0.499, 0.499], widest[: bounds.shape[1]])
        found |= Region(tuple(bounds.ravel())).contains(*places)
    return found


def _bounding(selected: np.ndarray) -> tuple[slice, ...]:
    if not selected.any():
        raise BadRequest("the region holds no cell's centre, so there is nothing to export")
    axes = range(selected.ndim)
    used = [np.flatnonzero(selected.any(tuple(other for other in axes if other != axis))) for axis in axes]
    return tuple(slice(int(it[0]), int(it[-1]) + 1) for it in used)


def check_size(fields: Fields, shape: list[int], finest: int) -> None:
    size = math.prod(shape) * sum(max(value.dtype.itemsize, 4) for value in fields.values.values())
    if _COPIES * size > available_bytes():
        raise BadRequest(
            f"as one grid at level {finest}, this has {' x '.join(map(str, shape[::-1]))} cells and takes "
            f"{size / 1e9:.3g} GB, too much for this machine; give a smaller region, save a window, or use .zarr"
        )
