"""Views of a point set. Ghost rows are never counted."""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer.model import cover
from livesteer.model.errors import BadRequest
from livesteer.model.params import check, check_ids, offer
from livesteer.model.pieces import PointsPieces
from livesteer.model.region import Region, brief
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan
from livesteer.views.common import FIELD, QUERY_S, REGION, REPLY_BYTES_MAX
from livesteer.views.listing import ROWS_MAX, Listing, Sheet
from livesteer.views.tally import Extreme, Tally, Total, pair

_IDS = Param(type="array", nullable=True, doc="Only the points with these ids.")
_LIMIT = Param(10_000, low=1, high=ROWS_MAX, type="int")
_OWN_COLUMNS = ("id", "position", "rank")  # of `rows`, so a field of such a name is read with `values`


def _tiles(spec: ObjectSpec, args: dict[str, Any]) -> int | None:
    return None if args["region"] is None else cover.of_box(spec, Region.parse(args["region"]).bounds)


def _plan(spec: ObjectSpec, params: dict[str, Param], args: dict[str, Any]) -> Plan:
    args = check(spec, params, args)
    if args.get("ids") is not None:
        if args["ids"].size > ROWS_MAX:
            raise BadRequest(f"there are {args['ids'].size} ids, and the limit is {ROWS_MAX}")
        args["ids"] = check_ids(args["ids"]).tolist()
    return Plan(args, _tiles(spec, args), None, 3 * QUERY_S)


def _select(pieces: PointsPieces, args: dict[str, Any]) -> np.ndarray:
    if not pieces.count:
        return np.empty(0, np.int64)
    return pieces.select(None if args["region"] is None else Region.parse(args["region"]), args.get("ids"))


class _OverPoints(Tally):
    """A field with several columns counts every one of them."""

    params: ClassVar = {"field": FIELD, "region": REGION, "ids": _IDS}

    def body(self, pieces: PointsPieces, rows: np.ndarray, values: np.ndarray) -> Any:
        raise NotImplementedError

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        return _plan(spec, self.params, args)

    def answer(self, pieces: PointsPieces, args: dict[str, Any]) -> tuple[Any, int]:
        rows = _select(pieces, args)
        if not len(rows):
            return None, 0
        values = pieces.take(args["field"], rows).astype(np.float64).ravel()
        rows, finite = rows.repeat(len(values) // len(rows)), np.isfinite(values)
        bad = len(values) - int(np.count_nonzero(finite))
        body = self.body(pieces, rows[finite], values[finite]) if bad < len(values) else None
        return [body, bad, _place(pieces, rows[finite.argmin()]) if bad else None, 0], 0

    def place(self, spec: ObjectSpec, place: list[Any] | None) -> dict[str, Any]:
        return {"position": place and place[1:], "id": place and place[0]}


def _place(pieces: PointsPieces, row: int) -> list[Any]:
    return [pieces.ids.item(row), *pieces.positions[row].tolist()]


class Max(Extreme, _OverPoints):
    """The greatest finite value, and the point that has it."""

    def body(self, pieces: PointsPieces, rows: np.ndarray, values: np.ndarray) -> Any:
        best = values.argmax() if self.sign > 0 else values.argmin()
        return [-self.sign * values.item(best), *_place(pieces, rows[best])]


class Min(Max):
    """The least finite value, and the point that has it."""

    sign = -1


class Sum(Total, _OverPoints):
    """The sum of the finite values."""

    def body(self, pieces: PointsPieces, rows: np.ndarray, values: np.ndarray) -> Any:
        total = pair(values.tolist())
        return [len(values), total, [float(len(values)), 0.0], total]


class Mean(Sum):
    """The mean of the finite values, with every point weighted alike."""

    average = True


class Rows(Listing):
    """Points in order of id, with their positions, ranks and fields."""

    params: ClassVar = {
        "region": REGION,
        "ids": _IDS,
        "fields": Param(type="str", nullable=True, doc="Names, between commas; all with one column by default."),
        "limit": _LIMIT,
    }

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        plan = _plan(spec, self.params, args)
        plan.args["fields"] = self.fields(spec, plan.args)
        return self.share(plan, nodes)

    def fields(self, spec: ObjectSpec, args: dict[str, Any]) -> list[str] | None:
        if args["fields"] is None:
            return None
        names = list(dict.fromkeys(name.strip() for name in args["fields"].split(",") if name.strip()))
        for name in names:
            if name not in spec.fields:
                raise BadRequest(f"{spec.name} has no field {brief(name)}; {offer('fields', spec.fields)}")
            if name in _OWN_COLUMNS:
                raise BadRequest(f"rows has a column {name!r} of its own; read the field of that name with values")
        return names

    def tiles(self, spec: ObjectSpec, args: dict[str, Any]) -> int | None:
        return _tiles(spec, args)

    def answer(self, pieces: PointsPieces, args: dict[str, Any]) -> tuple[Any, int]:
        matching = _select(pieces, args)
        if not len(matching):
            return None, 0
        chosen, weights = self.choose(pieces.ids[None, matching], args)
        rows, sheet = matching[chosen], []
        if len(rows):
            keys = np.stack([pieces.ids[rows], np.ones_like(rows) if weights is None else weights])
            sheet = [keys, pieces.positions[rows].T, pieces.ranks[rows]]
            for name in _names(pieces.spec, args):
                one = pieces.take(name, rows[:1])
                if args["fields"] is None and one.ndim > 1:
                    sheet.append(np.empty((0, len(rows))))
                    continue
                _check_size(sum(array.nbytes for array in sheet) + one.nbytes * len(rows))
                sheet.append(pieces.take(name, rows).T)
        return [len(matching), weights is not None, [sheet] if sheet else []], 0

    def present(self, spec: ObjectSpec, sheet: Sheet | None, args: dict[str, Any]) -> dict[str, Any]:
        names = _names(spec, args)
        if sheet is None:
            sheet = [np.empty((2, 0), np.int64), np.empty((spec.dim, 0)), np.empty(0, np.int64)]
            sheet += [np.empty(0, spec.fields[name].dtype) for name in names]
        _check_size(sum(array.nbytes for array in sheet))
        columns = {name: array.T for name, array in zip(names, sheet[3:], strict=True) if array.shape[:-1] != (0,)}
        return self.arrange(spec, {"id": sheet[0][0], "position": sheet[1].T, "rank": sheet[2]}, columns)

    def arrange(self, spec: ObjectSpec, points: dict[str, Any], columns: dict[str, Any]) -> dict[str, Any]:
        return {"value": points | columns, "units": {name: spec.fields[name].unit for name in columns}}


def _names(spec: ObjectSpec, args: dict[str, Any]) -> list[str]:
    return [name for name in spec.fields if name not in _OWN_COLUMNS] if args["fields"] is None else args["fields"]


def _check_size(size: int) -> None:
    if size > REPLY_BYTES_MAX:
        raise BadRequest(
            f"the reply would be over {REPLY_BYTES_MAX >> 20} MiB; lower the limit or ask for fewer fields"
        )


class Values(Rows):
    """One field's values, in order of id."""

    params: ClassVar = {"field": FIELD, "region": REGION, "ids": _IDS, "limit": _LIMIT}

    def fields(self, spec: ObjectSpec, args: dict[str, Any]) -> list[str]:
        return [args["field"]]

    def arrange(self, spec: ObjectSpec, points: dict[str, Any], columns: dict[str, Any]) -> dict[str, Any]:
        [(name, values)] = columns.items()
        return {"value": values, "ids": points["id"], "positions": points["position"], "unit": spec.fields[name].unit}


class Layout(Rows):
    """Points in order of id, with their positions and ranks."""

    params: ClassVar = {"region": REGION, "limit": _LIMIT}

    def fields(self, spec: ObjectSpec, args: dict[str, Any]) -> list[str]:
        return []

    def arrange(self, spec: ObjectSpec, points: dict[str, Any], columns: dict[str, Any]) -> dict[str, Any]:
        return {"value": points}
