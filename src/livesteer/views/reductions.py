"""Maxima, minima, sums and means of a mesh's field.

Selected cells are copied out in chunks, derived by the simulation's own NumPy function if need be, and summarised
patch by patch. Summaries of whole patches are kept for the step's other queries, and for later steps while a static
field and the layout stay the same. A maximum reads only the patches that could still win, going by those summaries
and the solver's bounds.

Where levels are nested, the patch that covers a coarse cell may be on another node. So a first round collects the
boxes of the finer levels, and a second leaves out the cells whose centres they cover.
"""

from __future__ import annotations

import math
from typing import Any, ClassVar

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.grid import grid_of
from livesteer.model.params import check
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import read_field
from livesteer.model.table import HI, LEVEL, LO, SIZE
from livesteer.model.view import Again, Plan
from livesteer.views.common import FIELD, QUERY_S, REGION, edges_of, load_kernels, plan_region
from livesteer.views.tally import Extreme, Tally, Total

CHUNK_CELLS = 1 << 15  # stays in a core's cache, with a derived field's temporaries
JOB_CELLS_MAX = 1 << 18  # larger patches are read in slabs
COVERING_BOXES_MAX = 50_000
_BATCHES = (3, 16, 1 << 62)  # how many of the most promising patches each pass of a maximum reads
_SEARCH_S, _SCAN_S = 1e-4, 2e-3  # for all of a node's cells: with the solver's bounds, and reading every one

_BOX = 7  # numbers in a covering box: its low and high corners in finest cells, and its level
_NO_BOXES = np.empty((0, _BOX), np.int64)


class _Scan:
    """One query's pass over a node's cells. `sign` is 1 for a maximum, -1 for a minimum and 0 for a sum."""

    __slots__ = ("_field", "_masks", "_memo", "_pieces", "_region", "_sign", "area", "state")

    def __init__(self, pieces: MeshPieces, args: dict[str, Any], sign: int) -> None:
        self._pieces, self._field, self._sign = pieces, args["field"], sign
        covering = args.get("covering")
        boxes = np.frombuffer(covering, np.int64).reshape(-1, _BOX).copy() if covering else _NO_BOXES
        self._masks = (pieces.grid.axes, edges_of(args), boxes)
        self._region = (tuple(args["box"]), tuple(args["reach"]))
        memo = pieces.memo.get((self._field, sign))
        if memo is None:
            memo = pieces.memo[self._field, sign] = _first_memo(pieces, self._field, sign)
        self._memo = memo

    def run(self, floor: float, batches: tuple[int, ...]) -> float:
        """Read what matters of the patches that may reach a floor. An infinite one is chosen here, and returned."""
        compiled, table = load_kernels(), self._pieces.table
        most = JOB_CELLS_MAX if table.cells_max > JOB_CELLS_MAX else 0
        jobs, found, floor, self.area = compiled.survey(
            table.patches, table.groups, *self._masks, *self._region, self._memo, floor, most
        )
        self.state = (table.patches, jobs, found)
        for most in batches:
            chosen = compiled.shortlist(table.patches, jobs, found, most)
            if not len(chosen):
                break
            while len(chosen):
                chosen = chosen[self._measure(chosen) :]
        return floor

    def _measure(self, chosen: np.ndarray) -> int:
        """Of a chunk of the first jobs. Returns how many those were."""
        pieces, compiled, (patches, jobs, found) = self._pieces, load_kernels(), self.state

        def read(name: str) -> np.ndarray:
            return compiled.read_jobs(patches, pieces.addresses(name), jobs, chosen, CHUNK_CELLS)

        values = read_field(pieces.spec, self._field, read)
        return compiled.measure(patches, jobs, found, self._memo, chosen, values, self._sign, *self._masks)


def _first_memo(pieces: MeshPieces, field: str, sign: int) -> np.ndarray:
    """The summaries of an earlier step if neither the field nor the layout has changed, or else blank ones."""
    table, versions = pieces.table, pieces.versions(field)
    if versions and (kept := table.summaries.get((field, sign))) and kept[0] == versions:
        return kept[1]
    parts = len(pieces.owners)
    bounds = pieces.bounds(field, sign > 0) if sign else np.zeros(parts)
    memo = load_kernels().blank_memo(table.patches, parts, bounds, sign)
    if versions:
        table.summaries[field, sign] = (versions, memo)
    return memo


class _OverCells(Tally):
    params: ClassVar = {"field": FIELD, "region": REGION}
    sign = 0

    def body(self, scan: _Scan, pieces: MeshPieces) -> Any:
        raise NotImplementedError

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        plan = plan_region(spec, check(spec, self.params, args), nodes, _SEARCH_S if self.sign else _SCAN_S)
        if spec.nested and spec.levels > 1 and plan.cover:
            plan.args["outline"] = True
        return plan

    def answer(self, pieces: MeshPieces, args: dict[str, Any]) -> tuple[Any, int]:
        if "outline" in args:
            boxes = _finer(pieces, args["reach"])
            return ([len(boxes), _coalesce(boxes).tobytes()] if len(boxes) else None), 0
        finer = len(_finer(pieces, args["reach"])) if "covering" in args else 0
        if not pieces.count or args["reach"] is None:
            return None, 0
        scan = _Scan(pieces, args, self.sign)
        body = self.body(scan, pieces)
        bad, *first_bad = load_kernels().first_bad(*scan.state)
        partial = [body, bad, first_bad if bad else None, finer] if body or bad or finer else None
        return partial, scan.area if pieces.grid.areas_fit else 0

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        if "outline" not in args:
            return super().merge(partials, args)
        count = sum(partial[0] for partial in partials)
        if any(partial[1] is None for partial in partials):
            return [count, None]
        boxes = _coalesce(np.frombuffer(b"".join(partial[1] for partial in partials), np.int64).reshape(-1, _BOX))
        return [count, boxes.tobytes() if len(boxes) <= 4 * COVERING_BOXES_MAX else None]

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> Any:
        if "outline" in args:
            count, boxes = self.merge(partials, args) if partials else (0, b"")
            if boxes is None or len(boxes) > COVERING_BOXES_MAX * _BOX * 8:
                raise BadRequest(
                    f"the finer levels form over {COVERING_BOXES_MAX} boxes here; ask about a smaller region"
                )
            return _again(spec, args, {"covering": boxes, "finer": count}, _SCAN_S)
        if whole and "covering" in args and sum(partial[3] for partial in partials) != args["finer"]:
            # A node missed the first round, so cells that it covers have been counted.
            return _again(spec, args, {"outline": True}, QUERY_S)
        return super().finish(spec, partials, args, whole)

    def place(self, spec: ObjectSpec, place: list[Any] | None) -> dict[str, Any]:
        """A cell's place is its centre's z, y and x in half finest cells, then its level."""
        if place is None:
            return {"position": None, "level": None}
        grid, (z, y, x, level) = grid_of(spec), place
        width = 2 * grid.scales.item(level)
        return {"position": grid.centre(level, (x // width, y // width, z // width)), "level": level}


def _again(spec: ObjectSpec, args: dict[str, Any], stage: dict[str, Any], cost_s: float) -> Again:
    kept = {name: value for name, value in args.items() if name not in ("outline", "covering", "finer")}
    return Again(Plan(kept | stage, grid_of(spec).cover(args["reach"]), None, cost_s))


def _finer(pieces: MeshPieces, reach: list[int]) -> np.ndarray:
    """The boxes of the patches above level 0 that lie within reach."""
    if not pieces.count:
        return _NO_BOXES
    patches, corners = pieces.table.patches, np.array(reach)[:, None]
    near = (patches[LO:HI] < corners[3:]).all(0) & (patches[HI:SIZE] > corners[:3]).all(0) & (patches[LEVEL] > 0)
    return patches[:, near][[*range(LO, SIZE), LEVEL]].T


def _coalesce(boxes: np.ndarray) -> np.ndarray:
    """Join boxes of one level that share a whole face."""
    for axis in range(3):
        others = [column for column in range(_BOX) if column not in (axis, axis + 3)]
        boxes = boxes[np.lexsort([boxes[:, axis], *boxes[:, others].T])]
        joined = (boxes[1:, others] == boxes[:-1, others]).all(1) & (boxes[1:, axis] == boxes[:-1, axis + 3])
        ends = boxes[np.append(~joined, True), axis + 3]
        boxes = boxes[np.append(True, ~joined)]
        boxes[:, axis + 3] = ends
    return boxes


class Max(Extreme, _OverCells):
    """The greatest finite value in a region, and where it is."""

    def body(self, scan: _Scan, pieces: MeshPieces) -> Any:
        floor = scan.run(math.inf, _BATCHES)
        value, *place = load_kernels().best(*scan.state)
        if value < floor:  # so a patch that was left out may still win
            scan.run(value, _BATCHES[1:])
            value, *place = load_kernels().best(*scan.state)
        return [-value, *place] if value > -math.inf else None


class Min(Max):
    """The least finite value in a region, and where it is."""

    sign = -1


class Sum(Total, _OverCells):
    """The integral over a region: each finite value times its cell's area, or volume in 3-D."""

    def body(self, scan: _Scan, pieces: MeshPieces) -> Any:
        scan.run(-math.inf, _BATCHES[-1:])
        count, pairs = load_kernels().total(*scan.state, pieces.grid.axes)
        return [count, *pairs.tolist()] if count else None


class Mean(Sum):
    """The mean of the finite values in a region, weighted by cell area, or volume in 3-D."""

    average = True
