"""Sorts commands into kinds that cost alike, and guesses at each one's cost by its size."""

from __future__ import annotations

import math
from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple

from livesteer.model.entries import GROUP, Command
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.views.basis import basis_of

_LEAST_S, _CELL_S, _EDGES = 2e-4, 1e-8, 4  # So many edges of a polygon double what a cell takes.


class Guess(NamedTuple):
    kind: Hashable
    cost_s: float
    # The cost leaves out the simulation's own code, or data whose size only the ranks know.
    opaque: bool = False
    # It calls no handler and has no effect, so once it has been timed, credit alone can pace it.
    plain: bool = False


def guess(command: Command, specs: Mapping[str, ObjectSpec], ranks: int) -> Guess:
    """The cost is that of the busiest rank."""
    if command.key:
        return _for_object(specs[name_in(command.key)], command, max(ranks, 1))
    if command.name != GROUP:
        return Guess(command.name, _LEAST_S, opaque=bool(command.effects))
    kinds, costs_s, opaque, _ = zip(*[guess(it, specs, ranks) for it in command.parts], strict=True)
    return Guess(frozenset(kinds), sum(costs_s), any(opaque))


def _for_object(spec: ObjectSpec, command: Command, ranks: int) -> Guess:
    args, declared = command.args, spec.commands[command.name].params
    field = args.get("field") if command.builtin and spec.traits.spatial else None
    regions = [args.get(name) for name, it in declared.items() if it.type == "region" and spec.traits.spatial]
    cells = sum([_cells(spec, it, ranks) for it in regions]) + sum([math.prod(blob.shape) for blob in command.uploads])
    opaque = not command.builtin or bool(command.effects) or (spec.traits.spatial and not spec.traits.boxes)
    opaque = opaque or (field is not None and spec.fields[field].static)  # which is copied whole
    form = ("value" in args, "where" in args, args.get("how")) if field else ()
    kind = command.key, command.name, field, args.get("ids") is None, command.effects, *form
    return Guess(kind, _LEAST_S + _CELL_S * cells, opaque, command.builtin and not command.effects)


def _cells(spec: ObjectSpec, wire: Any, ranks: int) -> float:
    """How many one rank may have within a region's bounds if all are at the finest level, weighted by its edges."""
    cells = basis_of(spec).grid.area / ranks if spec.traits.boxes else _LEAST_S / _CELL_S
    if not wire:
        return cells
    region = Region.from_wire(wire)
    weight = 1.0 if region.is_box else 1 + len(region.edges) / _EDGES
    return weight * cells * (min(ranks * _share(spec, region.bounds), 1.0) if spec.traits.boxes else 1.0)


def _share(spec: ObjectSpec, bounds: tuple[float, ...]) -> float:
    sides = zip(bounds, bounds[len(bounds) // 2 :], spec.domain, spec.domain[spec.dim :], strict=False)
    return math.prod([max(min(high, end) - max(low, start), 0.0) / (end - start) for low, high, start, end in sides])
