"""The layout of a rank's file: a control block, then a sparse arena of buffers.

The rank writes everything except the pins, the fields that are read, RESERVED_UNTIL, SINGLE_FRAME_UNTIL and the pages
of reserves. Each word is eight aligned bytes, so it is never seen half written.
"""

from __future__ import annotations

import os
import struct
from zlib import crc32

import numpy as np

from livesteer.frames import receipts
from livesteer.frames.arena import attach_file, private_memory

SLOTS = 1024
RESERVES = 4  # for each of RESERVED_SPANS: buffers that lie ready to stand in for pinned ones
RESERVED_SPANS = tuple(1 << bits for bits in range(22, 36, 2))  # smaller buffers take no time to make
LASTING_PIN_S = 1.0  # a gather's pin always has this long left, and a quick query's never
FRAME_RING = 8  # a frame's row is the first from its serial onwards that no kept frame has
# Serial, step, time, index, whether it is in-place, the contents' revision, the header's slot, generation and size,
# and the step's ordinal.
FRAME_ROW = struct.Struct("qqdqqqqqqq")
PROBLEM_BYTES = 1024
_READ_WORDS = 2048  # Fields share these by a hash of their names, so now and then an unread one is kept too.

# Integer words.
SIZE, SAFE, NEWEST, PROVED, HAVE, HELD_ANYWHERE, APPLIED, BALLOTS, VOTING, ENDED, FORKED = range(11)
STEADY = 11  # the rank has kept every frame from this serial to NEWEST, with the same contents, all in-place or none
REVISED = 12  # no rank's tables have changed from this serial to PROVED
ANSWERING = 13  # the rank is at work on queries (1), or on commands and their effects (2)
# Float words.
SINGLE_FRAME_UNTIL = 14
STEP_S, RESERVED_UNTIL = 15, 16
WORK_S = 17  # a step, less this rank's waits for the others
# More integer words.
TROUBLED = 21  # not 0 while the rank has a problem
PAUSED = 22  # 1 more than the step at which the rank stands, or 0
UNTIMED = 23  # `apply` is given no time
SHOWN = 24  # two float words: 1 more than the last step that was published, and its model time
STALLED = 18  # two float words, for the node's next agent: the ballots at which it has stalled, and since when

_PROBLEM = struct.Struct("<II")  # its length and checksum
_SIZES = [512, FRAME_RING * FRAME_ROW.size, SLOTS * 8, SLOTS * 8, SLOTS * 8, receipts.BYTES]
_SIZES += [SLOTS * 8, SLOTS * 8, len(RESERVED_SPANS) * RESERVES * 8, PROBLEM_BYTES, _READ_WORDS * 8]
CONTROL_BYTES = -(-sum(_SIZES) // 65536) * 65536


class Control:
    """With no file it is private, until `move_to` gives it one."""

    def __init__(self, fd: int | None) -> None:
        memory = self._memory = private_memory(CONTROL_BYTES)
        if fd is not None:
            attach_file(memory, fd, 0)
        ends = np.cumsum(_SIZES).tolist()
        words, self.ring, generations, editions, pins, rings, offsets, pages, reserves, self._problem, read = (
            memory[end - size : end] for size, end in zip(_SIZES, ends, strict=True)
        )
        self.ints = words.cast("q")
        self.floats = words.cast("d")
        self.serials = self.ring.cast("q")[:: FRAME_ROW.size // 8]  # 0 while a row is being written
        self.generations = generations.cast("q")
        self.editions = editions.cast("q")  # by slot; see `edits`
        self.pins = pins.cast("d")  # by slot: keep the buffer until this monotonic time
        self.receipts = receipts.ReceiptRings(rings)
        self.offsets = offsets.cast("q")  # by slot
        self.pages = pages.cast("q")  # by slot: the bytes that have been allocated, by either side; only a hint
        self._reserves = reserves.cast("q")  # slots, plus 1
        self._read_until = read.cast("d")  # monotonic times

    def move_to(self, fd: int) -> None:
        """Raises OSError if there is no room."""
        os.posix_fallocate(fd, 0, CONTROL_BYTES)
        os.pwrite(fd, self._memory, 0)
        attach_file(self._memory, fd, 0)

    def reserves(self, span: int) -> list[int]:
        """The slots of the buffers of this span that are in reserve."""
        if span not in RESERVED_SPANS:
            return []
        first = RESERVED_SPANS.index(span) * RESERVES
        return [word - 1 for word in self._reserves[first : first + RESERVES] if word]

    def set_reserve(self, span: int, place: int, slot: int) -> None:
        self._reserves[RESERVED_SPANS.index(span) * RESERVES + place] = slot + 1

    def note_read(self, field: str, until: float) -> None:
        """For the agent. A field is named as `object.field`."""
        self._read_until[crc32(field.encode()) % _READ_WORDS] = until

    def read_until(self, field: str) -> float:
        return self._read_until[crc32(field.encode()) % _READ_WORDS]

    def write_problem(self, text: str) -> None:
        data = text.encode(errors="replace")[: PROBLEM_BYTES - _PROBLEM.size]
        self._problem[_PROBLEM.size : _PROBLEM.size + len(data)] = data
        _PROBLEM.pack_into(self._problem, 0, len(data), crc32(data))
        self.ints[TROUBLED] = len(data)

    def read_problem(self) -> str:
        """Nothing if there is none, or if it is being rewritten."""
        length, checksum = _PROBLEM.unpack_from(self._problem)
        if not length:
            return ""
        data = bytes(self._problem[_PROBLEM.size : _PROBLEM.size + length])
        return data.decode(errors="ignore") if crc32(data) == checksum else ""


def span_of(size: int) -> int:
    """The address range of a buffer: a power of 4, so that it can grow in place after a regrid."""
    return 1 << ((max(size, 65536) - 1).bit_length() + 1 & ~1)
