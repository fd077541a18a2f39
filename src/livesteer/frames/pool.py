"""The rank's side of its arena: buffers that are lent to the solver or hold copies.

A buffer is reused only when its owner has let go of it and no kept frame names it. Reuse bumps its generation before
any byte changes, so an agent that is still reading finds out afterwards. A solver that writes to a buffer in place
bumps it too. Pages are allocated before they are handed out, so full shared memory is an OSError here and never a
SIGBUS in the solver.

The pages behind a lent array never change, since MPI or a GPU may have registered them. When the solver has to write to
an array that frames name, the frames' slot moves to a copy, and readers follow it there.

A pinned buffer has to be replaced, and allocating a large one would lengthen a step. So a few buffers of each span are
held in reserve, with no pages until the agent allocates them ahead of a pin. The pinned one then takes its place.
Or the agent asks for a single frame, and the older one gives up a buffer a step early, so that none is allocated.
"""

from __future__ import annotations

import errno
import math
import os
from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from mmap import PAGESIZE
from pathlib import Path
from time import monotonic, thread_time
from typing import Any, TypeVar, cast
from weakref import WeakSet, WeakValueDictionary, finalize

import numpy as np

from livesteer._native import SMALL_BYTES, Kept, Lender, Slot, guard_forks
from livesteer.frames import copying, edits, room
from livesteer.frames.arena import HUGE_BYTES, Arena, address_of
from livesteer.frames.control import (
    CONTROL_BYTES,
    LASTING_PIN_S,
    PROVED,
    RESERVED_SPANS,
    RESERVED_UNTIL,
    RESERVES,
    SINGLE_FRAME_UNTIL,
    SLOTS,
    STEP_S,
    Control,
    span_of,
)
from livesteer.frames.fence import full_fence
from livesteer.frames.folder import ON_DISK

PINNED_MAX = 10  # of one size; beyond this the shortest pin is overruled, and its reader finds the buffer gone
_IDLE_S_MIN = 1.0  # It doubles whenever a large buffer has to get its pages back.
_IDLE_S_MAX = 16.0
_IDLE_FRAMES = 32
_SUPERSEDED_STEPS = 4
_KINDS_MAX = 256
_WATCH_S = 2.0  # between looks at the job's memory, which are too slow to repeat at every step
_RECORDED_BYTES_MIN = 1 << 19  # a smaller array is copied whole as quickly
_RECORDS_MAX = 32
_PINNED_RECORDS_MAX = 2 * _RECORDS_MAX  # of one size, beside PINNED_MAX, since a single frame may need that many
_UNMAPPED = memoryview(b"")
_Found = TypeVar("_Found")

ToDisk = Callable[[int, memoryview], bool]  # It is given a slot and its bytes, and says whether it has saved them.


class Buffer(Slot):
    """Frames from `first` to `last` name this generation of it. Both are 0 if none does."""

    __slots__ = ("forerunner", "form", "offset", "records", "span")

    def __init__(self, slot: int, offset: int, span: int, free: list[Buffer]) -> None:
        self.slot, self.offset, self.span = slot, offset, span
        self.free = free  # the buffers of its span that have no owner
        self.memory = _UNMAPPED
        self.committed = self.generation = self.first = self.last = self.freed_at = 0
        self.in_place = self.is_record = False
        self.lent: np.ndarray | None = None
        self.forerunner: tuple[Buffer, int] | None = None  # where that array lay before an edit, and its generation
        self.records: list[tuple[Buffer, int, int]] = []  # of its edits, each with its generation and size
        self.kind: Any = None  # of the array that it was last lent as
        self.form, self.form_shape = b"", cast(Any, None)  # how frames describe that, while it has this shape

    def offset_of(self, view: np.ndarray) -> int:
        """Of a view of the lent array."""
        assert self.lent is not None
        if view is self.lent or not view.size or (view.nbytes == self.lent.nbytes and view.flags.forc):
            return 0
        return int(view.ctypes.data - self.lent.ctypes.data)


class Pool(Lender):
    """Use it inside `with pool:`, but for `lend`, `give_back` and `close`, which take that lock themselves.

    After `close`, the solver may write to the arrays that it still has.
    """

    def __init__(self, fd: int, control: Control, kept: Kept, folder: Path) -> None:
        self.kept = kept
        self.lent: dict[int, Buffer] = {}  # by the identity of the array
        self.stand_ins: WeakValueDictionary[int, np.ndarray] = WeakValueDictionary()  # for in-place ones, with no room
        self.allocating_s = 0.0  # CPU time so far, on that and on other work that doesn't recur with every frame
        self._control, self._ints = control, control.ints
        self._pins = control.pins
        self.editions = control.editions
        self._arena, self._folder = Arena(fd, writable=True), folder
        self._watch_at = self._short_until = self._swept_at = 0.0
        self._superseded: set[tuple[int, int]] = set()  # No frame needed these slots and generations, when last swept.
        self._free: defaultdict[int, list[Buffer]] = defaultdict(list)
        self._reserves: dict[int, list[Buffer]] = {}
        self._kinds: dict[tuple[Any, Any], tuple[tuple[int, ...], np.dtype, int, int]] = {}  # as `_weigh` found
        self._slots = self._trimmed = 0
        self.trim_from = _IDLE_FRAMES  # the serial from which to call `trim` again
        self._end = CONTROL_BYTES
        self._idle_s = _IDLE_S_MIN
        self._trimmed_at = monotonic()
        self.forked = False  # this is a child process, which must not use it
        self._loans = np.zeros(2 * SLOTS, np.uintp).data  # by slot: its address, and how many bytes are lent
        finalize(self, _guard_while_alive, self.lent, self._loans, guard_forks(self._loans)).atexit = False
        super().__init__(self.kept, self._free, self.lent, self._kinds, np.ndarray, self._pins, self._loans)
        _POOLS.add(self)

    def take(self, size: int) -> Buffer:
        """A buffer for the caller to own until it drops it."""
        buffer: Buffer = self._take(size, span_of(size))
        return buffer

    def store(self, data: bytes) -> Buffer:
        buffer = self.take(len(data) or 1)
        buffer.memory[: len(data)] = data
        return buffer

    def find(self, array: np.ndarray) -> Buffer | None:
        """The buffer behind a lent array, or behind a view of one."""
        return _find_behind(self.lent, array)

    def is_in_place(self, array: Any) -> bool:
        """Whether the solver has asked for this array, or a listed one, as one that it may write to at any step."""
        if not isinstance(array, np.ndarray):
            return self.any_in_place and any([it is not None and self.is_in_place(it) for it in array])
        buffer = self.find(array)
        return buffer.in_place if buffer else _find_behind(self.stand_ins, array) is not None

    def save_rows(self, buffer: Buffer, array: np.ndarray, rows: np.ndarray) -> bool:
        """Let the solver write to these rows of a lent array, by keeping them for the frames that name it.

        False if the frames need all of it: it is pinned, or its records would outgrow it.
        """
        slot, kept, needed = buffer.slot, self.kept, self.kept.needed
        if array.nbytes < _RECORDED_BYTES_MIN or not array.flags.c_contiguous or self._is_pinned(slot):
            return False
        total = size = edits.record_bytes(len(rows), array.nbytes // len(array))
        earlier, buffer.records = buffer.records, []
        for it in earlier:
            if it[0].generation == it[1] and it[0].first == buffer.first and _is_named(it[0], needed):
                buffer.records.append(it)
                total += it[2]
        if total > array.nbytes or len(buffer.records) >= _RECORDS_MAX:
            return False
        try:
            record = self.take(size)
            self.drop(record)
            edits.write(record.memory, before := self.editions[slot], array, buffer.offset_of(array), rows)
        except (OSError, IndexError):
            return False
        record.first, record.last = buffer.first, min(buffer.last, max(kept.unproved, default=0))
        record.is_record = True
        buffer.records.append((record, record.generation, size))
        self.editions[slot] = edits.edition_of(record.slot, record.generation)
        full_fence()
        if self._is_pinned(slot):  # by a reader that may have seen the edition before
            self.editions[slot] = before
            return False
        return True

    def leave_to_frames(self, old: Buffer, to_disk: ToDisk | None = None) -> None:
        """Move the slot that frames name to a copy of a lent array, so that the solver may write to the array.

        The array keeps its pages, under another slot. With no room for the copy, the frames lose the array, unless it
        goes `to_disk`. That is only for closing, since the slot can't be used again.
        """
        array, loans, control = old.lent, self._loans, self._control
        size = loans[2 * old.slot + 1]
        try:
            new = self._take_forerunner(old, size) or self._take(size, old.span)
        except OSError:
            if not (to_disk and to_disk(old.slot, old.memory[:size])):
                return self.withdraw(old)
            control.offsets[old.slot] = ON_DISK
            return full_fence()
        copying.copy(np.frombuffer(new.memory, np.uint8, size), np.frombuffer(old.memory, np.uint8, size))
        full_fence()
        places = [(it.offset, it.memory, it.committed, control.pages[it.slot]) for it in (old, new)]
        for it, place, lent_size in zip((new, old), places, (size, 0), strict=True):
            it.offset, it.memory, it.committed, control.pages[it.slot] = place
            it.kind, it.form_shape, control.offsets[it.slot] = None, None, it.offset
            loans[2 * it.slot], loans[2 * it.slot + 1] = address_of(it.memory), lent_size
        full_fence()  # A reader that sees any of the solver's writes also sees that the slot has moved.
        old.lent, new.lent, new.in_place, self.lent[id(array)] = None, array, old.in_place, new
        old.forerunner, new.forerunner = None, (old, old.generation)
        self.drop(old)

    def close(self, to_disk: ToDisk | None = None) -> None:
        """Call it as the run ends. Agents go on serving the last frames, which no later write must reach."""
        with self:
            for buffer in [it for it in self.lent.values() if it.first]:
                self.leave_to_frames(buffer, to_disk)

    def withdraw(self, *buffers: Buffer) -> None:
        """Let their owner write to these buffers. The frames that name them lose them."""
        for buffer in buffers:
            if buffer.first:
                self._renew(buffer)
        full_fence()  # a solver's streaming stores keep no order with these, even on x86

    def trim(self) -> None:
        """Now and then, return the pages of buffers that have lain idle since the last time."""
        self.trim_from = self.kept.newest + _IDLE_FRAMES
        if (now := monotonic()) > self._trimmed_at + self._idle_s:
            reserves = () if now < self._control.floats[RESERVED_UNTIL] else self._reserves.values()
            self._give_up(
                [it for free in (*self._free.values(), *reserves) for it in free if it.freed_at <= self._trimmed]
            )
            self._trimmed, self._trimmed_at = self.kept.newest, now

    def give_way(self, at_once: bool = False, looks: room.SharedLooks | None = None) -> None:
        """Now and then, free old copies. If the job needs the memory that frames hold, they lose all but the pinned."""
        if (now := monotonic()) < self._watch_at and not at_once:
            return
        self._watch_at = now + _WATCH_S
        free = [it for some in (*self._free.values(), *self._reserves.values()) for it in some]
        large = [it for it in free if self._control.pages[it.slot] > room.SMALL_BYTES and not self._is_pinned(it.slot)]
        if now > max(
            self._swept_at + _SUPERSEDED_STEPS * self._control.floats[STEP_S], self._control.floats[RESERVED_UNTIL]
        ):
            self._swept_at = now
            self._free_superseded(large)
        if looks and not at_once and now < (trusted_until := looks.roomy_at() + _WATCH_S):
            self._watch_at = trusted_until
        elif large:
            with suppress(OSError):  # The solver may have used all its descriptors, and that must not end it.
                if room.is_short(self._folder, room.FOR_KEEPING):
                    self.withdraw(*large)
                    self._give_up(large)
                elif looks:
                    looks.note_room(now)

    def _free_superseded(self, buffers: list[Buffer]) -> None:
        """Whole copies are rare, so once a newer one is proved, the older one's pages go back if they lie idle."""
        copies = [it for it in buffers if it.first and it.kind is None and not _is_named(it, self.kept.needed)]
        before, self._superseded = self._superseded, {(it.slot, it.generation) for it in copies}
        self.withdraw(*(idle := [it for it in copies if (it.slot, it.generation) in before]))
        self._give_up(idle)

    def _is_pinned(self, slot: int) -> bool:
        return bool(until := self._pins[slot]) and until > monotonic()

    def _take_forerunner(self, buffer: Buffer, size: int) -> Buffer | None:
        """An array that is edited at every step alternates between two buffers, at the expense of the older frame."""
        (spare, generation), kept = buffer.forerunner or (buffer, -1), self.kept
        needed = kept.least if self._ints[PROVED] >= kept.newest else kept.unproved
        if size <= SMALL_BYTES or spare.generation != generation or spare not in spare.free:
            return None
        if spare.committed < size or _is_named(spare, needed) or self._pins[spare.slot] > monotonic():
            return None
        spare.free.remove(spare)
        self._renew(spare)
        return spare

    def _give_up(self, buffers: list[Buffer]) -> None:
        pages, now = self._control.pages, monotonic()
        for buffer in buffers:
            if pages[buffer.slot] and self._pins[buffer.slot] < now and not _is_named(buffer, self.kept.unproved):
                self._renew(buffer)
                self._arena.give_up(buffer.offset, buffer.span)
                buffer.committed = pages[buffer.slot] = 0
                buffer.memory = _UNMAPPED

    def _weigh(self, shape: Any, dtype: Any) -> tuple[tuple[int, ...], np.dtype, int, int]:
        like = np.broadcast_to(np.empty((), dtype), tuple(np.array(shape, np.int64, ndmin=1).tolist()))
        if like.dtype.hasobject:
            raise TypeError("an array of Python objects can't be lent")
        size = like.itemsize * math.prod(like.shape) or 1
        if len(self._kinds) >= _KINDS_MAX:
            self._kinds.clear()
        kind = like.shape, like.dtype, size, span_of(size)
        with suppress(TypeError):  # as for a shape that is a list
            self._kinds[shape, dtype] = kind
        return kind

    def _make_room(self, span: int, size: int, spared: tuple[int, ...]) -> Buffer:
        """A free buffer with pages for `size` bytes, when none has them or can be had. `spared` frames stay too."""
        needed = spared + self.kept.needed
        started, now, pins = thread_time(), monotonic(), self._pins
        unneeded = [it for it in reversed(self._free[span]) if not _is_named(it, needed)]
        pinned = [it for it in unneeded if pins[it.slot] > now]
        if len(pinned) < len(unneeded):
            buffer = max([it for it in unneeded if it not in pinned], key=lambda it: it.committed)
        else:
            most = PINNED_MAX + min(sum([it.is_record for it in pinned]), _PINNED_RECORDS_MAX)
            buffer = min(pinned, key=lambda it: pins[it.slot]) if len(pinned) > most else self._carve(span)
        try:
            if span in RESERVED_SPANS and buffer.committed < size:
                buffer = self._reclaim(buffer, needed) or self._call_up(buffer, needed)
            if buffer.committed < size:
                self._grow(buffer, size)
        except room.NoRoom:  # A job may have room for one frame but not for two, so the newest replaces the others.
            older = [it for it in buffer.free if not _is_named(it, (max(needed, default=0),)) and pins[it.slot] < now]
            if (buffer := max([buffer, *older], key=lambda it: it.committed)).committed < size:
                raise
        finally:
            self.allocating_s += thread_time() - started
        return buffer

    def _grow(self, buffer: Buffer, size: int) -> None:
        pages, arena = self._control.pages, self._arena
        wanted = pages[buffer.slot] if pages[buffer.slot] >= size else min(buffer.span, size + size // 32)
        lacking = wanted - pages[buffer.slot]
        is_short = lacking > room.SMALL_BYTES and monotonic() < self._short_until
        if is_short or not arena.has_room(lacking):
            self._give_up([it for free in self._free.values() if free is not buffer.free for it in free])
            if is_short or not arena.has_room(lacking):
                raise room.NoRoom if is_short else OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if buffer.generation and not buffer.committed and size > HUGE_BYTES:
            self._idle_s = min(2 * self._idle_s, _IDLE_S_MAX)
        try:
            with room.room_for(self._folder, lacking, room.FOR_FRAMES):
                committed = pages[buffer.slot] = arena.commit(buffer.offset, buffer.committed, wanted)
        except room.NoRoom:
            self._short_until = monotonic() + _WATCH_S
            raise
        if committed > len(buffer.memory):  # mapping it again costs a fault for each page, so leave some room
            buffer.memory = arena.map(buffer.offset, min(buffer.span, committed + committed // 2))
            self._loans[2 * buffer.slot] = address_of(buffer.memory)
        buffer.memory[:committed:PAGESIZE].tobytes()  # A read maps many pages at once, and a first write only its own.
        buffer.committed, buffer.kind = committed, None

    def _reclaim(self, buffer: Buffer, needed: tuple[int, ...]) -> Buffer | None:
        """While a single frame is asked for, one that only the older frame needs, if it has more pages than this."""
        now = monotonic()
        if now < self._control.floats[SINGLE_FRAME_UNTIL]:
            needed = (*self.kept.least, max(needed, default=0))  # the last is any that is being written
            for it in buffer.free:
                spare = not _is_named(it, needed) and self._pins[it.slot] < now + LASTING_PIN_S
                if spare and it.committed > buffer.committed:
                    return it
        return None

    def _call_up(self, buffer: Buffer, needed: tuple[int, ...]) -> Buffer:
        control, span, free, now = self._control, buffer.span, buffer.free, monotonic()
        reserves = self._reserves.setdefault(span, [])
        while len(reserves) < RESERVES:
            reserves.append(self._carve(span))
            control.set_reserve(span, len(reserves) - 1, free.pop().slot)
        usable = [it for it in reserves if control.pins[it.slot] < now and not _is_named(it, needed)]
        best = max([buffer, *usable], key=lambda it: control.pages[it.slot])
        if best is not buffer:
            leaving, place = next((it for it in free if control.pins[it.slot] > now), buffer), reserves.index(best)
            free[free.index(leaving)], reserves[place] = best, leaving
            control.set_reserve(span, place, leaving.slot)
        return best

    def _carve(self, span: int) -> Buffer:
        if self._slots == SLOTS:
            raise OSError(errno.ENOSPC, "too many lent arrays are held; release those that are done with")
        self._end += -self._end % min(span, HUGE_BYTES)
        buffer = Buffer(self._slots, self._end, span, self._free[span])
        self._control.offsets[buffer.slot] = buffer.offset
        self._slots += 1
        self._end += span
        buffer.free.append(buffer)
        return buffer


def _is_named(buffer: Buffer, serials: tuple[int, ...]) -> bool:
    for serial in serials:  # noqa: SIM110
        if 0 < buffer.first <= serial <= buffer.last:
            return True
    return False


def _guard_while_alive(lent: dict[int, Buffer], loans: memoryview, guard: object) -> None:
    """Arrays that outlive their pool are still in shared memory, so a forked child still needs copies of them."""
    for buffer in lent.values():
        finalize(buffer.lent, _end_guard, loans, buffer.slot, buffer.memory, guard).atexit = False
        buffer.lent = None


def _end_guard(loans: memoryview, slot: int, *kept_until_now: object) -> None:
    loans[2 * slot + 1] = 0


def _in_child() -> None:
    """Its arrays are copies already. New ones must not come from the parent's file."""
    for pool in _POOLS:
        pool.forked = True
        pool.lent.clear()


_POOLS: WeakSet[Pool] = WeakSet()
os.register_at_fork(after_in_child=_in_child)


def _find_behind(by_id: Mapping[int, _Found], array: np.ndarray) -> _Found | None:
    """What is listed for an array, or for any of its bases. NumPy doesn't shorten the chain of a subclass's views."""
    while (found := by_id.get(id(array))) is None and isinstance(array.base, np.ndarray):
        array = array.base
    return found
