"""Views that list rows in a fixed order, and cut the list at a limit.

Asking 1,000 nodes for `limit` rows each would ship nearly every patch. So each has a quota. A node with more rows
than that sends a ladder instead: its 1st, 2nd, 4th, 8th... row, each weighted by the rows that it stands for. From
the ladders the gateway finds a row that at least `limit` rows, and under twice as many, come up to. A second round
asks for just those. For a mesh it goes only to the nodes that have some, which their first rows name.
"""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np
from msgspec.structs import replace

from livesteer.model import cover
from livesteer.model.grid import grid_of
from livesteer.model.params import check
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.table import LEVEL, LO
from livesteer.model.view import Again, Plan, View
from livesteer.views.common import REGION, edges_of, likely_nodes, load_kernels, plan_region

ROWS_MAX = 200_000
_QUOTA_MIN = 32
_LAYOUT_S = 1e-4
_NO_LAST = (-1, 0, 0, 0)

# A partial answer is [rows that match, whether any node sent a ladder, sheets]. A sheet is a list of arrays with a
# column for each row: its int64 keys, most significant first and with the weight last, then whatever else is listed.
Sheet = list[np.ndarray]


def ordered(keys: np.ndarray) -> np.ndarray:
    """The order of columns of keys. Only a single key may be negative."""
    if len(keys) == 1:
        return keys[0].argsort()
    factors = [1]
    for most in keys.max(1, initial=0).tolist()[::-1]:
        factors.append(factors[-1] * (most + 1))
    if factors.pop() >> 63:
        return np.lexsort(keys[::-1])
    return (np.array(factors[::-1]) @ keys).argsort()


def _within(keys: np.ndarray, last: list[int]) -> np.ndarray:
    """Which columns of keys come no later than `last`."""
    within = np.ones(keys.shape[1], bool)
    for row, key in zip(keys[::-1], last[::-1], strict=True):
        within = (row < key) | ((row == key) & within)
    return within


class Listing(View):
    in_ranks = True

    def share(self, plan: Plan, nodes: int) -> Plan:
        """Give each node a quota, so that those likely to answer send a few times the limit between them."""
        limit, likely = plan.args["limit"], likely_nodes(plan.cover, nodes)
        plan.args["quota"] = min(limit, max(_QUOTA_MIN, 8 * limit // likely))
        return replace(plan, reply_bytes=1024 + 64 * limit)

    def tiles(self, spec: ObjectSpec, args: dict[str, Any]) -> int | None:
        raise NotImplementedError

    def present(self, spec: ObjectSpec, sheet: Sheet | None, args: dict[str, Any]) -> dict[str, Any]:
        raise NotImplementedError

    def open(self, sheet: Any) -> Sheet:
        """From the form in which a node sends it."""
        return sheet

    def narrow(self, spec: ObjectSpec, sheet: Sheet, plan: Plan, total: int) -> Plan:
        """The second round, given what a whole first round found up to its last row."""
        return plan

    def choose(self, keys: np.ndarray, args: dict[str, Any]) -> tuple[np.ndarray, np.ndarray | None]:
        """Which of a node's rows to send, and their weights if they are a ladder."""
        rows = np.flatnonzero(_within(keys, args["last"])) if args.get("last") else np.arange(keys.shape[1])
        if len(rows) <= args["quota"]:
            return rows, None
        rows = rows[ordered(keys.take(rows, 1))[: args["limit"]]]
        if args["quota"] == args["limit"]:
            return rows, None
        rungs = np.append(1 << np.arange((len(rows) - 1).bit_length()), len(rows))
        return rows[rungs - 1], np.diff(rungs, prepend=0)

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        sheets = [self.open(sheet) for partial in partials for sheet in partial[2]]
        if len(sheets) > 8 or sum(sheet[0].shape[1] for sheet in sheets) > 2 * args["limit"]:
            sheets = [_first(sheets, args["limit"])]
        return [sum(partial[0] for partial in partials), any(partial[1] for partial in partials), sheets]

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> Any:
        sheets = [self.open(sheet) for partial in partials for sheet in partial[2]]
        sheet, total = _first(sheets, args["limit"]) if sheets else None, sum(partial[0] for partial in partials)
        if sheet is not None and any(partial[1] for partial in partials):
            last = sheet[0][:-1, -1].tolist() if total > args["limit"] else None
            again = args | {"quota": args["limit"], "last": last}
            plan = Plan(again, self.tiles(spec, args), args.get("needed"), _LAYOUT_S)
            return Again(self.narrow(spec, sheet, plan, total) if whole else plan)
        listed, total = 0 if sheet is None else sheet[0].shape[1], args.get("total", total)
        if whole and args.get("last") and listed < min(total, args["limit"]):
            return Again(Plan(args | {"last": None}, self.tiles(spec, args), args.get("needed"), _LAYOUT_S))
        return self.present(spec, sheet, args) | {"total": total}


def _first(sheets: list[Sheet], limit: int) -> Sheet:
    """The rows in order, up to the one whose weight reaches the limit."""
    sheet = sheets[0] if len(sheets) == 1 else [np.concatenate(arrays, -1) for arrays in zip(*sheets, strict=True)]
    order = ordered(sheet[0][:-1])[:limit]
    order = order[: sheet[0][-1].take(order).cumsum().searchsorted(limit) + 1]
    return [array.take(order, -1) for array in sheet]


class Layout(Listing):
    """The patches that have a cell in a region, coarsest first, with their boxes and ranks."""

    params: ClassVar = {"region": REGION, "limit": Param(4000, low=1, high=ROWS_MAX, type="int")}

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        plan = plan_region(spec, check(spec, self.params, args), nodes, _LAYOUT_S)
        plan.args["needed"] = plan.needed
        return self.share(plan, nodes)

    def tiles(self, spec: ObjectSpec, args: dict[str, Any]) -> int | None:
        return grid_of(spec).cover(args["reach"])

    def answer(self, pieces: MeshPieces, args: dict[str, Any]) -> tuple[Any, int]:
        if not pieces.count or args["reach"] is None:
            return None, 0
        table, grid = pieces.table, pieces.grid
        region = (grid.axes, edges_of(args), tuple(args["box"]), tuple(args["reach"]))
        wanted = (args["quota"], args["limit"], tuple(args.get("last") or _NO_LAST))
        total, ladder, sheet, area = load_kernels().layout(
            table.patches, table.groups, table.ranks, table.order, *region, *wanted
        )
        if total < 0:
            table.order = ordered(table.patches[[LEVEL, LO + 2, LO + 1, LO]])
            return self.answer(pieces, args)
        if "total" in args:
            return ([total, ladder, [sheet]], total) if sheet else (None, 0)
        return [total, ladder, [sheet]] if total else None, area if grid.areas_fit else 0

    def open(self, sheet: Any) -> Sheet:
        if isinstance(sheet, list):
            return sheet
        count = len(sheet) // 60
        return [np.ndarray((5, count), np.int64, sheet), np.ndarray((5, count), np.int32, sheet, 40 * count)]

    def narrow(self, spec: ObjectSpec, sheet: Sheet, plan: Plan, total: int) -> Plan:
        """Each node that has rows to send accounts for its own total, so the proof needs no other."""
        grid, totals = grid_of(spec), sheet[1][-1]
        level, _, y, x, _ = sheet[0][:, totals > 0]
        columns, rows = (at * grid.scales[level] * cover.SIDE // grid.counts[axis] for axis, at in enumerate((x, y)))
        return Plan(plan.args | {"total": total}, cover.of_tiles(columns, rows), int(totals.sum()), plan.cost_s)

    def present(self, spec: ObjectSpec, sheet: Sheet | None, args: dict[str, Any]) -> dict[str, Any]:
        """The keys are level, z, y and x. The rest are three sizes, the rank, and on a node's first row its total."""
        keys, rest = sheet or (np.empty((5, 0), np.int64), np.empty((5, 0), np.int32))
        lo = np.stack([keys[3 - axis] for axis in range(spec.dim)], 1)
        return {"value": {"level": keys[0], "lo": lo, "hi": lo + rest[: spec.dim].T, "rank": rest[3].astype(np.int64)}}
