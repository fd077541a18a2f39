"""The entries that one rank holds in its own memory, where no steering process can take them away."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable
from itertools import islice

from livesteer.commands.staged import staged
from livesteer.frames.control import short_hash
from livesteer.model.entries import BACKLOG_MAX, Blob, Command, Entry, Staged, chain
from livesteer.wire import codec

HELD_BYTES_MAX = 32 << 20
_decode_command = codec.decoder(Command).decode
_BLOB_KEY = codec.encode("blob")


class Ledger:
    """`pending` runs from `applied + 1` to `have` with no gap, and each entry's hash has been checked, here or by the
    node's agent, against the one that this rank holds before it."""

    def __init__(self, index: int, digest: bytes, hold_blob: Callable[[Blob], bool]) -> None:
        self.applied = self.have = index
        self.applied_hash = self._have_hash = digest
        self.have_short = short_hash(digest)
        self.pending: deque[Staged] = deque()
        self._hold_blob = hold_blob
        self._bytes = 0

    @property
    def full(self) -> bool:
        return len(self.pending) >= BACKLOG_MAX or self._bytes >= HELD_BYTES_MAX

    def take(self, entries: Iterable[Entry]) -> bool:
        """Hold the entries that continue the chain. False if one doesn't, or its blob isn't here."""
        whole = self._extend(entries)
        self.have_short = short_hash(self._have_hash)
        return whole

    def _extend(self, entries: Iterable[Entry]) -> bool:
        for entry in entries:
            if entry.index <= self.have:
                continue
            if type(entry) is not Staged:
                entry = staged(entry, self._have_hash)
            chained = entry.follows == self._have_hash or chain(self._have_hash, entry.body) == entry.hash
            if entry.index != self.have + 1 or not chained or not (entry.kind or self._holds_blob(entry)):
                return False
            self.pending.append(entry)
            self._bytes += len(entry.body)
            self.have, self._have_hash = entry.index, entry.hash
        return True

    def _holds_blob(self, entry: Entry) -> bool:
        blob = _BLOB_KEY in entry.body and _decode_command(entry.body).blob
        return not blob or self._hold_blob(blob)

    def short_hash_at(self, index: int) -> int:
        return short_hash(self.pending[index - self.applied - 1].hash if index > self.applied else self.applied_hash)

    def after(self, index: int, bytes_max: int) -> list[Entry]:
        entries: list[Entry] = []
        for entry in islice(self.pending, index - self.applied, None):
            if bytes_max <= 0:
                break
            entries.append(Entry(entry.index, entry.body, entry.hash))
            bytes_max -= len(entry.body)
        return entries

    def pop(self) -> tuple[Entry, Command]:
        entry = self.pending[0]
        self.drop(1)
        return entry, _decode_command(entry.body)

    def drop(self, count: int) -> None:
        """Count the first entries as applied."""
        for _ in range(count):
            entry = self.pending.popleft()
            self._bytes -= len(entry.body)
        self.applied, self.applied_hash = entry.index, entry.hash

    def forget_after(self, index: int) -> None:
        while self.applied + len(self.pending) > index:
            self._bytes -= len(self.pending.pop().body)
        self.have, self._have_hash = index, self.pending[-1].hash if self.pending else self.applied_hash
        self.have_short = short_hash(self._have_hash)
