"""The entries that one rank holds in its own memory, where no steering process can take them away."""

from __future__ import annotations

from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterable
from itertools import groupby, islice
from operator import attrgetter
from typing import Any

from livesteer.frames.control import short_hash
from livesteer.model.entries import BACKLOG_MAX, Blob, Command, Entry
from livesteer.wire import codec
from livesteer.wire.runs import BLOB_KEY, Run, runs_of

HELD_BYTES_MAX = 32 << 20
decode_command = codec.decoder(Command).decode
_LAST = attrgetter("last")


class Ledger:
    """`pending` covers `applied + 1` to `have` with no gap, and each run has been found to continue the one before.

    Bodies are decoded as they are applied. Decoded a step sooner, they would have left the cache by then.
    """

    def __init__(self, index: int, digest: bytes, hold_blob: Callable[[Blob], bool]) -> None:
        self.applied = self.have = index
        self.applied_hash = self._have_hash = digest
        self.have_short = short_hash(digest)
        self.pending: deque[Run] = deque()
        self._hold_blob = hold_blob
        self._bytes = 0

    @property
    def full(self) -> bool:
        return self.have - self.applied >= BACKLOG_MAX or self._bytes >= HELD_BYTES_MAX

    def take(self, records: Iterable[Run | Entry]) -> bool:
        """Hold the entries that continue the chain. False if one doesn't, or its blob isn't here."""
        whole = all(self._extend(self._runs(kind, group)) for kind, group in groupby(records, type))
        self.have_short = short_hash(self._have_hash)
        return whole

    def _runs(self, kind: type, records: Iterable[Any]) -> Iterable[Run]:
        return records if kind is Run else runs_of([it for it in records if it.index > self.have], self._have_hash)

    def _extend(self, runs: Iterable[Run]) -> bool:
        for run in runs:
            if run.last <= self.have:
                continue
            if run.first <= self.have:
                run = run.part(self.have + 1, run.last)
            if run.first != self.have + 1 or not run.continues(self._have_hash):
                return False
            body = run.bodies[0]
            if BLOB_KEY in body and (blob := decode_command(body).blob) and not self._hold_blob(blob):
                return False
            self.pending.append(run)
            self._bytes += _size(run)
            self.have, self._have_hash = run.last, run.hash_at(run.last)
        return True

    def short_hash_at(self, index: int) -> int:
        return short_hash(self._hash_at(index))

    def _hash_at(self, index: int) -> bytes:
        if index <= self.applied:
            return self.applied_hash
        return self.pending[bisect_left(self.pending, index, key=_LAST)].hash_at(index)

    def after(self, index: int, bytes_max: int) -> list[Entry]:
        entries: list[Entry] = []
        for run in islice(self.pending, bisect_left(self.pending, index + 1, key=_LAST), None):
            for entry in map(run.entry, range(max(run.first, index + 1), run.last + 1)):
                if bytes_max <= 0:
                    return entries
                entries.append(entry)
                bytes_max -= len(entry.body)
        return entries

    def advance(self, index: int) -> None:
        """Count the first run as applied up to here."""
        run = self.pending[0]
        self.applied, self.applied_hash = index, run.hash_at(index)
        if index == run.last:
            self._bytes -= _size(self.pending.popleft())

    def forget_after(self, index: int) -> None:
        self.have, self._have_hash = index, self._hash_at(index)
        self.have_short = short_hash(self._have_hash)
        parts = ((run, max(run.first, self.applied + 1), min(run.last, index)) for run in self.pending)
        self.pending = deque(run.part(first, last) for run, first, last in parts if first <= last)
        self._bytes = sum(map(_size, self.pending))


def _size(run: Run) -> int:
    return sum(map(len, run.bodies))
