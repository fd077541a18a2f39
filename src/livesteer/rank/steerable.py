"""What all of a simulation's objects have in common: their own commands and views."""

from __future__ import annotations

import inspect
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, ClassVar, NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from livesteer.commands import stock_commands
from livesteer.model import params
from livesteer.model.errors import UsageError
from livesteer.model.parts import Part
from livesteer.model.region import brief
from livesteer.model.spec import CommandSpec, ObjectSpec, as_decoded
from livesteer.rank.declare import check_importable, declaring
from livesteer.views import describe, stock_views


class Handler(NamedTuple):
    apply: Callable[..., int | None]
    check: Callable[..., Any] | None = None


class Frames(Protocol):
    """What objects need of the rank's `Publisher`."""

    owners: dict[str, Any]  # each is `Fielded`
    binding_s: float

    def enrol(self, owner: Any) -> None: ...

    def redeclare(self) -> None: ...

    def report(self, subject: str, problem: str) -> None: ...

    def lends(self, array: np.ndarray) -> bool: ...

    def writing(self, arrays: Sequence[np.ndarray]) -> None: ...

    def withdraw(self, owner: Any, field: str, rows: Any) -> None: ...


class Steerable:
    """What all kinds of object share: their own commands and views."""

    _PIECES_UNSAID: ClassVar[int | None] = None  # what a handler has touched, if it doesn't say

    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        stock = stock_commands(spec)
        commands = {name: it[0] for name, it in stock.items()}
        self.spec = as_decoded(replace(spec, views=stock_views(spec.kind), commands=commands))
        self.key = spec.key
        self.handlers = {name: Handler(self._handling(np.errstate(all="ignore")(it[1]))) for name, it in stock.items()}
        self.compared = False  # with the other ranks' declarations, since it last changed
        self._rank, self._publisher = rank, publisher

    def command(
        self,
        handler: Callable[..., int | None] | None = None,
        *,
        name: str | None = None,
        effects: Sequence[str] = (),
        check: Callable[..., Any] | None = None,
    ) -> Any:
        """Declare a command, as a decorator. Its parameters are those of the handler, after the target.

        The handler runs on every rank that has the object, and may return how many pieces it touched there.
        `check` takes the same arguments and runs first; if it raises on any rank, no rank applies the command.
        """

        def declare(handler: Callable[..., int | None]) -> Callable[..., int | None]:
            declared, doc = params.declare(handler), inspect.getdoc(handler) or ""
            command = CommandSpec(declared, effects, checked=check is not None, doc=doc)  # type: ignore[arg-type]
            with declaring(f"a command of {self.spec.name}"):
                called = name or handler.__name__
            for function in filter(None, (handler, check)):
                with declaring(f"{called}, whose handler and check must take a target and then {list(declared)}"):
                    inspect.signature(function, follow_wrapped=False).bind(self, **declared)
            self._redeclare(commands={**self.spec.commands, called: command})
            self.handlers[called] = Handler(self._counted(handler, bool(effects)), check and self._handling(check))
            return handler

        return declare if handler is None else declare(handler)

    def view(self, name: str, path: str) -> None:
        """Declare a view by the import path of a `livesteer.View` subclass, which agents and gateways import."""
        check_importable(path, f"the view {name!r} of {self.spec.name}")
        with declaring(f"the view {name!r} of {self.spec.name}"):
            self._redeclare(views={**self.spec.views, name: describe(path)})

    def part(self) -> Part:
        raise NotImplementedError

    def live_part(self) -> Part:
        """This rank's share as it is now, by reference. A field that can't be read raises UsageError when it is."""
        return self.part()

    def commanded(self) -> None:
        """A command has changed something here, and perhaps the memory of any other object."""
        for owner in self._publisher.owners.values():
            owner.bounds = {}
            if owner.handling:
                owner.interrupt()

    def touched(self, readable: bool = True) -> bool:
        """A boundary has ended, so the solver may change anything. If not `readable`, it may have freed its arrays.

        True if it must hear of the next one too, whatever the solver does.
        """
        return False

    def _handling(self, function: Callable[..., Any], announced: bool = False) -> Callable[..., Any]:
        """What a handler or a check does with a field says nothing of which array the solver uses."""

        def handling(target: Steerable, /, **arguments: Any) -> Any:
            owners, raised = list(self._publisher.owners.values()), True
            try:
                for owner in owners:
                    owner.handling = True
                result, raised = function(target, **arguments), False
            finally:
                losses = [owner.end_handling(None if raised else arguments.values(), announced) for owner in owners]
            if loss := next(filter(None, losses), None):
                raise loss
            return result

        return handling

    def _counted(self, handler: Callable[..., int | None], announced: bool) -> Callable[..., int | None]:
        @partial(self._handling, announced=announced)
        def handle(target: Steerable, /, **arguments: Any) -> int | None:
            try:
                return handler(target, **arguments)
            finally:
                self.commanded()

        def counted(target: Steerable, /, **arguments: Any) -> int | None:
            self._publisher.writing(())  # it may write to any array, and the frames that name them are a step old
            pieces = handle(target, **arguments)
            try:
                return self._PIECES_UNSAID if pieces is None else int(pieces)
            except (TypeError, ValueError, OverflowError) as error:
                raise UsageError(f"the handler must return a count of pieces or None, not {brief(pieces)}") from error

        return counted

    def _redeclare(self, **changes: Any) -> None:
        self.spec, self.compared = as_decoded(replace(self.spec, **changes)), False
        self._publisher.redeclare()
