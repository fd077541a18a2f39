"""A gateway's own copy of the settled part of the log, in a form that is quick to search. It only saves time.

A store is made for appending: finding one old entry takes a bisection, and with etcd a pack of half a megabyte. Here an
entry takes one small read, and the footprints of a week's commands are loaded without decoding any command. The file
names a record of the log that it was made from, and is begun anew if the log lacks that, or if it can't be read.
"""

from __future__ import annotations

import sqlite3
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import TypeVar

import msgspec

from livesteer.log.footprints import Table
from livesteer.log.thread import DiskThread
from livesteer.model.entries import Outcome
from livesteer.wire import codec

T = TypeVar("T")
Settled = tuple[bytes, Outcome]  # An entry's body, and its outcome as it was first saved.
BLOCK_ENTRIES = 4096
PAGE_ENTRIES = 32  # So many are compressed together.
ERRORS = (sqlite3.Error, OSError, zlib.error, msgspec.DecodeError, TypeError)  # A row that has gone gives the last.
_SETUP = """
    PRAGMA journal_mode = TRUNCATE;
    CREATE TABLE IF NOT EXISTS blocks (last INTEGER PRIMARY KEY, position INTEGER, link BLOB, tables BLOB);
    CREATE TABLE IF NOT EXISTS pages (number INTEGER PRIMARY KEY, entries BLOB);
"""
_decode_page = msgspec.msgpack.Decoder(list[Settled]).decode


class Archive:
    """It has the entries up to `paged`, and whole blocks up to `last`. A call may raise one of `ERRORS`, or hang."""

    def __init__(self, path: Path) -> None:
        self.last = self.paged = 0
        self._path = path
        self._thread = DiskThread()
        self._database: sqlite3.Connection | None = None

    async def end(self) -> tuple[int, int, bytes] | None:
        """The file's last entry, and the position and tag of a record by which the log had all that it holds."""
        query = "SELECT last, position, link FROM blocks ORDER BY last DESC LIMIT 1"
        has_file = await self._thread.run(self._path.exists)
        return await self._run(lambda database: database.execute(query).fetchone()) if has_file else None

    async def add_pages(self, after: int, entries: list[Settled]) -> None:
        """They outlast this process only once their block has been added."""

        def add(database: sqlite3.Connection) -> None:
            for at in range(0, len(entries), PAGE_ENTRIES):
                page = zlib.compress(msgspec.msgpack.encode(entries[at : at + PAGE_ENTRIES]), 1)
                database.execute("REPLACE INTO pages VALUES (?, ?)", ((after + at) // PAGE_ENTRIES, page))

        await self._run(add)
        self.paged = after + len(entries)

    async def add_block(self, tables: list[Table], position: int, link: bytes) -> None:
        def add(database: sqlite3.Connection) -> None:
            row = tables[-1].last, position, link, zlib.compress(codec.encode(tables), 0)  # This adds a checksum.
            database.execute("REPLACE INTO blocks VALUES (?, ?, ?, ?)", row)
            database.commit()

        await self._run(add)
        self.last = tables[-1].last

    async def tables(self, last: int) -> list[Table]:
        """Those of the block that ends with this entry."""

        def read(database: sqlite3.Connection) -> list[Table]:
            (data,) = database.execute("SELECT tables FROM blocks WHERE last = ?", (last,)).fetchone()
            return [Table(*it) for it in codec.decode(zlib.decompress(data))]

        return await self._run(read)

    async def entries(self, indices: Iterable[int]) -> dict[int, Settled]:
        def read(database: sqlite3.Connection) -> dict[int, Settled]:
            found: dict[int, Settled] = {}
            for number, some in groupby(indices, lambda it: (it - 1) // PAGE_ENTRIES):
                (data,) = database.execute("SELECT entries FROM pages WHERE number = ?", (number,)).fetchone()
                page = _decode_page(zlib.decompress(data))
                found |= {it: page[(it - 1) % PAGE_ENTRIES] for it in some}
            return found

        return await self._run(read)

    async def clear(self) -> None:
        self.last = self.paged = 0
        await self.close()
        with suppress(OSError):
            await self._thread.run(self._path.unlink)

    async def close(self) -> None:
        def close() -> None:
            if database := self._database:
                self._database = None
                database.close()

        await self._thread.run(close)

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        return await self._thread.run(partial(self._with_database, work))

    def _with_database(self, work: Callable[[sqlite3.Connection], T]) -> T:
        if self._database is None:
            self._path.touch(0o600)
            self._database = sqlite3.connect(self._path, check_same_thread=False)
            self._database.executescript(_SETUP)
        return work(self._database)
