"""The turns that no gateway has stored, on the node's disk. Every call blocks, so one thread makes them all.

A file is named `turns-ATTEMPT-FIRST`. It holds batches, each behind its length and its CRC-32, so a batch that a crash
has cut short costs only its own turns. No later agent appends to it.
"""

from __future__ import annotations

import os
import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress

from msgspec import Struct

from livesteer.log.disk import sync_folder
from livesteer.tracks.spill import Spill
from livesteer.wire import codec, tree

FILE_BYTES = 4 << 20  # A file is closed once it has so many.
_HEAD = struct.Struct("<QI")
_PREFIX = "turns-"

Parts = list[tuple[tree.Mark | None, bytes, bytes]]  # of one turn: each with its ranks and their answers


class Batch(Struct, array_like=True):
    offer: tree.Offer  # It ends just after the last of these turns.
    turns: dict[int, Parts]


class Spool:
    def __init__(self, spill: Spill) -> None:
        self._spill = spill
        self._ends: dict[tuple[int, int], int] = {}  # By attempt and first turn: the file has none from this one on.
        self._open: tuple[int, int] | None = None  # the file to append to
        self._read: dict[tuple[int, int], dict[int, Parts]] = {}  # The last recall used these files.

    def load(self) -> list[tree.Offer]:
        """What earlier agents have left, by attempt."""
        names = [it.name.removeprefix(_PREFIX).split("-") for it in self._spill.disk.glob(f"{_PREFIX}*")]
        offers: dict[int, tree.Offer] = {}
        firsts: dict[int, int] = {}
        for attempt, first in sorted([(int(attempt), int(first)) for attempt, first in names], reverse=True):
            if attempt not in offers and (batches := list(self._batches((attempt, first)))):
                offers[attempt] = batches[-1].offer
                firsts[attempt] = offers[attempt].end
            if attempt in offers:
                self._ends[attempt, first], firsts[attempt] = firsts[attempt], first
        return list(offers.values())

    def append(self, batch: Batch) -> None:
        data, attempt = codec.encode(batch), batch.offer.attempt
        key = self._open if self._open and self._open[0] == attempt else (attempt, min(batch.turns))
        self._open = None
        with (path := self._spill.prepare(_name_of(key), len(data))).open("ab" if key in self._ends else "wb") as file:
            file.writelines([_HEAD.pack(len(data), zlib.crc32(data)), data])
            file.flush()
            os.fsync(file.fileno())
            self._open = key if file.tell() < FILE_BYTES else None
        sync_folder(path.parent)
        self._ends[key] = batch.offer.end
        self._read.pop(key, None)
        self._spill.mark()

    def read(self, attempt: int, first: int, count: int) -> dict[int, Parts]:
        """So many of the turns that it has from `first` on, unless those are large."""
        before, self._read, turns, size = self._read, {}, dict[int, Parts](), 0
        for key in sorted([key for key, end in self._ends.items() if key[0] == attempt and end > first]):
            held = before.get(key) or {at: it for batch in self._batches(key) for at, it in batch.turns.items()}
            self._read[key] = held
            for number in [it for it in held if it >= first]:
                turns[number] = held[number]
                size += sum([len(data) for *_, data in held[number]])
                if len(turns) >= count or size > FILE_BYTES:
                    return turns
        return turns

    def remove(self, stored: dict[int, int]) -> None:
        """The files that have only turns before these, which are listed by attempt."""
        for key in [key for key, end in self._ends.items() if end <= stored.get(key[0], 0)]:
            (self._spill.disk / _name_of(key)).unlink(missing_ok=True)
            del self._ends[key]
            self._read.pop(key, None)
            self._open = None if self._open == key else self._open

    def _batches(self, key: tuple[int, int]) -> Iterator[Batch]:
        with suppress(FileNotFoundError):
            rest = memoryview((self._spill.disk / _name_of(key)).read_bytes())
            while len(rest) > _HEAD.size:
                size, crc = _HEAD.unpack_from(rest)
                data, rest = rest[_HEAD.size :][:size], rest[_HEAD.size :][size:]
                if size and zlib.crc32(data) == crc:
                    yield codec.decoder(Batch).decode(data)


def _name_of(key: tuple[int, int]) -> str:
    return f"{_PREFIX}{key[0]}-{key[1]}"
