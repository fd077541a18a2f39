"""Maxima, minima, sums and means of a mesh's field.

Selected cells are copied out in chunks, derived by the simulation's own NumPy function if need be, and summarised
patch by patch. Summaries of whole patches are kept for the step's other queries, and for later steps while a static
field and the layout stay the same. A maximum reads only the patches that could still win, going by those summaries
and the solver's bounds.

Where levels are nested, the patch that covers a coarse cell may be on another node. So a first round collects the
boxes of the finer levels, and a second leaves out the cells whose centres they cover.
"""

from __future__ import annotations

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
from livesteer.views.common import FIELD, QUERY_S, REGION, edges_of, load_kernels, plan_region, select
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

    def __init__(self, pieces: MeshPieces, args: dict[str, Any], jobs: np.ndarray, edges: np.ndarray, sign: int):
        self._pieces, self._field, self._edges, self._sign = pieces, args["field"], edges, sign
        self._kernels = compiled = load_kernels()
        self._patches = pieces.table.patches
        if pieces.table.cells_max > JOB_CELLS_MAX:
            jobs = compiled.split(jobs, JOB_CELLS_MAX)
        self._boxes = _NO_BOXES
        if args.get("covering"):
            self._boxes = np.frombuffer(args["covering"], np.int64).reshape(-1, _BOX).copy()
            jobs = compiled.uncover(self._patches, jobs, self._boxes)
        memo = pieces.memo.get((self._field, sign))
        if memo is None:
            memo = pieces.memo[self._field, sign] = _first_memo(pieces, self._field, sign)
        self._jobs, self._memo = jobs, memo
        self._found = compiled.recall(jobs, memo, sign)

    def run(self) -> Any:
        compiled, state = self._kernels, (self._patches, self._jobs, self._found)
        for most in _BATCHES if self._sign else _BATCHES[-1:]:
            chosen, ends = compiled.shortlist(*state, most, CHUNK_CELLS)
            if not len(chosen):
                break
            start = 0
            for end in ends.tolist():
                self._measure(chosen[start:end])
                start = end
        return state

    def _measure(self, chosen: np.ndarray) -> None:
        pieces, compiled, patches, jobs = self._pieces, self._kernels, self._patches, self._jobs
        values = read_field(
            pieces.spec, self._field, lambda name: compiled.read_jobs(patches, pieces.addresses(name), jobs, chosen)
        )
        masks = (pieces.grid.axes, self._edges, self._boxes)
        compiled.measure(patches, jobs, self._found, self._memo, chosen, values, self._sign, *masks)


def _first_memo(pieces: MeshPieces, field: str, sign: int) -> np.ndarray:
    """The summaries of an earlier step if neither the field nor the layout has changed, or else blank ones."""
    kept, versions = pieces.table.summaries, pieces.versions(field)
    if (field, sign) in kept and kept[field, sign][0] == versions:
        return kept[field, sign][1]
    memo = load_kernels().blank_memo(pieces.bounds(field, sign) if sign else np.full(pieces.count, np.inf))
    if versions:
        kept[field, sign] = (versions, memo)
    return memo


class _OverCells(Tally):
    params: ClassVar = {"field": FIELD, "region": REGION}
    sign = 0

    def body(self, pieces: MeshPieces, state: Any) -> Any:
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
        edges = edges_of(args)
        jobs, area = select(pieces, args, edges)
        if not len(jobs):
            return ([None, 0, None, finer] if finer else None), area
        state = _Scan(pieces, args, jobs, edges, self.sign).run()
        bad, *first_bad = load_kernels().first_bad(*state)
        return [self.body(pieces, state), bad, first_bad if bad else None, finer], area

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

    def body(self, pieces: MeshPieces, state: Any) -> Any:
        value, *place = load_kernels().best(*state)
        return [-value, *place] if place[-1] >= 0 else None


class Min(Max):
    """The least finite value in a region, and where it is."""

    sign = -1


class Sum(Total, _OverCells):
    """The integral over a region: each finite value times its cell's area, or volume in 3-D."""

    def body(self, pieces: MeshPieces, state: Any) -> Any:
        count, pairs = load_kernels().total(*state, pieces.grid.axes)
        return [count, *pairs.tolist()] if count else None


class Mean(Sum):
    """The mean of the finite values in a region, weighted by cell area, or volume in 3-D."""

    average = True
