"""Reductions over a point set. Each rank's points are read where they lie, in one pass, and ghosts never count."""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import Any, ClassVar

import numpy as np

from livesteer import _native
from livesteer.model import cover
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import resolve
from livesteer.model.params import check, check_ids
from livesteer.model.parts import PointsPart
from livesteer.model.pieces import PointsPieces
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.view import Plan, Result
from livesteer.views import formats, ids
from livesteer.views.common import FIELD, QUERY_S, REGION, SMALL_REPLY_BYTES, WHERE, condition
from livesteer.views.layouts import ROWS_MAX
from livesteer.views.tally import Reduction, Totals, exactly

POINTS_S = 10 * QUERY_S
_COMPONENT = Param(type="int", low=0, nullable=True, doc="Which column, of a field that has several.")
_UNKNOWN = 2  # in a mask: the condition is NaN there


def checked(spec: ObjectSpec, params: dict[str, Param], args: dict[str, Any]) -> dict[str, Any]:
    args = check(spec, params, args)
    if args.get("ids") is not None:
        if args["ids"].size > ROWS_MAX:
            raise BadRequest(f"there are {args['ids'].size} ids, and the limit is {ROWS_MAX}")
        args["ids"] = check_ids(args["ids"])
    return args


def tiles_of(spec: ObjectSpec, args: dict[str, Any]) -> int | None:
    if args["region"] is None or args.get("ids") is not None:
        return None
    return cover.of_box(spec, Region.from_wire(args["region"]).bounds)


def matching(pieces: PointsPieces, args: dict[str, Any]) -> tuple[list[np.ndarray], bytes]:
    """As `ids.choose`, with the masks narrowed to the region."""
    masks, held = ids.choose(pieces, args)
    if args["region"] is not None:
        region = Region.from_wire(args["region"])
        bounds = struct.pack(f"{len(region.bounds)}d", *region.bounds)
        for part, mask in zip(pieces.parts, masks, strict=True):
            _native.match_points(part.rows.ids, part.rows.positions, mask, bounds, region.edges.tobytes())
    return masks, held


def _column(pieces: PointsPieces, part: PointsPart, args: dict[str, Any], which: str, advice: str) -> np.ndarray:
    """Of the `field` or the `where`."""
    field, component = args[which], args["component"] if which == "field" else None
    values = pieces.column(part, args["sources"][which])
    values = values.reshape(len(values), -1)
    if component is None and values.shape[1] != 1:
        raise BadRequest(f"{pieces.spec.name}.{field} has {values.shape[1]} components, {advice}")
    if (component or 0) >= values.shape[1]:
        raise BadRequest(f"component must be below {values.shape[1]}, which is how many {pieces.spec.name}.{field} has")
    column = values[:, component or 0]
    return column.astype(np.float64) if column.dtype.kind == "f" and column.itemsize not in (4, 8) else column


class _OverPoints(Reduction):
    params: ClassVar = {
        "field": FIELD,
        "region": REGION,
        "ids": ids.IDS,
        "where": WHERE,
        "component": _COMPONENT,
        "allow_unknown": ids.ALLOW_UNKNOWN,
    }

    def report(self, spec: ObjectSpec, field: Field, tally: Totals) -> dict[str, Any]:
        raise NotImplementedError

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args = checked(spec, self.params, args)
        where = condition(spec, args["where"])
        args["sources"] = {"field": resolve(spec, args["field"]).source, "where": where and where.source}
        return Plan(args, tiles_of(spec, args), None, POINTS_S, SMALL_REPLY_BYTES + 8 * np.size(args["ids"]))

    def answer(self, pieces: PointsPieces, args: dict[str, Any]) -> tuple[Any, int]:
        masks, held = matching(pieces, args)
        parts = [formats.part(formats.HELD, held)] if held else []
        for part, keep in zip(pieces.parts, masks, strict=True):
            if not keep.any():
                continue
            if args["sources"]["where"]:
                met = _column(pieces, part, args, "where", "so where can't test it")
                keep = keep & (met != 0)
                if (unknown := np.isnan(met)).any():
                    keep = np.where(keep & unknown, _UNKNOWN, keep).astype(np.uint8)
            advice = "which can't be pooled; choose one, as with component=0, or declare a derived field"
            values = _column(pieces, part, args, "field", advice)
            parts.append(_native.tally_points(part.rows.ids, part.rows.positions, keep, values, self.sign))
        return _native.condense(parts) or None, 0

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        field, tally = resolve(spec, args["field"]).field, Totals(partials)
        held = [part[formats.PART.size :] for part in formats.parts(partials, formats.HELD)]
        unknown = ids.account(spec, args, held, whole)
        return self.report(spec, field, tally) | self.spoilt(spec, tally) | {"unit": field.unit} | unknown

    def place(self, spec: ObjectSpec, place: Sequence[int] | None) -> dict[str, Any]:
        """A point's place is its id, and then the bits of its position."""
        if place is None:
            return {"position": None, "id": None}
        return {"position": list(struct.unpack("3d", struct.pack("3q", *place[1:]))[: spec.dim]), "id": place[0]}


class Max(_OverPoints):
    """The greatest value, and the point that has it."""

    sign = 1

    def report(self, spec: ObjectSpec, field: Field, tally: Totals) -> dict[str, Any]:
        return self.extreme(spec, field, tally)


class Min(Max):
    """The least value, and the point that has it."""

    sign = -1


class Sum(_OverPoints):
    """The sum of the values."""

    def report(self, spec: ObjectSpec, field: Field, tally: Totals) -> dict[str, Any]:
        return {"value": exactly(field, tally.plain), "count": tally.count}


class Mean(_OverPoints):
    """The mean of the values, with every point weighted alike."""

    def report(self, spec: ObjectSpec, field: Field, tally: Totals) -> dict[str, Any]:
        return {"value": exactly(field, tally.plain) / tally.count if tally.count else None, "count": tally.count}
