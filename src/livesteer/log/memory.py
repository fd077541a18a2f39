"""A store in memory, for simulators. It uses only the running loop's clock."""

from __future__ import annotations

import asyncio
from collections.abc import Callable

from livesteer.log.records import tag_of
from livesteer.log.store import READ_RECORDS_MAX, Store, Wake, page


class MemoryDisk:
    """What outlives a gateway. Several stores may share one."""

    def __init__(self) -> None:
        self.records: list[bytes] = []
        self.snapshot: bytes | None = None
        self.watchers: dict[MemoryStore, Wake] = {}


class MemoryStore(Store):
    """One gateway's way to a disk.

    `delay` is called before and after each call takes effect. It returns the seconds to wait, or raises
    Unavailable to lose the request or its answer.
    """

    shared = True

    def __init__(self, shared: MemoryDisk | None = None, delay: Callable[[], float] = lambda: 0.0) -> None:
        self.disk = shared or MemoryDisk()
        self._delay = delay

    async def append(self, position: int, record: bytes, link: bytes) -> list[bytes]:
        await asyncio.sleep(self._delay())
        records = self.disk.records
        if len(records) == position - 1 and (not records or tag_of(records[-1]) == link):
            records.append(record)
            self._tell(position, None)
        return await self._answer(position, READ_RECORDS_MAX)

    async def read(self, position: int, count_max: int = READ_RECORDS_MAX) -> list[bytes]:
        await asyncio.sleep(self._delay())
        return await self._answer(position, count_max)

    async def last_position(self) -> int:
        return len(self.disk.records)

    async def _answer(self, position: int, count_max: int) -> list[bytes]:
        found = page(self.disk.records[position - 1 : position - 1 + count_max])
        await asyncio.sleep(self._delay())
        return found

    async def load_snapshot(self) -> bytes | None:
        return self.disk.snapshot

    async def save_snapshot(self, position: int, snapshot: bytes) -> None:
        self.disk.snapshot = snapshot

    def watch(self, wake: Wake) -> None:
        self.disk.watchers[self] = wake

    def claim(self, position: int, writer: int) -> None:
        self._tell(position, writer)

    def _tell(self, position: int, claimant: int | None) -> None:
        for store, wake in self.disk.watchers.items():
            if store is not self:
                wake(position, claimant)

    async def close(self) -> None:
        self.disk.watchers.pop(self, None)
