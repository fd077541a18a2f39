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
from livesteer.model.expressions import Formula, resolve, within_masks
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import KNOWN, Again, Plan, Result
from livesteer.views import formats
from livesteer.views.basis import Basis, basis_of
from livesteer.views.common import FIELD, REGION, SMALL_REPLY_BYTES, WHERE, Selection, condition
from livesteer.views.tally import Reduction, Totals, exactly

_SEARCH_S, _SCAN_S = 5e-5, 2e-3  # for all of a node's cells: with the solver's bounds, and reading every one
_REACH = struct.Struct("7q")
_ALL_AXES = 7


class OverCells(Reduction):
    params: ClassVar = {"field": FIELD, "region": REGION, "where": WHERE}
    kernel, needs_tiling = formats.REDUCTION, True

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        raise NotImplementedError

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        basis = basis_of(spec)
        args = basis.check(self, args)
        where = condition(spec, args["where"])
        if not basis.in_cells:
            field = resolve(spec, args["field"]) if "field" in args else None
            if (masks := field.masks if field else ()) or (where and where.masks):
                where = within_masks(spec, where, masks)
            if (field and field.halved) or (where and where.halved):
                args["staggers"] = _staggers(field, where)
        selection = Selection(basis, args["region"], _ALL_AXES if basis.nested else 0)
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
        result = self.report(spec, args.get("field", ""), tally) | self.spoilt(spec, tally)
        if "staggers" in args:  # The kernel counts parts of cells, from which no count of shared values follows.
            result["nonfinite"] = tally.bad > 0
            return {key: it for key, it in result.items() if key not in ("count", "plain")}
        return result

    def place(self, spec: ObjectSpec, place: Sequence[int] | None) -> dict[str, Any]:
        """A value's place is its z, y and x in half finest cells, then its level."""
        if place is None:
            return {"position": None, "level": None}
        basis, (z, y, x, level), on_edges = basis_of(spec), place, 0
        if not basis.in_cells:
            for axis, scale in enumerate(basis.grid.by_level[level][0]):
                on_edges |= (place[2 - axis] // scale % 2 == 0) << axis
        return {"position": basis.grid.centre(level, (x, y, z), _ALL_AXES, on_edges), "level": level}

    def _ask(self, basis: Basis, args: dict[str, Any], flags: int) -> None:
        field = basis.fields[args["field"]] if "field" in args else None
        name, kind = (field.name, field.kind) if field else (b"", 0)
        if field and field.flags and (declared := _as_read(basis.spec, args["field"])).valid:
            name, kind = args["field"].encode(), formats.kind_of(declared)
        lists = formats.lists(**args["lists"]) if args["lists"] else formats.NO_LISTS
        args["flags"] = flags
        flags |= args.get("staggers", 0)
        globe = None if self.sign else crs.globe_of(basis.spec)
        args["question"] = formats.question(
            args["reach"], args["box"], name, kind, flags, (1, 1, 0, 1), lists, self.sign, globe=globe
        )

    def _again(self, spec: ObjectSpec, args: dict[str, Any], flags: int, guess: outlines.Guess | None) -> Again:
        basis = basis_of(spec)
        args = args | {"guess": guess, "lists": args["lists"] | {"boxes": guess["covering"] if guess else b""}}
        self._ask(basis, args, flags | formats.WITH_OUTLINE)
        return Again(Plan(args, basis.grid.cover(args["reach"]), None, args["cost_s"], SMALL_REPLY_BYTES))


def _as_read(spec: ObjectSpec, text: str) -> Field:
    """A masked field is read where it lies, in its own type, since the question's condition has its mask."""
    declared = spec.fields.get(text)
    return declared if declared and declared.valid else resolve(spec, text).field


def _staggers(field: Formula | None, where: Formula | None) -> int:
    """A question's flags. The field alone says where values are, so a condition never moves a region's edge."""
    first, last = field or where, where or field
    assert first and last
    halved = first.halved | last.halved
    flags = halved << formats.HALVED_AT | (field.placed if field else 0) << formats.PLACED_AT
    return flags if halved == first.placed & last.placed else flags | formats.MIXED


def area_unit(spec: ObjectSpec) -> str:
    """On a globe, areas are true ones, and nothing says what unit z has."""
    if crs.globe_of(spec):
        return "m2" if spec.dim == 2 else "m2 * z"
    return f"{spec.unit}{spec.dim}" if spec.unit and not spec.is_row else spec.unit


def integral_unit(spec: ObjectSpec, unit: str) -> str:
    """A field's unit, times that of area or volume. Where the mesh's lengths have no unit, a word stands in."""
    area = area_unit(spec)
    if not unit:
        return area
    if area == (unit if spec.is_row else f"{unit}{spec.dim}"):
        return f"{unit}{spec.axes + 1}"
    return f"{f'({unit})' if '/' in unit else unit} * {area or ('length', 'area', 'volume')[spec.axes - 1]}"


class Max(OverCells):
    """The greatest value in a region, and where it is."""

    sign = 1

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        declared = _as_read(spec, field)
        return self.extreme(spec, declared, tally) | {"unit": declared.unit}


class Min(Max):
    """The least value in a region, and where it is."""

    sign = -1


class Sum(OverCells):
    """The integral over a region: each value times its cell's area, or volume in 3-D."""

    def report(self, spec: ObjectSpec, field: str, tally: Totals) -> dict[str, Any]:
        declared = _as_read(spec, field)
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
