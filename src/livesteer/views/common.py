"""What the stock views share: their usual parameters, and planning by region."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import cache
from importlib import import_module
from typing import Any

import numpy as np

from livesteer.model import cover
from livesteer.model.grid import Grid, grid_of
from livesteer.model.pieces import MeshPieces
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan

REPLY_BYTES_MAX = 16 << 20

FIELD = Param(type="field", required=True)
REGION = Param(type="region", nullable=True, doc="The whole domain by default.")

# For Plan.cost_s, from warm runs on one machine. Only their rough size matters.
QUERY_S = 3e-5
SAMPLE_S = 5e-9
EDGE_S = 2e-6

_NO_EDGES = np.empty((0, 5))


@cache
def load_kernels() -> Any:
    return import_module("livesteer.views.kernels")


def likely_nodes(tiles: int | None, nodes: int) -> int:
    """How many nodes hold part of a cover, if ownership is even and compact."""
    return nodes if tiles is None else max(1, nodes * tiles.bit_count() // cover.SIDE**2)


def extent(grid: Grid, region: Any) -> tuple[list[float], Region | None]:
    """A checked region's bounds as six numbers, and the region itself if it is a polygon."""
    if isinstance(region, dict):
        polygon = Region.parse(region)
        return grid.box(polygon.bounds), polygon
    return grid.box(grid.low + grid.high if region is None else region), None


def plan_region(spec: ObjectSpec, args: dict[str, Any], nodes: int, node_s: float) -> Plan:
    """Put `region` in the form that `select` takes. `node_s` is the cost of asking about all that a node holds.

    The area proof is about `reach`, a box of finest cells around the region. Once patches that tile have accounted
    for all of it, no other patch can hold a selected cell.
    """
    grid = grid_of(spec)
    args["box"], polygon = extent(grid, args.pop("region"))
    reach = args["reach"] = grid.reach(args["box"])
    if reach is None:
        return Plan(args, 0, 0, QUERY_S)
    if polygon is not None:
        args["edges"] = polygon.edges.tobytes()
        node_s += EDGE_S * len(polygon.edges)
    area = (reach[3] - reach[0]) * (reach[4] - reach[1]) * (reach[5] - reach[2])
    needed = area if grid.areas_fit and not spec.nested else None
    return Plan(args, grid.cover(reach), needed, 2 * QUERY_S + node_s * min(1.0, nodes * area / grid.area))


def sample(pieces: MeshPieces, field: str, kernel: Any, geometry: Sequence[Any], combine: Callable[..., Any]) -> Any:
    """What a sampling kernel finds of a field.

    For a derived field it is run on each input. `combine` is given the field's declaration and those results, and
    makes of them what the kernel would have returned.
    """
    declared = pieces.spec.fields[field]
    if declared.derive is None:
        table = pieces.table
        return kernel(table.patches, table.groups, pieces.addresses(field), *geometry)
    return combine(declared, [sample(pieces, name, kernel, geometry, combine) for name in declared.inputs])


def edges_of(args: dict[str, Any]) -> np.ndarray:
    return np.frombuffer(args["edges"]).reshape(-1, 5).copy() if "edges" in args else _NO_EDGES


def select(pieces: MeshPieces, args: dict[str, Any], edges: np.ndarray) -> tuple[np.ndarray, int]:
    """The boxes of cells that a planned region may select, and the area accounted for."""
    if not pieces.count or args["reach"] is None:
        return np.empty((0, 8), np.int64), 0
    table = pieces.table
    box, reach = tuple(args["box"]), tuple(args["reach"])
    jobs, area = load_kernels().select(table.patches, table.groups, pieces.grid.axes, edges, box, reach)
    return jobs, area if pieces.grid.areas_fit else 0
