"""A gather of an unstructured mesh, joined up again or sampled on a grid."""

from __future__ import annotations

import math
from typing import NamedTuple

import numpy as np

from livesteer.export.fields import Fields
from livesteer.model.blueprint import topology_of
from livesteer.model.topology import Topology

PIXELS_MAX, PIXELS_A_CELL_MAX = 1 << 22, 4  # A raster has no more than the greater of these allows.


class Joined(NamedTuple):
    topology: Topology
    sizes: np.ndarray  # each cell's number of corners
    on_cells: dict[str, np.ndarray]
    on_vertices: dict[str, np.ndarray]


def joined(fields: Fields) -> Joined:
    """Corners become one vertex if their places and values are the same, so a crack in the mesh stays open."""
    x, y = fields.patches["x"], fields.patches["y"]
    on_cells = {name: it for name, it in fields.values.items() if it.ndim == 1}
    by_corner = {name: it.ravel() for name, it in fields.values.items() if it.ndim == 2}
    order = np.lexsort([*by_corner.values(), x.ravel(), y.ravel()])
    is_new = np.zeros(len(order), bool)
    for key in (x.ravel(), y.ravel(), *by_corner.values()):
        after, before = (ordered := key[order])[1:], ordered[:-1]
        is_new[1:] |= (after != before) & ((after == after) | (before == before))
    is_new[0] = True
    corners, firsts = np.empty(x.shape, np.int64), order[is_new]
    corners.ravel()[order] = is_new.cumsum() - 1
    topology = topology_of(fields.spec.domain, np.column_stack([x.ravel()[firsts], y.ravel()[firsts]]), corners)
    sizes = 4 - (corners[:, 2] == corners[:, 3])
    return Joined(topology, sizes, on_cells, {name: it[firsts] for name, it in by_corner.items()})


def sampled(fields: Fields) -> tuple[dict[str, np.ndarray], np.ndarray, list[float], list[float]]:
    """The fields over the cells' bounds, where there is no cell, the low corner, and a pixel's sides.

    A pixel is as large as the smallest cell, unless that would make too many.
    """
    mesh = joined(fields)
    (x0, y0, x1, y1), areas = mesh.topology.bounds, mesh.topology.weights(False)
    least = (x1 - x0) * (y1 - y0) / max(PIXELS_MAX, PIXELS_A_CELL_MAX * len(areas))
    side = math.sqrt(max(float(areas.min()), least)) or 1.0
    columns, rows = max(1, round((x1 - x0) / side)), max(1, round((y1 - y0) / side))
    spacing = [(x1 - x0) / columns, (y1 - y0) / rows]
    grid = x0 + np.arange(0.5, columns) * spacing[0], y0 + np.arange(0.5, rows) * spacing[1], True
    located = mesh.topology.locate(*grid)
    samples = located.samples()
    found = {name: it[located.rows] for name, it in mesh.on_cells.items()}
    if mesh.on_vertices:
        blend = mesh.topology.blend(located, *grid)
        found |= {name: blend.of(it) for name, it in mesh.on_vertices.items()}
    values = {name: np.zeros((rows, columns), it.dtype) for name, it in fields.values.items()}
    for name, raster in values.items():
        raster.ravel()[samples] = found[name]
    gaps = np.ones((rows, columns), bool)
    gaps.ravel()[samples] = False
    return values, gaps, [x0, y0], spacing
