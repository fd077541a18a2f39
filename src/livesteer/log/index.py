"""Finds entries by their footprints, over the whole log. journal/conflicts.md has the reasons and the figures.

Memory holds the footprints of all entries after `floor`. Those that came since the log was opened are added as they
are read. Older ones are loaded when a search needs them, newest first: from the archive, or else from the store.
A search gives way to the loop several times a millisecond, so that it holds up no ack and no query.
"""

from __future__ import annotations

import asyncio
import logging
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from pathlib import Path
from typing import TypeVar

from livesteer.log.archive import BLOCK_ENTRIES, ERRORS, PAGE_ENTRIES, Archive
from livesteer.log.footprints import Footprints, Search, Table
from livesteer.log.history import History
from livesteer.log.records import tag_of
from livesteer.log.store import Store
from livesteer.model.entries import ENTRY_BYTES_MAX, Entry, Outcome
from livesteer.model.errors import SteeringError, Unavailable

T = TypeVar("T")
_PROBES_AT_ONCE = 12  # Each takes about 20 microseconds in one table.
_BUSY_PAUSE_S = 0.002
_ENTRIES_AT_ONCE = 2 * PAGE_ENTRIES
_ARCHIVE_S = 1.0  # An archive that takes longer is passed over.
_LOOK_S, _AFTER_TROUBLE_S = 1.0, 60.0
logger = logging.getLogger(__name__)


class Index:
    """`_older` has the tables from `floor` up to where `_live` begins, newest first."""

    def __init__(self, store: Store, history: History) -> None:
        self._store, self._history, self._state = store, history, history.state
        self.floor = self._state.head
        self._live = Footprints(self.floor)
        self._older: list[Table] = []
        self._archive: Archive | None = None
        self._damage: Exception | None = None  # A reader has met this in the archive, which is to be made anew.
        self._loading, self._searching = asyncio.Lock(), asyncio.Lock()

    def add(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._live.add(entry.index, entry.body)

    def is_near(self, after: int) -> bool:
        """Whether `find_now` would be quick."""
        return after >= self._live.near

    def find_now(self, search: Search, after: int) -> list[int]:
        if after < (self._older[0].last if self._older else self.floor):
            raise Unavailable("this gateway has yet to read the log back to that command; send it again")
        return self._live.find(search, after)

    async def find(
        self,
        search: Search,
        after: int,
        before: int,
        count: int,
        newest: bool = False,
        is_busy: Callable[[], bool] = bool,
    ) -> list[int]:
        """The first `count` entries between those two that the search finds, or the `newest`, in that order.

        While the log `is_busy`, the search leaves most of the loop's time to it.
        """
        found: list[int] = []
        work = 0
        async with aclosing(self._tables(after, before, newest)) as tables:
            async for table in tables:
                if (work := work + len(search.probes) + len(search.unless)) > _PROBES_AT_ONCE:
                    work = 0
                    async with self._searching:  # However many searches there are, the loop has one turn of them.
                        await asyncio.sleep(_BUSY_PAUSE_S if is_busy() else 0)
                indices = table.find(search, after, min(before, table.last + 1))
                found += reversed(indices) if newest else indices
                if len(found) >= count:
                    break
        return found[:count]

    async def fetch(self, indices: list[int], bytes_max: float) -> list[tuple[int, bytes, Outcome | None]]:
        """The bodies and outcomes of the first of these entries, as many as fit in `bytes_max` and at least one."""
        found: list[tuple[int, bytes, Outcome | None]] = []
        for first in range(0, len(indices), PAGE_ENTRIES):
            some = indices[first : first + PAGE_ENTRIES]
            read = await self._read(sorted(some))  # The history reads ahead, and never back.
            for index in some:
                body, outcome = read[index]
                if (bytes_max := bytes_max - len(body)) < 0 and found:
                    return found
                found.append((index, body, outcome and self._state.amend(outcome)))
        return found

    async def _read(self, indices: list[int]) -> dict[int, tuple[bytes, Outcome | None]]:
        history = self._history
        old = [it for it in indices if self._archive and it <= self._archive.paged and not history.is_recent(it)]
        read: dict[int, tuple[bytes, Outcome | None]] = {}
        if old:
            read |= await self._from_archive(lambda archive: archive.entries(old)) or {}
        for index in [it for it in indices if it not in read]:
            (entry,), outcomes = await history.entries(index - 1, 1, 0), await history.first_outcomes(index - 1, 1)
            read[index] = entry.body, outcomes[0] if outcomes else None
        return read

    async def keep_archive(self, path: Path) -> None:
        """Keeps the archive up with the log, for good, and has all footprints loaded before anybody needs them."""
        try:
            await self._keep(archive := Archive(path), path)
        finally:
            with suppress(TimeoutError):
                await asyncio.wait_for(archive.close(), _ARCHIVE_S)

    async def _keep(self, archive: Archive, path: Path) -> None:
        block = Footprints(0)
        while True:
            try:
                if self._damage:
                    raise self._damage
                if not self._archive:
                    await self._open(archive)
                    block = Footprints(archive.last)
                while block.last + _ENTRIES_AT_ONCE <= self._state.saved:
                    block = await self._archive_more(archive, block)
                await self._load_back_to(0)
            except SteeringError as error:
                logger.info("the command log is not indexed yet: %s", error)
            except ERRORS as error:
                logger.warning("old commands will be slow to find for now, since %s can't be kept: %s", path, error)
                self._archive = self._damage = None
                await archive.clear()
                await asyncio.sleep(_AFTER_TROUBLE_S)
            await asyncio.sleep(_LOOK_S)

    async def _open(self, archive: Archive) -> None:
        if end := await archive.end():
            archive.last, position, link = end
            archive.paged = archive.last
            if tag_of(await self._store.record_at(position) or b"") != link:
                await archive.clear()
        self._archive = archive

    async def _archive_more(self, archive: Archive, block: Footprints) -> Footprints:
        """`block` has the footprints of the entries since the archive's last block. Returns the one to go on with."""
        outcomes = await self._history.first_outcomes(after := block.last, _ENTRIES_AT_ONCE)
        bodies = await self._read_into(block, after + _ENTRIES_AT_ONCE)
        await archive.add_pages(after, list(zip(bodies, outcomes, strict=True)))
        if block.last % BLOCK_ENTRIES:
            return block
        block.finish_table()
        await archive.add_block(block.full, self._state.position, self._state.link)
        return Footprints(block.last)

    async def _read_into(self, footprints: Footprints, last: int) -> list[bytes]:
        """Adds the entries that it lacks, up to that one, and returns their bodies. If it raises, it has added none."""
        bodies: list[bytes] = []
        while (after := footprints.last + len(bodies)) < last:
            bodies += [it.body for it in await self._history.entries(after, last - after, ENTRY_BYTES_MAX)]
            await asyncio.sleep(0)
        for body in bodies:
            footprints.add(footprints.last + 1, body)
        return bodies

    async def _tables(self, after: int, before: int, newest: bool) -> AsyncGenerator[Table, None]:
        if not newest:
            await self._load_back_to(after)
        tables, taken = [*self._older[::-1], *self._live.tables()], len(self._older)
        for table in tables[::-1] if newest else tables:
            if table.last > after and table.after + 1 < before:
                yield table
        while newest and (taken < len(self._older) or self.floor > after):
            if taken == len(self._older):
                await self._load_back_to(self.floor - 1)
            yield self._older[taken]
            taken += 1

    async def _load_back_to(self, after: int) -> None:
        while self.floor > after:
            async with self._loading:
                if self.floor > after:
                    tables = await self._block_before(floor := self.floor)
                    self._older += [it._replace(last=min(it.last, floor)) for it in tables[::-1] if it.after < floor]
                    self.floor = tables[0].after

    async def _block_before(self, floor: int) -> list[Table]:
        first = (floor - 1) // BLOCK_ENTRIES * BLOCK_ENTRIES
        is_archived = self._archive and floor <= self._archive.last
        if is_archived and (tables := await self._from_archive(lambda it: it.tables(first + BLOCK_ENTRIES))):
            return tables
        footprints = Footprints(first)
        while footprints.last < floor:
            await self._read_into(footprints, min(footprints.last + _ENTRIES_AT_ONCE, floor))
        footprints.finish_table()
        return footprints.full

    async def _from_archive(self, read: Callable[[Archive], Awaitable[T]]) -> T | None:
        assert self._archive
        try:
            async with asyncio.timeout(_ARCHIVE_S):
                return await read(self._archive)
        except TimeoutError:
            return None
        except ERRORS as error:
            self._damage = error
            return None
