"""How a command's value changes a stored one, within the field's limits."""

from __future__ import annotations

import math
from functools import cache
from typing import Any, Protocol

import numpy as np

from livesteer.model.spec import Field, ObjectSpec


class Target(Protocol):
    spec: ObjectSpec

    def part(self) -> Any: ...
    def edit(self, field: str, rows: np.ndarray) -> Any: ...
    def __setitem__(self, name: str, value: Any) -> None: ...


@cache
def _range_of(dtype: np.dtype) -> tuple[Any, Any]:
    if dtype.kind == "f":
        return float(np.finfo(dtype).min), float(np.finfo(dtype).max)
    return (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)


def limits(field: Field, dtype: np.dtype) -> tuple[Any, Any]:
    """What a command may write: the field's range, within its type's."""
    low, high = _range_of(dtype)
    if field.low is not None and field.low > low:
        low = field.low if dtype.kind == "f" else math.ceil(field.low)
    if field.high is not None and field.high < high:
        high = field.high if dtype.kind == "f" else math.floor(field.high)
    return low, high


def replaced(field: Field, old: np.ndarray, values: Any) -> np.ndarray:
    # An uploaded array may not have been checked, and by now it is too late to refuse it.
    values, (low, high) = np.asarray(values), limits(field, old.dtype)
    if values.dtype.kind != "f" and old.dtype.kind in "iu":
        own_low, own_high = limits(Field(), values.dtype)
        return np.clip(values, max(low, own_low), min(high, own_high)).astype(old.dtype)
    if old.dtype.kind != "f" and float(high) > high:
        high = math.nextafter(high, 0)
    return np.where(np.isfinite(values), np.clip(values.astype(np.float64), low, high).astype(old.dtype), old)


def added(field: Field, old: np.ndarray, value: float) -> np.ndarray:
    """A sum stops at the field's limit, and a value that is already past it is left alone."""
    low, high = limits(field, old.dtype)
    if old.dtype.kind == "f":
        new: np.ndarray = old.astype(np.float64) + value
    elif old.dtype.itemsize < 8:
        new = old.astype(np.int64) + int(max(-(2.0**40), min(value, 2.0**40)))
    else:
        new = old.astype(object) + int(value)
    new = np.maximum(old, np.minimum(new, high)) if value > 0 else np.minimum(old, np.maximum(new, low))
    return new.astype(old.dtype)
