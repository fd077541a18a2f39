"""The stock writes to an unstructured mesh. Their docstrings are what clients are shown.

A value depends only on where its cell or vertex is. So ghosts are written just as their owners are, with no messages.
"""

from __future__ import annotations

import numpy as np

from livesteer.commands.handlers import Staged, stage_rows
from livesteer.commands.resampling import elements_at
from livesteer.commands.values import Target, add, put
from livesteer.model.region import Region


def _selected(target: Target, field: str, region: Region) -> tuple[np.ndarray, np.ndarray]:
    """The rows to write, and those of them that this rank owns."""
    on_vertices = target.spec.fields[field].association == "vertex"
    rows = target.topology.select(region, on_vertices)
    return rows, rows[target.topology.owned[on_vertices][rows]]


def set_values(target: Target, field: str, value: float, region: Region) -> Staged:
    """Set a field in a region."""
    return stage_rows(target, field, *_selected(target, field, region), put, value)


def add_to_values(target: Target, field: str, value: float, region: Region) -> Staged:
    """Add to a field in a region, stopping at the field's limits."""
    return stage_rows(target, field, *_selected(target, field, region), add, value)


def scatter_values(target: Target, field: str, values: np.ndarray, region: Region, extent: np.ndarray) -> Staged:
    """Stretch an array over a region's bounds, lowest y first. A cell's centre, or a vertex, takes what is over it."""
    rows, owned = _selected(target, field, region)
    at = target.topology.positions(target.spec.fields[field].association == "vertex")[rows]
    index = [elements_at(at[:, axis], extent[axis], extent[axis + 2], values.shape[1 - axis]) for axis in (1, 0)]
    return stage_rows(target, field, rows, owned, put, values[tuple(index)])
