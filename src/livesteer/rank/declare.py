"""Checks what a simulation declares about a mesh or a point set."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from typing import Any

from livesteer.model.errors import UsageError
from livesteer.model.region import Region
from livesteer.model.spec import Field, Kind, ObjectSpec


def spatial_spec(
    name: str,
    kind: Kind,
    domain: Sequence[float],
    fields: Mapping[str, str | Field],
    regions: Mapping[str, Any] | None,
    cells: Sequence[int] = (),
    **mesh: Any,
) -> ObjectSpec:
    box = tuple(map(float, domain))
    dim = len(box) // 2
    if len(box) not in (4, 6) or not all(math.isfinite(b - a) and a < b for a, b in zip(box, box[dim:], strict=False)):
        raise UsageError(f"the domain of {name} must be a low corner then a high one, in 2-D or 3-D, not {box}")
    if kind == "mesh" and (len(cells) != dim or min(cells) < 1):
        raise UsageError(f"{name} needs a positive number of cells along each of its {dim} axes, not {cells}")
    declared = {key: Field(field) if isinstance(field, str) else field for key, field in fields.items()}
    for key, field in declared.items():
        if field.derive and not (
            field.inputs and all(it in declared and not declared[it].derive for it in field.inputs)
        ):
            raise UsageError(f"the derived field {key!r} of {name} needs stored fields as its inputs")
    named = {key: Region.parse(region).to_wire() for key, region in (regions or {}).items()}
    return ObjectSpec(name, kind, domain=box, cells=tuple(map(int, cells)), fields=declared, regions=named, **mesh)
