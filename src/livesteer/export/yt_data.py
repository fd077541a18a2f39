"""A mesh as a yt data set. A 2-D mesh is one unit thick."""

from __future__ import annotations

import math
from itertools import pairwise
from typing import Any

import numpy as np

from livesteer.export import yt_units
from livesteer.export.blocks import blocks, cells_of
from livesteer.export.fields import Fields, check_amr, check_mesh, check_whole, converted, in_memory
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.grid import Grid, grid_of

_FLOAT = np.dtype(np.float64)
_SPACING_MIN = 2.0**-40  # of the largest coordinate, since yt finds cells by their positions


def load_in_yt(fields: Fields, length_unit: str | None, time_unit: str | None) -> Any:
    check_mesh(fields.spec, "yt", of_boxes=True)
    check_amr(fields, "yt")
    check_whole(fields, "a yt data set")
    yt, fields, spec = library("yt", "yt"), in_memory(fields), fields.spec
    grid, flat = grid_of(spec), 3 - spec.dim
    refine_by, levels = _levels(grid, int(fields.patches["level"].max()))
    units = {name: yt_units.of_field(yt, unit) for name, unit in fields.units.items()}
    found = blocks(fields, refine_by)
    grids = []
    for block in found:
        low, high = grid.low + np.array([block.lo, block.hi]) * grid.spacing[block.level]
        size = [*np.subtract(block.hi, block.lo), *[1] * flat]
        place = {"left_edge": [*low, 0.0][:3], "right_edge": [*high, 1.0][:3], "level": 0, "dimensions": size}
        values = {name: cells_of(fields, name, block).T.reshape(size) for name in units}
        grids.append(
            place
            | {("stream", name): (converted(name, values[name], _FLOAT).copy(), unit) for name, unit in units.items()}
        )
    data = yt.load_amr_grids(
        grids,
        [*spec.cells, *[1] * flat],
        bbox=np.array([*zip(grid.low, grid.high, strict=True), *[(0.0, 1.0)] * flat]),
        sim_time=fields.time,
        length_unit=length_unit or yt_units.of_length(yt, spec),
        time_unit=time_unit or yt_units.of_time(yt, spec),
        periodicity=(False, False, False),
        refine_by=refine_by,
        dataset_name=f"{spec.name}_{fields.step}",
    )
    # Given the levels, the loader would list every cell edge of each, and guess parents from rounded positions.
    data.stream_handler.levels[:, 0] = [levels[block.level] for block in found]
    data.stream_handler.parent_ids[:] = [block.parent for block in found]
    data.dimensionality = spec.dim  # which it takes to be less if the mesh is one cell across
    return data


def _levels(grid: Grid, finest: int) -> tuple[int, list[int]]:
    """yt has one refinement ratio. Returns the largest that will do, and yt's number for each level."""
    if (grid.spacing[finest] < _SPACING_MIN * np.abs([grid.low, grid.high]).max(0)).any():
        raise BadRequest(f"level {finest} is too fine for yt, which places cells by 64-bit coordinates")
    refinements = (grid.scales[0, 0] // grid.scales[: finest + 1, 0]).tolist()
    ratios = [fine // coarse for coarse, fine in pairwise(refinements)]
    first = ratios[0] if ratios else 2
    for root in range(1, first.bit_length()):
        base = round(first ** (1 / root))
        levels = [round(math.log(it, base)) for it in refinements]
        if [base**level for level in levels] == refinements:
            return base, levels
    raise BadRequest(f"yt needs refinement ratios that are powers of one number, and {ratios} are not; use VTKHDF")
