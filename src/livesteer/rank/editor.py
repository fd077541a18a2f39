"""Makes an array that frames still name safe to write to: by a copy if it is lent, or else by taking it from them.

A static field such as bathymetry changes in a few rows at each regrid. Its earlier buffers are therefore kept,
each with the rows in which it has fallen behind, and one that no frame needs is brought up to date by copying just
those. That is safe only where there are no ghost cells, since a solver may write to ghosts without saying so.
"""

from __future__ import annotations

from collections.abc import Callable
from time import thread_time
from typing import Any, NamedTuple

import numpy as np

from livesteer._native import copy_rows
from livesteer.frames import copying
from livesteer.frames.pool import Buffer, Pool
from livesteer.rank.objects import Fielded

_SPARES_MAX = 2  # the second is made only when a field is edited again before the frame after its last edit is proved


class Spare(NamedTuple):
    buffer: Buffer
    behind: np.ndarray  # bool, by row


class Editor:
    def __init__(self, pool: Pool, empty: Callable[[Any, Any], np.ndarray], owners: dict[str, Fielded]) -> None:
        self._pool, self._empty, self._owners = pool, empty, owners
        self.spent_s = 0.0  # on copies, apart from those that start a lineage's spares
        self._lineages: dict[tuple[str, str], tuple[np.ndarray, list[Spare]]] = {}  # the current array, and its spares

    def withdraw(self, owner: Fielded, field: str, rows: Any) -> None:
        """If a frame names the field's array, rebind every field that lives in its buffer to a copy.

        An array stays where it is if the solver would go on using it: one that is read in place, or that a function
        returns. Frames then lose it.
        """
        array, pool = owner.arrays[field], self._pool
        buffer = pool.find(array) if isinstance(array, np.ndarray) else None
        current, spares = self._lineages.pop((owner.key, field), (None, []))
        sharers = self._tell_sharers(array, buffer)
        if buffer and (buffer.in_place or any([name in it.functions for it, name in sharers])):
            pool.withdraw(buffer)
        by_rows = bool(buffer and array is buffer.lent) and rows is not None
        by_rows = by_rows and field in owner.static and not owner.spec.ghosts
        if current is not array or not by_rows:
            self._drop(spares, 0)
        if buffer and buffer.lent is not None and buffer.first:
            fresh = self._copy(buffer.lent, spares, counted=not by_rows)
            for it, name in sharers:
                it.arrays[name] = _same_view(buffer, it.arrays[name], fresh)
            pool.take_back(buffer)
            spares.append(Spare(buffer, np.zeros(len(array), bool)))
            self._drop(spares, _SPARES_MAX * by_rows)
        if spares:
            for spare in spares:
                spare.behind[rows] = True
            self._lineages[owner.key, field] = (owner.arrays[field], spares)

    def forget(self, key: str) -> None:
        """Let go of the spares of an object's fields."""
        for name in [name for name in self._lineages if name[0] == key]:
            self._drop(self._lineages.pop(name)[1], 0)

    def _tell_sharers(self, array: Any, buffer: Buffer | None) -> list[tuple[Fielded, str]]:
        """Other fields in the same memory change too, so their spares and copies no longer stand.

        Returns all the fields that lie in the buffer.
        """
        if not buffer:
            for it in self._owners.values():
                if it.unchanged:
                    it.unchanged -= {name for name in it.unchanged if _overlap(it.arrays[name], array)}
            return []
        lent = buffer.lent
        for key in [key for key, (current, _) in self._lineages.items() if current is lent]:
            self._drop(self._lineages.pop(key)[1], 0)
        sharers = [
            (it, name)
            for it in self._owners.values()
            for name, view in it.arrays.items()
            if view is lent or getattr(view, "base", None) is lent
        ]
        for it, name in sharers:
            it.unchanged.discard(name)
        return sharers

    def _copy(self, array: np.ndarray, spares: list[Spare], counted: bool) -> np.ndarray:
        started = thread_time()
        for place in reversed(range(len(spares))):
            fresh = self._pool.lend_again(spares[place].buffer, array)
            if fresh is not None:
                copy_rows(fresh, array, spares.pop(place).behind)
                self.spent_s += thread_time() - started
                return fresh
        fresh = self._empty(array.shape, array.dtype)
        started = thread_time()
        copying.copy(fresh, array)
        self.spent_s += (thread_time() - started) * counted
        return fresh

    def _drop(self, spares: list[Spare], kept: int) -> None:
        while len(spares) > kept:
            self._pool.drop(spares.pop(0).buffer)


def _same_view(old: Buffer, view: np.ndarray, fresh: np.ndarray) -> np.ndarray:
    """The view of `fresh` that `view` is of the array that is lent from `old`."""
    if view is old.lent:
        return fresh
    return np.ndarray(view.shape, view.dtype, fresh, old.offset_of(view), view.strides)


def _overlap(one: Any, other: Any) -> bool:
    arrays = isinstance(one, np.ndarray) and isinstance(other, np.ndarray)
    return np.may_share_memory(one, other) if arrays else one is other
