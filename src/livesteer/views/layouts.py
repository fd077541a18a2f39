"""The layout of a mesh. It takes one round, since native/layouts.c sends a patch in about four bytes."""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer import _native
from livesteer.model.params import check
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan, Result
from livesteer.views import formats
from livesteer.views.common import REGION, SMALL_REPLY_BYTES, PartsView, Selection

ROWS_MAX = 200_000
_LAYOUT_S = 3e-5


class Layout(PartsView):
    """The patches that have a cell in a region, coarsest first, with their boxes and ranks."""

    params: ClassVar = {"region": REGION, "limit": Param(4000, low=1, high=ROWS_MAX, type="int")}
    kernel = formats.LAYOUT

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args = check(spec, self.params, args)
        selection, limit = Selection(spec, args["region"]), args["limit"]
        planned = {"question": formats.question(**selection.asked, limit=limit), "limit": limit}
        size = SMALL_REPLY_BYTES + 16 * (1 + spec.dim) * limit
        return Plan(planned, selection.cover, selection.needed, selection.cost_s(nodes, _LAYOUT_S), size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        total, data = _native.rows(part) if (part := _native.condense(partials)) else (0, bytearray())
        columns, dim = np.frombuffer(data, np.int64).reshape(8, -1), spec.dim
        columns = columns.take(_ordered(columns[:4])[: args["limit"]], 1)
        lo = columns[3 : 3 - dim : -1].T.copy()
        value = {"level": columns[0], "lo": lo, "hi": lo + columns[4 : 4 + dim].T, "rank": columns[7]}
        return {"value": value, "total": total}


def selected(pieces: MeshPieces, region: Any) -> np.ndarray:
    """For each patch that a layout of a checked region lists: the number of its part, and its place in that part."""
    found = _native.select(pieces.table, formats.question(**Selection(pieces.spec, region).asked))
    return np.frombuffer(found, np.int64).reshape(-1, 2)


def _ordered(keys: np.ndarray) -> np.ndarray:
    """The order of columns of keys that aren't negative, with the most significant first."""
    factors = [1]
    for most in keys.max(1, initial=0).tolist()[::-1]:
        factors.append(factors[-1] * (most + 1))
    if factors.pop() >> 63:
        return np.lexsort(keys[::-1])
    return (np.array(factors[::-1]) @ keys).argsort()
