"""Maxima, minima, sums, means and areas of a mesh. native/reductions.c reads the cells.

Overlapping patches would count twice. Where patches tile, their areas and fingerprints show that they don't. Where
levels are nested, or the mesh has holes, their outlines are compared.
"""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import Any, ClassVar

from livesteer import _native
from livesteer.model import crs, outlines
from livesteer.model.expressions import resolve
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import KNOWN, Again, Plan, Result
from livesteer.views import formats
from livesteer.views.basis import Basis, basis_of
from livesteer.views.common import FIELD, REGION, SMALL_REPLY_BYTES, WHERE, Selection, condition
from livesteer.views.tally import Reduction, Totals, exactly

_SEARCH_S, _SCAN_S = 5e-5, 2e-3  # for all of a node's cells: with the solver's bounds, and reading every one
_REACH = struct.Struct("7q")


class OverCells(Reduction):
    params: ClassVar = {"field": FIELD, "region": REGION, "where": WHERE}
    kernel, needs_tiling = formats.REDUCTION, True

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        raise NotImplementedError

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        basis = basis_of(spec)
        args = basis.check(self, args)
        selection, where = Selection(basis, args["region"]), condition(spec, args["where"])
        lists = args["lists"] = {"edges": selection.edges} if selection.edges else {}
        if where:
            lists["where"] = where.encoded
        cost_s = args["cost_s"] = selection.cost_s(nodes, _SEARCH_S if self.sign and not where else _SCAN_S)
        args["reach"], args["box"], args["needed"] = selection.reach, selection.box, selection.needed
        self._ask(basis, args, formats.NESTED | formats.ONLY_OUTLINE if basis.nested and selection.cover else 0)
        return Plan(args, selection.cover, selection.needed, cost_s, SMALL_REPLY_BYTES)

    def in_one_round(self, spec: ObjectSpec, plan: Plan, covering: bytes) -> Plan:
        args = plan.args | {KNOWN: True, "lists": plan.args["lists"] | {"boxes": covering}}
        self._ask(basis_of(spec), args, args["flags"] & formats.NESTED)
        return Plan(args, plan.cover, plan.needed, plan.cost_s, plan.reply_bytes)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        tally, flags, reach = Totals(partials), args["flags"], args["reach"]
        if flags and KNOWN not in args:
            boxes = [memoryview(part)[formats.PART.size :] for part in formats.parts(partials, formats.OUTLINE)]
            if not flags & formats.NESTED:
                outlines.checked(spec, boxes)
            elif guess := outlines.revise(spec, args.get("guess"), boxes, silent & basis_of(spec).grid.cover(reach)):
                return self._again(spec, args, formats.NESTED, guess)
        elif not flags and tally.area == args["needed"]:
            if tally.fingerprint != _native.fingerprint(_REACH.pack(*reach, 0)):
                outlines.refuse_overlap(spec)
        elif whole and tally.count and KNOWN not in args:
            return self._again(spec, args, 0, None)
        return self.report(spec, args.get("field", ""), tally) | self.spoilt(spec, tally)

    def place(self, spec: ObjectSpec, place: Sequence[int] | None) -> dict[str, Any]:
        """A cell's place is its centre's z, y and x in half finest cells, then its level."""
        if place is None:
            return {"position": None, "level": None}
        grid, (z, y, x, level) = basis_of(spec).grid, place
        return {"position": grid.centre(level, (x, y, z), 2 * grid.by_level[level][0]), "level": level}

    def _ask(self, basis: Basis, args: dict[str, Any], flags: int) -> None:
        name, kind, _ = basis.fields[args["field"]] if "field" in args else (b"", 0, "")
        lists = formats.lists(**args["lists"]) if args["lists"] else formats.NO_LISTS
        args["flags"] = flags
        globe = None if self.sign else crs.globe_of(basis.spec)
        args["question"] = formats.question(
            args["reach"], args["box"], name, kind, flags, (1, 1, 0, 1), lists, self.sign, globe=globe
        )

    def _again(self, spec: ObjectSpec, args: dict[str, Any], flags: int, guess: outlines.Guess | None) -> Again:
        basis = basis_of(spec)
        args = args | {"guess": guess, "lists": args["lists"] | {"boxes": guess["covering"] if guess else b""}}
        self._ask(basis, args, flags | formats.WITH_OUTLINE)
        return Again(Plan(args, basis.grid.cover(args["reach"]), None, args["cost_s"], SMALL_REPLY_BYTES))


def area_unit(spec: ObjectSpec) -> str:
    """On a globe, areas are true ones, and nothing says what unit z has."""
    if crs.globe_of(spec):
        return "m2" if spec.dim == 2 else "m2 * z"
    return f"{spec.unit}{spec.dim}" if spec.unit else ""


def integral_unit(spec: ObjectSpec, unit: str) -> str:
    """A field's unit, times that of area or volume. Where the mesh's lengths have no unit, a word stands in."""
    area = area_unit(spec)
    if not unit:
        return area
    if area == f"{unit}{spec.dim}":
        return f"{unit}{spec.dim + 1}"
    return f"{f'({unit})' if '/' in unit else unit} * {area or ('area' if spec.dim == 2 else 'volume')}"


class Max(OverCells):
    """The greatest value in a region, and where it is."""

    sign = 1

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        declared = resolve(spec, field).field
        return self.extreme(spec, declared, tally) | {"unit": declared.unit}


class Min(Max):
    """The least value in a region, and where it is."""

    sign = -1


class Sum(OverCells):
    """The integral over a region: each value times its cell's area, or volume in 3-D."""

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        declared = resolve(spec, field).field
        result = {"value": sum(tally.weighted), "count": tally.count, "area": sum(tally.weight)}
        unit = "" if declared.expression and not declared.unit else integral_unit(spec, declared.unit)  # "" is unknown.
        return result | {"plain": exactly(declared, tally.plain), "unit": unit}


class Mean(Sum):
    """The mean of the values in a region, weighted by cell area, or volume in 3-D."""

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        total = super().report(spec, field, tally)
        return total | {
            "value": total["value"] / total["area"] if total["area"] else None,
            "unit": resolve(spec, field).field.unit,
        }


class Area(OverCells):
    """The area of the cells in a region that meet a condition, such as being under water. In 3-D, their volume."""

    params: ClassVar = {"region": REGION, "where": WHERE}

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        return {"value": sum(tally.weight), "count": tally.count, "unit": area_unit(spec)}
