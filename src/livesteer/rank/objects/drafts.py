"""A handler's edits of a field that has a setter, and so can't be written in place.

`edit` gives the handler a copy. The cells that it changes there go into the array that the solver has by the time that
the handler ends, or asks for the field again. If the handler has meanwhile made that array itself, from one that lacked
the edits, they go in only where there is no doubt about what it meant. Otherwise the command fails.
A cell that is assigned the value it had shows no change, so the copy also notes its assignments.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from livesteer.rank.bindings.binding import Unusable
from livesteer.rank.bindings.device.arrays import DeviceArrays
from livesteer.rank.bindings.storage import Plain

_CURE = "Make your own changes first, and call edit last"
_SAME_CELLS = f"has a setter, so edit gave a copy, and the handler then changed the same cells itself. {_CURE}"
_OTHER_ROWS = f"has a setter, so edit gave a copy, and the handler then changed both the array and its rows. {_CURE}"


class _Noting(Plain):
    """A draft's cells, or a view of them. `marks` are as wide as the cells, so the same strides suit both."""

    marks: np.ndarray | None = None
    start = 0  # The first cell has this address.

    def __array_finalize__(self, source: Any) -> None:
        if (
            marks := getattr(source, "marks", None)
        ) is not None and 0 <= self.ctypes.data - source.start < marks.nbytes:
            self.marks, self.start = marks, source.start

    def __array_wrap__(self, result: np.ndarray, context: Any = None, return_scalar: bool = False) -> Any:
        """What is computed from the cells is a plain array."""
        if result is self:
            return self
        return result[()] if return_scalar or not result.ndim else result.view(np.ndarray)

    def __setitem__(self, key: Any, values: Any) -> None:
        super().__setitem__(key, values)
        if (marks := self.marks) is not None and marks.itemsize == self.itemsize:
            np.ndarray(self.shape, marks.dtype, marks, self.ctypes.data - self.start, self.strides)[key] = 1

    def fill(self, value: Any) -> None:
        self[...] = value


class Draft:
    """`read` gives the field's present arrays, and `row_keys` the columns that say what its rows now stand for."""

    def __init__(self, arrays: DeviceArrays, read: Callable[[], Any], row_keys: Callable[[], list[np.ndarray]]) -> None:
        self._read, self._row_keys = read, row_keys
        self._origin, self._keys = arrays, row_keys()
        self._before = _end_to_end(arrays)
        self._cells = self._before.copy()
        self._assigned = np.zeros(len(self._cells), f"u{self._cells.itemsize}")
        noting = self._cells.view(_Noting)
        noting.marks, noting.start = self._assigned, self._cells.ctypes.data
        self.values = arrays.shaped(noting)

    def send(self) -> None:
        """Give the setter what has been edited since the last time. Raises Unusable if that can't be placed."""
        places = _changes(self._before, self._cells)
        self._assigned[places] = 1
        if not len(assigned := np.flatnonzero(self._assigned)):
            return
        self._assigned[assigned] = 0
        present = self._read()
        if present.shape != self._origin.shape:
            raise Unusable(_OTHER_ROWS)
        own = _changes(self._before, _end_to_end(present))
        is_untouched = not len(own) and present.wraps_same_arrays(self._origin)
        if not (is_untouched or all(map(np.array_equal, self._keys, self._row_keys()))):
            raise Unusable(_OTHER_ROWS)
        if np.isin(assigned, own).any():
            raise Unusable(_SAME_CELLS)
        if len(places):
            present.put(places, self._cells[places])
        self.follow(self._read())

    def follow(self, present: DeviceArrays) -> bool:
        """Once the edits are sent, become a copy of the present arrays. False if those have another shape."""
        if present.shape != self._origin.shape:
            return False
        self._origin, self._keys = present, self._row_keys()
        self._cells[...] = self._before = _end_to_end(present)
        return True

    def send_as_format_4(self) -> None:
        """Into the arrays that it was copied from, whatever has become of them."""
        if len(places := _changes(self._before, self._cells)):
            self._origin.put(places, self._cells[places])
            self._before[places] = self._cells[places]


def _end_to_end(arrays: DeviceArrays) -> np.ndarray:
    values = arrays.fetch()
    return np.concatenate(values, axis=None) if isinstance(values, list) else values.flatten()


def _changes(before: np.ndarray, after: np.ndarray) -> np.ndarray:
    bits = f"u{before.itemsize}"
    return np.flatnonzero(before.view(bits) != after.view(bits))
