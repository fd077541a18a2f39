"""Regions in the commands of a parameters object, which has no coordinates of its own. The solver means its meshes'."""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import Any

from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec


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
