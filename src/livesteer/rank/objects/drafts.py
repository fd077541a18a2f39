"""A copy of a field that has a setter, and so can't be written in place.

The copy replaces the field when it is sent. If the solver has changed the field in some other way meanwhile, one of the
two changes would be lost, so nothing is sent. Commands of earlier formats merged the two, and replay as they ran.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from livesteer.compat.rules import Rules
from livesteer.rank.bindings.binding import Unusable
from livesteer.rank.bindings.device.arrays import DeviceArrays
from livesteer.rank.bindings.storage import Noting

_CHANGED = (
    "has a setter, so it is edited through a copy, and the solver changed the field or its rows while that was open. "
    "Write in `with target.editing(field) as values:`, and make your own changes before or after that block"
)


class Draft:
    """`read` gives the field's present arrays, and `row_keys` the columns that say what its rows now stand for."""

    def __init__(
        self, arrays: DeviceArrays, read: Callable[[], Any], row_keys: Callable[[], Any], rules: Rules
    ) -> None:
        self._read, self._row_keys, self._rules = read, row_keys, rules
        self._origin, self._keys = arrays, row_keys()
        self._before = arrays.cells()
        cells = self._cells = self._before.copy()
        notes_assignments = rules.shares_drafts and not rules.compares_drafts
        self._assigned = np.zeros(len(cells) * notes_assignments, f"u{cells.itemsize}")
        if notes_assignments:
            cells = noting = cells.view(Noting)
            noting.marks, noting.start = self._assigned, cells.ctypes.data
        self.values = arrays.shaped(cells)

    def send(self) -> None:
        """Give the setter what has been edited since the last time. Raises Unusable if that would lose a change."""
        rules, places = self._rules, changes(self._before, self._cells)
        assigned = np.append(places, np.flatnonzero(self._assigned))
        self._assigned[...] = 0
        if not rules.compares_drafts and not len(assigned):
            return
        if not rules.shares_drafts:  # into the arrays that it was copied from, whatever has become of them
            self._origin.put(places, self._cells[places])
            self._before[places] = self._cells[places]
            return
        if getattr(present := self._read(), "shape", None) != self._origin.shape:
            raise Unusable(_CHANGED)
        own = changes(self._before, now := present.cells())
        if not rules.compares_drafts or len(changes(now, self._cells)):  # Otherwise it has these values already.
            is_untouched = not len(own) and present.wraps_same_arrays(self._origin)
            has_same_rows = is_untouched or all(map(np.array_equal, self._keys, self._row_keys()))
            if not has_same_rows or len(own if rules.compares_drafts else np.intersect1d(own, assigned)):
                raise Unusable(_CHANGED)
            if len(places):
                present.put(places, self._cells[places])
        self.follow(self._read())

    def follow(self, present: DeviceArrays) -> bool:
        """Once the edits are sent, become a copy of the present arrays. False if those have another shape."""
        if present.shape != self._origin.shape:
            return False
        self._origin, self._keys = present, self._row_keys()
        self._cells[...] = self._before = present.cells()
        return True


def changes(before: np.ndarray, after: np.ndarray) -> np.ndarray:
    """The places where their bits differ."""
    bits = f"u{before.itemsize}"
    return np.flatnonzero(before.view(bits) != after.view(bits))
