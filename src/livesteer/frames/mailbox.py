"""The agent's file: a few words for the ranks to read, and the entries that it has staged.

Entries are appended in lists, each after its length and its checksum. When room runs out the agent starts a
new epoch and writes from the beginning. A rank discards what it has read if the epoch changed meanwhile, and any record
that fails its checksum, and tries again at the next step.

The mailbox serves the newest attempt that the node has heard of. Ranks of an earlier one, which may still be running,
are superseded: they take nothing from it. The agent names an attempt here before it stages anything for it.
"""

from __future__ import annotations

import mmap
import os
import struct
from itertools import accumulate, groupby
from pathlib import Path
from zlib import crc32

from livesteer.frames.fence import fence
from livesteer.model.entries import ENTRY_BYTES_MAX, Entry, may_be_urgent
from livesteer.wire import codec

STAGE_BYTES = 8 << 20
_HEAD_BYTES = 4096
_LIST_BYTES = ENTRY_BYTES_MAX // 4
_RECORD = struct.Struct("<II")
_decode_record = codec.decoder(list[Entry]).decode

EPOCH, END, STAGED, ATTEMPT, URGENT = range(5)  # URGENT is the last staged entry that may be so.


class Mailbox:
    """Either side may come first, and creates it. A rank gives its attempt."""

    def __init__(self, folder: Path, attempt: int = 0) -> None:
        self._attempt = attempt
        self._open(folder, attempt)

    def _open(self, folder: Path, attempt: int) -> None:
        fd = os.open(folder / "mailbox", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            os.ftruncate(fd, _HEAD_BYTES + STAGE_BYTES)
            os.posix_fallocate(fd, 0, _HEAD_BYTES + 2 * ENTRY_BYTES_MAX)  # room for commands, come what may
            words = memoryview(mmap.mmap(fd, _HEAD_BYTES))
        except OSError:
            os.close(fd)
            raise
        self._fd, self.ints = fd, words.cast("q")
        self._epoch = self._cursor = 0
        self.serve(attempt)

    @property
    def removed(self) -> bool:
        return not os.fstat(self._fd).st_nlink

    def reopen(self, folder: Path) -> None:
        old = self._fd
        self._open(folder, self.ints[ATTEMPT])
        os.close(old)

    @property
    def superseded(self) -> bool:
        """For a rank. Ask after reading anything that the agent has staged, and drop it if so."""
        return 0 < self._attempt < self.ints[ATTEMPT]

    def serve(self, attempt: int) -> None:
        if attempt > self.ints[ATTEMPT]:
            self.ints[ATTEMPT] = attempt
            fence()

    def close(self) -> None:
        os.close(self._fd)

    def restart(self) -> None:
        """For the agent: forget what is staged."""
        self.ints[STAGED] = self.ints[END] = self.ints[URGENT] = 0
        self.ints[EPOCH] += 1
        fence()

    def append(self, entries: list[Entry]) -> bool:
        """For the agent: stage entries, unless there is no room for them."""
        records = map(codec.encode, _lists(entries))
        data = b"".join([_RECORD.pack(len(record), crc32(record)) + record for record in records])
        end = self.ints[END]
        try:
            if end + len(data) > STAGE_BYTES or os.pwrite(self._fd, data, _HEAD_BYTES + end) < len(data):
                return False
        except OSError:
            return False
        fence()
        self.ints[END] = end + len(data)
        self.ints[STAGED] = entries[-1].index
        self.ints[URGENT] = max([it.index for it in entries if may_be_urgent(it.body)], default=self.ints[URGENT])
        return True

    def read(self, bytes_max: int) -> list[Entry]:
        """For a rank: the records that follow those it last read."""
        if self._epoch != self.ints[EPOCH]:
            self._epoch, self._cursor = self.ints[EPOCH], 0
        size = min(self.ints[END] - self._cursor, bytes_max)
        if size <= 0:
            self.rewind()
            return []
        fence()
        data = os.pread(self._fd, size, _HEAD_BYTES + self._cursor)
        fence()
        if self._epoch != self.ints[EPOCH] or self.superseded:
            return []
        records: list[Entry] = []
        at = 0
        while at + _RECORD.size <= len(data):
            length, checksum = _RECORD.unpack_from(data, at)
            if at + _RECORD.size + length > len(data):
                break
            at += _RECORD.size + length
            if crc32(record := data[at - length : at]) == checksum and record:
                records += _decode_record(record)
        self._cursor = self._cursor + at if records else 0
        return records

    def rewind(self) -> None:
        self._cursor = 0


def _lists(entries: list[Entry]) -> list[list[Entry]]:
    """Short enough that any of them fits in one read."""
    if len(entries) == 1:
        return [entries]
    ends = accumulate([len(entry.body) for entry in entries])
    return [list(some) for _, some in groupby(entries, lambda _: next(ends) // _LIST_BYTES)]
