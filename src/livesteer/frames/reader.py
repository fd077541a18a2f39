"""A rank's file, as the agent reads it.

This runs for every rank at every frame, with cold caches. So a new frame costs one row of the ring. Its header is
copied only when a query needs it or the row says that the contents have changed, and arrays are made once for each
place in a buffer.
"""

from __future__ import annotations

import math
import mmap
import os
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import lru_cache
from itertools import starmap
from pathlib import Path
from time import monotonic
from typing import Any

import numpy as np
from msgspec import Struct

from livesteer._native import checksum
from livesteer.frames import edits, head
from livesteer.frames.arena import attach_file, private_memory
from livesteer.frames.control import FRAME_RING, FRAME_ROW, UNTIMED, Control, span_of
from livesteer.frames.fence import fence, full_fence
from livesteer.frames.folder import ON_DISK
from livesteer.frames.head import INLINE, Block, Form, Head, Ref
from livesteer.model.errors import UsageError
from livesteer.model.parts import Layout, Packed, Rows, Storage
from livesteer.model.topology import Topology
from livesteer.model.view import Abort
from livesteer.wire import codec

_decode_head, _decode_contents = codec.decoder(Head).decode, codec.decoder(head.ContentsIndex).decode
_decode_form = lru_cache(4096)(codec.decoder(Form).decode)
_ARRAYS_MAX = 256
_TABLES: dict[Any, Any] = {(8, "i"): Layout, (8, "f"): Rows, (4, "f"): Topology}  # by the types of their first columns
_NO_BOUNDS = (None, None)


class FrameLost(Abort):
    """The rank has reused a buffer of this frame or written to it, or has left the field out."""


class Contents(Struct, frozen=True, eq=False):
    """A rank's declarations and tables. Its frames share one of these until something in it changes."""

    rank: int
    catalogue: tuple[bytes, ...]
    tables: dict[str, Any]
    lacking: dict[str, tuple[str, ...]] = {}


class RankFrame(Struct, eq=False, gc=False):
    """From `serial` to `ordinal` it is a `control.FRAME_ROW`."""

    reader: RankReader
    contents: Contents
    serial: int
    step: int
    time: float
    index: int
    in_place: int  # it names arrays that the solver will write to again
    revision: int
    slot: int
    generation: int
    size: int
    ordinal: int
    head: Head | None = None

    def read_head(self) -> Head:
        """Raises FrameLost."""
        if self.head is None:
            self.head = _decode_head(self.reader.copy(self.slot, self.generation, self.size))
        return self.head

    def refs(self, key: str) -> dict[str, Ref]:
        """The object's fields that lie in buffers."""
        fields = self.read_head().shares[key].fields
        return {name: ref for name, ref in fields.items() if isinstance(ref, Ref) and ref.slot != INLINE}

    def values(self, key: str) -> dict[str, Any]:
        values = codec.decode(self.read_head().shares[key].values)
        if isinstance(values, str):
            raise UsageError(values)
        return values


class RankReader:
    """Maps one rank's shared memory, and caches the arrays and tables that its frames name."""

    def __init__(self, path: Path, rank: int, copy_of: Callable[[int], Path] | None = None) -> None:
        """`copy_of` gives the file of a slot that is `ON_DISK`."""
        self.rank, self._copy_of = rank, copy_of
        fd = self.fd = os.open(path, os.O_RDWR)
        weakref.finalize(self, os.close, fd)
        self.control = Control(fd)
        self.ints, self.floats = self.control.ints, self.control.floats
        self.generations, self._ring, self._serials = self.control.generations, self.control.ring, self.control.serials
        self.editions = self.control.editions
        self._patches: dict[bytes, list[np.ndarray]] = {}  # by form
        self._leases: dict[int, dict[tuple[int, int], float]] = {}  # by slot, then by generation and holder
        self.offsets = self.control.offsets
        self._memories: dict[int, list[memoryview]] = {}  # by slot: all its mappings, the largest last
        self._mapped_at: dict[int, int] = {}  # by slot: the offset that those show
        self._mapping = threading.Lock()
        self._arrays: dict[bytes, np.ndarray] = {}  # by form
        self._contents, self._revision = Contents(rank, (), {}), 0
        self._catalogue: Block | None = None
        self._tables: dict[str, tuple[Block, bytes, Any]] = {}

    def frame(self, serial: int) -> RankFrame | None:
        serials, at = self._serials, serial % FRAME_RING
        if serials[at] != serial:
            listed = serials.tolist()
            if serial not in listed:
                return None
            at = listed.index(serial)
        fence()
        frame = RankFrame(self, self._contents, *FRAME_ROW.unpack_from(self._ring, at * FRAME_ROW.size))
        fence()
        if serials[at] != serial or not serial or self.generations[frame.slot] != frame.generation:
            return None
        if frame.revision != self._revision:
            try:
                frame.contents = self._copy_contents(_decode_contents(frame.read_head().contents))
            except FrameLost:
                return None
            self._contents, self._revision = frame.contents, frame.revision
        return frame

    def problem(self) -> str:
        """What clients and the run's status must be told about this rank, or nothing."""
        return self.control.read_problem()

    def array(self, ref: Ref) -> np.ndarray:
        """Its buffer stays mapped while it lives."""
        if ref.slot != INLINE:
            self.follow(ref.slot)
        array = self._arrays.get(ref.form)
        if array is None:
            form = _decode_form(ref.form)
            if ref.slot == INLINE:
                return np.ndarray(form.shape, form.dtype, ref.data)
            if len(self._arrays) >= _ARRAYS_MAX:
                self._arrays = {}
                self._patches = {}
            memory = self._memory(ref.slot, form.room)
            array = self._arrays[ref.form] = np.ndarray(form.shape, form.dtype, memory, form.offset, form.strides)
        return array

    def follow(self, slot: int) -> int:
        """If the rank has moved a slot, put its new place behind all the arrays that show it. Returns its offset."""
        if (offset := self.offsets[slot]) != self._mapped_at.get(slot):
            with self._mapping:
                offset = self.offsets[slot]
                for memory in self._memories.setdefault(slot, []):
                    self._attach(memory, slot, offset)
                self._mapped_at[slot] = offset
        return offset

    def before_edits(self, ref: Ref, edition: int, reads: Reads, listed: bool) -> Storage:
        """A lent array as its frame had it, now that it is at a later edition. Raises FrameLost.

        If it may be `listed`, nothing is copied.
        """
        array, form, records, held = self.array(ref), _decode_form(ref.form), [], []
        while edition != ref.edition:
            slot, generation = edits.place_of(edition)
            edition, count, offset, row_bytes = edits.HEAD.unpack(self.copy(slot, generation, edits.HEAD.size))
            memory = self._memory(slot, edits.record_bytes(count, row_bytes))
            records.append(edits.read(memory, count, offset, row_bytes))
            held.append(Ref(slot, generation, b""))
        fence()
        if not self.intact(held):
            raise FrameLost
        if listed and array.flags.c_contiguous:
            patches = self._patches[ref.form] = self._patches.get(ref.form) or list(array)
            if overlaid := edits.overlaid(patches, form.offset, records):
                for it in held:
                    reads.add(self, it)
                return overlaid
        offset = None
        while offset != (offset := self.follow(ref.slot)):  # Following a move later would not mend a torn copy.
            copy = edits.restored(self._memory(ref.slot, form.room)[: form.room], records)
            fence()
        if not self.intact(held):
            raise FrameLost
        return np.ndarray(form.shape, form.dtype, copy, form.offset, form.strides)

    def pin(self, ref: Ref, holder: int, until: float) -> None:
        """Of an array, and of the rows that it had before any later edits. With 0, that holder's pin ends."""
        if self._pin_buffer(ref.slot, ref.generation, holder, until) and ref.lent:
            full_fence()  # An edit that this misses sees the pin.
            edition = self.editions[ref.slot]
            with suppress(FrameLost):
                while edition != ref.edition:
                    self._pin_buffer(*(record := edits.place_of(edition)), holder, until)
                    edition = edits.HEAD.unpack(self.copy(*record, edits.HEAD.size))[0]

    def intact(self, refs: Iterable[Ref]) -> bool:
        """Call `fence` between reading the arrays and this."""
        return all([self.holds(ref) for ref in refs])

    def holds(self, ref: Ref) -> bool:
        if self.generations[ref.slot] != ref.generation:
            return False
        if ref.sample is None:
            return True
        rows, ghosts, expected = ref.sample
        return checksum(self.array(ref), rows, ghosts, ref.generation) == expected

    def copy(self, slot: int, generation: int, size: int) -> bytes:
        """Raises FrameLost."""
        if self.generations[slot] == generation:
            data = self._memory(slot, size)[:size].tobytes()
            fence()
            if self.generations[slot] == generation:
                return data
        raise FrameLost

    def _pin_buffer(self, slot: int, generation: int, holder: int, until: float) -> bool:
        if self.generations[slot] != generation:
            return False
        if leases := self._leases.get(slot, {}):
            now = monotonic()
            leases = {key: end for key, end in leases.items() if key[0] == generation and end > now}
        before = leases.pop((generation, holder), 0.0)
        if until:
            leases[generation, holder] = max(before, until)
        self._leases[slot], self.control.pins[slot] = leases, max(leases.values(), default=0.0)
        return True

    def _memory(self, slot: int, size: int) -> memoryview:
        self.follow(slot)
        memories = self._memories[slot]
        if not memories or len(memories[-1]) < size:
            with self._mapping:
                size = max(size + size // 2, span_of(0))
                memory = private_memory(size + -size % mmap.PAGESIZE, writable=False)
                self._attach(memory, slot, self._mapped_at[slot])
                memories.append(memory)
                memories.sort(key=len)
        return memories[-1]

    def _attach(self, memory: memoryview, slot: int, offset: int) -> None:
        if offset != ON_DISK:
            return attach_file(memory, self.fd, offset)
        assert self._copy_of
        try:
            with self._copy_of(slot).open("rb", buffering=0) as file:
                attach_file(memory, file.fileno(), 0)
        except OSError:
            raise FrameLost from None

    def _copy_contents(self, given: head.ContentsIndex) -> Contents:
        """Private copies, so that nothing can change a table between its check and its use."""
        catalogue, known, copies = self._contents.catalogue, self._tables, {}
        if (block := given.catalogue) != self._catalogue:
            catalogue, known = tuple(codec.decode(self.copy(block.slot, block.generation, block.size))), {}
        tables: dict[str, Any] = dict.fromkeys(given.tables, ())
        for key, new in given.tables.items():
            if new:
                old, old_data, table = known.get(key, (None, b"", None))
                data = old_data if new == old else self.copy(new.slot, new.generation, new.size)
                if table is None or data != old_data:
                    table = _table(new, data)
                copies[key], tables[key] = (new, data, table), table
        self._catalogue, self._tables = given.catalogue, copies
        return Contents(self.rank, catalogue, tables, given.lacking)


def words_of(readers: list[RankReader]) -> list[memoryview]:
    """Each integer word of these ranks as one live column, since a pass through dozens of cold objects is slow."""
    memory = private_memory(mmap.PAGESIZE * (len(readers) or 1), writable=False)[: mmap.PAGESIZE * len(readers)]
    for at, reader in enumerate(readers):
        attach_file(memory[at * mmap.PAGESIZE :][: mmap.PAGESIZE], reader.fd, 0)
    return [memory.cast("q")[word :: mmap.PAGESIZE // 8] if readers else memory for word in range(UNTIMED + 1)]


def _table(block: Block, data: bytes) -> Any:
    columns, offset = [], 0
    for dtype, shape in block.columns:
        columns.append(np.ndarray(shape, dtype, data, offset))
        offset += math.prod(shape) * columns[-1].itemsize
    return _TABLES[columns[0].itemsize, columns[1].dtype.kind](*columns)


class Reads:
    """The buffers of one frame that have been handed out. Only these have to be intact for an answer to stand."""

    __slots__ = ("_generations", "_places", "_samples")

    def __init__(self) -> None:
        self._generations: list[tuple[memoryview, int, int]] = []
        self._places: list[tuple[memoryview, int, int]] = []
        self._samples: list[tuple[RankReader, Ref]] = []

    def add(self, reader: RankReader, ref: Ref) -> int:
        """Returns the edition at which the array is to be read. One that was found before this call won't do."""
        self._generations.append((reader.generations, ref.slot, ref.generation))
        if ref.sample:
            self._samples.append((reader, ref))
        if not ref.lent:
            return 0
        self._generations.append((reader.editions, ref.slot, edition := reader.editions[ref.slot]))
        fence()
        return edition

    def follow(self, reader: RankReader, ref: Ref) -> None:
        """Call it before reading an array, since one in the solver's own pages may move to a copy."""
        if ref.lent or ref.sample:
            self._places.append((reader.offsets, ref.slot, reader.follow(ref.slot)))

    def have_moved(self) -> bool:
        """If so, what was read may hold the solver's later writes, and reading it afresh gives the frame's values."""
        fence()
        return any([offsets[slot] != offset for offsets, slot, offset in self._places])

    def reused(self) -> bool:
        """Whether a rank has said that one of them is gone, has been edited, or has moved."""
        for words, slot, word in self._generations + self._places:  # noqa: SIM110
            if words[slot] != word:
                return True
        return False

    def intact(self) -> bool:
        """Whether all that has been read from them so far was unchanged when it was read."""
        fence()
        return not self.reused() and all(starmap(RankReader.holds, self._samples))


def storage(frame: RankFrame, key: str, field: str, reads: Reads, listed: bool = False) -> Storage:
    """Raises FrameLost, or UsageError if the rank could not publish the field. A stack may come `listed`."""
    ref, reader = (frame.head or frame.read_head()).shares[key].fields[field], frame.reader
    if not isinstance(ref, Ref):
        raise UsageError(ref) if ref else FrameLost
    if ref.slot != INLINE:
        if reader.generations[ref.slot] != ref.generation:
            raise FrameLost
        reads.follow(reader, ref)
        if (edition := reads.add(reader, ref)) != ref.edition:
            return reader.before_edits(ref, edition, reads, listed)
    array = reader.array(ref)
    return array if ref.starts is None else Packed(array, np.frombuffer(ref.starts, np.int64))


def bounds(frame: RankFrame, key: str, field: str, side: int) -> Any:
    """The solver's low (0) or high (1) bounds of a field, as doubles by row, or None."""
    given = (frame.head or frame.read_head()).shares[key].bounds.get(field, _NO_BOUNDS)[side]
    if type(given) is str:
        raise UsageError(given)
    return memoryview(given).cast("d") if given else None


class LazyFields(Mapping[str, Storage]):
    """A part's fields, found when first used."""

    def __init__(self, frame: RankFrame, key: str, reads: Reads) -> None:
        self._frame, self._key, self._reads = frame, key, reads
        self._found: dict[str, Storage] = {}

    def __getitem__(self, name: str) -> Storage:
        if name not in self._found:
            self._found[name] = storage(self._frame, self._key, name, self._reads)
        return self._found[name]

    def __contains__(self, name: object) -> bool:
        return name in self._frame.read_head().shares[self._key].fields

    def __iter__(self) -> Iterator[str]:
        return iter(self._frame.read_head().shares[self._key].fields)

    def __len__(self) -> int:
        return len(self._frame.read_head().shares[self._key].fields)
