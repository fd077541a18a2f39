"""What all of a simulation's objects have in common: their own commands and views."""

from __future__ import annotations

import inspect
from collections import deque
from collections.abc import Callable, Sequence
from functools import wraps
from numbers import Real
from typing import Any, ClassVar, NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from livesteer.commands import builtin_commands
from livesteer.model import params
from livesteer.model.entries import STOP
from livesteer.model.errors import UsageError
from livesteer.model.parts import Part
from livesteer.model.region import Everywhere, brief
from livesteer.model.spec import CommandSpec, ObjectSpec, as_decoded
from livesteer.rank.bindings.binding import Bindings, Stale
from livesteer.rank.objects.declare import check_importable, declaring
from livesteer.views import builtin_views, describe

CHECKED = "#checked"  # Among a request's arguments: what its check returned before the vote, after which none may fail.
_COST_S_MAX = 86_400
Calls = dict[str, list[dict[str, Any]]]  # The arguments that wait in each request's queue.


class Handler(NamedTuple):
    apply: Callable[..., int | None]
    check: Callable[..., Any] | None = None
    queue: deque[dict[str, Any]] | None = None  # A request's arguments go here.


class Frames(Protocol):
    """What objects need of the rank's `Publisher`."""

    owners: dict[str, Any]  # each is `Fielded`
    bindings: Bindings
    binding_s: float
    fetching_s: float

    @property
    def sharers(self) -> float: ...

    def enrol(self, owner: Any) -> None: ...

    def redeclare(self) -> None: ...

    def watched(self, name: str, handler: Callable[..., Any]) -> Callable[..., Any]: ...

    def show_table_again(self, owner: Any) -> None: ...

    def report(self, subject: str, problem: str) -> None: ...

    def writing(self, arrays: Sequence[np.ndarray]) -> None: ...

    def withdraw(self, owner: Any, field: str, values: Any, rows: Any, began_at: float) -> None: ...


class Steerable:
    """What all kinds of object share: their own commands and views."""

    _PIECES_UNSAID: ClassVar[int | None] = None  # what a handler has touched, if it doesn't say

    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        self._rank = rank
        self._publisher = publisher
        builtin = builtin_commands(spec)
        commands = {name: it[0] for name, it in builtin.items()}
        self.spec = as_decoded(replace(spec, views=builtin_views(spec.kind), commands=commands))
        self.key = spec.key
        self.handlers = {
            name: Handler(self._handling(np.errstate(all="ignore")(it[1]))) for name, it in builtin.items()
        }
        self.resumed_calls: Calls = {}  # Those of a checkpoint, for requests that have not been declared again yet.
        self.compared = False  # with the other ranks' declarations, since it last changed

    def command(
        self,
        handler: Callable[..., int | None] | None = None,
        *,
        name: str | None = None,
        effects: Sequence[str] = (),
        check: Callable[..., Any] | None = None,
        cost_s: float | None = None,
    ) -> Any:
        """Declare a command, as a decorator. Its parameters are those of the handler, after the target.

        The handler runs on every rank that has the object, and may return how many pieces it touched there.
        `check` takes the same arguments and runs first; if it raises on any rank, no rank applies the command.
        `cost_s` is how long a call takes, with its reactions. It prices schedules until the command has been timed.
        Without it, only one call can be scheduled at a time until then.
        """
        if cost_s is not None and not (isinstance(cost_s, Real) and 0 <= float(cost_s) <= _COST_S_MAX):
            raise UsageError(f"cost_s must be a number of seconds from 0 to {_COST_S_MAX}, not {brief(cost_s)}")

        def declare(handler: Callable[..., int | None]) -> Callable[..., int | None]:
            declared, doc = params.declare(handler), inspect.getdoc(handler) or ""
            command = CommandSpec(declared, effects, check is not None, doc=doc, cost_s=cost_s)  # type: ignore[arg-type]
            with declaring(f"a command of {self.spec.name}"):
                called = name or handler.__name__
            for function in filter(None, (handler, check)):
                with declaring(f"{called}, whose handler and check must take a target and then {list(declared)}"):
                    inspect.signature(function, follow_wrapped=False).bind(self, **declared)
            self._redeclare(commands={**self.spec.commands, called: command})
            apply = self._publisher.watched(f"{self.spec.name}.{called}", self._counted(handler))
            self.handlers[called] = Handler(apply, check and self._solvers(check))
            return handler

        return declare if handler is None else declare(handler)

    def request(
        self, check: Callable[..., Any], *, name: str | None = None, effects: Sequence[str] = (), cost_s: float = 0.0
    ) -> deque[dict[str, Any]]:
        """Declare a command that has a check and no handler. Its calls are handed to the solver, in the queue.

        The check takes a target and the command's parameters, and may return how many pieces the call concerns here.
        If it raises on no rank, all get the arguments as a dict. It must not communicate or change anything.
        A checkpoint holds the calls that are still in the queue, unless they have the effect "stop".
        For a call that can't wait, it may return a function on all ranks. That then runs as the call's handler.
        """
        queue: deque[dict[str, Any]] = deque()

        @wraps(check)
        def hand_over(target: Steerable, /, **arguments: Any) -> Any:
            if callable(found := arguments.pop(CHECKED) if CHECKED in arguments else check(target, **arguments)):
                return found()
            queue.append(arguments)
            return found

        self.command(hand_over, name=(name := name or check.__name__), effects=effects, check=check, cost_s=cost_s)
        self._redeclare(commands=self.spec.commands | {name: replace(self.spec.commands[name], queued=True)})
        self.handlers[name] = self.handlers[name]._replace(queue=queue)
        declared = self.spec.commands[name].params
        queue.extend([params.bind(self.spec, declared, it) for it in self.resumed_calls.pop(name, ())])
        return queue

    def waiting_calls(self) -> Calls:
        """For a checkpoint. A resumed run must not stop again."""
        return self.resumed_calls | {
            name: [{key: None if isinstance(it, Everywhere) else it for key, it in call.items()} for call in own.queue]
            for name, own in self.handlers.items()
            if own.queue and STOP not in self.spec.commands[name].effects
        }

    def view(self, name: str, path: str) -> None:
        """Declare a view by the import path of a `livesteer.View` subclass, which agents and gateways import."""
        check_importable(path, f"the view {name!r} of {self.spec.name}")
        with declaring(f"the view {name!r} of {self.spec.name}"):
            self._redeclare(views={**self.spec.views, name: describe(path)})

    def allow_writes(self, field: str) -> None:
        """Some rank has a function that hands this field's writes to the solver."""

    def part(self) -> Part:
        """This rank's share as it is now, by reference."""
        raise NotImplementedError

    def live_part(self) -> Part:
        """The same, as clients may see it."""
        return self.part()

    def write(self, commit: Callable[[], object]) -> None:
        """Carry out a built-in write that has been staged."""
        try:
            with np.errstate(all="ignore"):
                self._handling(lambda _: commit())(self)
        finally:
            self.note_write()

    def note_write(self) -> None:
        self._publisher.bindings.note_change(Stale.VALUES)

    @property
    def is_unfinished(self) -> bool:
        return self._publisher.bindings.unfinished

    def count_of(self, pieces: Any) -> int | None:
        """The number of pieces that a handler or a request's check means by what it has returned."""
        try:
            return self._PIECES_UNSAID if pieces is None else int(pieces)
        except (TypeError, ValueError, OverflowError) as error:
            raise UsageError(f"the handler must return a count of pieces or None, not {brief(pieces)}") from error

    def commanded(self) -> None:
        """A handler has run, which may have changed any object's memory and layout."""
        self._publisher.bindings.end_bounds()
        self._publisher.bindings.forget(Stale.TABLES)

    def _handling(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """A command's writes are finished when it returns or raises."""
        bindings = self._publisher.bindings

        def handling(target: Steerable, /, **arguments: Any) -> Any:
            bindings.handling = True
            try:
                return function(target, **arguments)
            finally:
                bindings.handling = False
                bindings.finish_writes()

        return handling

    def _solvers(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """For a handler or a check of the solver's own."""
        handling = self._handling(function)

        def running(target: Steerable, /, **arguments: Any) -> Any:
            try:
                return self._publisher.bindings.run_solver(handling, target, **arguments)
            except ValueError as error:
                if "read-only" not in str(error):  # NumPy has no class for this error, and only its text is at stake.
                    raise
                raise UsageError(
                    f"{error}; a command writes to a field with target.edit(field)[...] = values"
                ) from error

        return running

    def _counted(self, handler: Callable[..., int | None]) -> Callable[..., int | None]:
        handle = self._solvers(handler)

        def counted(target: Steerable, /, **arguments: Any) -> int | None:
            self._publisher.writing(())  # it may write to any array, and the frames that name them are a step old
            try:
                pieces = handle(target, **arguments)
            finally:
                self.commanded()
            return self.count_of(pieces)

        return counted

    def _redeclare(self, **changes: Any) -> None:
        self.spec, self.compared = as_decoded(replace(self.spec, **changes)), False
        self._publisher.redeclare()
