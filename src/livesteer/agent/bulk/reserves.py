"""Gives pages to the buffers that will stand in for pinned ones, so that no rank has to do it within a step.

Allocating pages changes no byte, so it needs no agreement with the rank. What is left undone, the rank does.
"""

from __future__ import annotations

import logging
import threading
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from time import monotonic

from livesteer.agent.bulk.pacing import Pacer
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.frames.arena import HUGE_BYTES, Arena
from livesteer.frames.control import span_of
from livesteer.frames.head import Ref
from livesteer.frames.reader import RankReader
from livesteer.frames.room import FOR_FRAMES, room_for
from livesteer.wire.bulk_port import lower_priority

Refs = Iterable[tuple[RankReader, Ref]]
Short = list[tuple[RankReader, int, int]]  # slots that need more pages, and how many bytes each should have
_LEASE_S = 10.0  # for which reserves are filled, and kept, after anybody last wanted them
_ENOUGH = 15 / 16  # of a buffer's pages, since those that take turns differ a little
logger = logging.getLogger(__name__)


class Reserves:
    """Used on the loop. One thread at a time fills reserves, at the bulk account's expense."""

    def __init__(self, frames: NodeFrames, pacer: Pacer, folder: Path) -> None:
        self._frames, self._pacer, self._folder = frames, pacer, folder
        self._thread: threading.Thread | None = None
        self._job: Short = []
        self._until = self._failed_until = 0.0

    @property
    def filling(self) -> bool:
        return self._thread is not None and self._thread.is_alive()

    def prepare(self, refs: Refs) -> int:
        """See to a reserve for each of these buffers. Returns 0 if they are ready.

        Otherwise it returns the bytes that the filling under way has left, which change only as it makes progress.
        """
        if monotonic() < self._failed_until:
            return 0
        self.keep()
        short = _short_reserves(refs)
        if short and not self.filling:
            self._job = short
            self._thread = threading.Thread(target=self._fill, args=(short,), name="bulk", daemon=True)
            self._thread.start()
        return max(_left_bytes(self._job), 1) if short else 0

    def keep(self) -> None:
        self._until = monotonic() + _LEASE_S
        for reader in self._frames.readers:
            reader.floats[control.RESERVED_UNTIL] = self._until

    def close(self) -> None:
        self._until = 0.0

    def _fill(self, short: Short) -> None:
        if not self._pacer.shared:
            lower_priority()
        try:
            for reader, slot, size in short:
                arena, pages = Arena(reader.fd, writable=False), reader.control.pages
                with room_for(self._folder, size - pages[slot], FOR_FRAMES):
                    while (have := pages[slot]) < size and monotonic() < self._until:
                        end = min(have - have % HUGE_BYTES + HUGE_BYTES, size)
                        pages[slot] = max(arena.commit(reader.control.offsets[slot], have, end), pages[slot])
                        self._pacer.allocated()
        except OSError as error:
            logger.info("gathers go ahead with no buffers in reserve: %s", error)
            self._failed_until = monotonic() + _LEASE_S
        finally:
            self._job = []  # or it would keep an ended attempt's memory mapped


def lacking_bytes(refs: Refs) -> int:
    """What reserves for these buffers would take to fill."""
    return _left_bytes(_short_reserves(refs))


def _left_bytes(short: Short) -> int:
    return sum(max(size - reader.control.pages[slot], 0) for reader, slot, size in short)


def _short_reserves(refs: Refs) -> Short:
    """The fullest serve the largest buffers."""
    sizes: defaultdict[tuple[RankReader, int], list[int]] = defaultdict(list)
    for reader, slot in dict.fromkeys((reader, ref.slot) for reader, ref in refs):
        if not reader.ints[control.ENDED]:
            size = reader.control.pages[slot]
            sizes[reader, span_of(size)].append(size)
    short = []
    for (reader, span), wanted in sizes.items():
        pages = reader.control.pages
        slots = sorted(reader.control.reserves(span), key=pages.__getitem__, reverse=True)
        pairs = zip(slots, sorted(wanted, reverse=True), strict=False)
        short += [(reader, slot, size) for slot, size in pairs if pages[slot] < _ENOUGH * size]
    return short
