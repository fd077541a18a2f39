"""Fields on a regular grid, which is all that GeoTIFF and NetCDF hold."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from livesteer.export import cells
from livesteer.export.canvas import Band, Canvas
from livesteer.export.fields import Fields, check_filled, common_dtype, converted, in_memory, run_attrs
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import extras


@dataclass
class Raster:
    values: dict[str, Any]  # by field, an array or a Band: ([z,] y, x) with every axis rising, and NaN for no value
    units: dict[str, str]
    low: list[float]  # the corner of the first cell, x first
    spacing: list[float]
    crs: str
    facts: dict[str, Any]  # such as the step
    centres: Sequence[np.ndarray] = ()  # by axis, if stretched or staggered; where stretched, the spacing is NaN


def flatten(fields: Fields, level: int | None = None) -> Raster:
    """The cells that the region selects, on a level that is by default the finest among them.

    The values of a mesh of boxes are read only when its bands are sliced.
    """
    spec = fields.spec
    check_level(spec, level)
    check_filled(fields)
    facts = {"object": spec.name, "step": fields.step, "time": fields.time} | time_unit_of(spec) | run_attrs(fields)
    if not spec.traits.boxes:
        values, gaps, corner, spacing = cells.sampled(in_memory(fields))
        values = {name: with_gaps(name, raster, gaps) for name, raster in values.items()}
        return Raster(values, fields.units, corner, spacing, spec.crs, facts)
    grid, canvas = fields.grid, Canvas(fields, None if level is None else int(level))
    low = grid.low + (canvas.lo - np.divide(extras(grid.stagger, grid.dim), 2)) * grid.spacing[canvas.level]
    axes = () if grid.is_regular else range(grid.dim)
    centres = [grid.centres(canvas.level, it, np.arange(canvas.lo[it], canvas.hi[it]), true=True) for it in axes]
    bands = {name: Band(canvas, name) for name in fields.values}
    return Raster(bands, fields.units, low.tolist(), grid.spacing[canvas.level].tolist(), spec.crs, facts, centres)


def check_level(spec: ObjectSpec, level: Any) -> None:
    if level is not None and not spec.traits.boxes:
        raise BadRequest(f"{spec.name} is a {spec.traits.noun}, which has no levels")
    if level is not None and (
        isinstance(level, bool) or not (isinstance(level, int | np.integer) and 0 <= level < spec.levels)
    ):
        raise BadRequest(f"level must be a whole number from 0 to {spec.levels - 1}, not {brief(level)}")


def time_unit_of(spec: ObjectSpec, key: str = "time_unit") -> dict[str, str]:
    """An attribute that gives the unit of the model time, if one is declared."""
    return {key: spec.time_unit} if spec.time_unit else {}


def with_gaps(name: str, values: np.ndarray, gaps: np.ndarray) -> np.ndarray:
    """With NaN in the gaps. Whole numbers keep their type only if there are none."""
    if not gaps.any():
        return values.astype(common_dtype([values.dtype]), copy=False)
    values = np.where(gaps, values.dtype.type(0), values)
    values = converted(name, values, common_dtype([values.dtype, np.float32]))
    values[gaps] = np.nan
    return values
