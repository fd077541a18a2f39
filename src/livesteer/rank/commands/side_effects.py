"""Keeps what the solver's proposal changes because of a write that may yet be taken back.

Only the written cells are watched, in the object's other fields. A proposal that changes the state anywhere else breaks
the contract of steady proposals, which the checking mode tests.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import numpy as np

from livesteer.budget import clock
from livesteer.budget.sensor import QUICK_S_MAX
from livesteer.model.errors import UsageError
from livesteer.rank.bindings.storage import is_writable
from livesteer.rank.commands.undo import Block, Copies, Originals, copy_cells, differs, whole_rows
from livesteer.rank.objects.objects import Fielded


class SideEffects:
    def __init__(self) -> None:
        self._slow_asks: dict[tuple[str, str], int] = {}  # How often in a row each field's function has been slow.

    @contextmanager
    def kept_in(self, originals: Originals) -> Iterator[None]:
        """Around a call of the proposal."""
        watched = [
            (owner, name, rows, copy_cells(values, blocks))
            for owner, written, rows, own_blocks in places_of(originals)
            for name, values, blocks in self._beside(owner, written, rows, own_blocks)
        ]
        try:
            yield
        finally:
            for owner, name, rows, copies in watched:
                with suppress(UsageError):
                    values = owner.array(name)
                    if any([differs(block.read(values), cells) for block, cells in copies]):
                        originals.side_effects.append(partial(_put_back, owner, name, rows, copies))

    def _beside(
        self, owner: Fielded, written: str, rows: np.ndarray, blocks: list[Block]
    ) -> Iterator[tuple[str, Any, list[Block]]]:
        """The other fields that have these rows. One that is stored in another way is watched in whole rows."""
        own, declared = owner.array(written), owner.stored[written]
        for name, field in owner.stored.items():
            has_rows = owner.spec.traits.boxes or field.association == declared.association
            if name != written and has_rows and (values := self._ask(owner, name)) is not None:
                is_alike = type(values) is type(own) and owner.dtypes[name] == owner.dtypes[written]
                is_alike = is_alike and (field.association, field.ghosts) == (declared.association, declared.ghosts)
                yield name, values, blocks if is_alike else [*whole_rows(values, rows)]

    def _ask(self, owner: Fielded, name: str) -> Any:
        """None for a field whose function has twice been slow, since that makes a copy, and not the solver's state."""
        if (slow_asks := self._slow_asks.get((owner.key, name), 0)) > 1:
            return None
        began_s = clock.held_s()
        values = owner.arrays([name])[name]
        self._slow_asks[owner.key, name] = slow_asks + 1 if clock.held_s() - began_s > QUICK_S_MAX else 0
        return values if isinstance(values, np.ndarray | list) else None


def places_of(originals: Originals) -> list[tuple[Fielded, str, np.ndarray, list[Block]]]:
    """The object, field, rows and blocks of each write."""
    return [(it.field.owner, it.field.name, it.rows, [block for block, _ in it.before]) for it in originals.writes]


def restore_cells(storage: Any, copies: Copies) -> None:
    for block, cells in copies:
        (now := block.read(storage))[...] = cells
        block.write(storage, now)


def _put_back(owner: Fielded, name: str, rows: np.ndarray, copies: Copies) -> None:
    """The solver has made this change itself, so `on_edit` doesn't hear of it."""
    if is_writable(owner.array(name), rows.view):
        restore_cells(owner.edit(name, rows, announced=True), copies)
