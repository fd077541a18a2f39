"""The default store: one SQLite file beside the one gateway, synced before each append returns."""

from __future__ import annotations

import ctypes
import errno
import os
import sqlite3
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any, NoReturn, TypeVar

import google_crc32c

from livesteer.log.disk import sync_folder
from livesteer.log.fingerprint import Fingerprint
from livesteer.log.records import Damaged, decode_record, first_link, tag_of
from livesteer.log.sqlite_files import (
    Ownership,
    check_marks,
    check_not_parted,
    home_in,
    last_record_in,
    marks_of,
    reading,
)
from livesteer.log.store import HUNG_S, READ_RECORDS_MAX, Store, page
from livesteer.log.thread import DiskThread
from livesteer.model.errors import Unavailable

T = TypeVar("T")
JOURNAL_BYTES_MAX = 4 << 20
_JOINED_MAX = 64  # records, each of which may have 1 MiB
_PAGE_BYTES = 1024  # a sync that needs a new block takes twice as long, and most records then need none

_SETTINGS = (
    f"page_size = {_PAGE_BYTES}",
    "journal_mode = WAL",
    "wal_autocheckpoint = 0",
    "synchronous = FULL",
    "fullfsync = ON",
)
_MALFORMED = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)  # the first: a table is missing
_NO_ROOM = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)  # a quota gives the last two
_NO_CKPT_ON_CLOSE = 1006
_INSERT = "INSERT INTO records VALUES (?, ?)"
_TABLES = (
    "run (id TEXT NOT NULL)",
    "records (position INTEGER PRIMARY KEY, record BLOB NOT NULL)",
    "snapshots (position INTEGER PRIMARY KEY, snapshot BLOB NOT NULL)",
)


class SqliteStore(Store):
    """All calls run in order on one thread. The file is opened on first use, and again after any error.

    All but the gateway must be `read_only`, and then see the log as it was at their first call. Once another program
    has written to the files, every call raises Damaged. So does a log that lacks the record of the mark beside it, or
    of one of `marks`.
    """

    def __init__(self, path: Path, run_id: str, read_only: bool = False, marks: Sequence[Path] = ()) -> None:
        self.path = path.resolve() if os.path.islink(path) else path.absolute()  # SQLite's side files follow a link
        self._run_id, self._read_only, self._marks = run_id, read_only, marks
        self._thread = DiskThread()
        self._database: sqlite3.Connection | None = None
        self._opened = ExitStack()
        self._ownership: Ownership | None = None
        self._fingerprint: Fingerprint | None = None
        self._folded = False  # since it was opened; until then the -wal file may end with a torn write
        self._next: tuple[int, bytes] | None = None  # the position and link that follow the last append
        self._damage = ""
        self._appends_s = [0.0] * 6
        self._appending_since: float | None = None

    async def append(self, position: int, record: bytes, link: bytes) -> list[bytes]:
        def timed() -> list[bytes]:
            began = monotonic()
            found = self._guarded(self._append, position, [record], link)
            self._appends_s = [*self._appends_s[1:], monotonic() - began]
            return found

        self._appending_since = monotonic()
        try:
            return await self._thread.run(timed, hold=True)
        finally:
            self._appending_since = None

    @property
    def stoppage(self) -> str:
        if self._appending_since is None or (waited_s := monotonic() - self._appending_since) < HUNG_S:
            return ""
        return f"a sync of the command log {self.path} has not returned for {waited_s:.0f} s; check its disk"

    @property
    def syncs_s(self) -> dict[str, float]:
        """The least of the last few, so that one stall is no slow disk."""
        return {str(self.path): least_s} if (least_s := min(self._appends_s)) else {}

    async def extend(self, position: int, records: list[bytes], link: bytes) -> None:
        """Appends many records with one sync."""
        await self._run(self._append, position, records, link)

    async def read(self, position: int, count_max: int = READ_RECORDS_MAX) -> list[bytes]:
        return await self._look(lambda database: _read(database, position, count_max))

    async def last_position(self) -> int:
        return (await self._look(last_record_in))[0]

    async def crc(self, last: int) -> int:
        return await self._look(partial(_crc, last=last))

    async def load_snapshot(self) -> bytes | None:
        query = "SELECT max(position), CAST(snapshot AS BLOB) FROM snapshots"
        return await self._look(lambda database: database.execute(query).fetchone()[1])

    async def save_snapshot(self, position: int, snapshot: bytes) -> None:
        await self._run(self._replace_snapshot, position, snapshot)

    async def set_home(self, home: bytes, was: bytes, last: tuple[int, bytes | None]) -> None:
        """Raises Damaged unless the file still has that last record, and one of these homes. See home.py."""
        await self._run(self._set_home, home, was, last)

    async def aclose(self) -> None:
        await self.close()

    async def close(self) -> None:
        if self._thread.end.alive:
            await self._thread.run(self._finish)
        self._thread.end()

    async def _run(self, work: Callable[..., T], *args: Any) -> T:
        return await self._thread.run(partial(self._guarded, work, *args))

    async def _look(self, work: Callable[[sqlite3.Connection], T]) -> T:
        return await self._thread.run(partial(self._guarded, work, writes=False))

    def _guarded(self, work: Callable[..., T], *args: Any, writes: bool = True) -> T:
        if self._damage:
            raise Damaged(self._damage)
        try:
            try:
                self._check()
                return work(self._database or self._connect(), *args)
            except (sqlite3.Error, OSError, Damaged) as error:
                if _code(error) in _MALFORMED or isinstance(error, Damaged):
                    self._abandon(error)
                self._disconnect()
                if writes or not _is_for_want_of_room(error) or not self.path.exists():
                    raise
            with reading(self.path, self._marks) as database:  # which needs no room beside the log
                return work(self._checked(database), *args)
        except BlockingIOError:
            raise Unavailable(f"the command log {self.path} is in use by another gateway; end that first") from None
        except (sqlite3.Error, OSError) as error:
            raise Unavailable(
                f"cannot use the command log {self.path}: {error}; check its disk and free space"
            ) from error

    def _connect(self) -> sqlite3.Connection:
        if self._read_only:
            self._database = self._opened.enter_context(reading(self.path, self._marks))
            return self._checked(self._database)
        database = self._checked(self._open_for_writing())
        self._check()
        return database

    def _checked(self, database: sqlite3.Connection) -> sqlite3.Connection:
        (owner,) = database.execute("SELECT max(id) FROM run").fetchone()
        if owner != self._run_id:
            raise Damaged(f"{self.path} is the log of run {owner}, not of run {self._run_id}; move it away")
        return database

    def _open_for_writing(self) -> sqlite3.Connection:
        expected = marks_of(self.path, self._marks)
        if not self._ownership and self.path.is_file() and self.path.stat().st_size > _PAGE_BYTES:  # it has tables
            check_not_parted(self.path, self._marks)
        ownership = self._ownership = self._ownership or Ownership(self.path, expected, _can_keep_wal())
        with suppress(FileExistsError):  # SQLite gives its side files the same mode
            os.close(os.open(self.path, os.O_CREAT | os.O_EXCL, 0o600))
        uri = f"{self.path.as_uri()}?vfs={'unix' if ownership.locks else 'unix-none'}"
        database = self._database = sqlite3.connect(uri, uri=True, isolation_level=None, timeout=2.0)
        _keep_wal_on_close(database)
        database.execute("PRAGMA locking_mode = EXCLUSIVE")  # before all else, so that there is no -shm file
        check_marks(database, self.path, expected)
        for setting in _SETTINGS:
            database.execute(f"PRAGMA {setting}")
        if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'run'").fetchall():
            with database:
                database.execute("BEGIN IMMEDIATE")
                for table in _TABLES:
                    database.execute(f"CREATE TABLE {table}")
                database.execute("INSERT INTO run VALUES (?)", (self._run_id,))
        sync_folder(self.path.parent)
        with suppress(PermissionError):  # the run's folder may be new too
            sync_folder(self.path.parent.parent)
        self._fingerprint, self._folded = Fingerprint(self.path), False
        self._opened.callback(self._fingerprint.close)
        return database

    def _append(self, database: sqlite3.Connection, position: int, records: list[bytes], link: bytes) -> list[bytes]:
        if self._next != (position, link):
            last, record = last_record_in(database)
            if last != position - 1 or (record and tag_of(record) != link):
                return _read(database, position, READ_RECORDS_MAX)
        if len(records) == 1:  # a lone statement is its own transaction
            with self._writing(database):
                database.execute(_INSERT, (position, records[0]))
        elif records:
            with self._writing(database), database:
                database.execute("BEGIN IMMEDIATE")
                database.executemany(_INSERT, enumerate(records, position))
        self._next = (position + len(records), tag_of(records[-1])) if records else None
        return records

    def _replace_snapshot(self, database: sqlite3.Connection, position: int, snapshot: bytes) -> None:
        with self._writing(database), database:
            database.execute("BEGIN IMMEDIATE")
            database.execute("DELETE FROM snapshots")
            database.execute("INSERT INTO snapshots VALUES (?, ?)", (position, snapshot))

    def _set_home(self, database: sqlite3.Connection, home: bytes, was: bytes, last: tuple[int, bytes | None]) -> None:
        if home_in(database) not in (was, home) or last_record_in(database) != last:
            raise Damaged(f"another gateway wrote to {self.path} while its home was being changed; start again")
        with self._writing(database), database:
            database.execute("BEGIN IMMEDIATE")
            database.execute("CREATE TABLE IF NOT EXISTS home (id INTEGER PRIMARY KEY, home BLOB NOT NULL)")
            database.execute("REPLACE INTO home VALUES (1, ?)", (home,))

    @contextmanager
    def _writing(self, database: sqlite3.Connection) -> Iterator[None]:
        """Around a transaction. It returns only if that is synced to files that are still the log."""
        assert self._fingerprint
        if not self._folded or self._fingerprint.journal_bytes > JOURNAL_BYTES_MAX:
            self._fold(database, self._fingerprint)
        yield
        self._check(wrote=True)

    def _fold(self, database: sqlite3.Connection, fingerprint: Fingerprint) -> None:
        """Moves the `-wal` file's pages into the log, whose header then differs from that of any older copy."""
        self._check(closely=True)
        try:
            _count_fold(database)
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        finally:
            fingerprint.take()
        self._folded = True

    def _check(self, wrote: bool = False, closely: bool = False) -> None:
        fingerprint, ownership = self._fingerprint, self._ownership
        if ownership and ownership.taken:
            what = "has been taken over by a gateway on another machine"
        elif fingerprint and not (
            (fingerprint.extend() if wrote else fingerprint.matches(closely))
            and fingerprint.is_log_intact(self._read_afresh)
        ):
            what = "was deleted, replaced or overwritten while in use, so records may have been lost or rolled back"
        else:
            return
        self._abandon(
            Damaged(f"cannot use the command log {self.path}: it {what}; start one gateway, on the newest copy")
        )

    def _read_afresh(self) -> None:
        assert self._database
        self._database.execute("PRAGMA shrink_memory")
        position, link = 1, first_link(self._run_id)
        while found := _read(self._database, position, READ_RECORDS_MAX):
            for stored in found:
                decode_record(stored, position, link)
                position, link = position + 1, tag_of(stored)
        if self._next and position < self._next[0]:
            raise Damaged(f"record {position} has gone")

    def _abandon(self, error: Exception) -> NoReturn:
        """Closing would fold the `-wal` file into one that it may not belong to, so it must never happen."""
        if self._database and not self._read_only and (self._fingerprint or os.path.exists(f"{self.path}-wal")):
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._database))
        elif self._database:
            self._database.close()
        self._database = self._fingerprint = None
        malformed = f"the command log {self.path} is damaged ({error}); restore it from a copy, or start a new run"
        self._damage = str(error) if isinstance(error, Damaged) else malformed
        raise Damaged(self._damage) from None

    def _finish(self) -> None:
        with suppress(sqlite3.Error, OSError, Damaged):
            self._check()
            if self._database and self._fingerprint and self._ownership:
                self._fold(self._database, self._fingerprint)
                self._leave_one_file(self._database, self._ownership)
        self._disconnect()
        if ownership := self._ownership:
            self._ownership = None
            ownership.release()

    def _leave_one_file(self, database: sqlite3.Connection, ownership: Ownership) -> None:
        """The `-wal` file goes by a rename, which can't outlive a takeover."""
        self._check()
        try:
            ownership.move_to_new_file(self.path, marks_of(self.path, ()))
            self._fingerprint = None
        except (OSError, sqlite3.Error):  # as when there is no room for a copy
            with ownership.dropping_wal(self.path):
                self._check()
                self._fingerprint = None
                _count_fold(database)  # where closing can't be kept from folding, it then has a page to fold,
                database.interrupt()  # fails, and deletes nothing
                self._disconnect()

    def _disconnect(self) -> None:
        if self._database:
            with suppress(Damaged, sqlite3.Error, OSError):
                self._check()
                if self._fingerprint:  # a write whose sync has failed must not be found again, and taken for durable
                    self._database.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        database, self._database, self._fingerprint, self._next = self._database, None, None, None
        if database:
            database.close()
        self._opened.close()


def _can_keep_wal() -> bool:
    """A Python 3.11 that has SQLite built in may hide its functions."""
    return sys.version_info >= (3, 12) or hasattr(_sqlite_library(), "sqlite3_db_config")


def _keep_wal_on_close(database: sqlite3.Connection) -> None:
    """SQLite would delete it by its name, which after a pause may be the next owner's."""
    if sys.version_info >= (3, 12):
        database.setconfig(_NO_CKPT_ON_CLOSE)
    elif _can_keep_wal():
        handle = ctypes.c_void_p.from_address(id(database) + object.__basicsize__)  # in 3.11, the first field
        _sqlite_library().sqlite3_db_config(handle, _NO_CKPT_ON_CLOSE, 1, None)


def _sqlite_library() -> ctypes.CDLL:
    return ctypes.CDLL(getattr(sys.modules["_sqlite3"], "__file__", None))


def _count_fold(database: sqlite3.Connection) -> None:
    (folds,) = database.execute("PRAGMA user_version").fetchone()
    database.execute(f"PRAGMA user_version = {(folds + 1) % 2**31}")


def _code(error: Exception) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _is_for_want_of_room(error: Exception) -> bool:
    return _code(error) in _NO_ROOM or getattr(error, "errno", None) in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


def _crc(database: sqlite3.Connection, last: int) -> int:
    """SQLite joins the records sooner than Python can fetch them."""
    query = "SELECT CAST(group_concat(record, '') AS BLOB) FROM records WHERE position BETWEEN ? AND ?"
    crc = 0
    for first in range(1, last + 1, _JOINED_MAX):
        (joined,) = database.execute(query, (first, min(first + _JOINED_MAX - 1, last))).fetchone()
        crc = google_crc32c.extend(crc, joined or b"")
    return crc


def _read(database: sqlite3.Connection, position: int, count_max: int) -> list[bytes]:
    query = "SELECT ifnull(CAST(record AS BLOB), x'') FROM records WHERE position >= ? ORDER BY position LIMIT ?"
    with closing(database.execute(query, (position, count_max))) as rows:
        return page(record for (record,) in rows)
