"""Checks that what a binding gives is what its field was declared to hold."""

from __future__ import annotations

import re
from collections.abc import Callable, Sequence
from operator import attrgetter, countOf
from types import NoneType
from typing import Any

import numpy as np

from livesteer.model.remote import Remote
from livesteer.rank.bindings.binding import Unusable

_NOT_NUMPY = (
    "must be a NumPy array, one that offers DLPack or __cuda_array_interface__, or a list of them. For another kind, "
    "bind a function that converts it, such as lambda: np.asarray(u)"
)
_SPELLING = re.compile(r"\s*(\*\*|\^)\s*|\s+(?=[/*])|(?<=[/*])\s+")
_dtype_of = attrgetter("dtype")


class Noting(np.ndarray):
    """Cells that mark where they are assigned, as an edit of format 5 did. A solver may bind copies of them."""

    marks: np.ndarray | None = None  # They are as wide as the cells, so the same strides suit both.
    start = 0  # The first cell has this address.

    def __array_finalize__(self, source: Any) -> None:
        marks = getattr(source, "marks", None)
        if marks is not None and 0 <= self.ctypes.data - source.start < marks.nbytes:
            self.marks, self.start = marks, source.start

    def __array_wrap__(self, result: np.ndarray, context: Any = None, return_scalar: bool = False) -> Any:
        return self if result is self else result[()] if return_scalar or not result.ndim else result.view(np.ndarray)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.view(np.ndarray).__reduce_ex__(protocol)

    def __setitem__(self, key: Any, values: Any) -> None:
        super().__setitem__(key, values)
        if (marks := self.marks) is not None and marks.itemsize == self.itemsize:
            np.ndarray(self.shape, marks.dtype, marks, self.ctypes.data - self.start, self.strides)[key] = 1

    def fill(self, value: Any) -> None:
        self[...] = value


def checked_stack(array: np.ndarray, dtype: np.dtype, unit: str) -> np.ndarray:
    """The array, or a plain view of it if it carries the declared unit."""
    if hasattr(array, "mask"):
        raise Unusable("is a masked array, whose masked cells would count; bind one with NaN in them")
    if array.dtype != dtype:
        raise Unusable(
            f"holds {array.dtype}, and is declared as {dtype}; declare it as Field(dtype={array.dtype.name!r})"
        )
    carried = getattr(array, "units", getattr(array, "unit", None))  # unyt uses one name, and Astropy the other.
    if carried is None:
        return array.view(np.ndarray) if type(array) is Noting else array
    if unit and _spelling(str(carried)) != _spelling(unit):
        raise Unusable(
            f"is in {str(carried)!r}, and is declared in {unit!r}. Declare it in {str(carried)!r}, or if that is "
            "the same unit, bind array.view(np.ndarray)"
        )
    return array.view(np.ndarray)


def checked_patches(patches: Any, dtype: np.dtype, unit: str, rows: np.ndarray | None) -> list[Any]:
    """A new list. Only `rows` are checked, if they are given; a slot that the layout doesn't use may be None.

    A solver may have many thousands, so the usual list runs no Python for each.
    """
    kinds = set(map(type, patches)) if isinstance(patches, Sequence) else {object}
    if not all([issubclass(it, np.ndarray | None) for it in kinds]):
        raise Unusable(_NOT_NUMPY)
    patches = list(patches)
    used = [it for it in patches if it is not None] if NoneType in kinds else patches
    if kinds - {np.ndarray, NoneType} or countOf(map(_dtype_of, used), dtype) < len(used):
        for row in range(len(patches)) if rows is None else rows.tolist():
            if row < len(patches) and patches[row] is not None:
                patches[row] = checked_stack(patches[row], dtype, unit)
    return patches


def shares_cells(shape: tuple[int, ...], strides: tuple[int, ...]) -> bool:
    return 0 in strides and 0 not in shape and any(n > 1 and not by for n, by in zip(shape, strides, strict=True))


def is_writable(values: Any, used_rows: Callable[[], np.ndarray]) -> bool:
    if isinstance(values, np.ndarray):
        return values.flags.writeable and not shares_cells(values.shape, values.strides)
    if isinstance(values, Remote):
        return values.is_writable
    return all([values[row].flags.writeable for row in used_rows().tolist()])


def read_only(values: Any) -> Any:
    if isinstance(values, np.ndarray):
        return np.broadcast_to(values, values.shape)
    return [read_only(patch) for patch in values] if isinstance(values, list) else values


def _spelling(unit: str) -> str:
    """`m**3 / s` and `m3/s` are one spelling."""
    return _SPELLING.sub("", unit.strip())
