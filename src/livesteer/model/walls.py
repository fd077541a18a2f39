"""Points on the walls of a domain are inside it, and inside any region that reaches to that wall.

A region holds no point on its high edges, and a point that is meant to be on a wall may have been rounded to just
beyond it. So a gateway moves a region's corners off the walls. Ranks, agents and logs see only the moved region.
"""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from livesteer.model.spec import ObjectSpec

_ROUNDING = 2.0**-23  # of a coordinate, since positions may have passed through 32 bits
_ULPS = 4  # A few operations on 64 bits move a coordinate no further.
_MARGIN_MAX = 1e-6  # of the domain's side


def margin_of(low: float, high: float) -> float:
    """How far beyond these two walls a point still counts as on them."""
    largest = max(abs(low), abs(high))
    return max(min(_ROUNDING * largest, _MARGIN_MAX * (high - low)), _ULPS * math.ulp(largest))


def holding_walls(spec: ObjectSpec, wire: Any) -> Any:
    """A checked region of a point set, in wire form."""
    if isinstance(wire, list):
        return _moved(spec, np.reshape(wire, (2, -1))).ravel().tolist()
    rings = [ring for polygon in wire["coordinates"] for ring in polygon]
    corners = iter(_moved(spec, np.concatenate(rings)).tolist())
    return wire | {"coordinates": [[[next(corners) for _ in ring] for ring in it] for it in wire["coordinates"]]}


def reaching_last_faces(spec: ObjectSpec, box: list[float]) -> list[float]:
    """A box of a mesh. One that ends at a high wall to within rounding holds the faces and vertices on that wall."""
    moved, half = box, len(box) // 2
    for axis in range(min(half, spec.dim)):
        low, high = spec.domain[axis], spec.domain[axis + spec.dim]
        near = high - _ULPS * math.ulp(max(abs(low), abs(high)))
        if box[axis] < near <= box[axis + half] < high:
            moved = [*moved[: axis + half], high, *moved[axis + half + 1 :]]
        elif near <= box[axis] < high < box[axis + half]:  # The box that ends here has them.
            moved = [*moved[:axis], high, *moved[axis + 1 :]]
    return moved


def _moved(spec: ObjectSpec, corners: np.ndarray) -> np.ndarray:
    moved = corners.copy()
    for axis, at in enumerate(corners.T):
        low, high = spec.domain[axis], spec.domain[axis + spec.dim]
        margin = margin_of(low, high)
        on_low, on_high = np.abs(at - low) <= margin, np.abs(at - high) <= margin
        moved[on_low, axis] = low - margin
        moved[on_high, axis] = high + margin
        moved[on_high & (at == at.min()), axis] = high - margin  # a region that begins at the wall
        if on_low.all():
            moved[at == at.max(), axis] = low + margin
    return moved
