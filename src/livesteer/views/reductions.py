"""Maxima, minima, sums, means and areas of a mesh. native/reductions.c reads the cells.

Overlapping patches would count twice. Where patches tile, their areas and fingerprints show that they don't. Where
levels are nested, or a sum finds holes in the mesh, their outlines are compared.
"""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import Any, ClassVar

from livesteer import _native
from livesteer.model import outlines
from livesteer.model.grid import grid_of
from livesteer.model.params import check
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Again, Plan, Result
from livesteer.views import conditions, formats
from livesteer.views.common import FIELD, REGION, SMALL_REPLY_BYTES, Selection
from livesteer.views.tally import Reduction, Totals, exactly

_SEARCH_S, _SCAN_S = 5e-5, 2e-3  # for all of a node's cells: with the solver's bounds, and reading every one


class _OverCells(Reduction):
    params: ClassVar = {"field": FIELD, "region": REGION, "where": conditions.WHERE}
    kernel, needs_tiling = formats.REDUCTION, True

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        raise NotImplementedError

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args = check(spec, self.params, args)
        selection = Selection(spec, args["region"])
        asked: dict[str, Any] = {**selection.asked, "sign": self.sign}
        if "field" in args:
            asked |= {"field": args["field"], "kind": formats.kind_of(spec.fields[args["field"]])}
        if args["where"]:
            asked |= conditions.pack(conditions.parse(spec, args["where"]))
        cost_s = selection.cost_s(nodes, _SEARCH_S if self.sign and not args["where"] else _SCAN_S)
        flags = formats.NESTED | formats.ONLY_OUTLINE if selection.cover and outlines.is_nested(spec) else 0
        planned = {"question": formats.question(**asked, flags=flags), "asked": asked, "flags": flags}
        planned |= {"needed": selection.needed, "cost_s": cost_s}
        return Plan(planned, selection.cover, selection.needed, cost_s, SMALL_REPLY_BYTES)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        tally, flags, reach = Totals(partials), args["flags"], args["asked"]["reach"]
        boxes = [part[formats.PART.size :] for part in formats.parts(partials, formats.OUTLINE)] if flags else []
        if flags & formats.NESTED:
            silent &= grid_of(spec).cover(reach)
            if guess := outlines.revise(spec, args.get("guess"), boxes, silent):
                return _again(spec, args, formats.NESTED, guess)
        elif flags:
            outlines.checked(spec, boxes)
        elif args["needed"] is not None and tally.area == args["needed"]:
            if tally.fingerprint != _native.fingerprint(struct.pack("7q", *reach, 0)):
                outlines.refuse_overlap(spec)
        elif whole and tally.count and not self.sign:
            return _again(spec, args, 0, None)
        return self.report(spec, args["asked"].get("field", ""), tally) | self.spoilt(spec, tally)

    def place(self, spec: ObjectSpec, place: Sequence[int] | None) -> dict[str, Any]:
        """A cell's place is its centre's z, y and x in half finest cells, then its level."""
        if place is None:
            return {"position": None, "level": None}
        grid, (z, y, x, level) = grid_of(spec), place
        width = 2 * grid.by_level[level][0]
        return {"position": grid.centre(level, (x // width, y // width, z // width)), "level": level}


def _again(spec: ObjectSpec, args: dict[str, Any], flags: int, guess: outlines.Guess | None) -> Again:
    asked, flags = args["asked"], flags | formats.WITH_OUTLINE
    question = formats.question(**asked, flags=flags, boxes=guess["covering"] if guess else b"")
    planned, tiles = args | {"question": question, "flags": flags, "guess": guess}, grid_of(spec).cover(asked["reach"])
    return Again(Plan(planned, tiles, None, args["cost_s"], SMALL_REPLY_BYTES))


def area_unit(spec: ObjectSpec) -> str:
    return f"{spec.unit}{spec.dim}" if spec.unit else ""


def integral_unit(spec: ObjectSpec, unit: str) -> str:
    """A field's unit, times that of area or volume. Where the mesh's lengths have no unit, a word stands in."""
    if unit and unit == spec.unit:
        return f"{unit}{spec.dim + 1}"
    area = area_unit(spec) or ("area" if spec.dim == 2 else "volume")
    return f"{f'({unit})' if '/' in unit else unit} * {area}" if unit else area_unit(spec)


class Max(_OverCells):
    """The greatest finite value in a region, and where it is."""

    sign = 1

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        return self.extreme(spec, spec.fields[field], tally) | {"unit": spec.fields[field].unit}


class Min(Max):
    """The least finite value in a region, and where it is."""

    sign = -1


class Sum(_OverCells):
    """The integral over a region: each finite value times its cell's area, or volume in 3-D."""

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        declared = spec.fields[field]
        result = {"value": sum(tally.weighted), "count": tally.count, "area": sum(tally.weight)}
        return result | {"plain": exactly(declared, tally.plain), "unit": integral_unit(spec, declared.unit)}


class Mean(Sum):
    """The mean of the finite values in a region, weighted by cell area, or volume in 3-D."""

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        total = super().report(spec, field, tally)
        return total | {
            "value": total["value"] / total["area"] if total["area"] else None,
            "unit": spec.fields[field].unit,
        }


class Area(_OverCells):
    """The area of the cells in a region that meet a condition, such as being under water. In 3-D, their volume."""

    params: ClassVar = {"region": REGION, "where": conditions.WHERE}

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        return {"value": sum(tally.weight), "count": tally.count, "unit": area_unit(spec)}
