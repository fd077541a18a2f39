"""Where in a mesh of boxes a field's values lie.

A stagger is a set of axes, as bits with x lowest. Along those a field has a value on each edge of the cells, and so one
more than a patch has cells. Each value holds as far as the centres on either side of it. So if cells are halved along
the staggered axes, every field has one value in each part, and an expression of any fields needs no neighbour's cells.
A face that two patches share has one part in each, which is how it counts once.
"""

from __future__ import annotations

import operator
from collections.abc import Sequence
from functools import cache, reduce

from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec

_STAGGERS = {"element": 0, "vertex": 7, "face_x": 1, "face_y": 2, "face_z": 4, "edge_x": 6, "edge_y": 5, "edge_z": 3}


@cache
def staggers(axes: int) -> dict[str, int]:
    """By association, for a mesh with so many axes."""
    every = (1 << axes) - 1
    names = [name for name, it in _STAGGERS.items() if axes == 3 or (it <= every and not name.startswith("edge"))]
    return {name: _STAGGERS[name] for name in names} | {"vertex": every}


def stagger_of(spec: ObjectSpec, field: str) -> int:
    """Of a stored field, or of any in a gather's declaration."""
    association = spec.fields[field].association
    return 0 if association == "element" or not spec.traits.boxes else staggers(spec.axes)[association]


def staggered_axes(spec: ObjectSpec) -> int:
    """Those along which any field is."""
    return reduce(operator.or_, [stagger_of(spec, name) for name in spec.fields], 0)


def check_alike(spec: ObjectSpec, stored: Sequence[str]) -> None:
    """Raise BadRequest unless these fields' arrays have one shape."""
    if len({stagger_of(spec, name) for name in stored}) > 1:
        places = ", ".join([f"{name} is on {spec.fields[name].association}" for name in stored])
        raise BadRequest(
            f"{places}, so their arrays differ in shape; take the fields of each association by themselves"
        )


def extras(stagger: int, dim: int) -> tuple[int, ...]:
    """How many more values than cells there are along each axis, x first."""
    return tuple([stagger >> axis & 1 for axis in range(dim)])
