"""An object's fields: the binding of each, and whether its values can be read and written now."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from time import monotonic
from typing import Any

import numpy as np
from msgspec.structs import replace

from livesteer.budget import clock
from livesteer.compat.rules import CURRENT, Rules
from livesteer.model.errors import UsageError
from livesteer.model.parts import Layout, Part, Rows
from livesteer.model.remote import Remote
from livesteer.model.spec import ObjectSpec
from livesteer.model.topology import Topology
from livesteer.rank.bindings.binding import Binding, Finish, Fixed, Function, Replaced, Unusable, is_same
from livesteer.rank.bindings.device.arrays import DeviceArrays, holds_foreign
from livesteer.rank.bindings.storage import checked_patches, checked_stack, read_only
from livesteer.rank.objects.drafts import Draft, changes
from livesteer.rank.objects.steerable import Frames, Steerable

_BARE = (
    "can change, so bind a function that returns its present array: {} = lambda: u. "
    "If it is a constant, declare it with Field(static=True)"
)
_ASSIGNED = "can't be assigned to in a command. Write into the solver's own array: target.edit({!r})[...] = values"
_LOOPED = (
    "is given a function that can only return the same array as {}'s, as one made in a loop does. Write "
    "lambda name=name: q[name]. If the two are meant to be one array, bind one function to both"
)
_NO_SETTER = (
    "is in an array that can't be written to. Bind a getter and a setter, {} = get, set, or declare the field with "
    "writable=False"
)
_UNSTORED = (
    "has a getter that gives a copy, so `edit` in a reaction gave one, and the field does not hold its values. "
    "Write in `with target.editing(field) as values:`, which calls the setter"
)
_UNPAID_BYTES_MAX = 1 << 20
_SAMPLED_ROWS = 64
_NO_FLAGS = np.zeros(0, bool)


class _OnDemand(Mapping[str, Any]):
    """Makes each item as it is asked for, so that a bad field fails only the queries that need it."""

    def __init__(self, names: Iterable[str], make: Callable[[str], Any], unfetched: Any = None) -> None:
        self.unfetched = unfetched or make
        self._names = dict.fromkeys(names)
        self._make = make

    def __getitem__(self, field: str) -> Any:
        if field not in self._names:
            raise KeyError(field)
        return self._make(field)

    def __contains__(self, field: object) -> bool:
        return field in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


class Fielded(Steerable):
    """An object with fields, each bound as `object[name] = lambda: array`. A static one may be bound to the array."""

    table: Layout | Rows | Topology

    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        super().__init__(spec, rank, publisher)
        self.stored = {name: field for name, field in spec.fields.items() if not field.derive}
        self.static = frozenset(name for name, field in self.stored.items() if field.static)
        self.dtypes = {name: np.dtype(field.dtype) for name, field in self.stored.items()}
        self.bound: dict[str, Binding] = {}
        self.bounds: dict[str, tuple[Any, Any]] = {}
        self.on_edit: Callable[[str, Any], object] | None = None  # It is given the arguments of each `edit`.
        self.table_watchers: list[Callable[[], None]] = []  # They are called whenever the table is set.
        self.static_values: dict[str, Any] = {}  # Where each static field was when it was last read.
        self.unchanged: set[str] = set()  # The static fields that are still as the last frame has them.
        self._copied: set[str] = set()  # The fields whose functions fill one buffer.
        self.refilled: set[str] = set()  # The fields in which `on_access` has undone a write.
        self._has_rows = False
        self.tables_set = 0  # How often its table has been set, other than by `on_access`.
        self.has_remote = False  # True once any field has been a `Remote`.
        # The shapes of arrays that have fitted this table: by kind of value, and the same sets by field.
        kinds = {name: (it.association, it.components, it.ghosts) for name, it in self.stored.items()}
        self._shapes: dict[Hashable, set[tuple[Any, ...]]] = {kind: set() for kind in kinds.values()}
        self._fitting = {name: self._shapes[kind] for name, kind in kinds.items()}
        self._owned = _NO_FLAGS
        self._lone_ndim = spec.axes if spec.traits.boxes else -1  # That of one patch which is not in a stack.
        self._bindings = publisher.bindings
        publisher.enrol(self)

    @property
    def is_deleted(self) -> bool:
        return self._publisher.owners.get(self.key) is not self

    @property
    def rules(self) -> Rules:
        """Those of the command that is running."""
        return self._bindings.rules

    def __getitem__(self, field: str) -> Any:
        """The field's present array. A command's handler gets it read-only, and writes through `edit`."""
        handling = self._bindings.handling
        if handling and (finish := self._bindings.writes.get(self._write_key(field))):
            finish()
        if isinstance(values := self._read(field), Remote):
            values = values.as_given()
        return read_only(values) if handling else values

    def __setitem__(self, field: str, given: Any) -> None:
        """Bind a function, a getter and a setter, or a static field's array.

        A rank with one patch may give its array as it is. It is then a stack of one, and still not a copy.
        """
        if field not in self.stored:
            raise UsageError(f"{self.spec.name} stores no field {field!r}; it has {', '.join(self.stored)}")
        if self._bindings.handling and field in self.bound:
            raise self.misfit(field, _ASSIGNED.format(field))
        if callable(given):
            self._bind_function(field, Function(given))
        elif type(given) is tuple and len(given) == 2 and all(map(callable, given)):
            self._bind_function(field, Replaced(given[0], given[1], partial(self._as_remote, field)))
            self.allow_writes(field)
        elif self._is_functions_array(field, given):  # Python ends `mesh[field] += 1` with such an assignment.
            self.unchanged.discard(field)
        elif field in self.static:
            self.bind_array(field, given)
        else:
            raise self.misfit(field, _BARE.format(f"{self.spec.name}[{field!r}]"))

    def bind(self, field: str, binding: Binding) -> None:
        """For another language or kind of memory, whose binding must itself keep up with the solver."""
        if field in self.bound:
            self._bindings.refreshed.add((self.spec.name, field))
        self.unbind(field)
        self.bound[field] = binding

    def allow_writes(self, field: str) -> None:
        if field in self.stored and self.stored[field].writable is None:
            self.stored[field] = replace(self.stored[field], writable=True)
            self._redeclare(fields=self.spec.fields | {field: self.stored[field]})

    def bind_array(self, field: str, values: Any) -> None:
        """The caller vouches that the field stays in this array until it is bound again."""
        try:
            self._as_declared(field, values, None)
        except Unusable as problem:
            raise self.misfit(field, str(problem)) from None
        self.bind(field, Fixed(values))

    def unbind(self, field: str) -> None:
        """Forget a field's array, whose memory may be about to be freed."""
        if binding := self.bound.pop(field, None):
            self._bindings.writes.pop(binding, None)
            self._bindings.forget()
        self.static_values.pop(field, None)
        self.unchanged.discard(field)

    def array(self, field: str) -> Any:
        """The field's present values, by row. Raises UsageError unless they are as declared, and fit the table.

        This runs with cold caches, so an array that is like the field's last one passes with no further call.
        """
        bindings, began_s = self._bindings, monotonic()
        try:
            if (binding := self.bound.get(field)) is None or binding in bindings.answers:
                return self._fitted(field, self._read(field))
            try:
                values = binding.read()
            finally:
                bindings.solver_s += monotonic() - began_s
            if (
                type(values) is np.ndarray
                and values.dtype is self.dtypes[field]
                and (values.shape in self._fitting[field] or self._is_plain_stack(field, values.shape))
                and (field not in self.static or values is self.static_values.get(field))
            ):
                if bindings.holding:
                    bindings.answers[binding] = values
                return values
            if type(values) is list and self._is_plain_list(field, values):
                return self._remember(field, values.copy())
            return self._fitted(field, self._take(field, values))
        except Unusable as problem:
            raise self._refusal(field, problem) from problem.__cause__
        finally:
            self._publisher.fetching_s += monotonic() - began_s

    def ask_read_only(self, field: str) -> Any:
        binding = self.bound.get(field)
        return binding.ask() if isinstance(binding, Function) else None

    def copy_answers(self, field: str) -> None:
        self._copied.add(field)
        if isinstance(binding := self.bound.get(field), Function):
            binding.fills_shared_buffer = True

    def host_array(self, field: str) -> Any:
        """The same, but a `Remote` is fetched whole."""
        if isinstance(values := self.array(field), Remote):
            began_s = clock.now_s()
            values = values.fetch()
            self._publisher.fetching_s += clock.now_s() - began_s
        return values

    def was_asked(self, field: str) -> bool:
        """Whether its binding's answer is known already, since the solver last had control."""
        return self.bound.get(field) in self._bindings.answers

    def may_fetch(self, size: int) -> bool:
        """Whether the frame that is being made may take so many bytes from a device. If not, it is withheld."""
        if self._bindings.frames_unpaid and not self.is_unfinished:  # A paused run has no steps to slow.
            self._bindings.withheld |= size > _UNPAID_BYTES_MAX
        return not self._bindings.withheld

    def arrays(self, fields: Iterable[str] | None = None) -> dict[str, Any]:
        """The same for several, or for every stored field, with its UsageError in place of any that can't be read."""
        found: dict[str, Any] = {}
        for field in self.dtypes if fields is None else fields:
            try:
                found[field] = self.array(field)
            except UsageError as error:
                found[field] = error
        return found

    def announce(self, field: str, rows: Any) -> None:
        """Call `on_edit` ahead of an edit. It may bring the values up to date, or bind the field again."""
        if self.on_edit:
            bindings = self._bindings
            if not (bindings.holding or bindings.handling):  # It is the solver's own edit, so nothing is held.
                self.on_edit(field, rows)
                return
            handling, bindings.handling = bindings.handling, False
            try:
                bindings.run_solver(self.on_edit, field, rows)
            finally:
                bindings.handling = handling

    def edit(self, field: str, rows: Any = None, *, announced: bool = False) -> Any:
        """The field's array, made safe to write to. `rows` promises that no others will change.

        If the field has a setter, use `editing`. Built-in writes have `announced` themselves, and get a `Remote`.
        """
        values = self._begin_edit(field, rows, announced)
        return values if announced or not isinstance(values, Remote) else self._open_remote(field, values)

    @contextmanager
    def editing(self, field: str, rows: Any = None) -> Iterator[Any]:
        """`with` this, write to any field, in a handler, a reaction or the solver. `rows` is as for `edit`.

        With a setter it gives a NumPy copy, which replaces the field as the block ends, unless the block raises.
        """
        values: Any = self._begin_edit(field, rows, False)
        if not isinstance(values, Remote):
            yield values
        elif not self.bound[field].setter:
            yield self._open_remote(field, values)
        else:
            draft = self._draft(field, values, CURRENT)
            yield draft.values
            try:
                self._finish_write(field, None, draft.send)
            except UsageError as error:
                if self._bindings.doubts is None:
                    raise
                self._bindings.doubts.append(partial(str, error))

    def check_writable(self, field: str) -> None:
        """Raise UsageError if a command's write to the field would not reach the solver."""
        binding, bindings = self._binding(field), self._bindings
        if binding in bindings.writable or not bindings.rules.vets_first or self.is_empty:
            return
        try:
            if isinstance(values := self._read(field), Remote):
                values.check_writable()
            else:
                bindings.call(binding.check_writable, values)
        except Unusable as problem:
            raise self.misfit(field, str(problem)) from problem.__cause__
        if bindings.holding:
            bindings.writable.add(binding)

    def part(self) -> Part:
        """Each field is read when it is used, and raises UsageError then if it can't be."""
        fields = () if self.is_empty else self.stored
        return self._part(_OnDemand(fields, self.host_array, self.array), _OnDemand(self.bounds, self._sides))

    @property
    def is_empty(self) -> bool:
        return not len(self.columns()[0])

    def columns(self) -> list[np.ndarray]:
        """The table's, each in C order."""
        raise NotImplementedError

    def row_keys(self) -> list[np.ndarray]:
        """Those columns that say what each row of a field stands for."""
        return self.columns()

    def owned_rows(self) -> np.ndarray:
        """The rows of the fields' arrays that this rank owns, as int64."""
        raise NotImplementedError

    def owned_flags(self, rows: int) -> np.ndarray:
        """For each row of an array that has so many, whether this rank owns it. The result must not be changed."""
        if len(self._owned) != rows:
            owned = self.owned_rows()
            self._owned = np.zeros(rows, bool)
            self._owned[owned[(owned >= 0) & (owned < rows)]] = True
        return self._owned

    def sampled_rows(self) -> bytes:
        """Some of those, spread over all."""
        rows = self.owned_rows()
        return rows[:: len(rows) // _SAMPLED_ROWS + 1].tobytes()

    def misfit(self, field: str, problem: str) -> UsageError:
        return UsageError(f"{self.spec.name}[{field!r}] on rank {self._rank} {problem}")

    def _part(self, arrays: Any, bounds: Any) -> Part:
        raise NotImplementedError

    def _sides(self, field: str) -> tuple[np.ndarray | None, ...]:
        raise NotImplementedError

    def _check_fit(self, field: str, array: Any) -> None:
        raise NotImplementedError

    def _is_plain_stack(self, field: str, shape: tuple[int, ...]) -> bool:
        """True only if an array of this shape, which is new to the table, fits it as it is."""
        return False

    def _is_plain_list(self, field: str, patches: list[Any]) -> bool:
        """True only if it would pass every check as it is. It takes no Python for each patch."""
        return False

    def _set_table(self, table: Layout | Rows | Topology, has_rows: bool) -> None:
        self.table = table
        if not self._bindings.is_updating:
            self._bindings.has_new_table = True
            self.tables_set += 1
        self._bindings.refreshed.add((self.spec.name, ""))
        self.bounds.clear()
        self.unchanged.clear()
        for shapes in self._shapes.values():
            shapes.clear()
        self._owned = _NO_FLAGS
        had_rows, self._has_rows = self._has_rows, has_rows
        if self._has_rows and not had_rows:
            for field in self.bound:
                self._watch_for_staging(field)
        for watcher in self.table_watchers:
            watcher()

    def _binding(self, field: str) -> Binding:
        if field not in self.bound:
            raise self.misfit(field, "must be bound to an array before it is published")
        return self.bound[field]

    def _read(self, field: str) -> Any:
        """The values, which may not fit the table, since the solver may be halfway through a regrid."""
        binding = self._binding(field)
        if (values := self._bindings.answers.get(binding)) is not None:
            return values
        try:
            return self._take(field, self._bindings.call(binding.read))
        except Unusable as problem:
            raise self._refusal(field, problem) from problem.__cause__

    def _take(self, field: str, values: Any) -> Any:
        """Check what a binding has just given, and remember it."""
        return self._remember(field, self._as_declared(field, values, self.owned_rows))

    def _remember(self, field: str, values: Any) -> Any:
        if field in self.static:
            if field in self.unchanged and not is_same(values, self.static_values.get(field)):
                self.unchanged.discard(field)
            self.static_values[field] = values
        if self._bindings.holding:
            self._bindings.answers[self.bound[field]] = values
        return values

    def _refusal(self, field: str, problem: Unusable) -> UsageError:
        self.unchanged.discard(field)
        return self.misfit(field, str(problem))

    def _fitted(self, field: str, values: Any) -> Any:
        if type(values) is list:
            if not self._is_plain_list(field, values):
                self._check_fit(field, values)
        elif values.shape not in self._fitting[field]:
            self._check_fit(field, values.outline() if isinstance(values, Remote) else values)
            self._fitting[field].add(values.shape)
        return values

    def _as_declared(self, field: str, values: Any, used_rows: Callable[[], np.ndarray] | None) -> Any:
        dtype = self.dtypes[field]
        if not isinstance(values, np.ndarray):
            if isinstance(values, Remote) or holds_foreign(values):
                return self._as_remote(field, values, is_bound=used_rows is not None)
            return checked_patches(values, dtype, self.stored[field].unit, used_rows() if used_rows else None)
        if type(values) is not np.ndarray or values.dtype is not dtype:
            values = checked_stack(values, dtype, self.stored[field].unit)
        return values[None] if values.ndim == self._lone_ndim else values

    def _as_remote(self, field: str, values: Any, is_bound: bool = True) -> Remote:
        """Gateways know only the declaration, so that must say if a write is to be refused before its ack."""
        self.has_remote = self._bindings.any_remote = True
        self._bindings.solver_s = np.inf
        if not isinstance(values, Remote):
            binding = self.bound[field] if is_bound else Fixed(values)
            values = DeviceArrays(values, self.dtypes[field], binding, self._lone_ndim, partial(self.misfit, field))
        if self.stored[field].writable and not values.is_writable:
            raise Unusable(_NO_SETTER.format(f"{self.spec.name}[{field!r}]"))
        return values

    def _is_functions_array(self, field: str, given: Any) -> bool:
        try:
            if not isinstance(self.bound.get(field), Function):
                return False
            values = self._read(field)
            return values.is_at(given) if isinstance(values, DeviceArrays) else is_same(given, values)
        except UsageError:
            return False

    def _bind_function(self, field: str, binding: Function) -> None:
        """Only a field's first binding is checked, since a solver may later hand its arrays round between fields."""
        if field not in self.bound and (twin := self._bindings.twin_of(binding)):
            for owner in self._publisher.owners.values():
                for name in [name for name, it in owner.bound.items() if it is twin]:
                    raise self.misfit(field, _LOOPED.format(f"{owner.spec.name}[{name!r}]"))
        self.bind(field, binding)
        self._bindings.note(binding)
        binding.fills_shared_buffer = field in self._copied
        if self._has_rows:
            self._watch_for_staging(field)

    def _watch_for_staging(self, field: str) -> None:
        """A field that is written in place is the solver's own memory, and no buffer."""
        if isinstance(binding := self.bound[field], Function) and (binding.setter or not self.stored[field].writable):
            self._bindings.staging.add(self, field)

    def _begin_edit(self, field: str, rows: Any, announced: bool) -> Any:
        """Returns the field's values, of which a `Remote` has yet to be opened."""
        bindings = self._bindings
        if bindings.handling:
            if finish := bindings.writes.pop(self._binding(field), None) or bindings.writes.get(self._write_key(field)):
                finish()
            self.check_writable(field)
        if not announced:
            self.announce(field, rows)
        began_at = monotonic()
        values = self._read(field)
        if bindings.keeper and not announced:
            bindings.keeper.keep_rows(self, field, values, rows)
        elif bindings.on_access and not announced and (bindings.handling or bindings.doubts is not None):
            bindings.guard_edit(self, field, values, rows)
        if isinstance(values, Remote):
            bindings.forget()  # What has been fetched of other fields may be of the same cells.
        else:
            self._publisher.withdraw(self, field, values, rows, began_at)
            if bindings.handling:
                self._finish_later(field, self.bound[field].begin_write(values, rows))
        bindings.edited.add(f"{self.spec.name}.{field}")
        self.unchanged.discard(field)
        if bindings.bounded:
            bindings.end_bounds()
        return values

    def _finish_later(self, field: str, finish: Finish | None) -> None:
        if finish:
            self._bindings.writes[self.bound[field]] = partial(self._finish_write, field, self.table, finish)

    def _write_key(self, field: str) -> Hashable:
        return self._bindings.drafts.get((self, field)) or self._binding(field)

    def _draft(self, field: str, arrays: Any, rules: Rules) -> Draft:
        return Draft(arrays, partial(self._read, field), self.row_keys, rules)

    def _open_remote(self, field: str, arrays: Any) -> Any:
        """What `edit` gives. With a setter, a handler's edits of a field share one copy, so none undoes another."""
        bindings, setter = self._bindings, self.bound[field].setter
        if not bindings.handling:
            if setter and bindings.doubts is not None and bindings.rules.compares_drafts:
                if arrays.is_a_copy():
                    bindings.doubts.append(partial(self._why_unstored, field, arrays))
                elif bindings.rules.finds_refills:
                    bindings.doubts.append(partial(self._why_refilled, field, arrays, arrays.cells()))
            return arrays.as_given()
        if not setter:
            values, finish = arrays.open_edit()
            self._finish_later(field, finish)
            return values
        if not ((draft := bindings.drafts.get((self, field))) and draft.follow(arrays)):
            draft = self._draft(field, arrays, bindings.rules)
        if not bindings.rules.shares_drafts:
            self._finish_later(field, draft.send)
        else:
            bindings.drafts[self, field] = draft
            bindings.writes[draft] = partial(self._finish_write, field, None, draft.send)
        return draft.values

    def _why_unstored(self, field: str, copy: DeviceArrays) -> str:
        try:
            now = copy if self.is_deleted else self._read(field)
        except UsageError as error:
            return str(error)
        is_stored = getattr(now, "shape", None) == copy.shape and not len(changes(now.cells(), copy.cells()))
        return "" if is_stored else str(self.misfit(field, _UNSTORED))

    def _why_refilled(self, field: str, given: DeviceArrays, before: np.ndarray) -> str:
        """A getter that reuses a buffer looks like one that gives the solver's own array, until it undoes an edit."""
        if self.is_deleted or not len(edited := changes(before, given.cells())):
            return ""
        try:
            now = self._read(field)
        except UsageError as error:
            return str(error)
        if not (isinstance(now, DeviceArrays) and now.has_memory_of(given)):  # The solver has replaced its own array.
            return ""
        has_arrived = any(len(changes(before[it], now.take(it.tobytes()))) for it in (edited[:1], edited))
        return "" if has_arrived else str(self.misfit(field, _UNSTORED))

    def _finish_write(self, field: str, table: Layout | Rows | Topology | None, finish: Finish) -> None:
        """A write in place gives its `table`. It isn't looked at again after a regrid, which may free its array."""
        if (table is None or table is self.table) and not self.is_deleted:
            try:
                self._bindings.call(finish)
            except Unusable as problem:
                raise self.misfit(field, str(problem)) from problem.__cause__
