"""What the built-in views share: their usual parameters, their base classes, and planning by region."""

from __future__ import annotations

from typing import Any, ClassVar

from livesteer.model import cover
from livesteer.model.expressions import Formula, resolve
from livesteer.model.grid import Grid
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import View
from livesteer.views import formats
from livesteer.views.basis import Basis, basis_of

FIELD = Param(type="field", required=True, expression=True, doc='A field, or an expression such as "level - bed".')
WHERE = Param(type="str", nullable=True, doc='Count only where this expression holds, such as "level > bed + 0.01".')
REGION = Param(type="region", nullable=True, doc="The whole domain by default.")
PACKED = Param(False, type="bool", doc="Reply with the nodes' parts, for a client that can unpack them.")

# For Plan.cost_s, from cold runs on one machine. Only their rough size matters.
QUERY_S = 5e-6
SAMPLE_S = 5e-9
EDGE_S = 2e-6
SMALL_REPLY_BYTES = 1024

_TILES = cover.SIDE**2
NOWHERE = (0,) * 6  # the reach of a question that misses the domain


class PartsView(View):
    """A view whose partial answers are runs of parts, which can be joined without the view's help.

    If it has a `kernel`, that answers `args["question"]`, and the rest of `args` stays in the gateway. If it takes
    `packed`, it can leave the making of its result to the client, which spares the gateway: see `unpack`.
    """

    in_ranks = True
    kernel: ClassVar[int] = formats.IN_PYTHON
    needs_tiling: ClassVar[bool] = False  # whether more area than `Plan.needed` shows that the answer would be wrong

    def unpack(self, packed: dict[str, Any]) -> dict[str, Any]:
        """The usual result, from one that has the nodes' parts as `blocks` and what else is needed as `packed`."""
        raise NotImplementedError


def condition(spec: ObjectSpec, where: str | None) -> Formula | None:
    """None for a blank one, which a form sends."""
    return resolve(spec, where, is_where=True) if where and not where.isspace() else None


def likely_nodes(tiles: int | None, nodes: int) -> int:
    """How many nodes hold part of a cover, if ownership is even and compact."""
    return nodes if tiles is None else nodes * tiles.bit_count() // _TILES or 1


def extent(grid: Grid, region: Any) -> tuple[list[float], Region | None]:
    """A checked region's bounds as six numbers, and the region itself if it is a polygon."""
    if type(region) is dict:
        polygon = Region.from_wire(region)
        return grid.box(polygon.bounds), polygon
    return grid.box(region or grid.low + grid.high), None


def cover_of(spec: ObjectSpec, region: Any) -> int:
    """The tiles in which a checked region can select cells of a mesh."""
    return Selection(basis_of(spec), region).cover


class Selection:
    """A checked region of a mesh, as kernels are asked about it.

    The area proof is about `reach`, a box of finest cells around the region. Once patches that tile have accounted
    for all of it, no other patch can hold a selected cell.

    Along the `widened` axes it holds the whole of each selected cell, since a finer patch may cover any part of one.
    """

    __slots__ = ("_edges_s", "_share", "box", "cover", "edges", "needed", "reach")

    def __init__(self, basis: Basis, region: Any, widened: int = 0) -> None:
        grid = basis.grid
        self.box, polygon = extent(grid, region)
        x0, y0, z0, x1, y1, z1 = reach = self.reach = grid.reach(self.box, widened) or NOWHERE
        area = (x1 - x0) * (y1 - y0) * (z1 - z0)
        self.edges, self._edges_s = (polygon.edges.tobytes(), EDGE_S * len(polygon.edges)) if polygon else (b"", 0.0)
        self.cover = grid.cover(reach) if area else 0
        self.needed = area if not area or (grid.areas_fit and not basis.nested) else None
        self._share = area / grid.area

    def cost_s(self, nodes: int, node_s: float) -> float:
        """`node_s` is the cost of asking about all that a node holds."""
        share = nodes * self._share
        return 2 * QUERY_S + (node_s + self._edges_s) * (share if share < 1.0 else 1.0)
