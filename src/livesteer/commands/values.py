"""How a command's value changes a stored one, within the field's limits."""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import cache
from typing import Any, Protocol

import numpy as np

from livesteer.model.shortfall import Shortfall
from livesteer.model.spec import Field, ObjectSpec

# It changes cells in place, by a command's values, where a mask is true.
Change = Callable[[Field, np.ndarray, Any, Any], None]
_ROUNDING_MAX = 0.01  # An increment has arrived if rounding changes it by no more than this share.
_CLIPPING_MAX = 1e-9  # A sum that only rounding takes past the limit, as 0.1 + 0.2 is past 0.3, has arrived too.
_TINY = 1e-30  # Near zero, floats are no closer together than they are here.


class Target(Protocol):
    spec: ObjectSpec
    rules: int  # the log format of the command

    layout: Any  # of a mesh
    topology: Any  # of an unstructured one

    def array(self, field: str) -> Any: ...
    def part(self) -> Any: ...
    def announce(self, field: str, rows: np.ndarray) -> None: ...
    def edit(self, field: str, rows: np.ndarray, *, announced: bool) -> Any: ...
    def __setitem__(self, name: str, value: Any) -> None: ...


@cache
def _range_of(dtype: np.dtype) -> tuple[Any, Any]:
    if dtype.kind == "f":
        return float(np.finfo(dtype).min), float(np.finfo(dtype).max)
    return (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)


@cache
def _precision_of(dtype: np.dtype) -> float:
    return float(np.finfo(dtype).eps) if dtype.kind == "f" else 0.0


def limits(field: Field, dtype: np.dtype) -> tuple[Any, Any]:
    """What a command may write: the field's range, within its type's."""
    low, high = _range_of(dtype)
    if field.low is not None and field.low > low:
        low = field.low if dtype.kind == "f" else math.ceil(field.low)
    if field.high is not None and field.high < high:
        high = field.high if dtype.kind == "f" else math.floor(field.high)
    return low, high


def put(field: Field, cells: np.ndarray, values: Any, where: Any) -> None:
    """The values were checked against the field's range when they were logged, and a later attempt repeats them."""
    np.copyto(cells, values, "unsafe", where)


@np.errstate(all="ignore")
def add(field: Field, cells: np.ndarray, value: float, where: Any) -> None:
    """A sum stops at the field's limit, and a value that is already past it is left alone."""
    low, high = limits(field, cells.dtype)
    new = _sums(cells, value)
    stop, keep, limit = (np.minimum, np.maximum, high) if value > 0 else (np.maximum, np.minimum, low)
    keep(cells, stop(new, limit, out=new), out=cells, where=where, casting="unsafe")


def _sums(cells: np.ndarray, value: float) -> np.ndarray:
    """In a type that is wide enough."""
    if cells.dtype.kind == "f":
        return np.add(cells, value, dtype=np.float64)
    if cells.dtype.itemsize < 8:
        return cells.astype(np.int64) + int(max(-(2.0**40), min(value, 2.0**40)))
    return cells.astype(object) + int(value)


def adds_plainly(field: Field, dtype: np.dtype, least: float, most: float, value: float) -> bool:
    """Whether any cell in this range would gain all of the value, and meet no limit."""
    low, high = limits(field, dtype)
    is_resolved = max(most, -least, _TINY) * _precision_of(dtype) < _ROUNDING_MAX * abs(value)
    return bool(is_resolved and low <= least + value and most + value <= high)


def shortfall_of_add(field: Field, cells: np.ndarray, value: float, where: Any) -> Shortfall | None:
    """What `add` would fail to add. The least and greatest of the cells usually show that it is nothing."""
    low, high = limits(field, cells.dtype)
    value = value if cells.dtype.kind == "f" else int(value)
    if not value or adds_plainly(field, cells.dtype, cells.min().item(), cells.max().item(), value):
        return None
    with np.errstate(all="ignore"):
        add(field, new := cells.copy(), value, True)
        gained = (_sums(new, 0) - _sums(cells, 0)).astype(np.float64)
        past = _sums(cells, value) > high if value > 0 else _sums(cells, value) < low
        short = where & ~(np.abs(gained - value) <= np.where(past, _CLIPPING_MAX, _ROUNDING_MAX) * abs(value))
        finite = short & np.isfinite(gained)
        if not (count := int(short.sum())):
            return None
        return Shortfall(
            clipped=int((finite & past).sum()),
            rounded=int((finite & ~past).sum()),
            nonfinite=count - int(finite.sum()),
            asked=float(value) * count,
            changed=float(gained[finite].sum()),
        )
