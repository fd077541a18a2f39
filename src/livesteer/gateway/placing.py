"""Regions that no object's coordinates come with: in a parameters object's commands, and in a search of the history."""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import Any

from livesteer.commands.resampling import EXTREMES
from livesteer.model import crs, params
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.footprint import EVERYWHERE, Box, box_of, is_line
from livesteer.model.grid import grid_of
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.views.common import REGION


def with_regions_placed(
    spec: ObjectSpec, command: str, args: dict[str, Any], run: Iterable[ObjectSpec]
) -> dict[str, Any]:
    if spec.domain or command not in spec.commands:
        return args
    if spec.commands[command].builtin and args.keys() == {"field", "value"} and "field" not in spec.params:
        args = {str(args["field"]): args["value"]}
    regions = [name for name, it in spec.commands[command].params.items() if it.type == "region"]
    spaces = [it for it in run if it.domain]
    return args | {name: _placed(args[name], spaces) for name in regions if isinstance(args.get(name), dict) and spaces}


def write_margin(spec: ObjectSpec, args: dict[str, Any]) -> tuple[float, ...]:
    """How far beyond its region a checked built-in write may change a value, along each axis.

    A line and an array's extremes reach every cell that they touch. Other writes go by cells' centres, and need none.
    """
    if not (is_line(args.get("region")) or args.get("resample") in EXTREMES) or not spec.traits.spatial:
        return ()
    if not spec.traits.boxes:
        return (math.inf, math.inf)  # Only the ranks know how large an unstructured mesh's cells are.
    return tuple(map(grid_of(spec).thickest, range(spec.dim)))


def searched_boxes(wire: Any, spec: ObjectSpec | None, run: list[ObjectSpec]) -> list[tuple[Box, list[str]]]:
    """As `searched_box`, for GeoJSON in each of the run's systems that can show it, with the objects in the others."""
    systems: dict[str, list[ObjectSpec]] = {}
    for it in run if isinstance(wire, dict) and not (spec and spec.domain) else ():
        if it.domain and it.crs:
            systems.setdefault(next((known for known in systems if crs.same(known, it.crs)), it.crs), []).append(it)
    if len(systems) < 2:
        return [(searched_box(wire, spec, run), [])]
    found, errors = [], []
    for own in systems.values():
        others = [it.name for it in run if it.crs and it not in own]
        try:
            found.append((searched_box(wire, None, own), others))
        except BadRequest as error:
            errors.append(error)
    if not found:
        raise errors[0]
    return found


def searched_box(wire: Any, spec: ObjectSpec | None, run: Iterable[ObjectSpec]) -> Box:
    """Of a region by which the history is filtered. Without an object, it is in the coordinates of the run's meshes."""
    spaces = [spec] if spec and spec.domain else [it for it in run if it.domain]
    if spaces and (line := params.line_in(max([it for it in spaces if it.crs] or spaces, key=_area), wire)):
        wire = line.to_wire()
    elif spec and (spec.domain or isinstance(wire, str)):
        wire = params.drawn_region(spec, "region", REGION, wire)
    elif isinstance(wire, str):
        raise BadRequest(f"{brief(wire)} is the name of a region, so give the object that has it too")
    else:
        wire = _placed(wire, spaces) if spaces and isinstance(wire, dict) else wire
        wire = Region.parse(params.across_row(wire) if any([it.is_row for it in spaces]) else wire).to_wire()
    margins = [write_margin(it, {"region": wire})[:2] for it in spaces if it.traits.boxes]
    return box_of(wire, [max(it) for it in zip(*margins, strict=True)]) or EVERYWHERE


def _placed(wire: Any, spaces: list[ObjectSpec]) -> Any:
    region, mapped = Region.parse(wire), [it for it in spaces if it.crs]
    if all(crs.same(it.crs, mapped[0].crs) for it in mapped):
        return region.placed(max(mapped or spaces, key=_area)).to_wire()
    if region.crs and not any(crs.same(region.crs, it.crs) for it in mapped):
        raise BadRequest(
            f"the region is in {region.crs[:100]}, and the run has several systems to convert it to; "
            "export it in the one that the simulation expects"
        )
    return wire


def _area(spec: ObjectSpec) -> float:
    outline = crs.outline_of(spec)
    return math.prod(high - low for low, high in (outline[::2], outline[1::2]))
