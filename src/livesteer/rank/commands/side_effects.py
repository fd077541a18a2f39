"""Keeps what the solver's proposal changes because of a write that may yet be taken back.

Only the written cells are watched, in the object's other fields. A proposal that changes the state anywhere else breaks
the contract of steady proposals, which the checking mode tests.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np

from livesteer.budget import clock
from livesteer.budget.sensor import QUICK_S_MAX
from livesteer.commands.swept import Swept
from livesteer.model.errors import UsageError
from livesteer.rank.bindings.storage import is_writable
from livesteer.rank.commands.undo import Copies, Originals, copy_cells, differs, whole_rows
from livesteer.rank.objects.objects import Fielded


class SideEffects:
    def __init__(self) -> None:
        self._slow_asks: dict[tuple[str, str], int] = {}  # How often in a row each field's function has been slow.

    def keep(self, originals: Originals, propose: Callable[[], bool]) -> bool:
        """Call `propose`, and add to the `originals` what that changes beside their writes."""
        watched = []
        for write in originals.writes:
            owner, written, _ = write.field
            own, blocks = owner.array(written), [block for block, _ in write.before]
            for name, is_alike in _fields_beside(owner, written):
                if (values := self._ask(owner, name)) is not None:
                    parts = blocks if is_alike and type(values) is type(own) else whole_rows(values, write.rows)
                    watched.append((owner, name, write.rows, copy_cells(values, parts)))
        try:
            return propose()
        finally:
            for owner, name, rows, copies in watched:
                try:
                    if have_changed(owner.array(name), copies):
                        originals.side_effects.append(partial(_put_back, owner, name, rows, copies))
                except UsageError:
                    continue

    def _ask(self, owner: Fielded, name: str) -> Any:
        """None for a field whose function is always slow, since that makes a copy, and not the solver's state.

        The wall clock is cheap, and raises the suspicion. Two calls in a row then confirm it by the thread's own time.
        """
        if (slow_asks := self._slow_asks.get((owner.key, name), 0)) > 2:
            return None
        read_clock = clock.held_s if slow_asks else clock.now_s
        began_s = read_clock()
        values = owner.arrays([name])[name]
        self._slow_asks[owner.key, name] = slow_asks + 1 if read_clock() - began_s > QUICK_S_MAX else 0
        return values if isinstance(values, (np.ndarray, list)) else None


def _fields_beside(owner: Fielded, written: str) -> Iterator[tuple[str, bool]]:
    """The other fields that have the same rows, and whether each is stored alike. If not, whole rows are watched."""
    own, dtypes = owner.stored[written], owner.dtypes
    for name, field in owner.stored.items():
        if name == written:
            continue
        if field.association == own.association:
            yield name, field.ghosts == own.ghosts and dtypes[name] == dtypes[written]
        elif owner.spec.traits.boxes:
            yield name, False


def have_changed(storage: Any, copies: Copies) -> bool:
    for block, cells in copies:
        if block.differs(storage, cells) if type(block) is Swept else differs(block.read(storage), cells):
            return True
    return False


def restore_cells(storage: Any, copies: Copies) -> None:
    for block, cells in copies:
        (now := block.read(storage))[...] = cells
        block.write(storage, now)


def _put_back(owner: Fielded, name: str, rows: np.ndarray, copies: Copies) -> None:
    """The solver has made this change itself, so `on_edit` doesn't hear of it."""
    if is_writable(owner.array(name), rows.view):
        restore_cells(owner.edit(name, rows, announced=True), copies)
