"""A window's `tolerance`: the step that nodes round to, and the way back. native/rounding.c has the format."""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.spec import Param
from livesteer.views import formats

TOLERANCE = Param(type="float", low=0, nullable=True, doc="How far each sample may be off, for a far smaller reply.")
# Steps in this range have a finite inverse, and round no finite value up to infinity.
_EXPONENT_MIN, _EXPONENT_MAX, _FLOAT32_EXPONENT_MAX = -1022, 960, 100


def exponent_of(tolerance: float, kind: int) -> int | None:
    """Of the greatest power of two whose half is within the tolerance, or None if samples must stay exact."""
    exponent = math.frexp(tolerance)[1]
    if not tolerance or exponent < _EXPONENT_MIN or formats.DTYPES[kind].kind != "f":
        return None
    return min(exponent, _FLOAT32_EXPONENT_MAX if kind == formats.FLOAT32 else _EXPONENT_MAX)


def unround(partials: list[Any], kind: int, exponent: int) -> list[bytes]:
    """The nodes' parts, as if they had sent the rounded values in full."""
    return [_native.unround(bytes(part), kind, exponent) for part in formats.parts(partials, formats.ROUNDED)]


def narrowed(values: np.ndarray) -> np.ndarray:
    """As float32, unless that would change a value: the nodes have used up the tolerance."""
    with np.errstate(all="ignore"):
        single = values.astype(np.float32)
        same = (single == values) & (single.astype(values.dtype) == values)
    return single if (same | np.isnan(single)).all() else values
