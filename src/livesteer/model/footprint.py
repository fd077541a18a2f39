"""What a command writes. Conflicts, the history's filters and the ownership of parameters all go by this one function.

It reads only the logged command, so it gives the same answer in every gateway, and for logs of every format.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

from livesteer.model.entries import ALARM, Command

Box = tuple[float, ...]  # The low corner and then the high corner, each with x, y and z.
EVERYWHERE: Box = (-math.inf,) * 3 + (math.inf,) * 3
_GEOMETRY_DEPTHS = {"LineString": 0, "MultiLineString": 1, "Polygon": 1, "MultiPolygon": 2}


class Write(NamedTuple):
    key: str  # This is its object's key.
    name: str | None  # It names a field or a parameter. None stands for all of the object.
    box: Box | None  # A parameter has none.


def footprint(command: Command) -> list[Write]:
    """The writes of an entry. Those of an alarm's action belong to its firing, which is an entry of its own."""
    if command.key:
        return _writes_of(command)
    return [] if command.name == ALARM else [write for it in command.of_objects for write in _writes_of(it)]


def parameters_set_by(command: Command) -> list[tuple[str, str]]:
    """Each one's object key and name, whether the command sets it now or later."""
    writes = [write for it in command.of_objects if it.builtin for write in _writes_of(it)]
    return [(it.key, it.name) for it in writes if it.name is not None and it.box is None]


def is_line(region: Any) -> bool:
    return isinstance(region, dict) and region.get("type") in ("LineString", "MultiLineString")


def box_of(region: Any, margin: Sequence[float] = ()) -> Box | None:
    """The box round a region in wire form, widened by `margin` along x and y. None if the value is no region."""
    if isinstance(region, dict) and (depth := _GEOMETRY_DEPTHS.get(region.get("type", ""))) is not None:
        points = region["coordinates"]
        for _ in range(depth):
            points = [it for part in points for it in part]
        xs, ys = [it[0] for it in points], [it[1] for it in points]
        wider_x, wider_y = margin or (0.0, 0.0)
        region = [min(xs) - wider_x, min(ys) - wider_y, max(xs) + wider_x, max(ys) + wider_y]
    if not isinstance(region, list | tuple) or len(region) not in (4, 6) or not isinstance(region[0], int | float):
        return None
    return tuple(region) if len(region) == 6 else (region[0], region[1], -math.inf, region[2], region[3], math.inf)


def _writes_of(command: Command) -> list[Write]:
    args = command.args
    if not command.builtin:  # Of all the types of argument, only a region is logged as a box or as GeoJSON.
        boxes = [box for it in args.values() if (box := box_of(it))] or [EVERYWHERE]
        sides = list(zip(*boxes, strict=True))
        return [Write(command.key, None, (*map(min, sides[:3]), *map(max, sides[3:])))]
    uploaded = [it.param for it in command.uploads] if command.blob else []
    if command.name == "set" and not (isinstance(args.get("field"), str) and "value" in args and "region" in args):
        return [Write(command.key, name, None) for name in (*args, *uploaded)]
    by_id = args.get("ids") is not None or "ids" in uploaded
    box = None if by_id else box_of(args.get("region"), command.margin)
    return [Write(command.key, args.get("field"), box or EVERYWHERE)]
