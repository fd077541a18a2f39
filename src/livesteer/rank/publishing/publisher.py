"""A rank's side of frames: it lends the solver arrays, and keeps the objects of a step."""

from __future__ import annotations

import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from statistics import median_low
from time import monotonic, thread_time
from typing import Any

import numpy as np
from msgspec import Raw, msgpack

from livesteer._native import UNTIL_DROPPED
from livesteer.budget.sensor import QUICK_S_MAX
from livesteer.frames.head import Block, ContentsIndex, Head, Share
from livesteer.frames.pool import Buffer, ToDisk
from livesteer.frames.room import NoRoom
from livesteer.frames.writer import FrameWriter
from livesteer.model.errors import UsageError
from livesteer.rank.bindings.binding import Bindings
from livesteer.rank.objects.objects import Fielded, Steerable
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.sweep import Sweep
from livesteer.rank.publishing.editor import Editor
from livesteer.rank.publishing.showing import NOTHING, Showing
from livesteer.wire import codec

_HYSTERESIS = 2
_BARE_S = 1e-4  # A frame with no copies takes at least so long, until later ones have been timed.
_TIMES_KEPT = 32  # A spell of stalls ends frames before it has spoiled half of so many times.
_NAMED_BYTES_PER_S = 1e6  # how fast unannounced writes are looked for
_LENT_CHECKED_MAX = 16
_IMMUTABLE = (float, int, bool, str, type(None))
_encode = msgpack.Encoder().encode
logger = logging.getLogger(__name__)


class Publisher:
    """With no writer there is no shared memory, and little to do. Any thread may borrow, release or edit arrays."""

    # native/step.c uses these in place.
    __slots__ = ("__dict__", "__weakref__", "binding_s", "fetching_s", "lending_s", "redeclared")

    def __init__(self, writer: FrameWriter | None) -> None:
        self.owners: dict[str, Fielded] = {}  # by key; fields of several may lie in one array
        self.bindings = Bindings()
        self._writer, self._pool = writer, writer.pool if writer else None
        self._showings: dict[str, Showing] = {}
        self._editor = Editor(writer.pool, self.owners, self._showings) if writer else None
        self._head = Head(NOTHING, {})
        self._catalogue: Buffer | None = None
        self._contents = ContentsIndex(Block(0, 0, 0), {})
        self._declared = self._changed = True  # since the catalogue was stored, and since the contents were encoded
        self._revision = 0
        self._bare_s = _BARE_S  # A frame takes so long, apart from its copied fields.
        self._bare_times_s: deque[float] = deque(maxlen=_TIMES_KEPT)  # The latest frames took so long.
        self._was_timed = False  # True if a frame has been timed since the last plan.
        self.may_name_lent = False  # if not, no frame names a lent array, and `writing` has nothing to do
        self.in_place = False  # The last frame names some array in place, or leaves out unread fields.
        self.binding_s = 0.0  # that the solver has spent on telling objects of its tables and arrays
        self.fetching_s = 0.0  # that its functions have taken to give their arrays
        self.lending_s = 0.0  # and on borrowing, releasing and announcing writes, apart from copies and checks
        self.redeclared = False  # since the caller cleared this
        self._problems: dict[str, str] = {}  # by subject
        self._logged: set[str] = set()
        self._named = Sweep(_NAMED_BYTES_PER_S, self._lap_of(Showing.sweep_named))

    @property
    def sharers(self) -> float:
        """How many ranks take turns on this one's core, and so divide its audits between them."""
        return self._writer.sharers if self._writer else 1.0

    def empty(self, shape: int | Sequence[int], dtype: Any, in_place: bool = False) -> np.ndarray:
        if (pool := self._pool) and not pool.forked:
            began_at, allocating_s = monotonic(), pool.allocating_s
            try:
                return pool.lend(shape, dtype, in_place)
            except OSError as error:
                with pool:
                    self._lack_room(error)
            finally:
                if (spent_s := monotonic() - began_at) > QUICK_S_MAX:
                    spent_s = max(pool.allocating_s - allocating_s, QUICK_S_MAX)
                self.lending_s += spent_s
        array = np.empty(shape, dtype)
        if in_place and self._pool:
            self._pool.stand_ins[id(array)] = array
        return array

    def release(self, array: np.ndarray) -> None:
        if self._pool and not self._pool.forked:
            began_at = monotonic()
            self._pool.give_back(array)
            self.lending_s += spent_s if (spent_s := monotonic() - began_at) < QUICK_S_MAX else QUICK_S_MAX

    def share(self, array: np.ndarray) -> np.ndarray:
        if hasattr(array, "mask"):
            raise UsageError("a masked array can't be shared; share one with NaN in its masked cells")
        array = np.asarray(array)
        if array.flags.fnc:
            return self.share(array.T).T
        shared = self.empty(array.shape, array.dtype, in_place=True)
        shared[...] = array
        return shared

    def writing(self, arrays: Sequence[np.ndarray]) -> None:
        if not (pool := self._pool) or not (editor := self._editor) or pool.forked:
            return
        began_at = monotonic() - editor.spent_s
        with pool:
            buffers = map(pool.find, arrays) if arrays else [it for it in pool.lent.values() if it.in_place]
            if named := [it for it in buffers if it and it.first]:
                for showing in self._showings.values():
                    showing.verify(named)
                    if showing.stretches:
                        started = thread_time()
                        showing.verify_stretches(named)
                        editor.spent_s += thread_time() - started
                pool.withdraw(*named)
            if len(pool.lent) <= _LENT_CHECKED_MAX:
                self.may_name_lent = any([it.first for it in pool.lent.values()])
            self._note_announcement(began_at + editor.spent_s)

    def enrol(self, owner: Fielded) -> None:
        self.forget(owner.key)
        self.owners[owner.key] = owner
        if self._pool:
            self._showings[owner.key] = Showing(owner, self._pool, self.report)

    def withdraw(self, owner: Fielded, field: str, values: Any, rows: Any, began_at: float) -> None:
        if self._editor and self._pool and not self._pool.forked:
            began_at -= self._editor.spent_s
            with self._pool:
                self._editor.withdraw(values, rows)
                self._note_announcement(began_at + self._editor.spent_s)

    def _note_announcement(self, began_at: float) -> None:
        self.lending_s += min(max(monotonic() - began_at, 0.0), QUICK_S_MAX)

    def take_editing_s(self) -> float:
        """The CPU time that copy on write and the checks in `writing` have taken since this was last called."""
        if not self._editor:
            return 0.0
        spent_s, self._editor.spent_s = self._editor.spent_s, 0.0
        return spent_s

    def take_binding_s(self) -> float:
        spent_s, self.binding_s = self.binding_s, 0.0
        return spent_s

    def take_lending_s(self) -> float:
        spent_s, self.lending_s = self.lending_s, 0.0
        return spent_s

    def watched(self, name: str, handler: Callable[..., Any]) -> Callable[..., Any]:
        """The checking mode wraps each of the solver's handlers here."""
        return handler

    def redeclare(self) -> None:
        self._declared = self.redeclared = True

    def show_table_again(self, owner: Fielded) -> None:
        """For a table whose columns have changed in place."""
        owner.unchanged.clear()
        if showing := self._showings.get(owner.key):
            showing.shown_table = None

    def forget(self, key: str) -> None:
        self._declared = True
        self.owners.pop(key, None)
        self.report(key, "")
        self._logged = {subject for subject in self._logged if not subject.startswith(key)}
        if self._pool and key in self._showings:
            with self._pool:
                self._showings.pop(key).close()

    def close(self, to_disk: ToDisk | None = None) -> None:
        if self._pool:
            self._pool.close(to_disk)
        self._writer = self._pool = self._editor = None
        self._showings.clear()

    def report(self, subject: str, problem: str) -> None:
        """Tell clients and the run's status of a problem, or with no text that it is over."""
        if self._problems.get(subject, "") == problem:
            return
        if not problem:
            del self._problems[subject]
        else:
            self._problems[subject] = problem
            if subject not in self._logged:
                self._logged.add(subject)
                logger.warning("%s", problem)
        if self._writer:
            self._writer.control.write_problem("; ".join(self._problems.values()))

    def note_frame(self, spent_s: float, afresh: bool) -> None:
        """Learn what a frame takes apart from its copied fields. One slow frame says little."""
        bare_s = max(spent_s - sum([sum(it.costs.spent_s.values()) for it in self._showings.values()]), 0.0)
        self._bare_times_s.append(max(bare_s, _BARE_S))
        self._was_timed = True
        if afresh:  # The first frame may be cold, or may not have been charged for fetching its arrays.
            self._bare_s = min(list(self._bare_times_s)[1:] or self._bare_times_s)
        else:
            self._bare_s += (min(bare_s, 3 * self._bare_s + _BARE_S) - self._bare_s) / 6

    def expected_s(self, whole: bool = False) -> float:
        """What the next fresh frame will take, or a `whole` one."""
        costs = [(showing, *pair) for showing in self._showings.values() for pair in showing.costs.expected_s.items()]
        return self._bare_s + sum([cost_s for it, field, cost_s in costs if whole or field not in it.unread])

    def plan_frames(self, is_watched: bool, free_s: float) -> float:
        """Choose the fields of fresh frames, and say what each frame will then take.

        They have all fields if that takes only `free_s`. If nobody is watching, they are of use only with all.
        """
        if self._bare_times_s and not self._was_timed:  # While no frame is kept, none can correct a stall's reading.
            self._bare_s -= max(self._bare_s - median_low(self._bare_times_s), 0.0) / 4
        self._was_timed = False
        had_all, now = not any([it.unread for it in self._showings.values()]), monotonic()
        has_all = not is_watched or self.expected_s(whole=True) <= free_s * (_HYSTERESIS if had_all else 1)
        for key, showing in self._showings.items():
            assert self._writer
            name, until = self.owners[key].spec.name, self._writer.control.read_until
            copied = () if has_all else showing.costs.expected_s
            showing.unread = tuple([it for it in copied if until(f"{name}.{it}") < now])
        return self.expected_s()

    def publish(
        self,
        serial: int,
        step: int,
        time: float,
        index: int,
        objects: Iterable[Steerable],
        lasting: bool,
        ordinal: int = 0,
    ) -> bool:
        """Keep a frame, and say whether there was room for it.

        A `lasting` frame has every field that there is room for, and copies the arrays that are read in place. Any
        other leaves out unread fields and only names those arrays, so it is lost when the solver next writes to them.
        """
        writer = self._writer
        if not writer:
            return False
        try:
            with writer.pool, self.bindings:
                self.may_name_lent = True
                writer.begin(serial)
                self.bindings.withheld = False
                self.in_place = in_place = self._update(serial, step, objects, lasting)
                if self.bindings.withheld:
                    writer.sit_out(serial)
                    return False
                head = _encode(self._head)
                writer.publish(serial, step, time, index, in_place, self._revision, head, lasting, ordinal)
        except BaseException as error:
            writer.sit_out(serial)
            if not isinstance(error, OSError):
                raise
            self._lack_room(error)
            return False
        if lasting and self._contents.lacking:
            self._lack_room(NoRoom())
        elif self._problems:
            self.report("room", "")
        return True

    def _update(self, serial: int, step: int, objects: Iterable[Steerable], lasting: bool) -> bool:
        """Bring the header up to date, and say whether the frame is no good for inspecting a dead run."""
        if self._declared:
            objects = list(objects)
            self._store_catalogue(serial, objects)
        in_place, showings, now = False, self._showings, monotonic()
        lacking: dict[str, tuple[str, ...]] = {}
        for it in objects:
            if showing := showings.get(it.key):
                if showing.stretches:
                    self._aside(showing.verify_stretches)
                showing.update(serial, step, lasting)
                if showing.table is not self._contents.tables[it.key]:
                    self._contents.tables[it.key], self._changed = showing.table, True
                in_place |= showing.in_place
                if showing.lacking:
                    lacking[it.key] = showing.lacking
            else:
                self._head.shares[it.key].values = it.encoded or self._values(it)  # type: ignore[arg-type, attr-defined]
        if self._named.due_at <= now and self._named.suits(now, serial, self.sharers):
            self._aside(self._named.advance, now, self.sharers)
        if lacking != self._contents.lacking:
            self._contents.lacking, self._changed = lacking, True
        if self._changed:
            self._head.contents, self._changed = Raw(_encode(self._contents)), False
            self._revision += 1
        return in_place or bool(lacking and not lasting)

    def _lap_of(self, sweep: Callable[[Showing], Iterator[int]]) -> Callable[[], Iterator[int]]:
        showings = self._showings
        return lambda: chain.from_iterable(map(sweep, list(showings.values())))

    def _aside(self, check: Callable[..., None], *arguments: float) -> None:
        """Its time is charged with the frame's. Fewer frames would save none of it, so it doesn't choose the lane."""
        assert self._pool
        started = thread_time()
        check(*arguments)
        self._pool.allocating_s += thread_time() - started

    def _store_catalogue(self, serial: int, objects: list[Steerable]) -> None:
        assert self._pool
        data = codec.encode([codec.encode(it.spec) for it in objects])
        buffer = self._pool.store(data)
        buffer.first, buffer.last = serial, UNTIL_DROPPED
        if self._catalogue:
            self._pool.drop(self._catalogue)
        self._catalogue, keys = buffer, [it.key for it in objects]
        self._contents = ContentsIndex(Block(buffer.slot, buffer.generation, len(data)), dict.fromkeys(keys))
        self._head.shares = {
            key: self._showings[key].share if key in self._showings else Share({}, {}, NOTHING) for key in keys
        }
        self._declared, self._changed = False, True

    def _values(self, owner: Parameters) -> Raw:
        try:
            values, problem = codec.encode(owner.shown()), ""
        except codec.ENCODE_ERRORS as error:
            problem = f"the values of {owner.spec.name} must be plain numbers or NumPy arrays: {error}"
            values = codec.encode(problem)
        if problem or self._problems:
            self.report(owner.key, problem)
        if all([type(it) in _IMMUTABLE for it in owner.values.values()]) and not problem:
            owner.encoded = Raw(values)
        return Raw(values)

    def _lack_room(self, error: OSError) -> None:
        assert self._writer
        where = f"rank {self._writer.rank} in {self._writer.folder.path.parent}"
        self.report("room", f"shared memory has no room for the arrays of {where} ({error.strerror}); the run goes on")
