"""How a command's value changes a stored one, within the field's limits."""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import cache
from typing import Any, Protocol

import numpy as np

from livesteer.model.spec import Field, ObjectSpec

Change = Callable[[Field, np.ndarray, Any, Any], None]  # of cells in place, by a command's values, where a mask is true


class Target(Protocol):
    spec: ObjectSpec
    old_rules: bool  # the command first ran under a log format before 3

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


def put(field: Field, cells: np.ndarray, values: Any, where: Any) -> None:
    """The values were checked against the field's range when they were logged, and a later attempt repeats them."""
    np.copyto(cells, values, "unsafe", where)


@np.errstate(all="ignore")
def add(field: Field, cells: np.ndarray, value: float, where: Any) -> None:
    """A sum stops at the field's limit, and a value that is already past it is left alone."""
    low, high = limits(field, cells.dtype)
    if cells.dtype.kind == "f":
        new: np.ndarray = np.add(cells, value, dtype=np.float64)
    elif cells.dtype.itemsize < 8:
        new = cells.astype(np.int64) + int(max(-(2.0**40), min(value, 2.0**40)))
    else:
        new = cells.astype(object) + int(value)
    stop, keep, limit = (np.minimum, np.maximum, high) if value > 0 else (np.maximum, np.minimum, low)
    keep(cells, stop(new, limit, out=new), out=cells, where=where, casting="unsafe")
