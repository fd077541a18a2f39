"""Where a field's values are now, and how a command writes them.

The solver states this, and nothing is inferred from its variables. A field that changes is a function, which is asked
when a query, a frame or a command needs that field. Its answer is kept only while the library has control, so none can
go stale, and no array that the solver has dropped is kept alive.

`Bindings.forget` is the one place where what the solver has shown is forgotten: those answers, and that `on_access` has
run. It is called whenever the solver has had control, and whenever a command has changed anything.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable, Sequence
from enum import IntEnum
from functools import partial
from operator import is_
from time import monotonic
from types import FunctionType, SimpleNamespace
from typing import Any, Protocol
from weakref import WeakValueDictionary

import numpy as np

from livesteer._native import digest
from livesteer.compat.rules import CURRENT
from livesteer.rank.bindings.staging import Staging, copy_of

Finish = Callable[[], None]


class Stale(IntEnum):
    """What may have changed since `on_access` last ran. A built-in write needs only the tables to be up to date."""

    NOTHING = 0
    VALUES = 1
    TABLES = 2


_NOTHING, _, _TABLES = Stale  # Every step uses these, and an enum's attribute is slow to read.
_NO_EDITS: frozenset[str] = frozenset()


class Unusable(Exception):
    """Says what is wrong with a binding, in words that follow the field's name."""


class Binding:
    """The base suits memory that commands can write to directly."""

    writes_may_fail = False  # True while a write can still fail after `check_writable` has passed.
    setter: Callable[[Any], object] | None = None  # If there is one, a write gives it new values and changes no array.

    def read(self) -> Any:
        """The present values: an array, a list of them by row, or a `Remote`."""
        raise NotImplementedError

    def ask(self) -> Any:
        """The same, as the solver gives them."""
        return self.read()

    def check_writable(self, values: Any) -> None:
        """Raise Unusable if a write to `values`, which `read` has just given, would not reach the solver."""

    def begin_write(self, values: Any, rows: Any) -> Finish | None:
        """A command is about to change these rows of `values`, or any with None. Returns what to call afterwards.

        That may be called more than once, and raises Unusable if the change has not reached the solver.
        """
        return None


class Fixed(Binding):
    """An array that stays where it is until the field is bound again."""

    def __init__(self, values: Any) -> None:
        self.values = values

    def read(self) -> Any:
        return self.values


class Asked(Binding):
    """One whose `read` asks a function of the solver's, in any language.

    One that returns a new copy is found before a write, by asking twice. One that fills the same buffer afresh shows
    only by undoing a write, so writes are checked until one has lasted.
    """

    writes_may_fail = True

    def check_writable(self, values: Any) -> None:
        if not is_same(values, self.read()):
            raise Unusable(COPY)

    def begin_write(self, values: Any, rows: Any) -> Finish | None:
        if not self.writes_may_fail:
            return None
        rows = rows if isinstance(rows, np.ndarray) and rows.dtype.kind == "i" else None
        parts = [rows] if rows is None or rows.size < 2 else [rows[:1], rows]  # As a rule the first row settles it.
        return partial(self._check_kept, values, [(it, digest_of(values, it)) for it in parts])

    def _check_kept(self, values: Any, digests: list[tuple[np.ndarray | None, int]]) -> None:
        def is_as_before() -> bool:
            return all(digest_of(values, rows) == before for rows, before in digests)

        if not self.writes_may_fail or is_as_before() or not is_same(values, self.read()):
            return
        if is_as_before():
            raise Unusable(COPY)
        self.writes_may_fail = False


class Function(Asked):
    """A Python function that returns the present array."""

    fills_shared_buffer = False  # See staging.py.

    def __init__(self, function: Callable[[], Any]) -> None:
        self.function = function

    def read(self) -> Any:
        try:
            return copy_of(self.function()) if self.fills_shared_buffer else self.function()
        except Exception as error:
            raise Unusable(f"is bound to a function that failed: {error!r}") from error


class Replaced(Function):
    """A getter and a setter. Even a NumPy array becomes a `Remote`, so that nothing writes to it."""

    def __init__(
        self, function: Callable[[], Any], setter: Callable[[Any], object], wrap: Callable[[Any], Any]
    ) -> None:
        super().__init__(function)
        self.setter = setter
        self._wrap = wrap

    def read(self) -> Any:
        given = self.ask()
        has_no_patch = isinstance(given, list | tuple) and all([it is None for it in given])
        return given if has_no_patch else self._wrap(given)

    def ask(self) -> Any:
        return super().read()


COPY = (
    "is bound to a function that returns a copy, so a write would not reach the solver. Have it return the solver's "
    "own memory, or declare the field with writable=False"
)


class Keeper(Protocol):
    """Hears of what a command is about to change, so that it can be put back."""

    def keep_rows(self, owner: Any, field: str, values: Any, rows: Any) -> None: ...

    def keep_value(self, owner: Any, name: str, copied: bool = False) -> None: ...


class Bindings:
    """What the bindings of one rank's objects share. Inside `with bindings:`, each is asked once for each change."""

    __slots__ = ("__dict__", "__weakref__", "bounded")  # native/step.c uses these in place.

    def __init__(self) -> None:
        self.answers: dict[Binding, Any] = {}
        self.writable: set[Binding] = set()  # Those whose answers have passed `check_writable`.
        self.on_access: Callable[[], object] | None = None
        self.voter: Any = SimpleNamespace()  # Its `assigned` is set when the solver changes a parameter.
        self.stale = Stale.TABLES
        self.staging = Staging()
        self.is_updating = False  # True while `on_access` runs.
        self.unheard: set[str] = set()  # Each "object.name" that a command has set, and the solver has yet to act on.
        self.replaced: dict[str, Any] = {}  # Their former values, until `on_access` has assigned any other.
        # By object and field: what keeps `on_access` from undoing this boundary's writes (commands/written.py).
        self.held: dict[Hashable, Callable[[], Finish]] = {}
        self.watched: Any = None  # The `Originals` of what commands have written since the hook last ran.
        self.guard_edit: Callable[..., None] = lambda *_: None  # It hears of a command's edit that has no `keeper`.
        self.holding = 0  # How many `with` blocks are open, or 0 while the solver's own code runs.
        self.handling = False  # True while a command's handler or check runs.
        self.unfinished = False  # True for a frame that is kept before `publish`, so new lent arrays may yet change.
        self.rules = CURRENT  # Those of the command that is running.
        self.keeper: Keeper | None = None  # There is one while a command runs that may have to be taken back.
        self.writes: dict[Hashable, Finish] = {}  # The ones that the running handler has begun, by binding or draft.
        self.drafts: dict[Hashable, Any] = {}  # Its copies of the fields that have setters, by object and field.
        # While a reaction runs: for each doubtful write, a function that says afterwards why it was lost, or "".
        self.doubts: list[Callable[[], str]] | None = None
        self.any_remote = False  # True once any field has been a `Remote`.
        self.solver_s = 0.0  # The wall time in the solver's code, which may block. With a `Remote`, so may any call.
        self.frames_unpaid = False  # True for a run's first frames, which the budget doesn't pace.
        self.withheld = False  # True if the last frame was left out, so as not to fetch fields for one of those.
        self.edited: set[str] = set()  # Each "object.field" that has been edited since a command last began.
        self.has_new_table = False  # True if any object's table has been set since then, other than by `on_access`.
        self.refreshed: set[tuple[str, str]] = set()  # See boundary/looking.py.
        self.bounded: list[dict[str, Any]] = []  # The bounds of the meshes that have been given any.
        self._functions: WeakValueDictionary[Hashable, Function] = WeakValueDictionary()

    def __enter__(self) -> None:
        self.holding += 1

    def __exit__(self, *_: object) -> None:
        self.holding -= 1
        if not self.holding and (self.answers or self.writable):
            self.answers.clear()
            self.writable.clear()

    def forget(self, stale: Stale = Stale.NOTHING) -> None:
        if self.answers or self.writable:
            self.answers.clear()
            self.writable.clear()
        if stale > self.stale:
            self.stale = stale

    def note_change(self, stale: Stale) -> None:
        """The library has changed cells or a parameter, from which the solver may work out what it shows."""
        if self.rules.sees_earlier_changes:
            self.forget(stale)

    def note_solvers_turn(self) -> None:
        """The solver's own loop has had control, or is about to."""
        self.stale = _TABLES
        if self.answers or self.writable:  # Every step comes here, and a call would cost more than all the rest.
            self.forget()
        if self.unheard or self.replaced or self.held:
            self.unheard, self.replaced, self.held, self.watched = set(), {}, {}, None

    def update_objects(self, needed: Stale = Stale.VALUES) -> None:
        """Call it inside a timed call, before any object is used. It does nothing unless so much is stale."""
        if self.stale < needed:
            return
        self.is_updating = True
        try:
            if self.on_access:
                self.run_hook(partial(self._holding_writes, self.on_access) if self.held else self.on_access)
            if self.staging.has_work:
                self.run_hook(self.staging.test)
        finally:
            self.is_updating, self.stale = False, _NOTHING

    def _holding_writes(self, on_access: Callable[[], object]) -> None:
        self.watched = None
        finishes = [hold() for hold in self.held.values()]
        on_access()
        for finish in reversed(finishes):
            finish()

    def run_hook(self, hook: Callable[[], Any]) -> Any:
        """For `on_access` and the proposal. What they edit is no command's doing."""
        edited = self.edited.copy() if self.edited else _NO_EDITS
        try:
            return self.run_solver(hook)
        finally:
            if self.edited and self.rules.omits_hooks_edits:
                self.edited &= edited

    def run_solver(self, function: Callable[..., Any], /, *given: Any, **named: Any) -> Any:
        """For a handler, a reaction or a hook, any of which may move the solver to other arrays."""
        holding, self.holding = self.holding, 0
        if self.answers or self.writable:
            self.forget()
        began_s = monotonic()
        try:
            return function(*given, **named)
        finally:
            self.holding = holding
            self.solver_s += monotonic() - began_s

    def react(self, reaction: Callable[[], Any]) -> str:
        """Run a reaction. Returns why a write of it has not reached the solver, which fails only its command, or ""."""
        self.end_bounds()  # Bounds end even on a rank that the command has passed by.
        self.doubts = []
        try:
            self.run_solver(reaction)
            return next(filter(None, [self.run_solver(it) for it in self.doubts]), "")
        finally:
            self.doubts = None
            self.unheard -= self.edited
            self.forget(Stale.TABLES)

    def call(self, function: Callable[..., Any], *arguments: Any) -> Any:
        """For whatever may ask a function of the solver's."""
        began_s = monotonic()
        try:
            return function(*arguments)
        finally:
            self.solver_s += monotonic() - began_s

    def finish_writes(self) -> None:
        """Finish them all, even if one raises."""
        if self.writes:
            finish = self.writes.popitem()[1]
            try:
                finish()
            finally:
                self.finish_writes()
        elif self.drafts:
            self.drafts.clear()

    def end_bounds(self) -> None:
        while self.bounded:
            self.bounded.pop().clear()

    def twin_of(self, binding: Function) -> Function | None:
        """Another bound function that can only return what this one does, as `lambda: q[name]` in a loop makes."""
        key = _identity(binding.function)
        twin = self._functions.get(key) if key else None
        return twin if twin and twin.function is not binding.function else None

    def note(self, binding: Function) -> None:
        if key := _identity(binding.function):
            self._functions[key] = binding


def is_same(values: Any, other: Any) -> bool:
    """Whether both are the same cells of the same memory. One may have gained axes, as a stack of one has."""
    if values is other:
        return True
    if isinstance(values, np.ndarray) and isinstance(other, np.ndarray):
        if values.ndim != other.ndim:
            values, other = values.squeeze(), other.squeeze()
        return _place(values) == _place(other)
    lists = isinstance(values, Sequence) and isinstance(other, Sequence) and len(values) == len(other)
    return lists and (all(map(is_, values, other)) or all(map(is_same, values, other)))


def _place(array: np.ndarray) -> Hashable:
    """An array with no cells has no address that lasts."""
    return (array.size and array.ctypes.data, array.shape, array.size and array.strides, array.dtype)


def digest_of(values: Any, rows: np.ndarray | None) -> int:
    if isinstance(values, np.ndarray):
        if rows is not None and values.ndim > 2:  # To gather patches would take longer than to write them.
            (flags := np.zeros(len(values), bool))[rows] = True
            return digest(values, flags.tobytes())
        return digest(values if rows is None else values[rows], b"")
    patches = values if rows is None else [values[row] for row in rows.tolist()]
    return hash(tuple([digest(patch, b"") for patch in patches if patch is not None]))


def _identity(function: Any) -> Hashable:
    """The same for two functions with one body and the same variables. It is valid while the function lives.

    One that uses only its own arguments, such as `lambda array=array: array`, can't be misled by a loop, and has none.
    """
    if type(function) is not FunctionType or not (function.__closure__ or function.__code__.co_names):
        return None
    given = (*(function.__closure__ or ()), *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
    return tuple(map(id, (function.__code__, function.__globals__, *given)))
