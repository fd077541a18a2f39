"""Moves to the node's disk what the gateways are slow to store: records' answers, and tracks' maps.

So an outage of any length loses neither, and nor does the end of this agent or of its shared memory meanwhile.
"""

from __future__ import annotations

import asyncio
import logging
import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic
from typing import TypeVar

from livesteer.agent.backlog import Backlog
from livesteer.agent.spool import Parts, Spool
from livesteer.frames.folder import FINAL_PREFIX
from livesteer.log.thread import DiskThread
from livesteer.tracks import finals, interim
from livesteer.tracks.spill import Spill
from livesteer.wire import tree

T = TypeVar("T")
OVERDUE_S = 3.0  # Gateways say what they have stored about once a second.
_WAIT_S = 2.0  # for the disk, as an agent ends
_COPY_BYTES = 1 << 20
_MAPS = (FINAL_PREFIX, interim.FOLDER)  # In the node's folder, the names of maps' shares begin so.
logger = logging.getLogger(__name__)


class Keeper:
    """Owns the thread that uses the disk. The backlog changes only in the event loop."""

    def __init__(self, spill: Spill, backlog: Backlog) -> None:
        self._spill, self._backlog, self._spool = spill, backlog, Spool(spill)
        self._thread = DiskThread()
        self._task: asyncio.Task[None] | None = None
        self._due_at = monotonic() + OVERDUE_S
        self._seen: set[Path] = set()  # These maps' shares were in shared memory at the last look.
        self._trouble = ""

    async def start(self) -> None:
        """It blocks. Call it before any recall, which would otherwise be told that those turns are lost."""
        with suppress(OSError):
            for offer in self._spool.load():
                self._backlog.note_spilled(offer)
            self._spill.tidy()

    async def close(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_WAIT_S):
                if self._task:
                    await asyncio.wait([self._task])
                await self._keep(overdue_s=0.0)
        self._thread.end()

    def tend(self) -> None:
        """Call it at each tick, and when the backlog has grown."""
        if (not self._task or self._task.done()) and (monotonic() >= self._due_at or self._is_pressing):
            self._due_at = monotonic() + OVERDUE_S
            if not self._backlog.is_empty or self._spill.is_used or self._may_hold_maps():
                self._task = asyncio.ensure_future(self._keep(OVERDUE_S))

    async def read(self, recall: tree.Recall) -> dict[int, Parts]:
        return await self._on_disk(partial(self._spool.read, recall.attempt, recall.first, recall.count))

    @property
    def _is_pressing(self) -> bool:
        return self._backlog.is_overfull and not self._trouble

    def _may_hold_maps(self) -> bool:
        """A run with no records or tracks pays only for this listing."""
        try:
            return any([name.startswith(_MAPS) for name in os.listdir(self._spill.memory)])
        except OSError:
            return True

    async def _on_disk(self, work: Callable[[], T]) -> T:
        return await self._thread.run(work)

    async def _keep(self, overdue_s: float) -> None:
        backlog = self._backlog
        try:
            if backlog.spilled or self._spill.is_used:
                stored = dict(backlog.stored)
                await self._on_disk(partial(self._spool.remove, stored))
                backlog.note_removed(stored)
                await self._on_disk(self._spill.tidy)
            before = monotonic() - (0.0 if backlog.is_overfull else overdue_s)
            while batch := backlog.unsaved(before):
                await self._on_disk(partial(self._spool.append, batch))
                backlog.note_spilled(batch.offer)
            seen, self._seen = self._seen, set(finals.all_shares(self._spill.memory))
            for path in sorted(self._seen & seen if overdue_s else self._seen):
                with suppress(FileNotFoundError):  # A gateway has stored it meanwhile.
                    await self._on_disk(partial(self._copy, path))
                    finals.unlink(path)  # in the loop, so that no listing finds it in neither place
            self._trouble = ""
        except OSError as error:
            if not self._trouble:
                logger.warning("results that no gateway has stored stay in memory, since %s", error)
            self._trouble = str(error)

    def _copy(self, path: Path) -> None:
        with path.open("rb") as file:
            pieces = iter(partial(file.read, _COPY_BYTES), b"")
            self._spill.write(path.relative_to(self._spill.memory), pieces, path.stat().st_size)
