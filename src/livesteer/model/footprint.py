"""What a command writes. Conflicts, the history's filters and the ownership of parameters all go by this one function.

It reads only the logged command, so it gives the same answer in every gateway, and for logs of every format.
"""

from __future__ import annotations

import math
from collections.abc import Container, Iterable, Sequence
from typing import Any, NamedTuple

from livesteer.model.entries import ALARM, Command
from livesteer.model.spec import name_in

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
    return [] if command.name == ALARM else eventual_writes(command)


def eventual_writes(command: Command) -> list[Write]:
    """What it writes now or later, which includes an alarm's action."""
    return [write for it in command.of_objects for write in _writes_of(it)]


def overlap(ours: Sequence[Write], theirs: Sequence[Write]) -> bool:
    """`log/footprints.py` has the same test in the form for many entries. This one is on an ack's path too."""
    for key, name, box in ours:
        x0, y0, z0, x1, y1, z1 = box or EVERYWHERE
        for its_key, its_name, its_box in theirs:
            if key == its_key and (name == its_name or name is None or its_name is None):
                left, bottom, floor, right, top, ceiling = its_box or EVERYWHERE
                if x0 < right and left < x1 and y0 < top and bottom < y1 and z0 < ceiling and floor < z1:
                    return True
    return False


def box_round(boxes: Iterable[Box]) -> Box:
    sides = list(zip(*boxes, strict=True))
    return (*map(min, sides[:3]), *map(max, sides[3:]))


def parameters_set_by(command: Command) -> list[tuple[str, str]]:
    """Each one's object key and name, whether the command sets it now or later."""
    writes = [write for it in command.of_objects if it.builtin for write in _writes_of(it)]
    return [(it.key, it.name) for it in writes if it.name is not None and it.box is None]


def may_meet_forcings(command: Command, has_basis: bool) -> list[tuple[str, str]]:
    """The parameters whose forcings are in its way. The name "" stands for all those of a handler's object."""
    of_handlers = [(it.key, "") for it in command.of_objects if has_basis and not it.builtin]
    return list(dict.fromkeys(parameters_set_by(command) + of_handlers))


def is_among(parameter: tuple[str, str], places: Container[tuple[str, str]]) -> bool:
    """`places` are from `may_meet_forcings`."""
    return parameter in places or (parameter[0], "") in places


def forced_by(user: str, parameter: tuple[str, str], index: int) -> str:
    """Why a command that meets another user's forcing is refused."""
    key, name = parameter
    return f"{user} is forcing {name} of {name_in(key)} by command {index}; give override to end that"


def is_line(region: Any) -> bool:
    return isinstance(region, dict) and region.get("type") in ("LineString", "MultiLineString")


def box_of(region: Any, margin: Sequence[float] = ()) -> Box | None:
    """The box round a region in wire form, widened by `margin` along each axis. None if the value is no region."""
    if isinstance(region, dict) and (depth := _GEOMETRY_DEPTHS.get(region.get("type", ""))) is not None:
        points = region["coordinates"]
        for _ in range(depth):
            points = [it for part in points for it in part]
        xs, ys = [it[0] for it in points], [it[1] for it in points]
        region = [min(xs), min(ys), max(xs), max(ys)]
    if not isinstance(region, list | tuple) or len(region) not in (4, 6) or not isinstance(region[0], int | float):
        return None
    box = list(region) if len(region) == 6 else [region[0], region[1], -math.inf, region[2], region[3], math.inf]
    for axis, wider in enumerate(margin):
        box[axis] -= wider
        box[axis + 3] += wider
    return tuple(box)


def _writes_of(command: Command) -> list[Write]:
    args = command.args
    if not command.builtin:  # Of all the types of argument, only a region is logged as a box or as GeoJSON.
        boxes = [box for it in args.values() if (box := box_of(it))] or [EVERYWHERE]
        return [Write(command.key, None, box_round(boxes))]
    uploaded = [it.param for it in command.uploads] if command.blob else []
    if command.name == "set" and not (isinstance(args.get("field"), str) and "value" in args and "region" in args):
        return [Write(command.key, name, None) for name in (*args, *uploaded)]
    by_id = args.get("ids") is not None or "ids" in uploaded
    reach_is_unknown = args.get("resample") in ("max", "min") and not command.margin  # It is from before format 6.
    box = None if by_id or reach_is_unknown else box_of(args.get("region"), command.margin)
    return [Write(command.key, args.get("field"), box or EVERYWHERE)]
