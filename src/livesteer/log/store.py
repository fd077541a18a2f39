"""What a CommandLog needs from the place where records are kept."""

from __future__ import annotations

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from typing import Any

import google_crc32c

from livesteer.log.records import Damaged

READ_RECORDS_MAX = 512
READ_BYTES_MAX = 2 << 20
SLOW_SYNC_S = 0.01  # from here on, a lost race between gateways costs more than a hop between them
AILING_SYNC_S = 0.08  # and from here on, the operator is told
HUNG_S = 3.0  # A disk that has not answered for so long is said to hang.


Wake = Callable[[int, int | None], None]  # a position; and the writer, if it is a claim


class Store(ABC):
    """Numbered records that never change. Every call is linearizable, and ends within seconds.

    A call that raises Unavailable may still have had its effect, then or later.
    """

    shared = False  # whether other gateways append too
    is_audited = False  # whether others read every record before it is served, and again now and then

    @abstractmethod
    async def append(self, position: int, record: bytes, link: bytes) -> list[bytes]:
        """Durably stores `record` at `position`, if the store ends with the record before, whose tag is `link`.

        Returns what `read(position)` now would. So the caller won if the first is its own, and an empty list means
        that the store has lost records.
        """

    @abstractmethod
    async def read(self, position: int, count_max: int = READ_RECORDS_MAX) -> list[bytes]:
        """Consecutive records from `position` on: at least one, if there are any."""

    @abstractmethod
    async def last_position(self) -> int:
        """Of the newest record, or 0."""

    async def glance(self, position: int) -> list[bytes]:
        """Like `read`, for a record that is known to be there. It need not wait for the newest."""
        return await self.read(position)

    async def crc(self, last: int) -> int:
        """The CRC-32C of the records up to this one, as far as it has them."""
        crc, position = 0, 1
        while position <= last and (found := await self.read(position, min(last - position + 1, 2 * READ_RECORDS_MAX))):
            crc, position = google_crc32c.extend(crc, b"".join(found)), position + len(found)
        return crc

    async def record_at(self, position: int) -> bytes | None:
        """Unlike `read`, this may ask far beyond the end."""
        return next(iter(await self.read(position, 1)), None)

    @abstractmethod
    async def load_snapshot(self) -> bytes | None: ...

    @abstractmethod
    async def save_snapshot(self, position: int, snapshot: bytes) -> None:
        """Keeps the state after `position`, and tidies up. A snapshot only saves time: the records stay."""

    @property
    def ailments(self) -> list[str]:
        """What an operator must mend, though calls may still succeed. It is kept up once `watch` is called."""
        return []

    @property
    def stoppage(self) -> str:
        """Why no append can succeed just now, though none may have failed."""
        return ""

    @property
    def slow_disks(self) -> dict[str, str]:
        return {
            place: f"the command log's disk at {place} is slow: a sync takes {1000 * sync_s:.0f} ms"
            for place, sync_s in self.syncs_s.items()
            if sync_s > AILING_SYNC_S
        }

    @property
    def syncs_s(self) -> dict[str, float]:
        """How long a sync has lately taken on each of its disks."""
        return {}

    @property
    def commit_s(self) -> float:
        """The same for the disks that an append waits for, if the store is shared."""
        return 0.0

    def watch(self, wake: Wake) -> None:  # noqa: B027
        """Calls `wake` when others append or claim. Calls may be late, lost or repeated."""

    def claim(self, position: int, writer: int) -> None:  # noqa: B027
        """Tells those who watch that `writer`, at `position`, wants a turn. It is a hint, and may be lost."""

    async def close(self) -> None:  # noqa: B027
        pass


class RefusedStore(Store):
    """Stands in for one that is damaged, and must be left as it is."""

    def __init__(self, why: str) -> None:
        self.why = why

    async def append(self, position: int, record: bytes, link: bytes) -> list[bytes]:
        raise Damaged(self.why)

    async def read(self, position: int, count_max: int = READ_RECORDS_MAX) -> list[bytes]:
        raise Damaged(self.why)

    async def last_position(self) -> int:
        raise Damaged(self.why)

    async def load_snapshot(self) -> bytes | None:
        raise Damaged(self.why)

    async def save_snapshot(self, position: int, snapshot: bytes) -> None:
        raise Damaged(self.why)


async def cancel(*tasks: asyncio.Task[Any] | None) -> None:
    """Ends those that were started."""
    for task in filter(None, tasks):
        task.cancel()
    await asyncio.gather(*filter(None, tasks), return_exceptions=True)


def page(records: Iterable[bytes]) -> list[bytes]:
    """As many of the first records as one read may return."""
    taken, size = [], 0
    for record in records:
        taken.append(record)
        size += len(record)
        if size >= READ_BYTES_MAX:
            break
    return taken
