"""Entries as ranks hold them: in runs, with all worked out that doesn't depend on the step at which they will apply.

A rank applies and records a run of writes to boxes with no call for each. An agent with a core to spare makes the runs
for its node, and then its ranks hash and decode none of those writes either. Otherwise each rank makes its own.
"""

from __future__ import annotations

import math
import struct
from collections.abc import Iterable, Sequence
from typing import Literal

from msgspec import Struct

from livesteer.model.entries import ENTRY_BYTES_MAX, Entry, chain
from livesteer.wire import codec

HASH_BYTES = 16
WRITE = struct.Struct("8d")  # a box's low corner and high corner in 3-D, the value, and whether it is added
RUN_BYTES = ENTRY_BYTES_MAX // 4  # of bodies. A run ends with the entry that passes this
BLOB_KEY, _REGION_KEY = codec.encode("blob"), codec.encode("region")  # looking for one is quicker than decoding

Kind = tuple[str, str, tuple[str, ...]]  # the target's key, the field and the effects


class Run(Struct, frozen=True, gc=False):
    """Stock writes of one kind to boxes, or else other entries. It is never stored, and never leaves its node.

    Each hash after the first has been checked against the one before it. So has the first, if `follows` isn't empty.
    Only the first entry can have a blob.
    """

    first: int
    last: int
    follows: bytes
    hashes: bytes
    bodies: list[bytes]
    kind: Kind | None
    writes: bytes

    def hash_at(self, index: int) -> bytes:
        at = (index - self.first) * HASH_BYTES
        return self.hashes[at : at + HASH_BYTES] if at >= 0 else self.follows

    def continues(self, previous: bytes) -> bool:
        return previous == self.follows or chain(previous, self.bodies[0]) == self.hash_at(self.first)

    def entry(self, index: int) -> Entry:
        return Entry(index, self.bodies[index - self.first], self.hash_at(index))

    def box_at(self, index: int) -> tuple[float, ...]:
        return WRITE.unpack_from(self.writes, (index - self.first) * WRITE.size)[:6]

    def part(self, first: int, last: int) -> Run:
        start, end = first - self.first, last + 1 - self.first
        hashes = self.hashes[start * HASH_BYTES : end * HASH_BYTES]
        writes = self.writes[start * WRITE.size : end * WRITE.size]
        return Run(first, last, self.hash_at(first - 1), hashes, self.bodies[start:end], self.kind, writes)


class _Arguments(Struct, gc=False):
    field: str
    value: float
    region: list[float]


class _Write(Struct, gc=False):
    """The part of a `Command` that a stock write to a box needs."""

    key: str
    name: Literal["set", "add"]
    args: _Arguments
    stock: bool
    effects: tuple[str, ...] = ()


_decode_write = codec.decoder(_Write).decode


def pack_write(bounds: Sequence[float], adds: bool, value: float) -> bytes:
    if len(bounds) == 4:
        return WRITE.pack(bounds[0], bounds[1], -math.inf, bounds[2], bounds[3], math.inf, value, adds)
    return WRITE.pack(*bounds, value, adds)


def runs_of(entries: Iterable[Entry], previous: bytes) -> list[Run]:
    """`previous` is a guess at the hash before the first. An entry that breaks the chain starts a run."""
    drafts: list[tuple[bytes, Kind | None, list[Entry], list[bytes]]] = []
    open_kind, index, size = None, 0, RUN_BYTES
    for entry in entries:
        body = entry.body
        kind, write = _as_write(body) if _REGION_KEY in body else (None, b"")
        follows = previous if chain(previous, body) == entry.hash else b""
        if kind != open_kind or not follows or entry.index != index + 1 or size >= RUN_BYTES or BLOB_KEY in body:
            drafts.append((follows, kind, [], []))
            open_kind, size, (_, _, members, writes) = kind, 0, drafts[-1]
        members.append(entry)
        writes.append(write)
        previous, index, size = entry.hash, entry.index, size + len(body)
    return [_finish(*draft) for draft in drafts]


def _finish(follows: bytes, kind: Kind | None, entries: list[Entry], writes: list[bytes]) -> Run:
    hashes, bodies = b"".join([it.hash for it in entries]), [it.body for it in entries]
    return Run(entries[0].index, entries[-1].index, follows, hashes, bodies, kind, b"".join(writes))


def _as_write(body: bytes) -> tuple[Kind | None, bytes]:
    try:
        command = _decode_write(body)
    except codec.DECODE_ERRORS:
        return None, b""
    args = command.args
    if not command.stock or len(args.region) not in (4, 6):
        return None, b""
    return (command.key, args.field, command.effects), pack_write(args.region, command.name == "add", args.value)
