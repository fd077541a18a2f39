"""A rank's file, as the agent reads it.

This runs for every rank at every frame, with cold caches. So a header is decoded only as far as it is needed, and
what it says of the catalogue and the tables is compared, still encoded, with what the last one said.
"""

from __future__ import annotations

import math
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from operator import call
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Raw, Struct

from livesteer.frames import control
from livesteer.frames.arena import Arena
from livesteer.frames.control import Control, Ref, Share
from livesteer.frames.fence import fence
from livesteer.model.parts import Layout, Packed, Rows, Storage
from livesteer.model.view import Abort
from livesteer.wire import codec


class EncodedHead(Struct, array_like=True, gc=False):
    """A `control.Head`."""

    step: int
    time: float
    index: int
    regular: bool
    fleeting: bool
    catalogue: Raw
    tables: Raw
    shares: Raw


_decode_head = codec.decoder(EncodedHead).decode
_decode_shares = codec.decoder(dict[str, Share]).decode
_decode_tables = codec.decoder(dict[str, tuple[Ref, ...]]).decode
_decode_ref = codec.decoder(Ref).decode
_TABLES: dict[int, Any] = {4: Layout, 3: Rows, 0: tuple}


class FrameLost(Abort, Exception):
    """The rank has reused a buffer of this frame."""


class Contents(Struct, frozen=True, eq=False):
    """A rank's declarations and tables. Its frames share one of these until something in it changes."""

    rank: int
    catalogue: tuple[bytes, ...]
    tables: dict[str, Any]


class RankFrame(Struct, eq=False, gc=False):
    reader: RankReader
    head: EncodedHead
    contents: Contents
    shares: dict[str, Share] | None = None

    def share(self, key: str) -> Share:
        if self.shares is None:
            self.shares = _decode_shares(self.head.shares)
        return self.shares[key]

    @property
    def regular(self) -> bool:
        return self.head.regular

    @property
    def fleeting(self) -> bool:
        return self.head.fleeting


class RankReader:
    """`addresses` is those of its arena and its generations, encoded, for kernels."""

    def __init__(self, path: Path, rank: int) -> None:
        self.rank = rank
        fd = os.open(path, os.O_RDWR)
        try:
            self.control = Control(fd)
            self._memory = Arena(fd, writable=False).memory
        finally:
            os.close(fd)
        mapped = (self._memory, self.control.generations)
        self.addresses = b"".join([codec.encode(np.frombuffer(it, np.uint8, 1).ctypes.data) for it in mapped])
        self.ints, self.floats = self.control.ints, self.control.floats
        self.generations, self._ring = self.control.generations, self.control.frames
        self._contents, self._catalogue, self._tables = Contents(rank, (), {}), Raw(), Raw()
        self._copies: dict[str, tuple[tuple[Ref, ...], list[bytes], Any]] = {}

    def frame(self, serial: int) -> RankFrame | None:
        ring, at = self._ring, serial % control.FRAME_RING * 5
        if ring[at] != serial:
            return None
        fence()
        slot, generation, offset, length = ring[at + 1], ring[at + 2], ring[at + 3], ring[at + 4]
        fence()
        if ring[at] != serial:
            return None
        data = self._memory[offset : offset + length].tobytes()
        fence()
        if self.generations[slot] != generation:
            return None
        head = _decode_head(data)
        if head.tables != self._tables or head.catalogue != self._catalogue:
            try:
                self._copy_contents(head)
            except FrameLost:
                return None
        return RankFrame(self, head, self._contents)

    def problem(self) -> str:
        """What clients and the run's status must be told about this rank, or nothing."""
        return self.control.read_problem()

    def array(self, ref: Ref) -> np.ndarray:
        return np.ndarray(ref.shape, ref.dtype, self._memory, ref.offset, ref.strides)

    def intact(self, refs: Iterable[Ref]) -> bool:
        """Call `fence` between reading the arrays and this."""
        return all(self.generations[ref.slot] == ref.generation for ref in refs)

    def _copy(self, ref: Ref) -> bytes:
        """Of an array that has no gaps."""
        data = self._memory[ref.offset : ref.offset + math.prod(ref.shape) * int(ref.dtype[-1])].tobytes()
        fence()
        if self.generations[ref.slot] != ref.generation:
            raise FrameLost
        return data

    def _copy_contents(self, head: EncodedHead) -> None:
        """Private copies, so that nothing can change a table between its check and its use."""
        catalogue, known, copies, tables = self._contents.catalogue, self._copies, {}, {}
        if head.catalogue != self._catalogue:
            catalogue, known = tuple(codec.decode(self._copy(_decode_ref(head.catalogue)))), {}
        for key, refs in _decode_tables(head.tables).items():
            old_refs, old_columns, table = known.get(key, (None, None, None))
            columns = old_columns if old_columns and refs == old_refs else list(map(self._copy, refs))
            if columns != old_columns:
                pairs = zip(refs, columns, strict=True)
                table = _TABLES[len(refs)](*[np.ndarray(it.shape, it.dtype, data, 0, it.strides) for it, data in pairs])
            copies[key], tables[key] = (refs, columns, table), table
        self._contents, self._copies = Contents(self.rank, catalogue, tables), copies
        self._catalogue, self._tables = head.catalogue.copy(), head.tables.copy()


class Reads:
    """The buffers of one frame that have been handed out. Only these have to be intact for an answer to stand."""

    __slots__ = ("_buffers", "_checks")

    def __init__(self) -> None:
        self._checks: list[Callable[[Any], bool]] = []
        self._buffers: list[Any] = []

    def __len__(self) -> int:
        return len(self._checks)

    def add(self, check: Callable[[Any], bool], buffers: Any) -> None:
        """`check(buffers)` must say whether their generations are still those that the frame names."""
        self._checks.append(check)
        self._buffers.append(buffers)

    def intact(self) -> bool:
        """Whether all that has been read from them so far was unchanged when it was read."""
        fence()
        return all(map(call, self._checks, self._buffers))


class LazyFields(Mapping[str, Storage]):
    """A part's fields, mapped when first used."""

    def __init__(self, frame: RankFrame, key: str, reads: Reads) -> None:
        self._frame, self._key, self._reads = frame, key, reads
        self._mapped: dict[str, Storage] = {}

    def __getitem__(self, name: str) -> Storage:
        if name not in self._mapped:
            refs, reader = self._frame.share(self._key).fields[name], self._frame.reader
            self._reads.add(reader.intact, refs)
            data = reader.array(refs[0])
            self._mapped[name] = Packed(data, reader.array(refs[1]).copy()) if len(refs) == 2 else data
        return self._mapped[name]

    def __contains__(self, name: object) -> bool:
        return name in self._frame.share(self._key).fields

    def __iter__(self) -> Iterator[str]:
        return iter(self._frame.share(self._key).fields)

    def __len__(self) -> int:
        return len(self._frame.share(self._key).fields)


def storages(frames: list[RankFrame], key: str, field: str, reads: Reads) -> list[Storage]:
    """A field in each of these frames. Its memory stays mapped for as long as the result lives."""
    return [LazyFields(frame, key, reads)[field] for frame in frames]


def bounds(frames: list[RankFrame], key: str, field: str, side: int) -> list[np.ndarray | None]:
    """The solver's low (0) or high (1) bounds of a field in each of these frames, by row."""
    return [frame.share(key).bounds.get(field, (None, None))[side] for frame in frames]


def versions(frames: list[RankFrame], key: str, field: str) -> list[Any]:
    """Equal for two lists of frames only if the field's values are."""
    return [frame.share(key).fields[field] for frame in frames]
