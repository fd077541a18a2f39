"""The default store: one SQLite file beside the one gateway, synced before each append returns."""

from __future__ import annotations

import asyncio
import os
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, TypeVar

from livesteer.log.disk import sync_folder
from livesteer.log.records import Damaged, tag_of
from livesteer.log.store import READ_RECORDS_MAX, Store, page
from livesteer.model.errors import Unavailable

T = TypeVar("T")

_TABLES = (
    "run (id TEXT NOT NULL)",
    "records (position INTEGER PRIMARY KEY, record BLOB NOT NULL)",
    "snapshots (position INTEGER PRIMARY KEY, snapshot BLOB NOT NULL)",
)


class SqliteStore(Store):
    """All calls run in order on one thread. The file is opened on first use, and again after any error.

    All but the gateway must be `read_only`. On a network file system they may not see its locks, and a writer that
    believes itself alone folds the `-wal` file into the log and removes it.
    """

    def __init__(self, path: Path, run_id: str, read_only: bool = False) -> None:
        self.path, self._run_id, self._read_only = path.absolute(), run_id, read_only
        self._thread = ThreadPoolExecutor(1, "log")
        self._database: sqlite3.Connection | None = None
        self._inodes: list[int] = []

    async def append(self, position: int, record: bytes, link: bytes) -> list[bytes]:
        return await self._run(self._append, position, [record], link)

    async def extend(self, position: int, records: list[bytes], link: bytes) -> None:
        """Appends many records with one sync."""
        await self._run(self._append, position, records, link)

    async def read(self, position: int, count_max: int = READ_RECORDS_MAX) -> list[bytes]:
        return await self._run(_read, position, count_max)

    async def load_snapshot(self) -> bytes | None:
        query = "SELECT max(position), snapshot FROM snapshots"
        return await self._run(lambda database: database.execute(query).fetchone()[1])

    async def save_snapshot(self, position: int, snapshot: bytes) -> None:
        await self._run(_replace_snapshot, position, snapshot)

    async def close(self) -> None:
        with suppress(RuntimeError):  # already closed
            await asyncio.get_running_loop().run_in_executor(self._thread, self._finish)
        self._thread.shutdown(wait=False)

    async def _run(self, work: Callable[..., T], *args: Any) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, self._guarded, work, args)

    def _guarded(self, work: Callable[..., T], args: tuple[Any, ...]) -> T:
        try:
            return work(self._database or self._connect(), *args)
        except (sqlite3.Error, OSError, Damaged) as error:
            self._disconnect()
            if isinstance(error, Damaged):
                raise
            raise Unavailable(
                f"cannot use the command log {self.path}: {error}; check its disk and free space"
            ) from error

    def _connect(self) -> sqlite3.Connection:
        if self._read_only:
            database = self._database = sqlite3.connect(f"{self.path.as_uri()}?mode=ro", uri=True, timeout=2.0)
        else:
            database = self._open_for_writing()
        (owner,) = database.execute("SELECT max(id) FROM run").fetchone()
        if owner != self._run_id:
            raise Damaged(f"{self.path} is the log of run {owner}, not of run {self._run_id}; move it away")
        # A process that died between its write and its sync left a record that can be read but is not yet safe.
        with suppress(FileNotFoundError), open(self._files()[1], "rb") as journal:
            os.fsync(journal.fileno())
        return database

    def _open_for_writing(self) -> sqlite3.Connection:
        with suppress(FileExistsError):  # SQLite gives its side files the same mode
            os.close(os.open(self.path, os.O_CREAT | os.O_EXCL, 0o600))
        database = self._database = sqlite3.connect(self.path, isolation_level=None, timeout=2.0)
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        database.execute("PRAGMA fullfsync = ON")
        database.execute("PRAGMA journal_size_limit = 8388608")
        if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'run'").fetchall():
            with database:
                database.execute("BEGIN IMMEDIATE")
                for table in _TABLES:
                    database.execute(f"CREATE TABLE {table}")
                database.execute("INSERT INTO run VALUES (?)", (self._run_id,))
        sync_folder(self.path.parent)
        with suppress(PermissionError):  # the run's folder may be new too
            sync_folder(self.path.parent.parent)
        self._inodes = [os.stat(file).st_ino for file in self._files()]
        return database

    def _files(self) -> tuple[Path, str]:
        return self.path, f"{self.path}-wal"

    def _append(self, database: sqlite3.Connection, position: int, records: list[bytes], link: bytes) -> list[bytes]:
        with database:
            database.execute("BEGIN IMMEDIATE")
            last, record = database.execute("SELECT max(position), record FROM records").fetchone()
            if (last or 0) != position - 1 or (record and tag_of(record) != link):
                return _read(database, position, READ_RECORDS_MAX)
            database.executemany("INSERT INTO records VALUES (?, ?)", enumerate(records, position))
        # Writes to a file that has been deleted or replaced succeed, and are lost.
        if [os.stat(file).st_ino for file in self._files()] != self._inodes:
            raise OSError("the file was replaced while in use")
        return records

    def _finish(self) -> None:
        if self._database and not self._read_only:
            with suppress(sqlite3.Error):  # leave one file, which can be copied alone or read from a read-only folder
                self._database.execute("PRAGMA busy_timeout = 0")
                self._database.execute("PRAGMA journal_mode = DELETE")
        self._disconnect()

    def _disconnect(self) -> None:
        database, self._database = self._database, None
        if database:
            database.close()


def _read(database: sqlite3.Connection, position: int, count_max: int) -> list[bytes]:
    query = "SELECT record FROM records WHERE position >= ? ORDER BY position LIMIT ?"
    with closing(database.execute(query, (position, count_max))) as rows:
        return page(record for (record,) in rows)


def _replace_snapshot(database: sqlite3.Connection, position: int, snapshot: bytes) -> None:
    with database:
        database.execute("BEGIN IMMEDIATE")
        database.execute("DELETE FROM snapshots")
        database.execute("INSERT INTO snapshots VALUES (?, ?)", (position, snapshot))
