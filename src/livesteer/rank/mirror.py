"""The frames' own copies of a large, lent, static field in which the solver keeps editing a few rows.

While frames name a lent array, each edit has to copy all of it, since the solver must keep every byte that it has
written. Frames that name a mirror leave the array free, so an edit copies nothing and the next frame only its rows.
"""

from __future__ import annotations

from collections.abc import Set
from typing import Any

import numpy as np

from livesteer.frames import copying
from livesteer.frames.pool import UNTIL_DROPPED, Buffer, Pool
from livesteer.rank.objects import Fielded

MIRRORED_BYTES_MIN = 1 << 21  # a smaller array is soon copied, and that takes one buffer fewer
_COPIES = 2


class _Copy:
    def __init__(self, buffer: Buffer, like: np.ndarray) -> None:
        self.buffer, self.behind = buffer, np.ones(len(like), bool)  # by row
        self.array = np.ndarray(like.shape, like.dtype, buffer.memory, 0, like.strides if like.flags.fnc else None)

    def catch_up(self, source: np.ndarray) -> None:
        copying.copy_rows(self.array, source, self.behind)
        self.behind.fill(False)


class Mirror:
    """Of the array that a field is bound to, which lies in the one that was `lent`."""

    def __init__(self, owner: Fielded, field: str, lent: np.ndarray, pool: Pool) -> None:
        self.lent, self._owner, self._field, self._pool = lent, owner, field, pool
        self._source: np.ndarray = owner.static_values[field]
        self._copies: list[_Copy] = []  # the last is the one that frames name
        self._owned = np.zeros(len(self._source), bool)
        self._follow_table()
        owner.table_watchers.append(self._follow_table)

    def is_current(self) -> bool:
        """Whether the field is still those cells, and the solver has not released them."""
        array, source = self._owner.static_values.get(self._field), self._source
        if not isinstance(array, np.ndarray) or not (buffer := self._pool.find(array)) or buffer.lent is not self.lent:
            return False
        return array is source or array.__array_interface__ == source.__array_interface__

    def is_shown(self) -> bool:
        return bool(self._copies) and self.is_current()

    def note_edit(self, rows: Any) -> None:
        """None stands for all rows, and so does anything that is no index."""
        try:
            index = rows if isinstance(rows, slice | np.ndarray) else _as_index(rows)
            for copy in self._copies:
                copy.behind[index] = True
        except (IndexError, TypeError, ValueError):
            self.note_edit(slice(None))

    def update(self, serial: int) -> tuple[Buffer, np.ndarray]:
        """A copy for this frame and later ones to name. Raises OSError if there is no room."""
        pool, copies = self._pool, self._copies
        if not copies or copies[-1].behind.any():
            copy = next((it for it in copies[:-1] if pool.reuse(it.buffer)), None)
            copy = copy or _Copy(pool.take(self._source.nbytes), self._source)
            copy.catch_up(self._source)
            copy.buffer.first, copy.buffer.last = serial, UNTIL_DROPPED
            if copies:
                copies[-1].buffer.last = pool.kept.newest
            copies[:] = [*[it for it in copies if it is not copy], copy]
            if len(copies) > _COPIES:
                pool.drop(copies.pop(0).buffer)
        return copies[-1].buffer, copies[-1].array

    def vouched_for(self, rows: slice) -> bytes:
        """A flag for each of these rows: whether the solver owns it, and has given no notice of a change."""
        return (self._owned[rows] & ~self._copies[-1].behind[rows]).tobytes()

    def close(self) -> None:
        self._owner.table_watchers.remove(self._follow_table)
        while self._copies:
            self._pool.drop(self._copies.pop().buffer)

    def _follow_table(self) -> None:
        """A row that the rank did not own may have been filled with no edit."""
        owned = self._owner.owned_flags(len(self._owned))
        gained = owned > self._owned
        for copy in self._copies:
            copy.behind |= gained
        self._owned = owned


def _as_index(rows: Any) -> np.ndarray:
    index = np.asarray(list(rows) if isinstance(rows, Set) else rows)
    return index if index.size else np.empty(0, np.intp)
