"""The footprints of many entries, in tables that are quick to search. No I/O.

A write is a box in six dimensions: its object, its field, its user, and x, y and z. A name is the unit interval at its
checksum, and "any" is a wide interval. A conflict and a filter of the history are both a search for the boxes that
share some volume with a *probe*. A row holds a box's low ends and its negated high ends, so that test is one `<`.

Two names with one checksum, which is a chance of one in four billion for each pair, are taken for each other.
"""

from __future__ import annotations

import math
import re
import zlib
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from operator import itemgetter, lt
from typing import NamedTuple

import msgspec
import numpy as np

from livesteer.model.entries import ALARM, GROUP, LOST, Command
from livesteer.model.footprint import EVERYWHERE, Box, Write, footprint
from livesteer.model.spec import name_in

TABLE_ROWS, NEAR_ROWS = 4096, 256
Row = tuple[float, ...]
_Span = tuple[float, float]
_NAMES = 2.0**33  # Every name's interval lies between 1 and this. A parameter's is mirrored below 0.
_ANY, _NAMED = (-math.inf, math.inf), (1.0, _NAMES)
_ALL_FIELDS, _NO_FIELD, _NOBODY = (-_NAMES, _NAMES), (_NAMES, _NAMES + 1), (-1.0, 0.0)
_ONLY_OF_ALL_FIELDS = (-0.5, 0.5)
_ONLY_EVERYWHERE = (1e308, -math.inf, -math.inf, math.inf, math.inf, math.inf)
_OUTBOX = re.compile(r"outbox/([0-9a-f-]+)/")  # So begin the names of the clients whose commands it keeps in order.
_SLIVERS = 1 << 19  # A double has room for so many parts of a name's interval.
_COLUMNS = 13
_SMALL_BYTES = 4096
_index_of = itemgetter(-1)
_decode = msgspec.msgpack.Decoder(Command, ext_hook=lambda code, data: True).decode


class Summary(NamedTuple):
    command: Command  # It has True in place of each array.
    rows: Sequence[Row]


def summary_of(body: bytes) -> Summary:
    """A body is read when it is judged, and again when its record is. One that is no command does nothing."""
    return (_small_summary if len(body) < _SMALL_BYTES else _large_summary)(body)


def _summary(body: bytes) -> Summary:
    try:
        command = _decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError):
        command = Command("", "", {})
    return Summary(command, _rows_of(command))


_small_summary, _large_summary = lru_cache(1024)(_summary), lru_cache(8)(_summary)


def _span(name: str, is_parameter: bool = False) -> _Span:
    low = 1.0 + zlib.crc32(name.encode(errors="replace"))
    return (-low - 1, -low) if is_parameter else (low, low + 1)


def _sender(command: Command) -> _Span:
    """A console's outbox has a sliver of its user's interval, so it meets the user's programs and no other outbox."""
    low, high = _span(command.user)
    if not (outbox := _OUTBOX.match(command.client)):
        return low, high
    low += zlib.crc32(outbox[1].encode()) % _SLIVERS / _SLIVERS
    return low, low + 1 / _SLIVERS


def _field_of(write: Write) -> _Span:
    return _ALL_FIELDS if write.name is None else _span(write.name, write.box is None)


def _row(object: _Span, field: _Span, user: _Span, box: Box) -> Row:
    x0, y0, z0, x1, y1, z1 = box
    return object[0], field[0], user[0], x0, y0, z0, -object[1], -field[1], -user[1], -x1, -y1, -z1


def _probe(object: _Span, field: _Span, user: _Span, box: Box) -> Row:
    x0, y0, z0, x1, y1, z1 = box
    return object[1], field[1], user[1], x1, y1, z1, -object[0], -field[0], -user[0], -x0, -y0, -z0


def _rows_of(command: Command) -> list[Row]:
    """An entry that writes nothing has a row too. One that a restored log has lost may have written anything."""
    if not command.key and command.name == LOST:
        return [_row(_ANY, _ALL_FIELDS, _NOBODY, EVERYWHERE)]
    user = _sender(command)
    rows = [_row(_span(name_in(it.key)), _field_of(it), user, it.box or EVERYWHERE) for it in footprint(command)]
    return rows or [_row(_span(str(command.args.get("object", ""))), _NO_FIELD, user, EVERYWHERE)]


class Search(NamedTuple):
    """It finds the rows that meet one of the `probes`, and none of those in `unless`."""

    probes: Sequence[Row]
    unless: Sequence[Row] = ()

    @classmethod
    def for_conflicts(cls, body: bytes, overlooks_own: bool) -> Search:
        """Each of the command's own rows is turned into a probe, for any user. An alarm has those of its action.

        A console never overlooks another outbox's writes, since nothing says which of the two was sent first.
        """
        command, rows = summary_of(body)
        if command.name == ALARM and not command.key:
            rows = _rows_of(Command("", GROUP, {}, parts=command.parts))
        probes = [
            (-it[6], -it[7], math.inf, -it[9], -it[10], -it[11], -it[0], -it[1], math.inf, -it[3], -it[4], -it[5])
            for it in rows
            if it[1] != _NO_FIELD[0]
        ]
        return cls(probes, [_probe(_ANY, _ANY, _sender(command), EVERYWHERE)] if overlooks_own else ())

    @classmethod
    def for_history(
        cls,
        object: str | None = None,
        field: str | None = None,
        user: str | None = None,
        box: Box | None = None,
        lacking_field: Iterable[str] = (),
        lacking_space: Iterable[str] = (),
        left_out: Iterable[str] = (),
    ) -> Search:
        """A solver's own command writes all of its object, so the caller names the objects that lack what is sought."""
        if field is not None:
            fields = [_span(field)] if box else [_span(field), _span(field, is_parameter=True)]
        else:
            fields = [_NAMED if box else _ANY]
        objects, users = _ANY if object is None else _span(object), _NAMED if user is None else _span(user)
        unless = [_probe(_span(it), _ONLY_OF_ALL_FIELDS, _ANY, EVERYWHERE) for it in lacking_field]
        unless += [_probe(_span(it), _ANY, _ANY, _ONLY_EVERYWHERE) for it in lacking_space]
        unless += [_probe(_span(it), _ANY, _ANY, EVERYWHERE) for it in left_out]
        return cls([_probe(objects, it, users, box or EVERYWHERE) for it in fields], unless)


class Table(NamedTuple):
    """The rows of the entries after `after`, up to `last`. It never changes.

    A column is its values, or if it has few, those in rising order and a byte for each row that chooses among them.
    """

    after: int
    last: int
    indices: np.ndarray
    columns: list[tuple[list[float] | None, np.ndarray]]

    def find(self, search: Search, after: int, before: float = math.inf) -> list[int]:
        """The entries between those two that have a row which the search finds, in order."""
        found = self._meeting(search.probes)
        if found is None or not found.any():
            return []
        if (unwanted := self._meeting(search.unless)) is not None:
            found &= ~unwanted
        indices = self.indices[found]
        return list(dict.fromkeys(indices[(indices > after) & (indices < before)].tolist()))

    def _meeting(self, probes: Iterable[Row]) -> np.ndarray | None:
        found = None
        for probe in probes:
            meets = np.ones(len(self.indices), bool)
            for limit, (values, column) in zip(probe, self.columns, strict=True):
                if values is None:
                    meets &= column < limit
                elif not (below := bisect_left(values, limit)):
                    break
                elif below < len(values):
                    meets &= column < below
            else:
                found = meets if found is None else found | meets
        return found


def _packed(column: np.ndarray) -> tuple[list[float] | None, np.ndarray]:
    if len(values := np.unique(column)) > 255:
        return None, column.copy()
    return values.tolist(), values.searchsorted(column).astype(np.uint8)[: None if len(values) > 1 else 0]


def indexed_rows(index: int, body: bytes) -> list[Row]:
    return [(*row, index) for row in summary_of(body).rows]


def among(rows: list[Row], search: Search) -> list[int]:
    """As a table's `find`, for so few indexed rows that NumPy would take longer to begin."""
    if not (found := _meeting(rows, search.probes)):
        return []
    return sorted({int(it[-1]) for it in {*found}.difference(_meeting(found, search.unless))})


def _meeting(rows: list[Row], probes: Iterable[Row]) -> list[Row]:
    found = []
    for probe in probes:
        right, left = probe[3], probe[9]  # Most rows differ in x.
        found += [row for row in rows if row[3] < right and row[9] < left and all(map(lt, row, probe))]
    return found


class Footprints:
    """Of the entries that follow `after`, up to `last`: the `full` tables, oldest first, and one that is filling.

    The newest rows are also kept as tuples, for the searches on the path of an ack. A row ends with its index.
    """

    def __init__(self, after: int) -> None:
        self.full: list[Table] = []
        self.last = self.near = self._after = (
            after  # `_newest` has the rows after `near`, and `_filling` after `_after`.
        )
        self._filling = array("d")
        self._newest: list[Row] = []

    def add(self, index: int, body: bytes) -> None:
        for row in indexed_rows(index, body):
            self._newest.append(row)
            self._filling.extend(row)
        self.last = index
        if len(self._newest) > 2 * NEAR_ROWS:
            self.near = int(self._newest[-NEAR_ROWS][-1])
            self._newest = self._since(self.near)
        if len(self._filling) >= TABLE_ROWS * _COLUMNS:
            self.finish_table()

    def finish_table(self) -> None:
        if self._filling:
            self.full.append(self._table(_packed))
            self._after, self._filling = self.last, array("d")

    def tables(self) -> list[Table]:
        """All the rows so far. Later entries leave them as they are."""
        return [*self.full, self._table(lambda column: (None, column))]

    def find(self, search: Search, after: int) -> list[int]:
        """As a table's `find`. It takes microseconds, if `after` is `near` or later."""
        if after < self.near:
            return [index for it in self.tables() if it.last > after for index in it.find(search, after)]
        return among(self._since(after), search)

    def _since(self, after: int) -> list[Row]:
        return self._newest[bisect_right(self._newest, after, key=_index_of) :]

    def _table(self, column_of: Callable[[np.ndarray], tuple[list[float] | None, np.ndarray]]) -> Table:
        *columns, indices = np.array(self._filling).reshape(-1, _COLUMNS).T
        return Table(self._after, self.last, indices.astype(np.uint32), [column_of(it) for it in columns])
