"""The layout of a mesh. It takes one round, since native/layouts.c sends a patch in about four bytes.

Each node sends its own first rows up to the limit, which with many nodes is far more than the reply can use. So the
gateway remembers where a quarter more than the limit ended, and when the question comes again asks for no row beyond
that. If the mesh has changed so much that too few come, a second round asks without it.
"""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer import _native
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Again, Plan, Result
from livesteer.views import formats
from livesteer.views.basis import basis_of
from livesteer.views.common import PACKED, REGION, SMALL_REPLY_BYTES, PartsView, Selection, likely_nodes

ROWS_MAX = 200_000
_LAYOUT_S = 3e-5
_FEW_NODES, _UNMERGED_MAX, _ENDS_MAX = 8, 4, 256


class Layout(PartsView):
    """The patches that have a cell in a region, coarsest first, with their boxes and ranks."""

    params: ClassVar = {"region": REGION, "limit": Param(4000, low=1, high=ROWS_MAX, type="int"), "packed": PACKED}
    kernel = formats.LAYOUT

    def __init__(self) -> None:
        self._ends: dict[int, bytes] = {}  # by a hash of the question; a wrong one only costs a round

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        return self._plan(spec, basis_of(spec).check(self, args), nodes)

    def _plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        selection, limit = Selection(basis_of(spec), args["region"]), args["limit"]
        wanted = (
            limit + limit // 4 + 1
            if nodes > _FEW_NODES and likely_nodes(selection.cover, nodes) > _FEW_NODES
            else limit
        )
        planned = {**args, "question": _question(selection, wanted)}
        if wanted > limit:
            name = hash((spec.name, planned["question"]))
            planned |= {"name": name, "wanted": wanted, "nodes": nodes, "end": self._ends.get(name, b"")}
            planned["question"] = _question(selection, wanted, planned["end"])
        size = SMALL_REPLY_BYTES + 16 * (1 + spec.dim) * limit
        return Plan(planned, selection.cover, selection.needed, selection.cost_s(nodes, _LAYOUT_S), size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        limit = args["limit"]
        if args["packed"] and "name" not in args:
            blocks = [_native.condense(partials)] if len(partials) > _UNMERGED_MAX else partials
            return {"value": None, "packed": (spec.dim, limit), "blocks": blocks}
        total, columns, order = _rows(partials)
        if whole and "name" in args:
            self._remember(args, columns[:4].take(order[-1:], 1).ravel().tolist(), len(order), total)
            if args["end"] and len(order) < min(limit, total):
                return Again(self._plan(spec, args, args["nodes"]))
        return _listed(total, columns, order[:limit], spec.dim)

    def unpack(self, packed: dict[str, Any]) -> dict[str, Any]:
        (dim, limit), (total, columns, order) = packed["packed"], _rows(packed["blocks"])
        return _listed(total, columns, order[:limit], dim)

    def _remember(self, args: dict[str, Any], last: list[int], count: int, total: int) -> None:
        if total > count >= args["wanted"]:
            if len(self._ends) >= _ENDS_MAX:
                self._ends.clear()
            level, z, y, x = last
            self._ends[args["name"]] = np.array((x, y, z, 0, 0, 0, level), np.int64).tobytes()
        elif 2 * count < args["limit"] + args["wanted"]:
            self._ends.pop(args["name"], None)


def selected(pieces: MeshPieces, region: Any, stagger: int = 0) -> np.ndarray:
    """For each patch that a layout of a checked region lists: the number of its part, and its place in that part."""
    found = _native.select(pieces.table, _question(Selection(basis_of(pieces.spec), region), stagger=stagger))
    return np.frombuffer(found, np.int64).reshape(-1, 2)


def _question(selection: Selection, limit: int = 1, end: bytes = b"", stagger: int = 0) -> bytes:
    lists = formats.lists(selection.edges, boxes=end) if selection.edges or end else formats.NO_LISTS
    flags = stagger << formats.PLACED_AT
    return formats.question(selection.reach, selection.box, flags=flags, lists=lists, limit=limit)


def _rows(partials: list[Any]) -> tuple[int, np.ndarray, np.ndarray]:
    """How many patches there are, the columns of those that have come, and their order."""
    total, data = _native.rows(part) if (part := _native.condense(partials)) else (0, bytearray())
    columns = np.frombuffer(data, np.int64).reshape(8, -1)
    return total, columns, _ordered(columns[:4])


def _listed(total: int, columns: np.ndarray, order: np.ndarray, dim: int) -> dict[str, Any]:
    columns = columns.take(order, 1)
    lo = columns[3 : 3 - dim : -1].T.copy()
    value = {"level": columns[0], "lo": lo, "hi": lo + columns[4 : 4 + dim].T, "rank": columns[7]}
    return {"value": value, "total": total}


def _ordered(keys: np.ndarray) -> np.ndarray:
    """The order of columns of keys that aren't negative, with the most significant first."""
    factors = [1]
    for most in keys.max(1, initial=0).tolist()[::-1]:
        factors.append(factors[-1] * (most + 1))
    if factors.pop() >> 63:
        return np.lexsort(keys[::-1])
    return (np.array(factors[::-1]) @ keys).argsort()
