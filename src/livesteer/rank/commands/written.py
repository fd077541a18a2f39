"""Keeps `on_access` from undoing a command's write of the same boundary.

The hook may refill a writable field from a copy that the solver updates only after the step. So its first call after a
field's first change is watched. If it undoes that change, the cells are put back, and from then on the field is held as
it is through the hook's further calls in any boundary that has written to it.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from livesteer.rank.bindings.binding import Bindings
from livesteer.rank.commands.side_effects import places_of, restore_cells
from livesteer.rank.commands.undo import Copies, Originals, copy_cells, differs
from livesteer.rank.objects.objects import Fielded


def guard(bindings: Bindings, originals: Originals) -> None:
    """Call it once a command has written, with what it has overwritten."""
    for owner, field in dict.fromkeys([(it.field.owner, it.field.name) for it in originals.writes]):
        if owner.refilled.get(field):
            bindings.held[owner, field] = partial(_holding, owner, field)
        elif field not in owner.refilled and not owner.has_remote:
            bindings.held[owner, field] = partial(_watching, bindings, owner, field, originals)
            bindings.is_watching = True


@contextmanager
def _watching(bindings: Bindings, owner: Fielded, field: str, originals: Originals) -> Iterator[None]:
    """Learns whether the hook refills the field, if the command has changed it and no regrid has moved its cells."""
    writes = [it for it in originals.writes if (it.field.owner, it.field.name) == (owner, field) and originals.stand()]
    written = [copy_cells(owner.array(field), [block for block, _ in it.before]) for it in writes]
    changed = [it for it in writes if _has_changed(owner, field, it.before)]
    yield
    del bindings.held[owner, field]
    if not (changed and originals.stand()):
        return
    if any([not _has_changed(owner, field, it.before) for it in changed]):
        owner.refilled[field] = True
        for write, copies in zip(writes, written, strict=True):
            restore_cells(owner.edit(field, write.rows, announced=True), copies)
        bindings.held[owner, field] = partial(_holding, owner, field)
    elif not any([_has_changed(owner, field, it) for it in written]):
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


def _has_changed(owner: Fielded, field: str, copies: Copies) -> bool:
    values = owner.array(field)
    return any([differs(block.read(values), cells) for block, cells in copies])
