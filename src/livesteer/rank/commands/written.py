"""Keeps `on_access` from undoing a command's write of the same boundary.

The hook may refill a writable field from a copy that the solver updates only after the step. So its first call after
each change is watched. If it undoes that change, the cells are put back, and from then on the field is held as it is
through the hook's further calls in any boundary that has written to it.

A change that outlasts the hook proves nothing. It may have reached the solver, or lie in cells that are not refilled.
"""

from __future__ import annotations

from functools import partial
from typing import Any

from livesteer.model.errors import UsageError
from livesteer.rank.bindings.binding import Bindings, Finish
from livesteer.rank.commands.side_effects import have_changed, restore_cells
from livesteer.rank.commands.undo import Copies, Originals, Overwritten, copy_cells, differs
from livesteer.rank.objects.objects import Fielded


def guard_edit(bindings: Bindings, owner: Fielded, field: str, values: Any, rows: Any) -> None:
    """Call it before an edit for which nothing is kept, such as a reaction's."""
    if not owner.has_remote:
        (originals := Originals()).keep_rows(owner, field, values, rows)
        guard(bindings, originals)


def guard(bindings: Bindings, originals: Originals) -> None:
    """Call it once a command has written, with what it has overwritten."""
    is_watched = False
    for write in originals.writes:
        owner, field, _ = write.field
        if field in owner.refilled:
            bindings.held[owner, field] = partial(_hold, owner, field)
        elif not owner.has_remote:
            is_watched, bindings.watched = True, bindings.watched or Originals()
            bindings.held[owner, field] = partial(_watch, bindings, owner, field, bindings.watched)
    if is_watched:
        bindings.watched.extend(originals)


def _watch(bindings: Bindings, owner: Fielded, field: str, originals: Originals) -> Finish:
    """Before the hook. What it returns learns whether the hook has refilled the field, unless a regrid has moved it."""
    writes, written = [it for it in originals.writes if it.field[:2] == (owner, field)], []
    values = _present_values(owner, field, writes)
    for write in writes if values is not None else ():
        if _has_rows(values, write):
            written.append((write, copy_cells(values, [block for block, _ in write.before])))

    def finish() -> None:
        del bindings.held[owner, field]
        if not written or (values := _present_values(owner, field, writes)) is None:
            return
        is_undone = False
        for write, copies in written:
            if not _has_rows(values, write):
                return
            is_undone = is_undone or (have_changed(values, copies) and _is_undone(values, write.before, copies))
        if is_undone and originals.stand():
            owner.refilled.add(field)
            for write, copies in written:
                restore_cells(owner.edit(field, write.rows, announced=True), copies)
            bindings.held[owner, field] = partial(_hold, owner, field)

    return finish


def _hold(owner: Fielded, field: str) -> Finish:
    """Before the hook. What it returns puts the field back, unless the rows mean other cells after a regrid."""
    kept = Originals()
    if not isinstance(values := owner.arrays([field])[field], Exception):
        kept.keep_rows(owner, field, values, None)

    def finish() -> None:
        if kept.stand():
            for write in kept.writes:
                owner.edit(field, write.rows, announced=True)
            kept.put_back_cells()

    return finish


def _present_values(owner: Fielded, field: str, writes: list[Overwritten]) -> Any:
    """None if the written cells are no longer where they were."""
    if owner.is_deleted or not all([it.table.is_in_force(owner) for it in writes]):
        return None
    try:
        return owner.array(field)
    except UsageError:
        return None


def _has_rows(values: Any, write: Overwritten) -> bool:
    """The solver may have dropped spare rows, which are in no table."""
    if write.is_in_table:
        return True
    if write.rows.max(initial=-1) >= len(values):
        return False
    return not isinstance(values, list) or all([values[it] is not None for it in write.rows.tolist()])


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
