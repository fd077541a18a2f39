"""An object's fields: which of the solver's arrays each is, and whether that can be read and written."""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from operator import attrgetter, countOf
from sys import getrefcount
from time import thread_time
from types import NoneType
from typing import Any, NamedTuple

import numpy as np

from livesteer._native import recounted
from livesteer.model.errors import UsageError
from livesteer.model.parts import Layout, Part, Rows
from livesteer.model.region import brief
from livesteer.model.spec import ObjectSpec
from livesteer.rank.handover import can_take, copy_into, copy_of
from livesteer.rank.places import (
    Calls,
    Solver,
    calls_under_way,
    is_in_a_variable,
    receivers,
    solver_is_in_python,
    were_in_time_loop,
)
from livesteer.rank.steerable import Frames, Steerable
from livesteer.rank.swaps import RHYTHM, Rhythm, Swaps
from livesteer.rank.turns import overlap
from livesteer.rank.watch import UNHELD_COUNT, Rival, Watch, digest_of, is_held, is_list_held, patches_of

_DROPPED = (
    "is bound to an array that the solver has let go of, so it would never change. If the solver makes new arrays, "
    "bind each one, or a function that returns the current one: {} = lambda: u. Declare a constant as static"
)
_NOT_THE_SOLVERS = (
    "was given a new array by a command, which the solver knows nothing of. Write into the solver's own, as in "
    "target[field][...] = values, or give the solver the new one too. If it is only shown, declare it writable=False"
)
_THROWAWAY = (
    "is bound to a function that returns a copy, so a write would not reach the solver. Have it return the solver's "
    "own memory, or declare the field with writable=False"
)
_SAMPLED_ROWS, _VISITS = 64, 3000
_FLOAT64 = np.dtype(np.float64)
_dtype_of = attrgetter("dtype")


def _is_same(array: Any, other: Any) -> bool:
    """Whether both are the same cells of the same memory."""
    if array is other:
        return True
    if isinstance(array, np.ndarray) and isinstance(other, np.ndarray):
        return array.__array_interface__ == other.__array_interface__
    lists = isinstance(array, Sequence) and isinstance(other, Sequence) and len(array) == len(other)
    return lists and all(map(_is_same, array, other))


def _solver_shows(storage: Any) -> bool:
    """Whether a search of the solver's variables comes upon this memory."""
    return any([Solver().find(partial(overlap, array=it), _VISITS) for it in patches_of(storage)[:1]])


def _new_rows(patches: Any, old: Any) -> list[int] | None:
    """Those in which a list differs from the stack or list that it replaces, if they are of one length."""
    if isinstance(patches, np.ndarray) or old is None or len(old) != len(patches):
        return None
    return [at for at, it in enumerate(patches) if not _is_same(it, old[at])]


def _read_only(storage: Any) -> Any:
    if isinstance(storage, np.ndarray):
        return np.broadcast_to(storage, storage.shape)
    return storage and [_read_only(patch) for patch in storage]


class _Replaced(NamedTuple):
    """How a field was bound before a handler assigned to it."""

    array: Any
    function: Callable[[], Any] | None
    watch: Watch | None
    table: Layout | Rows
    stale: bool
    cover: _Cover | None


class _Cover(NamedTuple):
    """What the solver's array held before a handler's was copied in."""

    values: Any
    announced: bool  # by an effect, to which the solver may respond after `publish`
    digest: int = 0  # of the array, as commands have left it
    published: bool = False


class _Checked(Mapping[str, Any]):
    """Checks each item as it is asked for, so that a bad one fails only the queries that need it."""

    def __init__(self, items: dict[str, Any], checked: Callable[[str], Any]) -> None:
        self._items, self._checked = items, checked

    def __getitem__(self, field: str) -> Any:
        return self._checked(field)

    def __iter__(self) -> Iterator[str]:
        return iter(self._items)

    def __len__(self) -> int:
        return len(self._items)


class Fielded(Steerable):
    """An object with fields, bound as `object[name] = array`, or to a function that returns the array."""

    table: Layout | Rows

    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        super().__init__(spec, rank, publisher)
        self.stored = {name: field for name, field in spec.fields.items() if not field.derive}
        self.static = frozenset(name for name, field in self.stored.items() if field.static)
        self.dtypes = {name: np.dtype(field.dtype) for name, field in self.stored.items()}
        self.arrays: dict[str, Any] = {}
        self.bounds: dict[str, tuple[Any, Any]] = {}
        self.on_edit: Callable[[str, Any], object] | None = None  # is given the arguments of each `edit`
        self.table_watchers: list[Callable[[], None]] = []  # called whenever the table is set
        self.unchanged: set[str] = set()  # static fields that are as the last frame has them
        self.fitting: dict[str, Any] = {}  # the shape, or a list's length, with which each last fitted this table
        self.functions: dict[str, Callable[[], Any]] = {}
        self.watches: dict[str, Watch] = {}  # of arrays that have been bound only once
        self.swaps: dict[str, Swaps] = {}  # of arrays that are not bound at every step
        self.rhythms: dict[str, Rhythm] = {}  # the same for a compiled solver
        self.rebound: set[str] = set()  # since the last boundary
        self.stirred: dict[Fielded, None] = {}  # it enters itself whenever the next boundary must call `touched`
        self.reads_on = False  # the next that is readable must, in any case
        self.handling = False  # a command's handler or check is running
        self.reacting = False  # a reaction to one is, which is the solver's own code
        self.repeating = False  # that command has run before, so no doubt about a binding may hold it back
        self.old_rules = False  # it did so under an earlier release
        self.earlier_error = ""  # with which the command failed in an earlier attempt, perhaps on another rank
        self.assignments = 0  # how many of handlers' new arrays have been bound, or copied into the solver's
        self._trusted: dict[str, np.dtype] = {}  # fields that are bound to arrays, and need no watching
        self._dropped: dict[str, str] = {}  # those that the solver has left behind, and how that is known
        self._set_up: set[str] = set()  # those that aren't watched afresh after `unbind`, which may come at every step
        self._orphans = False  # some watches may be of arrays that no boundary has seen held
        self._running = False  # it has passed a boundary
        self._swaps_due = True  # some must see this boundary, even if nothing uses their arrays
        self._swaps_open = False  # some must see the next at which those can be read
        self._asking = False  # `follow` is calling the functions, and is called again if they fetch a field
        self._failures: dict[str, str] = {}  # of functions
        self._proved: set[str] = set()  # fields whose functions have kept a write
        self._before_write: dict[str, int] = {}  # digests of the others, from before this handler's
        self._undone: list[str] = []  # fields whose functions have wiped out what this handler wrote
        self._replaced: dict[str, _Replaced] = {}  # by this handler
        self._fetched: set[str] = set()  # by the solver, since its first boundary
        self._early_fetches: dict[str, Calls] = {}  # the last of each before that, which may be the set-up's
        self._covered: dict[str, _Cover] = {}
        self._offered: set[str] = set()  # handlers' new arrays, which the solver must fetch when it hears of them
        self._rivals: dict[str, Rival] = {}  # of those that it is taken to fetch anyway
        self._outrun: set[str] = set()  # fields whose rivals have won, which no fetch can mend
        self.lone_ndim = spec.dim if spec.kind == "mesh" else -1  # of one patch that is not in a stack
        publisher.enrol(self)

    @property
    def is_deleted(self) -> bool:
        return self._publisher.owners.get(self.key) is not self

    def __getitem__(self, field: str) -> Any:
        if (field not in self._fetched or self._offered or self._covered) and not self.handling:
            self._note_fetch(field)
        if field in self._trusted:
            return self.arrays[field]
        if self.handling and (field in self.watches or field in self.swaps or self.is_stale(field)):
            self.follow()
            if self.is_stale(field):
                self.check(field)
        elif self.watches or self.swaps or self._dropped:
            self._trust(field)
            if field in self.swaps:
                self.swaps[field].note_fetch()
        if field in self.functions:
            self._call(field)
            if self.handling and self._is_throwaway(field):
                return _read_only(self.arrays[field])
            self._expect_write(field)
        return self.arrays[field]

    def __setitem__(self, field: str, array: np.ndarray | Sequence[np.ndarray] | Callable[[], Any]) -> None:
        """A rank with one patch may bind its array as it is. It is then a stack of one, and still not a copy."""
        plain = type(array) is np.ndarray and array.dtype is self._trusted.get(field) and array.ndim != self.lone_ndim
        self.stirred[self] = None
        if plain and not self.handling:
            self.arrays[field] = array
            self.unchanged.discard(field)
            self.rebound.add(field)
            return
        started = thread_time()
        held, first = getrefcount(array) > UNHELD_COUNT, field not in self.arrays
        held = held or (first and is_in_a_variable(array, sys._getframe(1)))  # Python 3.14 doesn't count those
        if field not in self.stored:
            raise UsageError(f"{self.spec.name} stores no field {field!r}; it has {', '.join(self.stored)}")
        if not first and (self.handling or field in self.functions) and _is_same(array, self.arrays[field]):
            self._bind(field, array)  # Python ends `mesh[field] += 1` with this, and it means no new binding
            self.unchanged.discard(field)
            if field not in self.functions or not self._is_throwaway(field):
                return
        if field not in self._replaced and (self.handling or self.reacting) and self._may_lose(field):
            if field in self.swaps:
                self.swaps[field].look(self.arrays[field])
            before = self.arrays.get(field), self.functions.get(field), self.watches.get(field), self.table
            self._replaced[field] = _Replaced(*before, self.is_stale(field), self._covered.get(field))
        self._offered.discard(field)
        self._covered.pop(field, None)
        self._end_rivalry(field)
        self._before_write.pop(field, None)
        self._trusted.pop(field, None)
        if callable(array):
            self.functions[field] = array
            self._proved.discard(field)
        else:
            watched = first and field not in self.static and isinstance(array, np.ndarray) and Watch.suits(array, held)
            self._bind(field, array)
            self.functions.pop(field, None)
        self._trust(field)
        self._failures.pop(field, None)
        if first:
            for owner in self._publisher.owners.values():
                if owner.rebound:  # since the last boundary, which has looked at all earlier watches
                    owner._excuse_unheld()
            if not callable(array) and watched:
                self.watches[field] = Watch(sys._getframe(1), receivers(sys._getframe(1), array))
        self._watch_swaps(field, first)
        if field in self.watches and field in self.swaps:
            self.watches[field].names |= self.swaps[field].names
        self.rebound.add(field)
        if not (field in self.functions or field in self.watches or field in self.swaps):
            self._trusted[field] = self.dtypes[field]
        self._publisher.binding_s += thread_time() - started

    def unbind(self, field: str) -> None:
        """Forget a field's array, whose memory is about to be freed."""
        for known in (self.arrays, self.functions, self.fitting, self._failures, self._trusted, self._covered):
            known.pop(field, None)
        self._take_swaps(field)
        self._offered.discard(field)
        self._end_rivalry(field)
        self.unchanged.discard(field)
        self._trust(field)

    def edit(self, field: str, rows: Any = None) -> Any:
        """The field's array, made safe to write to. `rows` promises that no others will change."""
        if self.handling:
            self.check_writable(field)
        else:
            self[field]  # this asks the function, or shows that the solver has not dropped the array
        if self.on_edit:
            self.on_edit(field, rows)
            if field in self.functions and not self.old_rules:  # the solver may have moved to a copy
                self._call(field)
        self._publisher.withdraw(self, field, rows)
        self._expect_write(field)
        self.unchanged.discard(field)
        self.commanded()
        return self.arrays[field]

    def end_handling(self, arguments: Iterable[Any] | None, announced: bool = False) -> UsageError | None:
        """Says why what a handler did has not reached the solver. `arguments` are the handler's, unless it raised.

        `announced` says that its command has effects, on which the solver may fetch its fields.
        """
        for field in list(self._before_write):
            if field in self.functions and self._digest(field) != self._before_write[field]:
                self.ask(field)
        replaced, self._replaced, self._before_write, self.handling = self._replaced, {}, {}, False
        undone, self._undone, self.reacting = self._undone, [], False
        lost = [field for field, it in replaced.items() if not self._settle_binding(field, it, arguments, announced)]
        self.assignments += len(replaced) - len(lost)
        if self._covered:
            covers = [(field, it) for field, it in self._covered.items() if not it.published]
            self._covered = {field: it._replace(digest=self._digest(field)) for field, it in covers}
        if undone:
            return self.misfit(undone[0], _THROWAWAY)
        return self.misfit(lost[0], _NOT_THE_SOLVERS) if lost else None

    def keep_copied(self) -> None:
        """No step follows, so a solver that fetches a field now only looks, and must keep what commands gave it."""
        self._covered = {}

    def check_writable(self, field: str) -> None:
        """Raise UsageError if a command's write to the field is known not to reach the solver."""
        self.follow()
        if self.is_stale(field) or field in self._failures or field not in self.arrays:
            self.check(field)
        if field in self.functions and self._is_throwaway(field):
            raise self.misfit(field, _THROWAWAY)

    def touched(self, readable: bool = True) -> bool:
        self.bounds = {}
        if self._covered:
            covers = [(field, it) for field, it in self._covered.items() if it.announced and not it.published]
            self._covered = {field: it._replace(published=True) for field, it in covers}
        while self._offered:
            self.disown(self._offered.pop(), _NOT_THE_SOLVERS)
        if self.watches:
            self._count_holders()
            if self._orphans and readable:
                self._seek_successors()
        if self._rivals and readable:
            self._follow_rivals()
        if self.rhythms:
            self._follow_rhythms(readable)
        if self._swaps_due or (readable and self._swaps_open):
            if not self._running:
                self._running, self._early_fetches = True, {}
            for field, swaps in self.swaps.items():
                if swaps.due:
                    swaps.pass_boundary(self.arrays[field], readable, partial(self._is_shown_elsewhere, field))
            due = [it for it in self.swaps.values() if it.due]
            self._swaps_open, self._swaps_due = bool(due), any([readable or it.is_closely_watched for it in due])
        self.rebound.clear()
        self.reads_on = bool(self._swaps_open or self._orphans or self._rivals)
        return bool(self._swaps_due or self.rhythms or self._covered)

    def interrupt(self) -> None:
        """What changes in the arrays up to the next boundary is not all the step's work."""
        for swaps in self.swaps.values():
            swaps.interrupt()
        for rhythm in self.rhythms.values():
            rhythm.turns.interrupt()
        for rival in self._rivals.values():
            rival.interrupt()

    def disown(self, field: str, problem: str) -> None:
        """Refuse to read or write the field's array, until it is bound again."""
        self._dropped[field] = problem
        for known in (self.fitting, self._trusted):
            known.pop(field, None)
        self.unchanged.discard(field)

    def part(self) -> Part:
        self.follow()
        return self._part(self.arrays, self.bounds)

    def live_part(self) -> Part:
        self.follow()
        return self._part(_Checked(self.arrays, self.live_array), _Checked(self.bounds, self._live_sides))

    def live_array(self, field: str) -> Any:
        """After `follow`. Raises UsageError as `check` does, which it spares an array that is known to fit."""
        array: Any = self.arrays.get(field, ())
        if (array.shape if isinstance(array, np.ndarray) else len(array)) != self.fitting.get(field):
            self.check(field)
        elif not isinstance(array, np.ndarray):
            self._check_patches(field, array)
        return array

    def follow(self) -> None:
        """Catch up with a solver that has moved to other arrays, or notice that it has."""
        if not (self.functions or self.watches or self.swaps):
            return
        if not self._asking:
            self._asking = True
            try:
                for field in self.functions:
                    self.ask(field)
            finally:
                self._asking = False
        self._count_holders()
        for field, swaps in list(self.swaps.items()):
            swaps.look(self.arrays[field])
            if swaps.problem:
                self.fitting.pop(field, None)
                self._swaps_due, self.stirred[self] = True, None
            elif swaps.ended:
                self._take_swaps(field)

    def ask(self, field: str) -> bool:
        """Call a field's function. False if that fails."""
        try:
            self._call(field)
            self._failures.pop(field, None)
        except Exception as error:
            self._failures[field] = f"is bound to a function that failed: {error!r}"
            self.fitting.pop(field, None)
            self.unchanged.discard(field)
        return field not in self._failures

    def is_stale(self, field: str) -> bool:
        """Whether the solver has moved on from the field's array, as far as `follow` could tell."""
        return not self.repeating and bool(self._staleness(field))

    def check(self, field: str) -> None:
        """Raise UsageError unless the field's array is the solver's, and fits the table."""
        self.fitting.pop(field, None)
        if field in self._failures:
            raise self.misfit(field, self._failures[field])
        if field not in self.arrays:
            raise self.misfit(field, "must be bound to an array before it is published")
        if (problem := self._staleness(field)) and not self.repeating:
            raise self.misfit(field, problem.replace("{}", f"{self.spec.name}[{field!r}]"))
        array = self.arrays[field]
        if not isinstance(array, np.ndarray):  # the solver may have put others in its list
            self._check_patches(field, array)
        self._check_fit(field, array)
        if not problem:
            self.fitting[field] = array.shape if isinstance(array, np.ndarray) else len(array)

    def _checked_bounds(self, field: str, bounds: Any) -> np.ndarray:
        if callable(bounds):
            try:
                bounds = bounds()
            except Exception as error:
                raise self.misfit(field, f"has bounds from a function that failed: {error!r}") from error
        if type(bounds) is np.ndarray and bounds.dtype is _FLOAT64 and bounds.ndim == 1:
            return bounds
        if type(bounds) is np.ndarray and bounds.dtype.kind in "fiub" and bounds.shape[:1] in ((), (bounds.size,)):
            return bounds.astype(np.float64).reshape(-1)
        raise UsageError(
            f"rank {self._rank} must give set_bounds a NumPy array with one number for each row of "
            f"{self.spec.name}[{field!r}], not {brief(bounds)}"
        )

    def columns(self) -> list[np.ndarray]:
        """The table's, each in C order."""
        raise NotImplementedError

    def owned_rows(self) -> np.ndarray:
        """The rows of the fields' arrays that this rank owns, as int64."""
        raise NotImplementedError

    def sampled_rows(self) -> bytes:
        """Some of those, spread over all."""
        rows = self.owned_rows()
        return rows[:: len(rows) // _SAMPLED_ROWS + 1].tobytes()

    def misfit(self, field: str, problem: str) -> UsageError:
        return UsageError(f"{self.spec.name}[{field!r}] on rank {self._rank} {problem}")

    def _part(self, arrays: Any, bounds: Any) -> Part:
        raise NotImplementedError

    def _live_sides(self, field: str) -> tuple[np.ndarray | None, ...]:
        raise NotImplementedError

    def _check_fit(self, field: str, array: Any) -> None:
        raise NotImplementedError

    def _set_table(self, table: Layout | Rows) -> None:
        self.table, self.bounds, self.stirred[self] = table, {}, None
        self.unchanged.clear()
        self.fitting.clear()
        for watcher in self.table_watchers:
            watcher()

    def _bind(self, field: str, array: Any) -> None:
        if isinstance(array, np.ndarray):
            self._check_dtype(field, array)
            array = array[None] if array.ndim == self.lone_ndim else array
        else:
            self._check_patches(field, array, in_use=False)  # the layout may be yet to come
            self.fitting.pop(field, None)
        if field not in self.functions or field not in self.unchanged or not _is_same(array, self.arrays.get(field)):
            self.unchanged.discard(field)
        self.arrays[field] = array

    def _staleness(self, field: str) -> str:
        if field in self.swaps and self.swaps[field].problem and field not in self._dropped:
            return self.swaps[field].cure()
        if field in self.rhythms and self.rhythms[field].turns.found and field not in self.rebound:
            return RHYTHM
        return _NOT_THE_SOLVERS if field in self._outrun else self._dropped.get(field, "")

    def _count_holders(self) -> None:
        if not recounted(self.watches, arrays := self.arrays):
            return
        self.stirred[self] = None
        for field, watch in self.watches.items():
            counts = getrefcount(arrays[field]), getrefcount(arrays[field].base) * (arrays[field].base is not None)
            if counts == watch.counts or watch.orphaned:
                continue
            if self._is_held(field):
                watch.passed_boundary()
            elif watch.blames_solver():
                self.disown(field, _DROPPED)
            else:
                watch.orphaned = self._orphans = True
            watch.counts = counts

    def _seek_successors(self) -> None:
        orphans = [field for field, it in self.watches.items() if it.orphaned]
        self._orphans = bool(orphans)
        for field in orphans:
            for owner in self._publisher.owners.values():
                for name in owner.functions:
                    owner.ask(name)
            found = self.watches[field].finds_successor(self.arrays[field], partial(self._is_shown_elsewhere, field))
            if found:
                self.watches[field].orphaned = False
                self.watches[field].passed_boundary()
                self.disown(field, _DROPPED)
            elif found is not None:
                del self.watches[field]

    def _follow_rhythms(self, readable: bool) -> None:
        for field, rhythm in list(self.rhythms.items()):
            if readable and field in self.arrays and field not in self.rebound:
                rhythm.pass_boundary(self.arrays[field])
            else:
                rhythm.turns.interrupt()
            if rhythm.turns.found:
                self.fitting.pop(field, None)
            elif rhythm.turns.cleared:
                del self.rhythms[field]
                self._set_up.add(field)

    def _follow_rivals(self) -> None:
        for field, rival in list(self._rivals.items()):
            if (won := rival.has_won(self.arrays[field], _solver_shows)) is not None:
                del self._rivals[field]
            if won:
                self._outrun.add(field)
                self.disown(field, _NOT_THE_SOLVERS)

    def _begin_rivalry(self, field: str, old: Any) -> None:
        self._rivals[field] = Rival(old, self.arrays[field])
        self._trusted.pop(field, None)

    def _end_rivalry(self, field: str) -> None:
        self._rivals.pop(field, None)
        self._outrun.discard(field)

    def _may_lose(self, field: str) -> bool:
        """Whether an array that is assigned to it now may be meant for the solver, or would replace its function."""
        return field in self.functions or (self.handling and field in self.arrays and self.stored[field].writable)

    def _settle_binding(self, field: str, before: _Replaced, arguments: Iterable[Any] | None, announced: bool) -> bool:
        """A handler has assigned to the field. False if the solver won't get that array, and so keeps its binding.

        One that fetches the field gets the new array, since it may keep the old as an earlier state.
        """
        new = self.arrays.get(field)
        if field in self.functions or new is None:
            return True
        if before.function:
            with suppress(Exception):
                self._bind(field, before.function())
                if _is_same(new, self.arrays[field]) or self._has_solver_values(field, new, before.array):
                    self[field] = before.function
                    return True
            self.arrays[field] = new
        del new
        if self._has_solver_got(field, before.array, arguments):
            if self._may_be_in_use(field, before):  # the new one may only be stored
                self._begin_rivalry(field, before.array)
            return True
        if not (before.function or self._was_lost(field)):
            if before.table is not self.table or not _solver_shows(before.array):
                return True
            fetches = self._solver_fetches(field)
            if not fetches and self._copy_through(field, before, announced):
                return True
            if fetches or announced:
                self._begin_rivalry(field, before.array)
            if fetches:
                return True
            if announced:
                self._offered.add(field)
                return True
        if self.repeating and (
            self.old_rules or not self.earlier_error
        ):  # later commands went to that array too, but no reply should
            self.disown(field, _NOT_THE_SOLVERS)
            return True
        if before.function:
            self[field] = before.function
            self.ask(field)
            return False
        self._bind_as(field, before)
        return False

    def _bind_as(self, field: str, before: _Replaced) -> None:
        self[field] = before.array
        if before.watch:
            self.watches[field] = before.watch
            self._trusted.pop(field, None)

    def _solver_fetches(self, field: str) -> bool:
        early = self._early_fetches.get(field)
        return were_in_time_loop(early) if early else field in self._fetched

    def _may_be_in_use(self, field: str, before: _Replaced) -> bool:
        """Whether the solver may still compute the field in the array that a handler has replaced."""
        if before.function or field in self.static or self._solver_fetches(field):
            return False
        return before.table is self.table and self._is_fields_own(field, before) and _solver_shows(before.array)

    def _is_fields_own(self, field: str, before: _Replaced) -> bool:
        if before.stale or not can_take(before.array, self.arrays[field], self._publisher.lends):
            return False
        return not any([self._is_shown_elsewhere(field, it) for it in patches_of(before.array)[:1]])

    def _copy_through(self, field: str, before: _Replaced, announced: bool) -> bool:
        """Write a handler's new array into the solver's own, as a stock command would. False if that can't be done."""
        new = self.arrays[field]
        if self.old_rules or not self._is_fields_own(field, before):
            return False
        self._bind_as(field, before)
        self.handling = True
        try:
            own = self.edit(field)
            cover = before.cover if before.cover and not before.cover.published else _Cover(copy_of(own), announced)
            copy_into(own, new)
        except Exception:  # in the solver's `on_edit`
            self.handling = False
            self[field] = new
            return False
        finally:
            self.handling, self._replaced = False, {}
        self._covered[field] = cover._replace(announced=announced or cover.announced)
        self._trusted.pop(field, None)
        return True

    def _note_fetch(self, field: str) -> None:
        """A solver that responds to a command by fetching its field gets a new array, and has its old one back."""
        calls, called_back = calls_under_way()
        if called_back and not self.reacting:
            return
        if self._running:
            self._fetched.add(field)
        else:
            self._early_fetches[field] = calls
        self._offered.discard(field)
        cover, old = self._covered.pop(field, None), self.arrays.get(field)
        if cover and can_take(old, cover.values, self._publisher.lends) and cover.digest == self._digest(field):
            if cover.published:
                self._publisher.withdraw(self, field, None)
            self[field] = copy_of(old)
            copy_into(old, cover.values)
            self._begin_rivalry(field, old)

    def _has_solver_values(self, field: str, new: Any, old: Any) -> bool:
        """Whether its function, which has just been called, gives copies of what the handler has changed elsewhere."""
        return not _is_same(old, self.arrays[field]) and digest_of(new) == self._digest(field)

    def _was_lost(self, field: str) -> bool:
        """Whether this command has failed for it before. Each attempt has seen other fetches, so that must stand."""
        _, named, rest = self.earlier_error.partition(f"{self.spec.name}[{field!r}] on rank ")
        return bool(named) and rest.partition(" ")[2].startswith(_NOT_THE_SOLVERS.partition(",")[0])

    def _has_solver_got(self, field: str, old: Any, arguments: Iterable[Any] | None) -> bool:
        """References show that best, unless some are a traceback's or the command's own. Kept patches show nothing."""
        rows = _new_rows(self.arrays[field], old)
        uploads = [it for it in arguments or () if isinstance(it, np.ndarray)]
        if arguments is None or any([overlap(it, patch) for it in uploads for patch in patches_of(self.arrays[field])]):
            return _solver_shows(self.arrays[field] if rows is None else [self.arrays[field][at] for at in rows])
        return self._is_held(field) if rows is None else is_list_held(self.arrays, field, rows)

    def _expect_write(self, field: str) -> None:
        if self.handling and not self.repeating and field in self.functions.keys() - self._proved:
            self._before_write[field] = self._before_write.get(field) or self._digest(field)

    def _call(self, field: str) -> None:
        """A function may fill one buffer afresh at each call, which only a first write to it can show."""
        before, array = self._before_write.get(field), self.arrays.get(field)
        written = before is not None and self._digest(field) != before
        self._bind(field, self.functions[field]())
        if before is not None:
            self._before_write[field] = after = self._digest(field)
            if written and after != before:
                self._proved.add(field)
                del self._before_write[field]
            elif written and _is_same(array, self.arrays[field]):
                self._undone.append(field)

    def _digest(self, field: str) -> int:
        return digest_of(self.arrays[field])

    def _is_throwaway(self, field: str) -> bool:
        """Whether its function, which has just been called, gives other memory at each call, and cells are in it."""
        if self.repeating or not len(self.columns()[0]):
            return False
        before = self.arrays[field]
        self._call(field)
        return not _is_same(before, self.arrays[field])

    def _trust(self, field: str) -> None:
        """The solver has shown that it knows which array the field is."""
        self.watches.pop(field, None)
        self._dropped.pop(field, None)

    def _take_swaps(self, field: str) -> Swaps | None:
        if (swaps := self.swaps.pop(field, None)) and not swaps.setting_up:
            self._set_up.add(field)
        return swaps

    def _watch_swaps(self, field: str, first: bool) -> None:
        swaps, bound = self._take_swaps(field), self.arrays.get(field)
        if field in self.functions or field in self.static or field in self.rhythms:
            return
        if first and field in self._set_up:
            return
        if first and not solver_is_in_python():
            self.rhythms[field] = Rhythm(self.spec.ghosts)
        elif first or (swaps and swaps.setting_up):
            owners = self._publisher.owners.values()
            others = [(it, owner.arrays[name]) for owner in owners if owner.rebound for name, it in owner.swaps.items()]
            mid_run = bool(self.spec.incarnation) or any([owner._running for owner in owners])
            restarts = swaps.restarts + 1 if swaps else 0
            swaps = Swaps(field, bound, self._coarsest_row(), self.spec.ghosts, others, restarts, mid_run)
        elif swaps:
            swaps.rebind(bound, self._coarsest_row())
        if swaps and not swaps.ended:
            self.swaps[field], self._swaps_due = swaps, True

    def _coarsest_row(self) -> int:
        """A finer patch may take an even number of steps in each, and so hide its swaps."""
        return 0

    def _is_shown_elsewhere(self, field: str, array: np.ndarray) -> bool:
        owners = self._publisher.owners.values()
        bound = [it for owner in owners for name, it in owner.arrays.items() if owner is not self or name != field]
        return any([overlap(it, array) for one in bound for it in patches_of(one)])

    def _excuse_unheld(self) -> None:
        """A solver that is still binding its fields may use one variable for each in turn."""
        for field in [field for field, it in self.watches.items() if it.new and not self._is_held(field)]:
            del self.watches[field]

    def _is_held(self, field: str) -> bool:
        if not isinstance(self.arrays[field], np.ndarray):
            return is_list_held(self.arrays, field, range(len(self.arrays[field])))
        return is_held(self.arrays, field, [owner.arrays for owner in self._publisher.owners.values()])

    def _check_patches(self, field: str, patches: Any, in_use: bool = True) -> None:
        """A solver may bind many thousands at every step. None is for a slot that the layout doesn't use."""
        kinds = set(map(type, patches)) if isinstance(patches, Sequence) else {object}
        if not all([issubclass(it, np.ndarray | None) for it in kinds]):
            raise self.misfit(field, "must be a NumPy array or a list of them, so that commands can write to it")
        used = [it for it in patches if it is not None] if NoneType in kinds else patches
        if kinds - {np.ndarray, NoneType} or countOf(map(_dtype_of, used), self.dtypes[field]) < len(used):
            rows = self.owned_rows().tolist() if in_use else range(len(patches))
            for patch in [patches[row] for row in rows if row < len(patches) and patches[row] is not None]:
                self._check_dtype(field, patch)

    def _check_dtype(self, field: str, array: np.ndarray) -> None:
        if hasattr(array, "mask"):
            raise self.misfit(field, "is a masked array, whose masked cells would count; bind one with NaN in them")
        if array.dtype != self.dtypes[field]:
            raise self.misfit(
                field,
                f"holds {array.dtype}, and is declared as {self.dtypes[field]}; "
                f"declare it as Field(dtype={array.dtype.name!r})",
            )
