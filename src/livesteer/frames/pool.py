"""The rank's side of its arena: buffers that are lent to the solver or hold copies.

A buffer is reused only when its owner has let go of it and no kept frame names it. Reuse bumps its generation before
any byte changes, so an agent that is still reading finds out afterwards. A solver that writes to a buffer in place
bumps it too. Pages are allocated before they are handed out, so full shared memory is an OSError here and never a
SIGBUS in the solver.

A pinned buffer has to be replaced, and allocating a large one would lengthen a step. So a few buffers of each span are
held in reserve, with no pages until the agent allocates them ahead of a pin. The pinned one then takes its place.
Or the agent asks for a single frame, and the older one gives up a buffer a step early, so that none is allocated.
"""

from __future__ import annotations

import errno
import math
import os
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from time import monotonic, thread_time
from typing import Any, cast
from weakref import WeakSet, WeakValueDictionary

import numpy as np

from livesteer.frames.arena import HUGE_BYTES, Arena, detach_file
from livesteer.frames.control import (
    CONTROL_BYTES,
    LASTING_PIN_S,
    PROVED,
    RESERVED_SPANS,
    RESERVED_UNTIL,
    RESERVES,
    SINGLE_FRAME_UNTIL,
    SLOTS,
    Control,
    span_of,
)
from livesteer.frames.fence import fence, full_fence
from livesteer.frames.kept import Kept

PINNED_MAX = 10  # of one size; beyond this the shortest pin is overruled, and its reader finds the buffer gone
UNTIL_DROPPED = 1 << 62  # as the last frame that names a buffer
_IDLE_S, _IDLE_FRAMES = 10.0, 32
_KINDS_MAX = 256
_SMALL_BYTES = 1 << 20
_UNMAPPED = memoryview(b"")


class Buffer:
    """Frames from `first` to `last` name this generation of it. Both are 0 if none does."""

    __slots__ = (
        *("committed", "first", "free", "freed_at", "generation", "in_place"),
        *("form", "form_shape", "kind"),
        *("last", "lent", "memory", "offset", "slot", "span"),
    )

    def __init__(self, slot: int, offset: int, span: int, free: list[Buffer]) -> None:
        self.slot, self.offset, self.span = slot, offset, span
        self.free = free  # the buffers of its span that have no owner
        self.memory = _UNMAPPED
        self.committed = self.generation = self.first = self.last = self.freed_at = 0
        self.in_place = False
        self.lent: np.ndarray | None = None
        self.kind: Any = None  # of the array that it was last lent as
        self.form, self.form_shape = b"", cast(Any, None)  # how frames describe that, while it has this shape

    def offset_of(self, view: np.ndarray) -> int:
        """Of a view of the lent array."""
        assert self.lent is not None
        if not view.size or (view.nbytes == self.lent.nbytes and view.flags.forc):
            return 0
        return int(view.ctypes.data - self.lent.ctypes.data)


class Pool:
    def __init__(self, fd: int, control: Control) -> None:
        self.kept = Kept()
        self.lent: dict[int, Buffer] = {}  # by the identity of the array
        self.stand_ins: WeakValueDictionary[int, np.ndarray] = WeakValueDictionary()  # for in-place ones, with no room
        self.allocating_s = 0.0  # CPU time so far, on that and on other work that doesn't recur with every frame
        self._control, self._ints = control, control.ints
        self._pins, self._generations = control.pins, control.generations
        self._arena = Arena(fd, writable=True)
        self._free: defaultdict[int, list[Buffer]] = defaultdict(list)
        self._reserves: dict[int, list[Buffer]] = {}
        self._kinds: dict[tuple[Any, Any], tuple[tuple[int, ...], np.dtype, int, int]] = {}  # as `_weigh` found
        self._slots = self._trimmed = 0
        self._end, self._trim_at = CONTROL_BYTES, monotonic() + _IDLE_S
        self._forked = False
        self._snapshots: list[tuple[Buffer, bytes]] = []
        _POOLS.add(self)

    def take(self, size: int, span: int = 0) -> Buffer:
        """A buffer for the caller to own until it drops it."""
        free, kept, pins = self._free[span or span_of(size)], self.kept, self._pins
        needed = kept.proved if self._ints[PROVED] >= kept.newest else kept.unproved
        if size <= _SMALL_BYTES:
            needed = kept.recent + needed
        for buffer in reversed(free):  # the latest dropped, so that surplus buffers go idle
            for serial in needed:
                if buffer.first <= serial <= buffer.last:
                    break
            else:
                if buffer.committed >= size and not (pins[buffer.slot] and pins[buffer.slot] > monotonic()):
                    break
        else:
            buffer = self._make_room(span_of(size), size, needed)
        free.remove(buffer)
        if buffer.first:
            self._renew(buffer)
        return buffer

    def drop(self, buffer: Buffer) -> None:
        buffer.freed_at = newest = self.kept.newest
        if buffer.last == UNTIL_DROPPED:
            buffer.last = newest
        buffer.free.append(buffer)

    def store(self, data: bytes) -> Buffer:
        buffer = self.take(len(data) or 1)
        buffer.memory[: len(data)] = data
        return buffer

    def lend(self, shape: Any, dtype: Any, in_place: bool = False) -> np.ndarray:
        try:
            kind = self._kinds[shape, dtype]
        except (KeyError, TypeError):
            kind = self._weigh(shape, dtype)
        shape, dtype, size, span = kind
        if self._forked:
            return np.empty(shape, dtype)
        self.kept.in_place |= in_place
        buffer = self.take(size, span)
        buffer.in_place = in_place
        if buffer.kind is not kind:
            buffer.kind, buffer.form_shape = kind, None
        buffer.lent = array = np.ndarray(shape, dtype, buffer.memory)
        self.lent[id(array)] = buffer
        return array

    def lend_again(self, buffer: Buffer, like: np.ndarray) -> np.ndarray | None:
        """Lend a buffer that the caller owns, with its old contents, if nobody else needs it."""
        kept = self.kept
        needed = kept.least if self._ints[PROVED] >= kept.newest else kept.unproved
        if like.nbytes <= _SMALL_BYTES:
            needed += kept.recent
        if _is_named(buffer, needed) or self._pins[buffer.slot] > monotonic():
            return None
        self._renew(buffer)
        buffer.kind = buffer.form_shape = None
        buffer.lent = array = np.ndarray(like.shape, like.dtype, buffer.memory)
        self.lent[id(array)] = buffer
        return array

    def find(self, array: np.ndarray) -> Buffer | None:
        """The buffer behind a lent array, or behind a view of one."""
        return self.lent.get(id(array)) or self.lent.get(id(array.base))

    def is_in_place(self, array: Any) -> bool:
        """Whether the solver has asked for this array, or a listed one, as one that it may write to at any step."""
        if not isinstance(array, np.ndarray):
            return self.kept.in_place and any(map(self.is_in_place, array))
        buffer = self.find(array)
        return buffer.in_place if buffer else id(array) in self.stand_ins or id(array.base) in self.stand_ins

    def give_back(self, array: np.ndarray) -> None:
        if buffer := self.lent.pop(id(array), None) or self.lent.pop(id(array.base), None):
            buffer.lent = None
            self.drop(buffer)

    def take_back(self, buffer: Buffer) -> None:
        """End a loan. The buffer is then the caller's."""
        del self.lent[id(buffer.lent)]
        buffer.lent, buffer.last = None, min(buffer.last, self.kept.newest)

    def withdraw(self, *buffers: Buffer) -> None:
        """Let their owner write to these buffers. The frames that name them lose them."""
        for buffer in buffers:
            if buffer.first:
                self._renew(buffer)
        full_fence()  # a solver's streaming stores keep no order with these, even on x86

    def trim(self) -> None:
        """Now and then, return the pages of buffers that have lain idle since the last time."""
        if self.kept.newest >= self._trimmed + _IDLE_FRAMES and (now := monotonic()) > self._trim_at:
            reserves = () if now < self._control.floats[RESERVED_UNTIL] else self._reserves.values()
            self._give_up(
                [it for free in (*self._free.values(), *reserves) for it in free if it.freed_at <= self._trimmed]
            )
            self._trimmed, self._trim_at = self.kept.newest, now + _IDLE_S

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

    def _make_room(self, span: int, size: int, needed: tuple[int, ...]) -> Buffer:
        """A free buffer with pages for `size` bytes, when none has them or can be had."""
        started, now, pins = thread_time(), monotonic(), self._pins
        unneeded = [it for it in reversed(self._free[span]) if not _is_named(it, needed)]
        pinned = [it for it in unneeded if pins[it.slot] > now]
        if len(pinned) < len(unneeded):
            buffer = max([it for it in unneeded if it not in pinned], key=lambda it: it.committed)
        else:
            buffer = min(pinned, key=lambda it: pins[it.slot]) if len(pinned) > PINNED_MAX else self._carve(span)
        try:
            if span in RESERVED_SPANS and buffer.committed < size:
                buffer = self._reclaim(buffer, needed) or self._call_up(buffer, needed)
            if buffer.committed < size:
                self._grow(buffer, size)
        finally:
            self.allocating_s += thread_time() - started
        return buffer

    def _grow(self, buffer: Buffer, size: int) -> None:
        pages, arena = self._control.pages, self._arena
        wanted = pages[buffer.slot] if pages[buffer.slot] >= size else min(buffer.span, size + size // 32)
        if not arena.has_room(wanted - pages[buffer.slot]):
            self._give_up([it for free in self._free.values() if free is not buffer.free for it in free])
            if not arena.has_room(wanted - pages[buffer.slot]):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        committed = pages[buffer.slot] = arena.commit(buffer.offset, buffer.committed, wanted)
        if committed > len(buffer.memory):  # mapping it again costs a fault for each page, so leave some room
            buffer.memory = arena.map(buffer.offset, min(buffer.span, committed + committed // 2))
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

    def _renew(self, buffer: Buffer) -> None:
        self._generations[buffer.slot] = buffer.generation = buffer.generation + 1
        self._pins[buffer.slot] = 0.0
        buffer.first = buffer.last = 0
        fence()

    def _before_fork(self) -> None:
        """A child must see lent arrays as they are now, and keep its writes to itself, as with ordinary ones."""
        self._snapshots = [(it, it.lent.tobytes()) for it in self.lent.values() if it.lent is not None]

    def _in_parent(self) -> None:
        self._snapshots = []

    def _in_child(self) -> None:
        self._forked = True
        self.lent.clear()
        while self._snapshots:
            buffer, data = self._snapshots.pop()
            detach_file(buffer.memory)
            buffer.memory[: len(data)] = data


def _is_named(buffer: Buffer, serials: tuple[int, ...]) -> bool:
    return any([0 < buffer.first <= serial <= buffer.last for serial in serials])


def _for_all(method: Callable[[Pool], None]) -> None:
    for pool in list(_POOLS):
        method(pool)


_POOLS: WeakSet[Pool] = WeakSet()
os.register_at_fork(
    before=partial(_for_all, Pool._before_fork),
    after_in_parent=partial(_for_all, Pool._in_parent),
    after_in_child=partial(_for_all, Pool._in_child),
)
