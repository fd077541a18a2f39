"""The entries that one rank holds in its own memory, where no steering process can take them away."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from itertools import islice

from livesteer._native import Held
from livesteer.model.entries import (
    ALARM,
    BACKLOG_MAX,
    CANCEL,
    Blob,
    Command,
    Entry,
    chain,
    client_in_log,
    is_firing,
    name_of,
    short_hash,
)
from livesteer.wire import codec

HELD_BYTES_MAX = 32 << 20
decode_command = codec.decoder(Command).decode
BLOB_KEY = codec.encode("blob")


def may_have_blobs(body: bytes) -> bool:
    """Looking is quicker than decoding."""
    return BLOB_KEY in body


def name_in_log(command: Command) -> int:
    return name_of(client_in_log(command.user, command.client), command.seq)


class Ledger(Held):
    """`pending` covers `applied + 1` to `have` with no gap, and each entry has been found to continue the chain.

    Bodies are decoded as they are applied. Decoded a step sooner, they would have left the cache by then.
    Every entry goes through `take` and `advance`, so those are in native/ledger.c.
    """

    def __init__(self, index: int, digest: bytes, hold_blobs: Callable[[int, list[Blob]], bool]) -> None:
        self.applied = self.have = index
        self.applied_hash = self._have_hash = digest
        self.pending = deque()
        self.batches = 0  # This rank has applied so many batches in this attempt.
        self._cancels: deque[int] = deque()  # These entries cancel a schedule,
        self._firings: deque[int] = deque()  # and these are alarms' firings.
        self._hold_blobs = hold_blobs
        self._chain, self._entry_type, self._notable = chain, Entry, (BLOB_KEY, ALARM.encode(), CANCEL.encode())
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
        return self._holds_any(self._cancels, last)

    def holds_firing(self, last: int) -> bool:
        return self._holds_any(self._firings, last)

    def _holds_any(self, indices: deque[int], last: int) -> bool:
        self._drop_applied(indices)
        return bool(indices) and indices[0] <= last

    def _drop_applied(self, indices: deque[int]) -> None:
        while indices and indices[0] <= self.applied:
            indices.popleft()

    def _admit(self, entry: Entry) -> bool:
        """For the next entry, if its body has a `_notable` word. False if its large arrays aren't here."""
        command = decode_command(entry.body)
        if may_have_blobs(entry.body) and not self._hold_blobs(entry.index, command.uploads):
            return False
        if is_firing(command) or (not command.key and command.name == CANCEL):
            self._drop_applied(indices := self._cancels if command.name == CANCEL else self._firings)
            indices.append(entry.index)
        return True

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

    def forget_after(self, index: int) -> None:
        while self.pending and self.pending[-1].index > index:
            self._bytes -= len(self.pending.pop().body)
        for indices in (self._cancels, self._firings):
            while indices and indices[-1] > index:
                indices.pop()
        self.have, self._have_hash = index, self.hash_at(index)
