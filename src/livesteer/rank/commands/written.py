"""Keeps `on_access` from undoing a command's write of the same boundary.

The hook may refill a writable field from a copy that the solver updates only after the step. So its first call after a
field's first change is watched. If it undoes that change, the cells are put back, and from then on the field is held as
it is through the hook's further calls in any boundary that has written to it.

A change that outlasts the hook shows it to be harmless only if none of the solver's code can have handed it over.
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


class _Watched(Originals):
    """What commands have overwritten since the hook last ran. It doesn't run between those of old formats."""

    is_plain = True  # False if a handler or a reaction has had a part in that.


def guard_edit(bindings: Bindings, owner: Fielded, field: str, values: Any, rows: Any) -> None:
    """Call it before an edit for which nothing is kept, such as a reaction's."""
    if owner.refilled.get(field, True) and not owner.has_remote:
        (originals := Originals()).keep_rows(owner, field, values, rows)
        guard(bindings, originals, is_plain=False)


def guard(bindings: Bindings, originals: Originals, is_plain: bool) -> None:
    """Call it once a command has written, with what it has overwritten."""
    is_watched = False
    for owner, field in dict.fromkeys([(it.field.owner, it.field.name) for it in originals.writes]):
        if owner.refilled.get(field):
            bindings.held[owner, field] = partial(_holding, owner, field)
        elif field not in owner.refilled and not owner.has_remote:
            is_watched, bindings.watched = True, bindings.watched or _Watched()
            bindings.held[owner, field] = partial(_watching, bindings, owner, field, bindings.watched)
    if is_watched:
        bindings.watched.extend(originals)
        bindings.watched.is_plain &= is_plain


@contextmanager
def _watching(bindings: Bindings, owner: Fielded, field: str, originals: _Watched) -> Iterator[None]:
    """Learns whether the hook refills the field, if the command has changed it and no regrid has moved its cells."""
    writes = [it for it in originals.writes if (it.field.owner, it.field.name) == (owner, field) and originals.stand()]
    writes = [it for it in writes if _has_rows(owner.array(field), it.rows)]
    written = [copy_cells(owner.array(field), [block for block, _ in it.before]) for it in writes]
    changed = [it for it in writes if _has_changed(owner, field, it.before)]
    yield
    del bindings.held[owner, field]
    if not (changed and originals.stand() and all([_has_rows(owner.array(field), it.rows) for it in writes])):
        return
    if any([not _has_changed(owner, field, it.before) for it in changed]):
        owner.refilled[field] = True
        for write, copies in zip(writes, written, strict=True):
            restore_cells(owner.edit(field, write.rows, announced=True), copies)
        bindings.held[owner, field] = partial(_holding, owner, field)
    elif originals.is_plain and not any([_has_changed(owner, field, it) for it in written]):
        owner.refilled[field] = False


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


def _has_changed(owner: Fielded, field: str, copies: Copies) -> bool:
    values = owner.array(field)
    return any([differs(block.read(values), cells) for block, cells in copies])
