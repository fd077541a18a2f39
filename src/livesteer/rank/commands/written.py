"""Keeps `on_access` from undoing a command's write of the same boundary.

The hook may refill a writable field from a copy that the solver updates only after the step. So its first call after
each change is watched. If it undoes that change, the cells are put back, and from then on the field is held as it is
through the hook's further calls in any boundary that has written to it.

A change that outlasts the hook proves nothing. It may have reached the solver, or lie in cells that are not refilled.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np

from livesteer.rank.bindings.binding import Bindings
from livesteer.rank.commands.side_effects import places_of, restore_cells
from livesteer.rank.commands.undo import Copies, Originals, copy_cells, differs
from livesteer.rank.objects.objects import Fielded


def guard_edit(bindings: Bindings, owner: Fielded, field: str, values: Any, rows: Any) -> None:
    """Call it before an edit for which nothing is kept, such as a reaction's."""
    if not owner.has_remote:
        (originals := Originals()).keep_rows(owner, field, values, rows)
        guard(bindings, originals)


def guard(bindings: Bindings, originals: Originals) -> None:
    """Call it once a command has written, with what it has overwritten."""
    is_watched = False
    for owner, field in dict.fromkeys([(it.field.owner, it.field.name) for it in originals.writes]):
        if field in owner.refilled:
            bindings.held[owner, field] = partial(_holding, owner, field)
        elif not owner.has_remote:
            is_watched, bindings.watched = True, bindings.watched or Originals()
            bindings.held[owner, field] = partial(_watching, bindings, owner, field, bindings.watched)
    if is_watched:
        bindings.watched.extend(originals)


@contextmanager
def _watching(bindings: Bindings, owner: Fielded, field: str, originals: Originals) -> Iterator[None]:
    """Learns whether the hook refills the field, unless a regrid has moved its cells."""
    writes = [it for it in originals.writes if (it.field.owner, it.field.name) == (owner, field)]
    values = owner.array(field) if originals.stand() else None
    writes = [it for it in writes if values is not None and _has_rows(values, it.rows)]
    written = [copy_cells(values, [block for block, _ in it.before]) for it in writes]
    yield
    del bindings.held[owner, field]
    if not (writes and originals.stand()):
        return
    values = owner.array(field)
    if not all([_has_rows(values, it.rows) for it in writes]):
        return
    if any([_is_undone(values, it.before, copies) for it, copies in zip(writes, written, strict=True)]):
        owner.refilled.add(field)
        for write, copies in zip(writes, written, strict=True):
            restore_cells(owner.edit(field, write.rows, announced=True), copies)
        bindings.held[owner, field] = partial(_holding, owner, field)


@contextmanager
def _holding(owner: Fielded, field: str) -> Iterator[None]:
    """A regrid ends that, since the rows then mean other cells."""
    kept = Originals()
    if not isinstance(values := owner.arrays([field])[field], Exception):
        kept.keep_rows(owner, field, values, None)
    yield
    if kept.stand():
        for _, _, rows, _ in places_of(kept):
            owner.edit(field, rows, announced=True)
        kept.put_back_cells()


def _has_rows(values: Any, rows: np.ndarray) -> bool:
    """The solver may have dropped spare rows, which are in no table."""
    if rows.max(initial=-1) >= len(values):
        return False
    return not isinstance(values, list) or all([values[it] is not None for it in rows.tolist()])


def _is_undone(values: Any, before: Copies, written: Copies) -> bool:
    """Whether some of the written cells have changed since, and all of those have their former values."""
    has_changed = False
    for (block, former), (_, cells) in zip(before, written, strict=True):
        now, bits = block.read(values), f"u{cells.itemsize}"
        if (changed := now.view(bits) != cells.view(bits)).any():
            if differs(now[changed], former[changed]):
                return False
            has_changed = True
    return has_changed
