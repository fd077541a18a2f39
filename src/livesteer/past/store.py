"""One gateway's copy of the recorded past, in SQLite. Every call blocks, and what it has returned is on the disk.

A new turn is one row, however many records it has. Once there are many, they are sealed into a segment, which has a
row for each record. So a write touches few pages, and so does the reading of a long series.

Past the limit the oldest segments go, once the alarms have been tested on them. A note says how far that has reached,
so that no other gateway brings them back.

SQLite checks no contents, so each row has a CRC-32, which every read checks. Rows of format 4 have none.
"""

from __future__ import annotations

import ctypes
import os
import shutil
import sqlite3
import sys
import zlib
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from itertools import islice
from pathlib import Path
from typing import Any

from msgspec import DecodeError
from msgspec.structs import replace

from livesteer.log.disk import sync_folder
from livesteer.log.sqlite_files import Ownership, reading
from livesteer.past import spans
from livesteer.past.shelves import DROPPED_MAPS, Versions, lacking_notes
from livesteer.past.stretches import Row, stretches
from livesteer.wire import codec
from livesteer.wire.past import Holdings, Note, Parcel, Segment, Spans, Stretch, Turn, Version

FOLDER = "past"
SEGMENT_TURNS_MAX = 2048
SEGMENT_BYTES_MAX = 16 << 20
FREE_BYTES_MIN = 256 << 20  # left for the log, which may share the disk
STEP_MAX = 1 << 62
NOTE_BYTES = 1024  # what a note takes beside its data: its row, and its name in a gateway's memory

_PARCEL_BYTES, _PARCEL_NOTES = 4 << 20, 4096
_NOTES_SHARE = 8  # Notes may take all but this part of FREE_BYTES_MIN, since they hold the final maps.
_SPARE_BYTES_MIN = 1 << 20
_CRC_BYTES, _UNCHECKED = 4, 0
_ROW_BYTES = 64  # what SQLite adds to a stretch
_SEGMENTS_MIN = 16  # in a full store
_DROPPED = "dropped"  # the note whose version is the last attempt and turn that have gone, and whose data is the step
_TABLES = (
    "TABLE IF NOT EXISTS past_turns (attempt INT, data BLOB)",
    "TABLE IF NOT EXISTS past_segments (id INTEGER PRIMARY KEY, attempt INT, last_step INT, size INT, turns BLOB)",
    "TABLE IF NOT EXISTS past_stretches (segment INT, ordered INT, "
    "attempt INT, first_step INT, last_step INT, head BLOB, data BLOB, mask BLOB, rest BLOB)",
    "TABLE IF NOT EXISTS past_notes (name TEXT PRIMARY KEY, major INT, minor INT, data BLOB)",
    "TABLE IF NOT EXISTS past_counts (counts INT)",
    "INDEX IF NOT EXISTS past_by_order ON past_stretches (ordered, attempt, first_step, last_step)",
    "INDEX IF NOT EXISTS past_by_segment ON past_stretches (segment)",
)
_CHECKED = ("past_turns", "past_segments", "past_notes")  # These have a column `crc`. A stretch's are in its head.
_COLUMNS = ("head", "head, data, mask", "head, data, mask, rest")
STEPS, VALUES, WHOLE = range(3)  # how much of a stretch is read
_decode_turn = codec.decoder(Turn).decode
_decode_stretch = codec.decoder(Stretch).decode
_decode_spans = codec.decoder(list[spans.Span]).decode


class DiskFull(OSError):
    """Nothing has been written, and the store can still be used."""


class DamagedRow(sqlite3.DatabaseError):
    def __init__(self) -> None:
        super().__init__(
            "the file is damaged. If other gateways have the records, move it away and restart this one. "
            "If not, a backup and a restore keep all that is sound"
        )


def path_of(folder: Path, log_id: str, gateway: int) -> Path:
    return folder / FOLDER / f"{log_id}-{gateway}.sqlite"


def lacking(ours: Holdings, theirs: Holdings) -> Holdings:
    """What they hold and we don't, with no more notes than suit one parcel."""
    turns = {attempt: spans.without(it, ours.turns.get(attempt, [])) for attempt, it in theirs.turns.items()}
    gone_attempt, gone_turn = ours.notes.get(_DROPPED, (0, 0))
    turns[gone_attempt] = spans.without(turns.get(gone_attempt, []), [(0, gone_turn + 1)])
    return Holdings(
        {attempt: it for attempt, it in turns.items() if it and attempt >= gone_attempt},
        dict(islice(lacking_notes(ours, theirs), _PARCEL_NOTES)),
    )


@contextmanager
def reading_store(path: Path) -> Iterator[Store | None]:
    """A gateway's file or a backup, which is left as it is. None if it has no past in it."""
    with reading(path) as database:
        has_past = database.execute("SELECT 1 FROM sqlite_master WHERE name = 'past_by_segment'").fetchone()
        yield Store(database, read_only=True) if has_past else None


def empty_store(opened: ExitStack) -> Store:
    """In a temporary file, which goes when `opened` is closed."""
    return Store(opened.enter_context(closing(sqlite3.connect("", check_same_thread=False))))


class Store:
    """After any error but DiskFull, close it and open it again."""

    def __init__(self, database: sqlite3.Connection, bytes_max: int = STEP_MAX, read_only: bool = False) -> None:
        self.is_damaged = False  # Some of the file's rows are, and so count as not held.
        self._database = database
        self.bytes_max = bytes_max
        self.needed_from = STEP_MAX, 0  # The limit drops nothing from this attempt and turn on.
        self._ownership: Ownership | None = None
        self._folder: Path | None = None
        self._turns: Spans = {}
        self._segments: dict[int, tuple[Segment, int]] = {}  # each without its stretches, and its size
        self._recent: list[Turn] = []
        self._rows: dict[tuple[int, int], list[Row]] = {}  # of the recent turns, by order and attempt
        self._recent_bytes = self._sealed_bytes = 0
        for table in _TABLES:
            database.execute(f"CREATE {table}")
        self._crc = {table: _crc_column(database, table, read_only) for table in _CHECKED}
        self._counts = bool(database.execute("SELECT * FROM past_counts").fetchone())
        notes = database.execute("SELECT name, major, minor FROM past_notes")
        self._notes = Versions()
        self._notes.update((name, (major, minor)) for name, major, minor in notes)
        self.added_note_bytes = 0  # since the store was opened
        for id, attempt, last_step, size, turns in self._sound("past_segments", "id, attempt, last_step, size, turns"):
            self._list_segment(id, Segment(attempt, _decode_spans(turns), last_step, []), size)
        for _, data in self._sound("past_turns", "attempt, data"):
            self._list_turn(_decode_turn(data), len(data))

    @classmethod
    def open(cls, path: Path, bytes_max: int) -> Store:
        path.parent.mkdir(mode=0o700, exist_ok=True)
        ownership = Ownership(path, {})
        try:
            os.close(os.open(path, os.O_CREAT, 0o600))
            database = sqlite3.connect(f"{path.absolute().as_uri()}?vfs=unix-none", uri=True, check_same_thread=False)
            settings = "locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL"
            for setting in (*settings, f"journal_size_limit = {_PARCEL_BYTES}"):
                database.execute(f"PRAGMA {setting}")
            store = cls(database, bytes_max)
            store._fit_in(path.parent)
            sync_folder(path.parent.parent)
        except BaseException:
            ownership.release()
            raise
        store._ownership, store._folder = ownership, path.parent
        return store

    def close(self) -> None:
        """If another gateway has taken the file over, it stays open, since SQLite would delete that one's journal."""
        ownership, self._ownership = self._ownership, None
        if ownership and ownership.taken:
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._database))  # so that not even the exit closes it
        elif ownership:
            self._database.close()
            ownership.release()

    def holdings(self) -> Holdings:
        """The caller must not change them."""
        loose, shelves = self._notes.shown()
        return Holdings(dict(self._turns), loose, self._counts, shelves)

    @property
    def versions(self) -> Mapping[str, Version]:
        """Of all its notes. Unlike `holdings`, they change with the store."""
        return self._notes

    def begin_to_count(self) -> None:
        if not self._counts:
            with self._database:
                self._database.execute("INSERT INTO past_counts VALUES (1)")
            self._counts = True

    def dropped(self) -> tuple[int, int] | None:
        """The last attempt and step that have gone."""
        note = self.note(_DROPPED)
        return (note.version[0], int(note.data)) if note else None

    def note(self, name: str) -> Note | None:
        if name not in self._notes:
            return None
        query = f"SELECT data, {self._crc['past_notes']} FROM past_notes WHERE name = ?"
        found = self._database.execute(query, (name,)).fetchone()
        if not found or found[1] not in (_UNCHECKED, _crc_of(name, *self._notes[name], found[0])):
            raise DamagedRow
        return Note(name, self._notes[name], found[0])

    def filled_notes(self, prefix: str) -> dict[str, int]:
        """The names of those that begin so, and have data, with their sizes."""
        query = "SELECT name, length(data) FROM past_notes WHERE name >= ? AND name < ? AND length(data)"
        return dict(self._database.execute(query, (prefix, prefix + chr(sys.maxunicode))))

    def check_room(self, parcel: Parcel | None = None) -> None:
        """Raises DiskFull unless it fits. With no parcel, it does so whenever records would not fit."""
        if self._folder and not self._has_room(self._folder, parcel):
            raise DiskFull("the disk is nearly full; free some space, or resume with a smaller --store-size")

    def read(self, order: int, attempt: int, first_step: int, last_step: int, depth: int) -> Iterator[Stretch]:
        """The stretches that have any of these steps, by their first steps. Some may have the same steps."""
        rows = [it for it in self._rows.get((order, attempt), ()) if first_step <= it[0].step <= last_step]
        recent = list(stretches(order, rows))[::-1]
        for row in self._database.execute(
            f"SELECT {_COLUMNS[depth]} FROM past_stretches "
            "WHERE ordered = ? AND attempt = ? AND last_step >= ? AND first_step <= ? ORDER BY first_step",
            (order, attempt, first_step, last_step),
        ):
            stretch = _stretch(*row)
            if (stretch.order, stretch.attempt) != (order, attempt):
                raise DamagedRow
            while recent and recent[-1].turn < stretch.turn:
                yield recent.pop()
            yield stretch
        yield from reversed(recent)

    def step_before(self, order: int, attempt: int, step: int) -> int | None:
        """An earlier step that is held, and that few others lie between."""
        (sealed,) = self._database.execute(
            "SELECT max(first_step) FROM past_stretches WHERE ordered = ? AND attempt = ? AND first_step < ?",
            (order, attempt, step),
        ).fetchone()
        recent = [it[0].step for it in self._rows.get((order, attempt), ()) if it[0].step < step]
        return max(recent if sealed is None else [sealed, *recent], default=None)

    def take(self, parcel: Parcel) -> None:
        if self._ownership and self._ownership.taken:
            raise OSError("another gateway has taken the file over")
        self.check_room(parcel)
        with self._database:
            for note in parcel.notes:
                self._put(note)
            for segment in parcel.segments:
                if self._lacks(segment.attempt, segment.turns):
                    self._add_segment(segment, segment.stretches)
            for turn in parcel.turns:
                if self._lacks(turn.attempt, [(turn.number, turn.number + 1)]):
                    self._add_turn(turn)
            self._drop_oldest(any([it.name == _DROPPED for it in parcel.notes]))

    def give(self, wanted: Holdings) -> Parcel:
        """As much of it as suits one message."""
        parcel, size = Parcel(), 0

        def is_wanted(attempt: int, turns: list[spans.Span]) -> bool:
            return size < _PARCEL_BYTES and spans.without(turns, wanted.turns.get(attempt, [])) != turns

        for name in wanted.notes:
            if size < _PARCEL_BYTES and (note := self.note(name)):
                parcel.notes.append(note)
                size += len(note.data)
        for id, (segment, segment_bytes) in self._segments.items() if wanted.turns else ():
            if is_wanted(segment.attempt, segment.turns):
                parcel.segments.append(replace(segment, stretches=self._stretches_of(id)))
                size += segment_bytes
        lowest = min([it[0][0] for it in wanted.turns.values()], default=STEP_MAX)
        for turn in self._recent if wanted.turns else ():
            if turn.number >= lowest and is_wanted(turn.attempt, [(turn.number, turn.number + 1)]):
                parcel.turns.append(turn)
                size += sum([len(it) for due in turn.dues for it in due.results.values()])
        return parcel

    def copy_from(self, other: Store) -> None:
        while wanted := lacking(self.holdings(), other.holdings()):
            self.take(other.salvage(wanted))

    def salvage(self, wanted: Holdings) -> Parcel:
        """As `give`, for a store that is only read. What turns out to be damaged is no longer held."""
        try:
            return self.give(wanted)
        except sqlite3.DatabaseError:
            self.sift()
            return self.give(wanted)

    def sift(self) -> None:
        """Reads every row of a store that is only read, and stops holding those that are damaged."""
        for held, read in ((self._notes, self.note), (self._segments, self._stretches_of)):
            for key in list(held):
                try:
                    read(key)  # type: ignore[arg-type]
                except sqlite3.DatabaseError:
                    self.is_damaged = True
                    del held[key]  # type: ignore[arg-type]
        self._turns = {}
        for segment, _ in self._segments.values():
            self._hold(segment.attempt, segment.turns)
        for turn in self._recent:
            self._hold(turn.attempt, [(turn.number, turn.number + 1)])

    def _sound(self, table: str, columns: str) -> Iterator[list[Any]]:
        for *row, crc in self._database.execute(f"SELECT {columns}, {self._crc[table]} FROM {table}"):
            if crc in (_UNCHECKED, _crc_of(*row)):
                yield row
            else:
                self.is_damaged = True

    def _write(self, table: str, *row: int | str | bytes) -> None:
        self._database.execute(f"REPLACE INTO {table} VALUES (?{', ?' * len(row)})", (*row, _crc_of(*row)))

    def _stretches_of(self, segment: int) -> list[Stretch]:
        query = f"SELECT {_COLUMNS[WHOLE]} FROM past_stretches WHERE segment = ?"
        rows = self._database.execute(query, (segment,)).fetchall()
        found = [_stretch(*it) for it in rows]
        if sum([_ROW_BYTES + sum(map(len, it)) for it in rows]) != self._segments[segment][1]:
            raise DamagedRow
        return found

    def _spare_bytes(self) -> int:
        """Of the file, which dropped rows have left free."""
        pages, size = (self._database.execute(f"PRAGMA {it}").fetchone()[0] for it in ("freelist_count", "page_size"))
        return int(pages * size)

    def _has_room(self, folder: Path, parcel: Parcel | None) -> bool:
        free = shutil.disk_usage(folder).free
        if parcel and not (parcel.turns or parcel.segments):
            notes_bytes = sum([len(it.data) for it in parcel.notes])
            return not notes_bytes or free >= FREE_BYTES_MIN // _NOTES_SHARE + 2 * notes_bytes
        if free >= FREE_BYTES_MIN:
            return True
        return free >= FREE_BYTES_MIN // 2 and self._spare_bytes() >= _SPARE_BYTES_MIN

    def _fit_in(self, folder: Path) -> None:
        """The limit may have been lowered. SQLite gives space back only by copying all that stays, which takes room."""
        with self._database:
            self._drop_oldest(False)
        pages, size = (self._database.execute(f"PRAGMA {it}").fetchone()[0] for it in ("page_count", "page_size"))
        used = pages * size - (spare := self._spare_bytes())
        if spare > used and 3 * used < shutil.disk_usage(folder).free < 2 * FREE_BYTES_MIN:
            self._database.execute("VACUUM")
            self._database.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def _lacks(self, attempt: int, turns: list[spans.Span]) -> bool:
        return bool(lacking(Holdings(self._turns, self._notes.loose), Holdings({attempt: turns})))

    def _put(self, note: Note) -> None:
        if self._notes.is_news(note.name, note.version):
            self._write("past_notes", note.name, *note.version, note.data)
            self._notes[note.name] = note.version
            self.added_note_bytes += NOTE_BYTES + len(note.data)
            for name in self._notes.shelved_up_to(note.version) if note.name == DROPPED_MAPS else ():
                self._database.execute("DELETE FROM past_notes WHERE name = ?", (name,))
                del self._notes[name]

    def _hold(self, attempt: int, turns: list[spans.Span]) -> None:
        self._turns[attempt] = spans.union([*self._turns.get(attempt, ()), *turns])

    def _list_turn(self, turn: Turn, size: int) -> None:
        self._hold(turn.attempt, [(turn.number, turn.number + 1)])
        self._recent.append(turn)
        self._recent_bytes += size
        for due in turn.dues:
            for order, result in due.results.items():
                self._rows.setdefault((order, turn.attempt), []).append((turn, due, result))

    def _list_segment(self, id: int, segment: Segment, size: int) -> None:
        self._hold(segment.attempt, segment.turns)
        self._segments[id] = replace(segment, stretches=[]), size
        self._sealed_bytes += size

    def _add_turn(self, turn: Turn) -> None:
        data = codec.encode(turn)
        is_large = self._recent_bytes + len(data) > min(SEGMENT_BYTES_MAX, self.bytes_max // _SEGMENTS_MIN)
        if is_large or len(self._recent) >= SEGMENT_TURNS_MAX:
            self._seal()
        self._write("past_turns", turn.attempt, data)
        self._list_turn(turn, len(data))

    def _seal(self) -> None:
        for attempt in {it.attempt for it in self._recent}:
            turns = [it for it in self._recent if it.attempt == attempt]
            numbers = spans.union([(it.number, it.number + 1) for it in turns])
            own = [(order, rows) for (order, of_attempt), rows in self._rows.items() if of_attempt == attempt]
            made = (stretch for order, rows in own for stretch in stretches(order, rows))
            self._add_segment(Segment(attempt, numbers, max([it.step for it in turns]), []), made)
        self._database.execute("DELETE FROM past_turns")
        self._recent = []
        self._rows = {}
        self._recent_bytes = 0

    def _add_segment(self, segment: Segment, parts: Iterable[Stretch]) -> None:
        (last,) = self._database.execute("SELECT max(id) FROM past_segments").fetchone()
        id, size = (last or 0) + 1, 0
        for it in parts:
            ends = [int.from_bytes(step, "little", signed=True) for step in (it.steps[:8], it.steps[-8:])]
            columns = _head_of(it), it.values, it.mask, it.rest
            self._database.execute(
                "INSERT INTO past_stretches VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
                (id, it.order, it.attempt, *ends, *columns),
            )
            size += _ROW_BYTES + sum(map(len, columns))
        self._write("past_segments", id, segment.attempt, segment.last_step, size, codec.encode(segment.turns))
        self._list_segment(id, segment, size)

    def _drop_oldest(self, others_have: bool) -> None:
        if not others_have and self._sealed_bytes + self._recent_bytes <= self.bytes_max:
            return
        for last, id in sorted([((it.attempt, it.turns[-1][1] - 1), id) for id, (it, _) in self._segments.items()]):
            may_stay = last >= self.needed_from or self._sealed_bytes + self._recent_bytes <= self.bytes_max
            if last > self._notes.get(_DROPPED, (0, 0)) and may_stay:
                break
            segment, size = self._segments.pop(id)
            self._sealed_bytes -= size
            self._put(Note(_DROPPED, last, b"%d" % segment.last_step))
            self._database.execute("DELETE FROM past_segments WHERE id = ?", (id,))
            self._database.execute("DELETE FROM past_stretches WHERE segment = ?", (id,))


def _crc_column(database: sqlite3.Connection, table: str, read_only: bool) -> str:
    """What to select for it. A file of format 4 gets the column when it is first opened for writing."""
    if all(name != "crc" for _, name, *_ in database.execute(f"PRAGMA table_info({table})").fetchall()):
        if read_only:
            return str(_UNCHECKED)
        has_rows = database.execute(f"SELECT 1 FROM {table} LIMIT 1").fetchall()
        database.execute(f"ALTER TABLE {table} ADD COLUMN crc BLOB DEFAULT {_UNCHECKED if has_rows else 'NULL'}")
    return "crc"


def _crc_of(*columns: object) -> bytes:
    crc = 0
    for it in columns:
        crc = zlib.crc32(it if isinstance(it, bytes | bytearray | memoryview) else f"{it},".encode(), crc)
    return crc.to_bytes(_CRC_BYTES)


def _head_of(it: Stretch) -> bytes:
    """The stretch with a CRC in place of each large field, so that each depth can be checked. Its own CRC is last."""
    head = codec.encode(replace(it, values=_crc_of(it.values, it.mask), mask=_crc_of(it.rest), rest=bytes(_CRC_BYTES)))
    return head[:-_CRC_BYTES] + _crc_of(head[:-_CRC_BYTES])


def _stretch(head: bytes, *columns: bytes) -> Stretch:
    """From the columns of any depth."""
    try:
        stretch: Stretch = _decode_stretch(head)
    except (DecodeError, TypeError, ValueError):
        raise DamagedRow from None
    checks = (stretch.rest, (head[:-_CRC_BYTES],)), (stretch.values, columns[:2]), (stretch.mask, columns[2:])
    if stretch.rest and any([parts and crc != _crc_of(*parts) for crc, parts in checks]):
        raise DamagedRow
    stretch.values, stretch.mask, stretch.rest, *_ = *columns, b"", b"", b""
    return stretch
