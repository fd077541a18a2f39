"""Views that list points in order of id, and cut the list at a limit.

Asking 1,000 nodes for `limit` rows each would ship nearly every point. So each has a quota. A node with more rows
than that sends a ladder instead: its 1st, 2nd, 4th, 8th... row, each weighted by the rows that it stands for. From
the ladders the gateway finds an id that at least `limit` rows, and under twice as many, come up to. A second round
asks for just those. If it is answered at a later step and finds too few, a third asks with no such id. With no id,
the quota is never so high that all ranks together would send more than the largest reply.
"""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer.model import syntax
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import declared_columns, resolve
from livesteer.model.pieces import PointsPieces
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Again, Plan, Result, View
from livesteer.views.common import FIELD, REGION, SMALL_REPLY_BYTES, likely_nodes
from livesteer.views.ids import ALLOW_UNKNOWN, IDS, account
from livesteer.views.layouts import ROWS_MAX
from livesteer.views.points import POINTS_S, checked, matching, tiles_of

REPLY_BYTES_MAX = 16 << 20
_QUOTA_MIN = 32
_LIMIT = Param(10_000, low=1, high=ROWS_MAX, type="int")
_OWN_COLUMNS = ("id", "position", "rank")  # of `rows`, so a field of such a name is read with `values`

# A partial answer is [rows that match, whether any node sent a ladder, sheets, ids held]. A sheet is a list of arrays
# with a column for each row: ids and weights, positions, ranks, and then the fields.
Sheet = list[np.ndarray]


class Rows(View):
    """Points in order of id, with their positions, ranks and fields."""

    params: ClassVar = {
        "region": REGION,
        "ids": IDS,
        "fields": Param(
            type="str", nullable=True, doc="Fields or expressions, between commas; all scalars by default."
        ),
        "limit": _LIMIT,
        "allow_unknown": ALLOW_UNKNOWN,
    }
    in_ranks = True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args = checked(spec, self.params, args)
        args["fields"], limit = self.fields(spec, args), args["limit"]
        args["sources"] = [resolve(spec, name).source for name in _names(spec, args)]
        # Those likely to answer send a few times the limit between them.
        args["quota"] = min(limit, max(_QUOTA_MIN, 8 * limit // likely_nodes(tiles_of(spec, args), nodes)))
        return _plan(spec, args)

    def among(self, spec: ObjectSpec, plan: Plan, ranks: int) -> Plan:
        args = plan.args
        args["most"] = max(_QUOTA_MIN, REPLY_BYTES_MAX // (ranks * _row_bytes(spec, args)))
        args["quota"] = min(args["quota"], args["most"])
        return plan

    def fields(self, spec: ObjectSpec, args: dict[str, Any]) -> list[str] | None:
        if args["fields"] is None:
            return None
        names = list(dict.fromkeys(syntax.listed(args["fields"])))
        for name in names:
            if name in _OWN_COLUMNS and name in spec.fields:
                raise BadRequest(f"rows has a column {name!r} of its own; read the field of that name with values")
        return names

    def answer(self, pieces: PointsPieces, args: dict[str, Any]) -> tuple[Any, int]:
        masks, held = matching(pieces, args)
        matches = list(map(np.flatnonzero, masks))
        if not (total := sum(map(len, matches))):
            return [0, False, [], held] if held else None, 0
        pieces = pieces.only(
            [_lowest(part.rows.ids, rows, args) for part, rows in zip(pieces.parts, matches, strict=True)]
        )
        count = min(len(pieces.ids), args["limit"])
        is_ladder = count > args["quota"]
        ends = np.append(1 << np.arange((count - 1).bit_length()), count) if is_ladder else np.arange(1, count + 1)
        return [total, is_ladder, [_sheet(pieces, ends - 1, np.diff(ends, prepend=0), args)] if count else [], held], 0

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        sheets = [sheet for partial in partials for sheet in partial[2]]
        if len(sheets) > 8 or sum(sheet[0].shape[1] for sheet in sheets) > 2 * args["limit"]:
            sheets = [_first(sheets, args["limit"])]
        held = b"".join([partial[3] for partial in partials])
        return [sum(partial[0] for partial in partials), any(partial[1] for partial in partials), sheets, held]

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> Result:
        unknown = account(spec, args, [partial[3] for partial in partials], whole)
        sheets, limit = [sheet for partial in partials for sheet in partial[2]], args["limit"]
        sheet, total = _first(sheets, limit) if sheets else None, sum(partial[0] for partial in partials)
        if sheet is not None and any(partial[1] for partial in partials):
            return Again(_plan(spec, args | {"quota": limit, "last": sheet[0].item(0, -1) if total > limit else None}))
        listed = 0 if sheet is None else sheet[0].shape[1]
        if whole and args.get("last") is not None and listed < min(total, limit):
            return Again(_plan(spec, args | {"last": None, "quota": min(limit, args.get("most", limit))}))
        return self._present(spec, sheet, _names(spec, args)) | {"total": total} | unknown

    def _present(self, spec: ObjectSpec, sheet: Sheet | None, names: list[str]) -> dict[str, Any]:
        if sheet is None:
            sheet = [np.empty((2, 0), np.int64), np.empty((spec.dim, 0)), np.empty(0, np.int64)]
            sheet += [np.empty((*declared_columns(spec, it), 0), resolve(spec, it).field.dtype) for it in names]
        _check_size(sum(array.nbytes for array in sheet))
        columns = {name: array.T for name, array in zip(names, sheet[3:], strict=True) if array.shape[:-1] != (0,)}
        return self.arrange(spec, {"id": sheet[0][0], "position": sheet[1].T, "rank": sheet[2]}, columns)

    def arrange(self, spec: ObjectSpec, points: dict[str, Any], columns: dict[str, Any]) -> dict[str, Any]:
        return {"value": points | columns, "units": {name: resolve(spec, name).field.unit for name in columns}}


class Values(Rows):
    """One field's values, in order of id."""

    params: ClassVar = {"field": FIELD, "region": REGION, "ids": IDS, "limit": _LIMIT, "allow_unknown": ALLOW_UNKNOWN}

    def fields(self, spec: ObjectSpec, args: dict[str, Any]) -> list[str]:
        return [args["field"]]

    def arrange(self, spec: ObjectSpec, points: dict[str, Any], columns: dict[str, Any]) -> dict[str, Any]:
        [(name, values)] = columns.items()
        return {
            "value": values,
            "ids": points["id"],
            "positions": points["position"],
            "unit": resolve(spec, name).field.unit,
        }


class Layout(Rows):
    """Points in order of id, with their positions and ranks."""

    params: ClassVar = {"region": REGION, "limit": _LIMIT}

    def fields(self, spec: ObjectSpec, args: dict[str, Any]) -> list[str]:
        return []

    def arrange(self, spec: ObjectSpec, points: dict[str, Any], columns: dict[str, Any]) -> dict[str, Any]:
        return {"value": points}


def _plan(spec: ObjectSpec, args: dict[str, Any]) -> Plan:
    rows = args["limit"] if args.get("ids") is None else min(args["limit"], len(args["ids"]))
    size = min(REPLY_BYTES_MAX, SMALL_REPLY_BYTES + rows * _row_bytes(spec, args) + 8 * np.size(args.get("ids", ())))
    return Plan(args, tiles_of(spec, args), None, POINTS_S, size)


def _row_bytes(spec: ObjectSpec, args: dict[str, Any]) -> int:
    """A declaration need not say how many components a field has, so this is reckoned for one."""
    return 8 * (3 + spec.dim + len(_names(spec, args)))


def _names(spec: ObjectSpec, args: dict[str, Any]) -> list[str]:
    return [name for name in spec.fields if name not in _OWN_COLUMNS] if args["fields"] is None else args["fields"]


def _lowest(ids: np.ndarray, rows: np.ndarray, args: dict[str, Any]) -> np.ndarray:
    """Those of a part's matching rows that can be listed, in any order."""
    if args.get("last") is not None:
        rows = rows[ids[rows] <= args["last"]]
    return rows if len(rows) <= args["limit"] else rows[ids[rows].argpartition(args["limit"])[: args["limit"]]]


def _sheet(pieces: PointsPieces, rows: np.ndarray, weights: np.ndarray, args: dict[str, Any]) -> Sheet:
    sheet = [np.stack([pieces.ids[rows], weights]), pieces.positions[rows].T, pieces.ranks[rows]]
    for source in args["sources"]:
        one = pieces.take(source, rows[:1])
        if args["fields"] is None and one.ndim > 1:
            sheet.append(np.empty((0, len(rows))))
            continue
        _check_size(sum(array.nbytes for array in sheet) + one.nbytes * len(rows))
        sheet.append(pieces.take(source, rows).T)
    return sheet


def _first(sheets: list[Sheet], limit: int) -> Sheet:
    """The rows in order, up to the one whose weight reaches the limit."""
    sheet = sheets[0] if len(sheets) == 1 else [np.concatenate(arrays, -1) for arrays in zip(*sheets, strict=True)]
    ids, weights = sheet[0]
    order = ids.argsort()[:limit]
    order = order[: weights.take(order).cumsum().searchsorted(limit) + 1]
    return [array.take(order, -1) for array in sheet]


def _check_size(size: int) -> None:
    if size > REPLY_BYTES_MAX:
        raise BadRequest(
            f"the reply would be over {REPLY_BYTES_MAX >> 20} MiB; lower the limit or ask for fewer fields"
        )
