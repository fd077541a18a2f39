"""Makes an array that frames still name safe to write to.

The solver always keeps its array, at the same address and with the same values, just as it does unsteered. Frames keep
the old pages of a lent array, and lose one that is read in place.
"""

from __future__ import annotations

from time import thread_time
from typing import Any

import numpy as np

from livesteer._native import spans
from livesteer.frames.pool import Buffer, Pool
from livesteer.rank.objects import Fielded
from livesteer.rank.showing import Showing


class Editor:
    def __init__(self, pool: Pool, owners: dict[str, Fielded], showings: dict[str, Showing]) -> None:
        self._pool, self._owners, self._showings = pool, owners, showings
        self.spent_s = 0.0  # on copies

    def withdraw(self, edited: Fielded, field: str, values: Any, rows: Any) -> None:
        """Other fields in the same memory change too."""
        pool, arrays = self._pool, _arrays(values)
        buffers = [it for it in dict.fromkeys(map(pool.find, arrays)) if it]
        reach = [*arrays, *[it.lent for it in buffers]]
        for key, showing in self._showings.items() if buffers else ():
            showing.note_edit(buffers, field if key == edited.key else None, rows)
        if named := [it for it in buffers if it.first]:
            self._free(named)
        for owner in self._owners.values():
            if owner.unchanged:
                known = owner.static_values
                owner.unchanged -= {name for name in owner.unchanged if _overlap(_arrays(known[name]), reach)}

    def _free(self, named: list[Buffer]) -> None:
        pool, started, allocating_s = self._pool, thread_time(), self._pool.allocating_s
        for showing in self._showings.values():
            showing.stop_watching(named)
        for buffer in named:
            if buffer.in_place:
                pool.withdraw(buffer)
            else:
                pool.leave_to_frames(buffer)
        self.spent_s += thread_time() - started - (pool.allocating_s - allocating_s)


def _arrays(storage: Any) -> list[np.ndarray]:
    return [storage] if isinstance(storage, np.ndarray) else [it for it in storage if isinstance(it, np.ndarray)]


def _overlap(these: list[Any], those: list[Any]) -> bool:
    """Whether any of these reaches over some of the same addresses as any of those."""
    if len(these) == 1 and len(those) <= 2:
        return any([np.may_share_memory(these[0], it) for it in those])
    (starts, ends), (firsts, lasts) = (np.frombuffer(spans(it), np.int64).reshape(-1, 2).T for it in (these, those))
    order = np.argsort(starts)
    furthest = np.maximum.accumulate(np.append(0, ends[order]))
    return bool((furthest[np.searchsorted(starts[order], lasts)] > firsts).any())
