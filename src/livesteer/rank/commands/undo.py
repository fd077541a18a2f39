"""Takes back what a failed command has written to fields and parameters, so that all ranks stay alike.

While a command runs that may fail, each rank keeps the `Originals` of what it changes: the very cells of a built-in
write, and the rows that a handler names to `edit`. To the solver, putting them back is like further built-in writes.
The solver's own variables are out of sight, and stay as its handler has left them.

The built-in commands that a group begins with are taken back too, if one of them fails or the solver's own that
follows. That is right only if nothing has been built on them, so no reaction may have run, and the rows and parameters
that they wrote must be as they left them.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import suppress
from copy import copy
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

from livesteer.commands.cells import PatchCells
from livesteer.commands.swept import Swept
from livesteer.model.errors import UsageError
from livesteer.model.remote import Remote
from livesteer.rank.bindings.binding import digest_of
from livesteer.rank.bindings.storage import is_writable
from livesteer.rank.objects.objects import Fielded
from livesteer.rank.objects.parameters import TYPED, Parameters
from livesteer.wire import codec


class _Rows(NamedTuple):
    """Whole rows, which are read and written as a `PatchCells` is. In a list, that is one row."""

    rows: np.ndarray

    def read(self, storage: Any) -> np.ndarray:
        return storage[self.rows.item()] if isinstance(storage, list) else storage[self.rows]

    def write(self, storage: Any, cells: np.ndarray) -> None:
        if self.is_copied(storage):
            storage[self.rows] = cells

    def is_copied(self, storage: Any) -> bool:
        return not isinstance(storage, list)


Block = PatchCells | Swept | _Rows
Copies = list[tuple[Block, np.ndarray]]


class _Field(NamedTuple):
    owner: Fielded
    name: str
    table: int  # the identity of the owner's table at the time


class _Table(Struct):
    """An object's table, as it was when a field was written."""

    table: Any
    columns: list[np.ndarray]
    tables_set: int

    def is_in_force(self, owner: Fielded) -> bool:
        """`on_access` may have set the same one again. A handler that has done so may have built on the write."""
        if owner.table is self.table:
            return True
        return owner.tables_set == self.tables_set and all(map(np.array_equal, self.columns, owner.columns()))


class Overwritten(Struct):
    field: _Field
    table: _Table
    rows: np.ndarray
    before: Copies
    nbytes: int
    is_in_table: bool  # A handler may also name spare rows.


class Originals:
    """What one command, or several in turn, have overwritten on this rank."""

    def __init__(self) -> None:
        self.writes: list[Overwritten] = []
        self._tables: dict[_Field, _Table] = {}
        self.side_effects: list[Callable[[], None]] = []  # They take back what the proposal has made of the writes.
        self._kept: dict[_Field, int] = {}  # So many bytes are kept of each.
        self._whole: set[_Field] = set()  # All their rows have been kept, so later writes need not be.
        self._values: dict[Parameters, dict[str, Any]] = {}
        self._contents: dict[int, tuple[np.ndarray, np.ndarray]] = {}  # Parameters' arrays, each with a copy.

    @property
    def field_names(self) -> set[str]:
        return {f"{it.owner.spec.name}.{it.name}" for it in self._tables}

    @property
    def value_names(self) -> set[str]:
        return {f"{owner.spec.name}.{name}" for owner, values in self._values.items() for name in values}

    @property
    def nbytes(self) -> int:
        return sum(self._kept.values())

    def keep_rows(self, owner: Fielded, field: str, values: Any, rows: Any) -> None:
        if _Field(owner, field, id(owner.table)) not in self._whole:
            self.keep_cells(owner, field, values, None if rows is None else _row_numbers(values, rows), None)

    def keep_cells(
        self, owner: Fielded, name: str, values: Any, rows: Any, blocks: Sequence[PatchCells | Swept] | None
    ) -> None:
        """Only the `blocks` of these rows, if there are any. With no rows, it is the whole field."""
        if (field := _Field(owner, name, id(owner.table))) not in self._whole:
            self._tables[field] = table = _Table(owner.table, owner.columns(), owner.tables_set)
            if rows is None:
                rows = _row_numbers(values, None)
                self._whole.add(field)
            before = copy_cells(values, whole_rows(values, rows) if blocks is None else blocks)
            nbytes = sum([cells.nbytes for _, cells in before])
            self._add(Overwritten(field, table, rows, before, nbytes, blocks is not None), values)

    def keep_value(self, owner: Parameters, name: str, copied: bool = False) -> None:
        saved = owner.saved()
        self._values[owner] = {it: saved[it] for it in (name, TYPED) if it in saved} | self._values.get(owner, {})
        if copied and saved[name] is not None and id(saved[name]) not in self._contents:
            self._contents[id(saved[name])] = saved[name], copy(saved[name])

    def extend(self, later: Originals) -> None:
        for owner, values in later._values.items():
            self._values[owner] = values | self._values.get(owner, {})
        self._tables |= later._tables
        for write in [it for it in later.writes if it.field not in self._whole]:
            may_grow = write.field in self._kept and self._stands(write.field)
            self._add(write, write.field.owner.array(write.field.name) if may_grow else None)

    def fingerprint(self) -> list[Hashable]:
        """Of the present state of the rows and parameters that were written."""
        found: list[Hashable] = [codec.encode([it.saved()[name] for name in own]) for it, own in self._values.items()]
        for field, rows in self._rows_by_field():
            if not self._stands(field):
                found.append(None)
            elif isinstance(values := field.owner.array(field.name), Remote):
                found += [digest_of(it.read(values), None) for it in whole_rows(values, rows)]
            else:
                found.append(digest_of(values, rows))
        return found

    def stand(self) -> bool:
        """Whether the cells are all still where they were."""
        return all(map(self._stands, self._tables))

    def prepare(self) -> bool:
        """Whatever is likely to fail, so that all ranks may know of it before any has put a value back."""
        written = list(self._rows_by_field())
        for (owner, name, _), rows in written:
            owner.edit(name, rows)
        return all([self._stands(it) and is_writable(it.owner.array(it.name), rows.view) for it, rows in written])

    def put_back_cells(self) -> bool:
        for put_back in self.side_effects:
            put_back()
        for write in reversed(self.writes):
            field = write.field
            owner, storage = field.owner, field.owner.array(field.name)
            for part, cells in write.before:
                if differs(now := part.read(storage), cells):
                    now[...] = cells
                    part.write(storage, now)
                elif owner.rules.resends_old_values and owner.bound[field.name].setter:
                    # The setter may be holding the failed write for its next step. One that raises holds nothing.
                    with suppress(Exception):
                        part.write(storage, now)
            owner.note_write()
        return True

    def put_back_values(self) -> None:
        for array, before in self._contents.values():
            with suppress(ValueError):  # The solver has made it read-only.
                array[...] = before
        for owner, values in self._values.items():
            owner.put_back(values)

    def _add(self, write: Overwritten, values: Any) -> None:
        """However often a field is written, what is kept stays within a few times its size."""
        field = write.field
        self.writes.append(write)
        is_first = field not in self._kept  # That is never too much, and a list's size takes a pass over its patches.
        self._kept[field] = self._kept.get(field, 0) + write.nbytes
        if values is not None and not is_first and self._kept[field] > _size(values):
            self.keep_rows(field.owner, field.name, values, None)

    def _rows_by_field(self) -> Iterator[tuple[_Field, np.ndarray]]:
        for field in dict.fromkeys([it.field for it in self.writes]):
            yield field, np.unique(np.concatenate([it.rows for it in self.writes if it.field == field]))

    def _stands(self, field: _Field) -> bool:
        """Whether its rows still mean what they did. A deleted object's memory may have been freed."""
        owner = field.owner
        if owner.is_deleted or not self._tables[field].is_in_force(owner):
            return False
        try:
            owner.check_writable(field.name)
            owner.array(field.name)
        except UsageError:
            return False
        return True


def copy_cells(storage: Any, blocks: Sequence[Block]) -> Copies:
    return [(it, it.read(storage) if it.is_copied(storage) else it.read(storage).copy()) for it in blocks]


def differs(now: np.ndarray, before: np.ndarray) -> bool:
    bits = f"u{before.itemsize}"
    return bool((now.view(bits) != before.view(bits)).any())


def _row_numbers(values: Any, rows: Any) -> np.ndarray:
    """Of any index that `edit` may be given."""
    numbers, count = np.ravel(rows), len(values)
    if numbers.dtype.kind in "iu":  # Those beyond the end are rows that the solver is about to make.
        numbers = numbers[(-count <= numbers) & (numbers < count)].astype(np.int64) % max(count, 1)
    else:
        numbers = np.arange(count)
        with suppress(IndexError):
            numbers = numbers[rows].ravel()
    return numbers[[values[it] is not None for it in numbers.tolist()]] if isinstance(values, list) else numbers


def whole_rows(values: Any, rows: np.ndarray) -> list[_Rows]:
    is_listed = isinstance(values, list) or (isinstance(values, Remote) and values.is_listed)
    return list(map(_Rows, rows[:, None] if is_listed or not len(rows) else rows[None]))


def _size(values: Any) -> int:
    return sum([it.nbytes for it in values if it is not None]) if isinstance(values, list) else values.nbytes
