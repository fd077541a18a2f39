"""The entries that one rank holds in its own memory, where no steering process can take them away."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable
from itertools import islice

from livesteer.model.entries import (
    BACKLOG_MAX,
    CANCEL,
    Blob,
    Command,
    Entry,
    chain,
    is_firing,
    may_be_urgent,
    short_hash,
)
from livesteer.wire import codec

HELD_BYTES_MAX = 32 << 20
decode_command = codec.decoder(Command).decode
BLOB_KEY = codec.encode("blob")


def may_have_blobs(body: bytes) -> bool:
    """Looking is quicker than decoding."""
    return BLOB_KEY in body


class Ledger:
    """`pending` covers `applied + 1` to `have` with no gap, and each entry has been found to continue the chain.

    Bodies are decoded as they are applied. Decoded a step sooner, they would have left the cache by then.
    """

    def __init__(self, index: int, digest: bytes, hold_blobs: Callable[[int, list[Blob]], bool]) -> None:
        self.applied = self.have = index
        self.applied_hash = self._have_hash = digest
        self.pending: deque[Entry] = deque()
        self.batches = 0  # This rank has applied so many batches in this attempt.
        self._cancels: deque[int] = deque()  # These pending entries cancel a schedule,
        self._firings: deque[int] = deque()  # and these are alarms' firings.
        self._hold_blobs = hold_blobs
        self._bytes = 0
        self._script_end = self._script_bytes = 0

    @property
    def full(self) -> bool:
        if self.applied < self._script_end:
            return self.have - self._script_end >= BACKLOG_MAX or self._bytes >= HELD_BYTES_MAX + self._script_bytes
        return self.have - self.applied >= BACKLOG_MAX or self._bytes >= HELD_BYTES_MAX

    def end_script(self) -> None:
        """The entries that it holds now are to be repeated. However many they are, they leave room for new ones."""
        self._script_end, self._script_bytes = self.have, self._bytes

    def holds_cancellation(self, last: int) -> bool:
        """Whether an entry up to `last` that has yet to apply cancels a schedule."""
        return bool(self._cancels) and self._cancels[0] <= last

    def holds_firing(self, last: int) -> bool:
        return bool(self._firings) and self._firings[0] <= last

    def take(self, entries: Iterable[Entry]) -> bool:
        """Hold the entries that continue the chain. False if one doesn't, or its large arrays aren't here."""
        for entry in entries:
            if entry.index <= self.have:
                continue
            if entry.index != self.have + 1 or chain(self._have_hash, entry.body) != entry.hash:
                return False
            if may_have_blobs(entry.body) and not self._hold_blobs(entry.index, decode_command(entry.body).uploads):
                return False
            if may_be_urgent(entry.body):
                self._note_urgent(entry.index, decode_command(entry.body))
            self.pending.append(entry)
            self._bytes += len(entry.body)
            self.have = entry.index
            self._have_hash = entry.hash
        return True

    def _note_urgent(self, index: int, command: Command) -> None:
        if is_firing(command):
            self._firings.append(index)
        elif not command.key and command.name == CANCEL:
            self._cancels.append(index)

    def short_hash_at(self, index: int) -> int:
        return short_hash(self.hash_at(index))

    def hash_at(self, index: int) -> bytes:
        return self.applied_hash if index <= self.applied else self.pending[index - self.applied - 1].hash

    def after(self, index: int, bytes_max: int) -> list[Entry]:
        entries: list[Entry] = []
        for entry in islice(self.pending, max(index - self.applied, 0), None):
            if bytes_max <= 0:
                break
            entries.append(entry)
            bytes_max -= len(entry.body)
        return entries

    def advance(self) -> Entry:
        """Count the first pending entry as applied."""
        entry = self.pending.popleft()
        self.applied = entry.index
        self.applied_hash = entry.hash
        self._bytes -= len(entry.body)
        for indices in (self._cancels, self._firings):
            if indices and indices[0] == entry.index:
                indices.popleft()
        return entry

    def forget_after(self, index: int) -> None:
        while self.pending and self.pending[-1].index > index:
            self._bytes -= len(self.pending.pop().body)
        for indices in (self._cancels, self._firings):
            while indices and indices[-1] > index:
                indices.pop()
        self.have, self._have_hash = index, self.hash_at(index)
