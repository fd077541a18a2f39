"""What the stock views share: their usual parameters, their base classes, and planning by region."""

from __future__ import annotations

from typing import Any, ClassVar

from livesteer.model import cover
from livesteer.model.grid import Grid, grid_of
from livesteer.model.outlines import is_nested
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import View
from livesteer.views import formats

FIELD = Param(type="field", required=True)
REGION = Param(type="region", nullable=True, doc="The whole domain by default.")

# For Plan.cost_s, from cold runs on one machine. Only their rough size matters.
QUERY_S = 5e-6
SAMPLE_S = 5e-9
EDGE_S = 2e-6
SMALL_REPLY_BYTES = 1024

NOWHERE = (0,) * 6  # the reach of a question that misses the domain


class PartsView(View):
    """A view whose partial answers are runs of parts, which can be joined without the view's help.

    If it has a `kernel`, that answers `args["question"]`, and the rest of `args` stays in the gateway.
    """

    in_ranks = True
    kernel: ClassVar[int] = formats.IN_PYTHON
    needs_tiling: ClassVar[bool] = False  # whether more area than `Plan.needed` shows that the answer would be wrong


def likely_nodes(tiles: int | None, nodes: int) -> int:
    """How many nodes hold part of a cover, if ownership is even and compact."""
    return nodes if tiles is None else max(1, nodes * tiles.bit_count() // cover.SIDE**2)


def nesting(spec: ObjectSpec) -> int:
    return formats.NESTED if is_nested(spec) else 0


def extent(grid: Grid, region: Any) -> tuple[list[float], Region | None]:
    """A checked region's bounds as six numbers, and the region itself if it is a polygon."""
    if isinstance(region, dict):
        polygon = Region.from_wire(region)
        return grid.box(polygon.bounds), polygon
    return grid.box(grid.low + grid.high if region is None else region), None


def cover_of(spec: ObjectSpec, region: Any) -> int:
    """The tiles in which a checked region can select cells of a mesh."""
    return Selection(spec, region).cover


class Selection:
    """A checked region of a mesh, as kernels are asked about it.

    The area proof is about `reach`, a box of finest cells around the region. Once patches that tile have accounted
    for all of it, no other patch can hold a selected cell.
    """

    __slots__ = ("_edges", "_share", "asked", "cover", "needed")

    def __init__(self, spec: ObjectSpec, region: Any) -> None:
        grid = grid_of(spec)
        box, polygon = extent(grid, region)
        reach = grid.reach(box) or NOWHERE
        area = (reach[3] - reach[0]) * (reach[4] - reach[1]) * (reach[5] - reach[2])
        self.asked: dict[str, Any] = {"reach": reach, "box": box, "edges": polygon.edges.tobytes() if polygon else b""}
        self.cover = grid.cover(reach) if area else 0
        self.needed = area if not area or (grid.areas_fit and not is_nested(spec)) else None
        self._share, self._edges = area / grid.area, len(polygon.edges) if polygon else 0

    def cost_s(self, nodes: int, node_s: float) -> float:
        """`node_s` is the cost of asking about all that a node holds."""
        return 2 * QUERY_S + (node_s + EDGE_S * self._edges) * min(1.0, nodes * self._share)
