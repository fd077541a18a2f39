"""The default store: one SQLite file beside the one gateway, synced before each append returns."""

from __future__ import annotations

import ctypes
import os
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from livesteer.log.disk import sync_folder
from livesteer.log.records import Damaged, tag_of
from livesteer.log.sqlite_files import Fingerprint, Ownership, reading
from livesteer.log.store import READ_RECORDS_MAX, Store, page
from livesteer.log.thread import DiskThread
from livesteer.model.errors import Unavailable

T = TypeVar("T")
JOURNAL_BYTES_MAX = 4 << 20

_SETTINGS = (
    "locking_mode = EXCLUSIVE",  # before all else, so that there is no -shm file
    "page_size = 1024",  # a sync that needs a new block takes twice as long, and most records then need none
    "journal_mode = WAL",
    "wal_autocheckpoint = 0",
    "synchronous = FULL",
    "fullfsync = ON",
)
_INSERT = "INSERT INTO records VALUES (?, ?)"
_TABLES = (
    "run (id TEXT NOT NULL)",
    "records (position INTEGER PRIMARY KEY, record BLOB NOT NULL)",
    "snapshots (position INTEGER PRIMARY KEY, snapshot BLOB NOT NULL)",
)


class SqliteStore(Store):
    """All calls run in order on one thread. The file is opened on first use, and again after any error.

    All but the gateway must be `read_only`, and then see the log as it was at their first call. Once another program
    has written to the files, every call raises Damaged.
    """

    def __init__(self, path: Path, run_id: str, read_only: bool = False) -> None:
        self.path, self._run_id, self._read_only = path.absolute(), run_id, read_only
        self._thread = DiskThread()
        self._database: sqlite3.Connection | None = None
        self._opened = ExitStack()
        self._ownership: Ownership | None = None
        self._fingerprint: Fingerprint | None = None
        self._folded = False  # since it was opened; until then the -wal file may end with a torn write
        self._next: tuple[int, bytes] | None = None  # the position and link that follow the last append
        self._damage = ""

    async def append(self, position: int, record: bytes, link: bytes) -> list[bytes]:
        return await self._thread.run(partial(self._guarded, self._append, position, [record], link), hold=True)

    async def extend(self, position: int, records: list[bytes], link: bytes) -> None:
        """Appends many records with one sync."""
        await self._run(self._append, position, records, link)

    async def read(self, position: int, count_max: int = READ_RECORDS_MAX) -> list[bytes]:
        return await self._run(_read, position, count_max)

    async def load_snapshot(self) -> bytes | None:
        query = "SELECT max(position), snapshot FROM snapshots"
        return await self._run(lambda database: database.execute(query).fetchone()[1])

    async def save_snapshot(self, position: int, snapshot: bytes) -> None:
        await self._run(self._replace_snapshot, position, snapshot)

    async def close(self) -> None:
        if self._thread.end.alive:
            await self._thread.run(self._finish)
        self._thread.end()

    async def _run(self, work: Callable[..., T], *args: Any) -> T:
        return await self._thread.run(partial(self._guarded, work, *args))

    def _guarded(self, work: Callable[..., T], *args: Any) -> T:
        if self._damage:
            raise Damaged(self._damage)
        try:
            try:
                self._check()
                return work(self._database or self._connect(), *args)
            except (sqlite3.Error, OSError, Damaged):
                self._disconnect()
                raise
        except BlockingIOError:
            raise Unavailable(f"the command log {self.path} is in use by another gateway; end that first") from None
        except (sqlite3.Error, OSError) as error:
            raise Unavailable(
                f"cannot use the command log {self.path}: {error}; check its disk and free space"
            ) from error

    def _connect(self) -> sqlite3.Connection:
        database = self._opened.enter_context(reading(self.path)) if self._read_only else self._open_for_writing()
        (owner,) = database.execute("SELECT max(id) FROM run").fetchone()
        if owner != self._run_id:
            raise Damaged(f"{self.path} is the log of run {owner}, not of run {self._run_id}; move it away")
        self._database = database
        return database

    def _open_for_writing(self) -> sqlite3.Connection:
        ownership = self._ownership = self._ownership or Ownership(self.path)
        with suppress(FileExistsError):  # SQLite gives its side files the same mode
            os.close(os.open(self.path, os.O_CREAT | os.O_EXCL, 0o600))
        uri = f"{self.path.as_uri()}?vfs={'unix' if ownership.locks else 'unix-none'}"
        database = self._database = sqlite3.connect(uri, uri=True, isolation_level=None, timeout=2.0)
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
            last, record = database.execute("SELECT max(position), record FROM records").fetchone()
            if (last or 0) != position - 1 or (record and tag_of(record) != link):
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
        try:
            (folds,) = database.execute("PRAGMA user_version").fetchone()
            database.execute(f"PRAGMA user_version = {(folds + 1) % 2**31}")
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        finally:
            fingerprint.take()
        self._folded = True

    def _check(self, wrote: bool = False) -> None:
        fingerprint, ownership = self._fingerprint, self._ownership
        if ownership and ownership.taken:
            what = "has been taken over by a gateway on another machine"
        elif fingerprint and not (fingerprint.extend() if wrote else fingerprint.matches()):
            what = "was deleted, replaced or overwritten while in use, so records may have been lost or rolled back"
        else:
            return
        # Closing would write pages over a file that is no longer the one they belong to, so it must never happen.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._database))
        self._database = self._fingerprint = None
        self._damage = f"cannot use the command log {self.path}: it {what}; start one gateway, on the newest copy"
        raise Damaged(self._damage)

    def _finish(self) -> None:
        with suppress(sqlite3.Error, OSError, Damaged):
            self._check()
            if self._database and not self._read_only:  # leave one file, which can be copied alone
                self._fingerprint = None
                self._database.execute("PRAGMA journal_mode = DELETE")
        self._disconnect()
        if ownership := self._ownership:
            self._ownership = None
            ownership.release()

    def _disconnect(self) -> None:
        if self._database:
            with suppress(Damaged, OSError):
                self._check()
        database, self._database, self._fingerprint, self._next = self._database, None, None, None
        if database:
            database.close()
        self._opened.close()


def _read(database: sqlite3.Connection, position: int, count_max: int) -> list[bytes]:
    query = "SELECT record FROM records WHERE position >= ? ORDER BY position LIMIT ?"
    with closing(database.execute(query, (position, count_max))) as rows:
        return page(record for (record,) in rows)
