"""A rank's file, as the agent reads it."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.frames import control
from livesteer.frames.arena import Arena
from livesteer.frames.control import Control, Head, Ref, Share
from livesteer.frames.fence import fence
from livesteer.model.parts import Layout, Packed, Rows, Storage
from livesteer.wire import codec

_decode_head = codec.decoder(Head).decode
_decode_shares = codec.decoder(dict[str, Share]).decode


class FrameLost(Exception):
    """The rank has reused a buffer of this frame."""


class RankReader:
    def __init__(self, path: Path, rank: int) -> None:
        self.rank = rank
        fd = os.open(path, os.O_RDWR)
        try:
            self.control = Control(fd)
            self._memory = Arena(fd, writable=False).memory
        finally:
            os.close(fd)
        self.ints, self.floats = self.control.ints, self.control.floats
        self._copies: dict[str, tuple[Any, Any]] = {}

    def frame(self, serial: int) -> RankFrame | None:
        frames, at = self.control.frames, serial % control.FRAME_RING * 5
        if frames[at] != serial:
            return None
        fence()
        slot, generation, offset, length = frames[at + 1 : at + 5]
        fence()
        if frames[at] != serial:
            return None
        try:
            head = _decode_head(self._bytes(Ref(slot, generation, offset, "u1", (length,))))
            return RankFrame(self, head, self._catalogue(head.catalogue), self._tables(head.tables))
        except FrameLost:
            return None

    def array(self, ref: Ref) -> np.ndarray:
        return np.ndarray(ref.shape, ref.dtype, self._memory, ref.offset, ref.strides)

    def intact(self, refs: Iterable[Ref]) -> bool:
        """Call `fence` between reading the arrays and this."""
        generations = self.control.generations
        return all(generations[ref.slot] == ref.generation for ref in refs)

    def _bytes(self, ref: Ref) -> bytes:
        data = bytes(self._memory[ref.offset : ref.offset + ref.shape[0]])
        self._confirm([ref])
        return data

    def _confirm(self, refs: Iterable[Ref]) -> None:
        fence()
        if not self.intact(refs):
            raise FrameLost

    def _catalogue(self, ref: Ref) -> tuple[bytes, ...]:
        if self._copies.get("", (None,))[0] != ref:
            self._copies = {"": (ref, tuple(codec.decode(self._bytes(ref))))}
        return self._copies[""][1]

    def _tables(self, tables: dict[str, tuple[Ref, ...]]) -> dict[str, Any]:
        """Private copies, so that nothing can change a table between its check and its use."""
        for key, refs in tables.items():
            if self._copies.get(key, (None,))[0] != refs:
                columns = [self.array(ref).copy() for ref in refs]
                self._confirm(refs)
                kind: Any = {4: Layout, 3: Rows, 0: tuple}[len(columns)]
                self._copies[key] = (refs, kind(*columns))
        return {key: self._copies[key][1] for key in tables}


class RankFrame:
    def __init__(self, reader: RankReader, head: Head, catalogue: tuple[bytes, ...], tables: dict[str, Any]) -> None:
        self.reader, self.head, self.catalogue, self.tables = reader, head, catalogue, tables
        self.touched: list[Ref] = []  # every array that has been handed out
        self._shares: dict[str, Share] | None = None

    def share(self, key: str) -> Share:
        if self._shares is None:
            self._shares = _decode_shares(self.head.shares)
        return self._shares[key]


class _Lazy(Mapping[str, Any]):
    def __init__(self, frame: RankFrame, key: str) -> None:
        self._frame, self._key = frame, key

    def _source(self) -> dict[str, Any]:
        raise NotImplementedError

    def __getitem__(self, name: str) -> Any:
        return self._source()[name]

    def __contains__(self, name: object) -> bool:
        return name in self._source()

    def __iter__(self) -> Iterator[str]:
        return iter(self._source())

    def __len__(self) -> int:
        return len(self._source())


class LazyBounds(_Lazy):
    def _source(self) -> dict[str, Any]:
        return self._frame.share(self._key).bounds


class LazyFields(_Lazy):
    """A part's fields, mapped when first used. Only those used have to be intact for an answer to stand."""

    def __init__(self, frame: RankFrame, key: str) -> None:
        super().__init__(frame, key)
        self._mapped: dict[str, Storage] = {}

    def _source(self) -> dict[str, Any]:
        return self._frame.share(self._key).fields

    def version(self, name: str) -> tuple[Ref, ...] | None:
        """Equal in two frames only if the field's values are. Asking counts as using the field."""
        return None if self.get(name) is None else self._source()[name]

    def __getitem__(self, name: str) -> Storage:
        if name not in self._mapped:
            refs, reader = self._source()[name], self._frame.reader
            self._frame.touched.extend(refs)
            data = reader.array(refs[0])
            self._mapped[name] = Packed(data, reader.array(refs[1]).copy()) if len(refs) == 2 else data
        return self._mapped[name]
