"""Makes an array that frames still name safe to write to.

The solver always keeps its array, with the same address, pages and values, just as it does unsteered. Frames keep the
former rows or a copy of a lent array, and lose one that is read in place.
"""

from __future__ import annotations

from collections.abc import Set
from time import thread_time
from typing import Any

import numpy as np

from livesteer._native import spans
from livesteer.frames.pool import Buffer, Pool
from livesteer.rank.objects.objects import Fielded
from livesteer.rank.publishing.showing import Showing


class Editor:
    def __init__(self, pool: Pool, owners: dict[str, Fielded], showings: dict[str, Showing]) -> None:
        self._pool, self._owners, self._showings = pool, owners, showings
        self.spent_s = 0.0  # on copies, and on pages for them

    def withdraw(self, values: Any, rows: Any) -> None:
        """Every field in the same memory changes too."""
        if type(values) is np.ndarray:
            buffer = self._pool.find(values)
            buffers = [buffer] if buffer else []
            reach = [buffer.lent if buffer else values]
        else:
            arrays = _arrays(values) if self._pool.lent or any([it.unchanged for it in self._owners.values()]) else []
            buffers = [it for it in dict.fromkeys(map(self._pool.find, arrays if self._pool.lent else ())) if it]
            reach = [*arrays, *[it.lent for it in buffers]]
        if named := [it for it in buffers if it.first]:
            rows = range(len(values))[rows] if type(rows) is slice else rows
            self._free(named, values, _as_rows(rows) if type(values) is np.ndarray else None)
        for owner in self._owners.values():
            for name in list(owner.unchanged):
                storage = owner.static_values[name]
                both_lent = buffers and id(storage) in self._pool.lent
                if id(storage) in map(id, reach) if both_lent else _overlap(storage, reach):
                    owner.unchanged.discard(name)

    def _free(self, named: list[Buffer], values: Any, rows: np.ndarray | None) -> None:
        pool, started = self._pool, thread_time()
        for showing in self._showings.values():
            showing.stop_watching(named, values, rows)
        for buffer in named:
            if buffer.in_place:
                pool.withdraw(buffer)
            elif buffer.first and (rows is None or (len(rows) and not pool.save_rows(buffer, values, rows))):
                for showing in self._showings.values():
                    showing.stop_watching(named, values, None)
                pool.leave_to_frames(buffer)
        self.spent_s += thread_time() - started


def _as_rows(rows: Any) -> np.ndarray | None:
    """As flat int64. None stands for all rows, and so does anything that doesn't list some."""
    if type(rows) is not np.ndarray:
        try:
            rows = np.asarray(list(rows) if isinstance(rows, Set) else rows)
        except ValueError:
            return None
    if rows.dtype.kind == "b" and rows.ndim == 1:
        return np.flatnonzero(rows)
    return rows.astype(np.int64, copy=False).ravel() if rows.dtype.kind in "iu" or not rows.size else None


def _arrays(storage: Any) -> list[np.ndarray]:
    return [storage] if isinstance(storage, np.ndarray) else [it for it in storage if isinstance(it, np.ndarray)]


def _overlap(storage: Any, those: list[Any]) -> bool:
    """Whether any array of a field's storage reaches over some of the same addresses as any of those."""
    if isinstance(storage, np.ndarray) and len(those) == 1:
        return np.may_share_memory(storage, those[0])
    these = _arrays(storage)
    (starts, ends), (firsts, lasts) = (np.frombuffer(spans(it), np.int64).reshape(-1, 2).T for it in (these, those))
    order = np.argsort(starts)
    furthest = np.maximum.accumulate(np.append(0, ends[order]))
    return bool((furthest[np.searchsorted(starts[order], lasts)] > firsts).any())
