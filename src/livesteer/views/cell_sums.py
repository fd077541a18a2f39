"""Maxima, minima, sums, means and areas of an unstructured mesh.

A vertex stands for a share of each cell round it. Each rank weighs it by its own cells alone, so the shares add up to
the integral of the interpolated field, whoever owns the vertex. Only its owner counts it.

Nothing is answered from flags that the ranks have not audited. A mesh that has folded still gives its extremes, since
that is just when its owner wants to look.

A rank keeps its verdict until the next audit, though another may have mended the fault. So a question is refused for
an overlap only once the whole mesh has been asked, and no rank has new cells.
"""

from __future__ import annotations

import struct
from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from livesteer import _native
from livesteer.model import cover, crs
from livesteer.model.cells import CellsPieces, is_on_vertices
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import resolve
from livesteer.model.params import check
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.topology import Topology, Verdict
from livesteer.model.view import KNOWN, Again, Plan, Result, TooSoon
from livesteer.views import formats, reductions
from livesteer.views.common import QUERY_S, SMALL_REPLY_BYTES, condition
from livesteer.views.tally import Totals
from livesteer.wire import codec

_SCAN_S = 2e-3  # for all of a node's cells
_KEPT, _UNKNOWN, _WEIGHED = 1, 2, 3  # in a mask, as in native/kernels.h


class _Chosen(NamedTuple):
    """One rank's cells or vertices in a region, as `_native.tally_points` takes them."""

    rows: np.ndarray | slice
    positions: np.ndarray
    keep: np.ndarray
    weights: np.ndarray | None


def _choose(topology: Topology, region: Any, on_vertices: bool, is_weighted: bool, globe: Any) -> _Chosen:
    rows = slice(None) if region is None else topology.select(Region.from_wire(region), on_vertices)
    keep, weights = topology.owned[on_vertices][rows].astype(np.uint8), None
    if is_weighted:
        weights = topology.weights(on_vertices, globe)[rows]
        keep[(keep == 0) & (weights > 0)] = _WEIGHED
    elif on_vertices and topology.verdict is not Verdict.SOUND:  # An extreme may be at a vertex that no rank owns.
        keep |= topology.own_corners()[rows]
    positions = topology.positions(on_vertices)
    topology.made[on_vertices, is_weighted, globe] = True  # All that such questions share is now ready.
    return _Chosen(rows, positions if isinstance(rows, slice) else positions.take(rows, 0), keep, weights)


class _OverCells(reductions.OverCells):
    kernel, needs_tiling = formats.IN_PYTHON, False

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args = check(spec, self.params, args)
        formulas = resolve(spec, args["field"]) if "field" in args else None, condition(spec, args["where"])
        field, _ = args["sources"] = [it and it.source for it in formulas]
        args["on_vertices"] = is_on_vertices(spec, *filter(None, args["sources"]))
        if self.sign and field and is_on_vertices(spec, field) and not args["on_vertices"]:
            raise BadRequest(
                f"{args['field']} is on vertices, and where reads a field on cells, which has no one value at a vertex"
            )
        args["globe"] = None if self.sign else crs.globe_of(spec)
        tiles = cover.ALL if args["region"] is None else cover.of_box(spec, Region.from_wire(args["region"]).bounds)
        args["tiles"] = cover.to_bytes(tiles)
        share = min(1.0, nodes * tiles.bit_count() / cover.SIDE**2)
        return Plan(args, tiles, None, 10 * QUERY_S + _SCAN_S * share, SMALL_REPLY_BYTES)

    def in_one_round(self, spec: ObjectSpec, plan: Plan, covering: bytes) -> Plan:
        return replace(plan, args=plan.args | {KNOWN: True})

    def answer(self, pieces: CellsPieces, args: dict[str, Any]) -> tuple[Any, int]:
        (field, where), on_vertices, region = args["sources"], args["on_vertices"], args["region"]
        how, tallies = (on_vertices, not self.sign, args["globe"] and tuple(args["globe"])), []
        doubt = b""
        parts = pieces.within(int.from_bytes(args["tiles"], "little"), how)
        verdicts = {part.topology.verdict for part in parts}
        if Verdict.AWAITED in verdicts:
            return formats.part(formats.AWAITED, b""), 0
        if Verdict.DOUBLED in verdicts or (Verdict.FOLDED in verdicts and not self.sign):
            return formats.part(formats.OVERLAPPING, b""), 0
        for part in parts:
            verdict = part.topology.verdict
            if verdict is Verdict.MISFLAGGED and on_vertices:
                doubt = formats.part(formats.MISFLAGGED, b"")
            choose = partial(_choose, part.topology, region, *how)
            rows, positions, keep, weights = part.topology.kept((codec.encode(region), verdict, *how), choose)
            if not len(keep):
                continue
            if where:
                met = pieces.take(part, where, rows, on_vertices)
                keep = keep * (met != 0)
                if (unknown := np.isnan(met)).any():
                    keep[unknown] = np.where(keep[unknown] == _KEPT, _UNKNOWN, 0)
            zeros = np.ndarray(len(keep), np.int64, bytes(8), strides=(0,))  # As ids, they leave ties to positions.
            values = pieces.take(part, field, rows, on_vertices) if field else zeros.view(np.float64)
            if values.dtype.kind == "f":  # Even with a copy, doubles that lie side by side are the quickest.
                values = np.ascontiguousarray(values, np.float64)
            tallies.append(_native.tally_points(zeros, positions, keep, values, self.sign, weights))
        return _native.condense(tallies) + doubt or None, 0

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        if formats.parts(partials, formats.AWAITED):
            raise TooSoon(f"the cells of {spec.name} have changed, and the ranks have yet to check who owns them")
        if formats.parts(partials, formats.OVERLAPPING):
            everywhere = cover.to_bytes(cover.ALL)
            if whole and KNOWN not in args and args["tiles"] != everywhere:
                return Again(Plan(args | {"tiles": everywhere}, cover.ALL, None, 10 * QUERY_S, SMALL_REPLY_BYTES))
            raise BadRequest(f"cells of {spec.name} overlap, and would count twice; the status names one")
        tally = Totals(partials)
        result = self.report(spec, args.get("field", ""), tally) | self.spoilt(spec, tally)
        if formats.parts(partials, formats.MISFLAGGED):
            return {key: it for key, it in result.items() if key not in ("count", "plain")}
        return result

    def place(self, spec: ObjectSpec, place: Sequence[int] | None) -> dict[str, Any]:
        return {"position": place and list(struct.unpack("2d", struct.pack("2q", *place[1:3])))}


class Max(_OverCells, reductions.Max):
    """The greatest value in a region, and where it is."""


class Min(_OverCells, reductions.Min):
    """The least value in a region, and where it is."""


class Sum(_OverCells, reductions.Sum):
    """The integral over a region: each value times the area that its cell or vertex stands for."""


class Mean(_OverCells, reductions.Mean):
    """The mean of the values in a region, weighted by area."""


class Area(_OverCells, reductions.Area):
    """The area in a region that meets a condition, such as being under water."""
