"""Checks the numbers of a position or a box."""

from __future__ import annotations

import reprlib
from numbers import Real
from typing import Any

import numpy as np

from livesteer.model.errors import BadRequest

COORDINATE_MAX = 1e100  # far from overflow, whatever is multiplied
NUMBERS: Any = (float, int, Real)  # Real last, since it is the slowest test


def brief(value: Any) -> str:
    """A user's value, short enough for an error message."""
    return reprlib.repr(value)


def coordinates(value: Any, what: str, lengths: tuple[int, ...]) -> list[float]:
    """A short list of finite numbers, as floats."""
    if isinstance(value, np.ndarray) and value.size in lengths:
        value = value.tolist()
    if not isinstance(value, (list, tuple)) or len(value) not in lengths:
        raise BadRequest(f"{what} must be a list of {' or '.join(map(str, lengths))} numbers, not {brief(value)}")
    for number in value:
        if type(number) is not float and (isinstance(number, bool) or not isinstance(number, NUMBERS)):
            raise BadRequest(f"{what} must hold numbers, not {brief(number)}")
        if not -COORDINATE_MAX <= number <= COORDINATE_MAX:
            raise BadRequest(f"{what} must hold finite numbers within ±{COORDINATE_MAX:g}, not {brief(number)}")
    return list(map(float, value))


def box(wire: Any) -> list[float]:
    """A box's checked corners."""
    bounds = coordinates(wire, "a box", (4, 6))
    dim = len(bounds) // 2
    for axis in range(dim):
        if bounds[axis] >= bounds[axis + dim]:
            name = "xyz"[axis]
            raise BadRequest(f"the box {bounds} is empty: {name}0 must be below {name}1; give the low corner first")
    return bounds
