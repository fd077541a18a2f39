"""Finds every unannounced write to an array from `share` or `empty`, with or without shared memory.

Each `publish` takes a digest of all the cells that agents would read in place. They must still have that digest when
the solver announces a write, releases the array, or publishes again.
"""

from __future__ import annotations

from dataclasses import dataclass
from threading import RLock
from typing import Any
from weakref import WeakValueDictionary

import numpy as np

from livesteer._native import digest
from livesteer.rank.bindings.binding import is_same
from livesteer.rank.checking.findings import Contract, Findings
from livesteer.rank.objects.objects import Fielded
from livesteer.rank.objects.sweep import interior

_WATCHED_PUBLISHES = 4  # Frames that name an array may outlast the field's move to another array.


@dataclass(eq=False)
class _Watch:
    owner: Fielded
    field: str
    array: np.ndarray
    loan: np.ndarray
    rows: np.ndarray  # A flag for each row that must not change.
    digest: int = 0
    age: int = 0

    def present_digest(self) -> int:
        return digest(interior(self.array, self.owner.spec.ghosts_of(self.field)), self.rows.tobytes())


class Loans:
    """Any thread may call it."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._lent: WeakValueDictionary[int, np.ndarray] = WeakValueDictionary()
        self._shared: WeakValueDictionary[int, np.ndarray] = WeakValueDictionary()
        self._watches: list[_Watch] = []
        self._lock = RLock()

    def lend(self, array: np.ndarray, in_place: bool) -> None:
        with self._lock:
            (self._shared if in_place else self._lent)[id(array)] = array

    def release(self, array: np.ndarray) -> None:
        with self._lock:
            self.announce([array])
            if (loan := self._loan_of(array)) is not None:
                self._lent.pop(id(loan), None)
                self._shared.pop(id(loan), None)

    def announce(self, arrays: Any, rows: Any = None) -> None:
        """These rows of these arrays are about to be written. With no arrays, it means every shared one."""
        with self._lock:
            loans = set(map(id, map(self._loan_of, arrays))) if len(arrays) else set(self._shared)
            for watch in [it for it in self._watches if id(it.loan) in loans]:
                self._verify(watch)
                if rows is not None and id(watch.loan) in self._lent and is_same(watch.array, arrays[0]):
                    watch.rows &= ~rows[: len(watch.rows)]
                    watch.digest = watch.present_digest()
                else:
                    self._watches.remove(watch)

    def verify(self) -> None:
        with self._lock:
            for watch in self._watches:
                self._verify(watch)
                watch.age += 1
            self._watches = [it for it in self._watches if it.age < _WATCHED_PUBLISHES]

    def watch(self, owner: Fielded, field: str, array: Any) -> None:
        """Call it at `publish`, after `verify`. A list of patches is copied into frames, and needs no watch."""
        with self._lock:
            if (loan := self._loan_of(array)) is not None:
                made = _Watch(owner, field, array, loan, owner.owned_flags(len(array)).copy())
                made.digest = made.present_digest()
                is_older = [it.owner is owner and it.field == field and it.loan is loan for it in self._watches]
                self._watches = [it for it, older in zip(self._watches, is_older, strict=True) if not older] + [made]

    def _verify(self, watch: _Watch) -> None:
        if watch.present_digest() != watch.digest:
            evidence = watch.owner.misfit(watch.field, "has changed since it was published, in cells that agents read")
            self._findings.note(Contract.ANNOUNCED_WRITES, str(evidence))

    def _loan_of(self, array: Any) -> np.ndarray | None:
        loans = [*self._lent.values(), *self._shared.values()] if isinstance(array, np.ndarray) else []
        return next((it for it in loans if np.may_share_memory(it, array)), None)
