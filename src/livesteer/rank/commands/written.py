"""Keeps `on_access` from undoing a built-in write of the same boundary.

The hook may refill a writable field from a copy that the solver updates only after the step. So it is called straight
after a field's first write that changes anything. If it undoes that, the cells are put back, and from then on the field
is held as it is through the hook's further calls in any boundary that has written to it.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from livesteer.commands.handlers import Staged
from livesteer.rank.bindings.binding import Bindings
from livesteer.rank.commands.side_effects import places_of, restore_cells
from livesteer.rank.commands.undo import Copies, Originals, copy_cells, differs
from livesteer.rank.objects.objects import Fielded


def write_beside_hook(bindings: Bindings, owner: Fielded, field: str, staged: Staged) -> None:
    """Commit a write to a field that `on_access` is not known to leave alone."""
    if field in owner.refilled:
        owner.write(staged.commit)
    else:
        (originals := Originals()).keep_cells(owner, field, owner.array(field), staged.rows, staged.blocks())
        ((_, _, rows, blocks),) = places_of(originals)
        before = copy_cells(owner.array(field), blocks)
        owner.write(staged.commit)
        if not _has_changed(owner, field, before):
            return
        written = copy_cells(owner.array(field), blocks)
        bindings.update_objects()
        owner.refilled[field] = originals.stand() and _has_changed(owner, field, written)
        if owner.refilled[field]:
            restore_cells(owner.edit(field, rows, announced=True), written)
    if owner.refilled[field]:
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


def _has_changed(owner: Fielded, field: str, copies: Copies) -> bool:
    values = owner.array(field)
    return any([differs(block.read(values), cells) for block, cells in copies])
