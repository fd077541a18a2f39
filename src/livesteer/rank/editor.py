"""Copy on write, for lent arrays that frames still name.

A static field such as bathymetry changes in a few rows at each regrid. Its earlier buffers are therefore kept,
each with the rows in which it has fallen behind, and one that no frame needs is brought up to date by copying just
those. That is safe only where there are no ghost cells, since a solver may write to ghosts without saying so.
"""

from __future__ import annotations

from collections.abc import Callable
from time import thread_time
from typing import Any, NamedTuple

import numpy as np

from livesteer.frames.pool import Buffer, Pool
from livesteer.frames.writer import FRAMES_KEPT
from livesteer.rank.objects import Fielded


class Spare(NamedTuple):
    buffer: Buffer
    behind: np.ndarray  # bool, by row


class Editor:
    def __init__(self, pool: Pool, empty: Callable[[tuple[int, ...], np.dtype], np.ndarray]) -> None:
        self._pool, self._empty = pool, empty
        self.owners: dict[str, Fielded] = {}  # by key; fields of several may lie in one array
        self.spent_s = 0.0  # on copies, apart from those that start a lineage's spares
        self._lineages: dict[tuple[str, str], tuple[np.ndarray, list[Spare]]] = {}  # the current array, and its spares

    def withdraw(self, owner: Fielded, field: str, rows: Any) -> None:
        """If a frame names the field's array, rebind every field that lives in its buffer to a copy."""
        array, pool = owner.arrays[field], self._pool
        buffer = pool.find(array) if isinstance(array, np.ndarray) else None
        current, spares = self._lineages.pop((owner.key, field), (None, []))
        self._tell_sharers(array, buffer)
        by_rows = bool(buffer and array is buffer.lent) and rows is not None
        by_rows = by_rows and owner.stored[field].static and not owner.spec.ghosts
        if current is not array or not by_rows:
            self._drop(spares, 0)
        if buffer and buffer.lent is not None and buffer.exposed:
            fresh = self._copy(buffer.lent, spares, counted=not by_rows)
            for arrays in [it.arrays for it in {owner, *self.owners.values()}]:
                for name, view in arrays.items():
                    if isinstance(view, np.ndarray) and pool.find(view) is buffer:
                        arrays[name] = pool.same_view(buffer, view, fresh)
            if by_rows:
                buffer.holds += 1
                spares.append(Spare(buffer, np.zeros(len(array), bool)))
                self._drop(spares, FRAMES_KEPT)
            pool.give_back(array)
        if spares:
            for spare in spares:
                spare.behind[rows] = True
            self._lineages[owner.key, field] = (owner.arrays[field], spares)

    def forget(self, key: str) -> None:
        """Let go of the spares of an object's fields."""
        for name in [name for name in self._lineages if name[0] == key]:
            self._drop(self._lineages.pop(name)[1], 0)

    def _tell_sharers(self, array: Any, buffer: Buffer | None) -> None:
        """Other fields in the same memory change too, so their spares and copies no longer stand."""
        if buffer:
            for name in [name for name, (current, _) in self._lineages.items() if current is buffer.lent]:
                self._drop(self._lineages.pop(name)[1], 0)
            return
        for it in self.owners.values():
            if it.unchanged:
                it.unchanged -= {name for name in it.unchanged if _overlap(it.arrays[name], array)}

    def _copy(self, array: np.ndarray, spares: list[Spare], counted: bool) -> np.ndarray:
        started = thread_time()
        for place in reversed(range(len(spares))):
            fresh = self._pool.lend_again(spares[place].buffer, array)
            if fresh is not None:
                self._pool.copier.copy_rows(fresh, array, spares.pop(place).behind)
                self.spent_s += thread_time() - started
                return fresh
        fresh = self._empty(array.shape, array.dtype)
        started = thread_time()
        self._pool.copier.copy(fresh, array)
        self.spent_s += (thread_time() - started) * counted
        return fresh

    def _drop(self, spares: list[Spare], kept: int) -> None:
        while len(spares) > kept:
            self._pool.drop(spares.pop(0).buffer)


def _overlap(one: Any, other: Any) -> bool:
    arrays = isinstance(one, np.ndarray) and isinstance(other, np.ndarray)
    return np.may_share_memory(one, other) if arrays else one is other
