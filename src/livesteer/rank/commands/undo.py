"""Takes back a group's stock commands, if one of them fails, or the solver's own command that follows them.

To the solver that is as if further stock commands had put the values back. It is right only if nothing has been built
on them since, so no reaction may have run. The ranks also agree that the handler has edited no field,
and that what was written is still there.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from livesteer.model.entries import Command
from livesteer.model.errors import UsageError
from livesteer.model.remote import Remote
from livesteer.rank.bindings.storage import is_writable
from livesteer.rank.objects.objects import Fielded, Steerable
from livesteer.rank.objects.parameters import TYPED, Parameters
from livesteer.wire import codec

_OnEdit = Callable[[str, Any], object]


class _Write(NamedTuple):
    owner: Fielded
    field: str
    rows: np.ndarray
    table: Any
    before: list[np.ndarray]


class Undo:
    """Of one group. `parts` are its stock commands that have run."""

    def __init__(self, targets: dict[str, Steerable]) -> None:
        self.parts: list[Command] = []
        self.edited = False  # by the solver's own code
        self._targets = targets
        self._writes: list[_Write] = []
        self._after: list[list[np.ndarray]] | None = None  # for each of those, as the solver's own command begins
        self._values: dict[Parameters, dict[str, Any]] = {}  # as they were at first
        self._left: list[bytes] = []  # and as it began

    @contextmanager
    def recording(self, part: Command) -> Iterator[None]:
        """Around each stock command, and then around the solver's own."""
        target = self._targets.get(part.key)
        if not part.stock:
            self._after, self._left = [_read(*it[:3]) for it in self._writes if _stands(it)], self._encoded()
        elif isinstance(target, Parameters):
            names, saved = [*part.args, *[it.param for it in part.uploads], TYPED], target.saved()
            self._values[target] = {it: saved[it] for it in names if it in saved} | self._values.get(target, {})
        self.parts += [part] * part.stock
        owners = [it for it in self._targets.values() if isinstance(it, Fielded)]
        with _hearing(owners, self._note_write if part.stock else self._note_edit):
            yield

    def is_possible(self, settled: bool) -> bool:
        """`settled` says that an earlier attempt has found nothing built on them."""
        if not all(map(_stands, self._writes)):
            return False
        if settled or (self._after is None and not self.edited):
            return True
        if self._after is None or self.edited or self._left != self._encoded():
            return False
        now = [_read(*it[:3]) for it in self._writes]
        return [[it.tobytes() for it in one] for one in now] == [[it.tobytes() for it in one] for one in self._after]

    def prepare(self) -> bool:
        """Whatever can fail, so that all ranks may know of it before any has put a value back."""
        for owner, field, rows, _, _ in self._writes:
            owner.edit(field, rows)
        return all([_stands(it) and is_writable(it.owner.array(it.field), it.rows.view) for it in self._writes])

    def run(self) -> None:
        for owner, field, rows, _, before in reversed(self._writes):
            if isinstance(storage := owner.array(field), np.ndarray):
                storage[rows] = before[0]
            elif isinstance(storage, Remote):
                for some, cells in zip(storage.alike(rows), before, strict=True):
                    storage[some] = cells
            else:
                for row, cells in zip(rows.tolist(), before, strict=True):
                    storage[row][...] = cells
        for target, values in self._values.items():
            target.put_back(values)

    def _note_write(self, owner: Fielded, theirs: _OnEdit | None, field: str, rows: Any) -> None:
        self.edited |= rows is None
        table = owner.table
        if theirs:
            theirs(field, rows)  # first, since it may bring the array up to date, or raise
        if rows is not None:
            self._writes.append(_Write(owner, field, rows, table, _read(owner, field, rows)))

    def _note_edit(self, owner: Fielded, theirs: _OnEdit | None, field: str, rows: Any) -> None:
        self.edited = True
        if theirs:
            theirs(field, rows)

    def _encoded(self) -> list[bytes]:
        return [codec.encode([it.saved()[name] for name in values]) for it, values in self._values.items()]


def _stands(write: _Write) -> bool:
    """Whether its rows still mean what they did. A deleted object's memory may have been freed."""
    owner = write.owner
    if owner.is_deleted or owner.table is not write.table:
        return False
    try:
        owner.check_writable(write.field)
        owner.array(write.field)
    except UsageError:
        return False
    return True


def _read(owner: Fielded, field: str, rows: np.ndarray) -> list[np.ndarray]:
    storage = owner.array(field)
    if isinstance(storage, Remote):
        return [storage[some] for some in storage.alike(rows)]
    return [storage[rows]] if isinstance(storage, np.ndarray) else [storage[row].copy() for row in rows.tolist()]


@contextmanager
def _hearing(owners: Iterable[Fielded], hear: Callable[[Fielded, _OnEdit | None, str, Any], None]) -> Iterator[None]:
    """Of each `edit`, in place of the solver's `on_edit`."""
    hooks = [(it, it.on_edit, partial(hear, it, it.on_edit)) for it in owners]
    for owner, _, ours in hooks:
        owner.on_edit = ours
    try:
        yield
    finally:
        for owner, theirs, ours in hooks:
            if owner.on_edit is ours:
                owner.on_edit = theirs
