"""The rank's side of its arena: buffers that are lent to the solver or hold copies.

A buffer is reused only when the solver and the kept frames have all let go of it. Reuse bumps its generation
before any byte changes, so an agent that is still reading finds out afterwards. Pages are allocated before they
are handed out, so full shared memory is an OSError here and never a SIGBUS in the solver.

A pinned buffer has to be replaced, and allocating a large one would lengthen a step. So a few buffers of each span are
held in reserve, with no pages until the agent allocates them ahead of a pin. The pinned one then takes its place.
Or the agent asks for a lean spell, in which the older kept frame gives up a buffer a step early and none is allocated.
"""

from __future__ import annotations

import errno
import math
from collections import defaultdict
from functools import lru_cache
from operator import attrgetter
from time import monotonic, thread_time
from typing import Any

import numpy as np

from livesteer.frames.arena import HUGE_BYTES, Arena
from livesteer.frames.control import (
    CONTROL_BYTES,
    LASTING_PIN_S,
    LEAN_UNTIL,
    RESERVED_SPANS,
    RESERVED_UNTIL,
    RESERVES,
    SLOTS,
    Control,
    Ref,
    span_of,
)
from livesteer.frames.copying import Copier
from livesteer.frames.fence import fence

PINNED_MAX = 6  # of one size; beyond this the shortest pin is overruled, and its reader finds the buffer gone
_IDLE_S, _IDLE_FRAMES = 10.0, 32
_code = lru_cache(64)(attrgetter("str"))  # NumPy formats a dtype's code anew each time


class Buffer:
    __slots__ = ("committed", "exposed", "freed", "generation", "holds", "lent", "offset", "slot", "span")

    def __init__(self, slot: int, offset: int, span: int) -> None:
        self.slot, self.offset, self.span = slot, offset, span
        self.committed = self.generation = self.holds = 0
        self.exposed = False  # some frame has named this generation
        self.freed = (0.0, 0)
        self.lent: np.ndarray | None = None


class Pool:
    def __init__(self, fd: int, control: Control) -> None:
        self.copier = Copier()
        self._control = control
        self._arena = Arena(fd, writable=True)
        self._memory = self._arena.memory
        self._free: defaultdict[int, list[Buffer]] = defaultdict(list)
        self._reserves: dict[int, list[Buffer]] = {}
        self._lent: dict[int, Buffer] = {}
        self._unseen: list[tuple[Buffer, np.ndarray]] = []  # given back before any frame named them, and still held
        self.older: list[Buffer] = []  # the holds of the older kept frame, which a lean spell may take away
        self.allocating_s = 0.0  # CPU time so far
        self._slots = self._frames = 0
        self._end = CONTROL_BYTES

    def take(self, size: int) -> Buffer:
        """A buffer with one hold."""
        span = span_of(size)
        free = self._free[span]
        buffer = self._choose(free, size) or self._carve(span)
        if buffer.committed < size:
            started = thread_time()
            buffer = self._grow(buffer, size)
            self.allocating_s += thread_time() - started
        free.remove(buffer)
        self._renew(buffer)
        buffer.holds = 1
        return buffer

    def drop(self, buffer: Buffer) -> None:
        buffer.holds -= 1
        if not buffer.holds:
            buffer.freed = (monotonic(), self._frames)
            self._free[buffer.span].append(buffer)

    def store(self, arrays: list[np.ndarray]) -> tuple[Buffer, tuple[Ref, ...]]:
        """Copy arrays into one new buffer."""
        buffer = self.take(sum([array.nbytes + 64 for array in arrays]))
        offset, refs = buffer.offset, []
        for array in arrays:
            # Keeping the order of Fortran arrays makes their copy a plain memcpy too.
            strides = array.strides if array.flags.f_contiguous and array.size else None
            self.copier.copy(np.ndarray(array.shape, array.dtype, self._memory, offset, strides), array)
            refs.append(Ref(buffer.slot, buffer.generation, offset, _code(array.dtype), array.shape, strides))
            offset += -(-array.nbytes // 64) * 64
        return buffer, tuple(refs)

    def store_bytes(self, data: bytes) -> tuple[Buffer, Ref]:
        buffer = self.take(len(data))
        self._memory[buffer.offset : buffer.offset + len(data)] = data
        return buffer, Ref(buffer.slot, buffer.generation, buffer.offset, "u1", (len(data),))

    def lend(self, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        self._drop_unseen()
        return self._lend(self.take(dtype.itemsize * math.prod(shape)), shape, dtype)

    def lend_unseen(self, shape: tuple[int, ...], dtype: Any) -> np.ndarray | None:
        """Between frames a solver borrows what it has just given back, and no reader has to be told of that."""
        if self._unseen:
            buffer, last = self._unseen[-1]
            if last.shape == shape and last.dtype == dtype:
                del self._unseen[-1]
                return self._lend(buffer, last.shape, last.dtype)
        return None

    def _drop_unseen(self) -> None:
        for buffer, _ in self._unseen:
            self.drop(buffer)
        self._unseen.clear()

    def lend_again(self, buffer: Buffer, like: np.ndarray) -> np.ndarray | None:
        """Lend a buffer with its old contents, in place of the caller's hold, if nobody else needs it."""
        if buffer.holds > 1 or self._control.pins[buffer.slot] > monotonic():
            return None
        self._renew(buffer)
        return self._lend(buffer, like.shape, like.dtype)

    def _lend(self, buffer: Buffer, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        buffer.lent = np.ndarray(shape, dtype, self._memory, buffer.offset)
        self._lent[id(buffer.lent)] = buffer
        return buffer.lent

    def find(self, array: np.ndarray) -> Buffer | None:
        """The buffer behind a lent array, or behind a view of one."""
        return self._lent.get(id(array)) or self._lent.get(id(array.base))

    def give_back(self, array: np.ndarray) -> None:
        if buffer := self._lent.pop(id(array), None) or self._lent.pop(id(array.base), None):
            if buffer.exposed or buffer.lent is not array:
                self.drop(buffer)
            else:
                self._unseen.append((buffer, array))
            buffer.lent = None

    def refer(self, buffer: Buffer, array: np.ndarray) -> Ref:
        """Name a lent array, or a view of one, without copying it."""
        assert buffer.lent is not None
        offset = buffer.offset
        if array is not buffer.lent and array.size:
            offset += array.ctypes.data - buffer.lent.ctypes.data
        return Ref(buffer.slot, buffer.generation, offset, _code(array.dtype), array.shape, array.strides)

    def same_view(self, old: Buffer, view: np.ndarray, fresh: np.ndarray) -> np.ndarray:
        """The view of the lent array `fresh` that `view` is of `old`."""
        if view is old.lent:
            return fresh
        return np.ndarray(view.shape, view.dtype, fresh, self.refer(old, view).offset - old.offset, view.strides)

    def trim(self) -> None:
        """Count a frame, and now and then return the pages of buffers that have lain idle."""
        self._frames += 1
        if self._frames % _IDLE_FRAMES:
            return
        self._drop_unseen()
        now = monotonic()
        reserves = () if now < self._control.floats[RESERVED_UNTIL] else self._reserves.values()
        for free in (*self._free.values(), *reserves):
            for buffer in free:
                idle = buffer.freed[0] < now - _IDLE_S and buffer.freed[1] < self._frames - _IDLE_FRAMES
                if idle and self._control.pages[buffer.slot] and self._control.pins[buffer.slot] < now:
                    self._renew(buffer)
                    self._arena.give_up(buffer.offset, buffer.span)
                    buffer.committed = self._control.pages[buffer.slot] = 0

    def _choose(self, free: list[Buffer], size: int) -> Buffer | None:
        """The latest freed that is large enough, so that surplus buffers go idle; or else the largest."""
        pins, pinned, best = self._control.pins, [], None
        for buffer in reversed(free):
            if pins[buffer.slot] and pins[buffer.slot] > monotonic():
                pinned.append(buffer)
            elif buffer.committed >= size:
                return buffer
            elif best is None or buffer.committed > best.committed:
                best = buffer
        if best is None and len(pinned) > PINNED_MAX:
            return min(pinned, key=lambda buffer: pins[buffer.slot])
        return best

    def _grow(self, buffer: Buffer, size: int) -> Buffer:
        """A free buffer with pages for `size` bytes: this one, or a reserve or the older frame's that has more."""
        pages = self._control.pages
        if buffer.span in RESERVED_SPANS:
            buffer = self._reclaim(buffer) or self._call_up(buffer)
        if buffer.committed < size:
            wanted = pages[buffer.slot] if pages[buffer.slot] >= size else min(buffer.span, size + size // 32)
            buffer.committed = pages[buffer.slot] = self._arena.commit(buffer.offset, buffer.committed, wanted)
        return buffer

    def _reclaim(self, buffer: Buffer) -> Buffer | None:
        """In a lean spell, one that only the older frame holds, if it has more pages than this one."""
        control, now = self._control, monotonic()
        if now < control.floats[LEAN_UNTIL]:
            for it in self.older:
                alone = it.holds == self.older.count(it) and control.pins[it.slot] < now + LASTING_PIN_S
                if alone and it.span == buffer.span and it.committed > buffer.committed:
                    while it.holds:
                        self.older.remove(it)
                        self.drop(it)
                    return it
        return None

    def _call_up(self, buffer: Buffer) -> Buffer:
        control, span, now = self._control, buffer.span, monotonic()
        free, reserves = self._free[span], self._reserves.setdefault(span, [])
        while len(reserves) < RESERVES:
            reserves.append(self._carve(span))
            control.set_reserve(span, len(reserves) - 1, free.pop().slot)
        usable = [it for it in reserves if control.pins[it.slot] < now]
        best = max([buffer, *usable], key=lambda it: control.pages[it.slot])
        if best is not buffer:
            leaving, place = next((it for it in free if control.pins[it.slot] > now), buffer), reserves.index(best)
            free[free.index(leaving)], reserves[place] = best, leaving
            control.set_reserve(span, place, leaving.slot)
        return best

    def _carve(self, span: int) -> Buffer:
        self._end += -self._end % min(span, HUGE_BYTES)
        if self._slots == SLOTS or self._end + span > len(self._memory):
            raise OSError(errno.ENOSPC, "too many lent arrays are held; release those that are done with")
        buffer = Buffer(self._slots, self._end, span)
        self._control.offsets[buffer.slot] = buffer.offset
        self._slots += 1
        self._end += span
        self._free[span].append(buffer)
        return buffer

    def _renew(self, buffer: Buffer) -> None:
        buffer.generation += 1
        buffer.exposed = False
        self._control.generations[buffer.slot] = buffer.generation
        self._control.pins[buffer.slot] = 0.0
        fence()
