"""Makes an object's declared views and commands into methods, for both clients, and describes them."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from html import escape
from inspect import Parameter, Signature
from typing import Any, TypeVar, cast

from livesteer.model.catalogue import query_key
from livesteer.model.errors import BadRequest
from livesteer.model.spec import Field, ObjectSpec, Param

_Method = TypeVar("_Method", bound=Callable[..., Any])

# Built-in views that are newer than some solvers' commands of the same names, which stay the methods.
_GIVE_WAY = ("livesteer.views.flux:Flux", "livesteer.views.totals:Totals")
_FOR_COMMANDS = {"based_on": None, "note": None, "override": False}


class NoSuchObject(BadRequest, KeyError):
    __str__ = BadRequest.__str__  # KeyError's would put the message in quotes


class NoSuchMethod(BadRequest, AttributeError):
    pass


def no_such_object(name: str, known: Iterable[str], hint: str = "") -> BadRequest:
    return NoSuchObject(f"there is no object {name!r}; the run has {', '.join(known) or 'none yet'}{hint}")


def describe_param(name: str, param: Param) -> str:
    """Such as `inflow=120.0 (m3/s, 0 to 5000)`."""
    notes = [param.unit] if param.unit else []
    if param.low is not None and param.high is not None:
        notes.append(f"{param.low:g} to {param.high:g}")
    elif param.low is not None or param.high is not None:
        notes.append(f"at least {param.low:g}" if param.high is None else f"at most {param.high:g}")
    if param.choices:
        notes.append(" | ".join(param.choices))
    head = name if param.required else f"[{name}]" if param.default is None else f"{name}={param.default}"
    return f"{head} ({', '.join(notes)})" if notes else head


def outline(spec: ObjectSpec) -> list[tuple[str, str, str, str]]:
    """A row for everything that an object declares: what it is, its name, its unit or arguments, and its doc."""

    def signature(params: Mapping[str, Param]) -> str:
        return ", ".join(describe_param(name, param) for name, param in params.items())

    def kind(field: Field) -> str:
        return "derived field" if field.derive else "field" if field.writable else "read-only field"

    rows = [(kind(field), name, field.unit, field.doc) for name, field in spec.fields.items()]
    rows += [("parameter", name, describe_param(name, param), param.doc) for name, param in spec.params.items()]
    rows += [("region", name, "", "") for name in spec.regions]
    rows += [("view", name, signature(view.params), view.doc) for name, view in spec.views.items()]
    rows += [("command", name, signature(command.params), command.doc) for name, command in spec.commands.items()]
    return [(what, name, detail, doc.strip().partition("\n")[0]) for what, name, detail, doc in rows]


def html_table(caption: str, rows: Iterable[Iterable[str]]) -> str:
    """All text is escaped: names and docs come from the simulation, and other users' text may be among them."""
    cell = '<td style="text-align: left; white-space: pre-wrap">{}</td>'
    body = "".join(f"<tr>{''.join(cell.format(escape(text)) for text in row)}</tr>" for row in rows)
    return f"<p><b>{escape(caption)}</b></p><table>{body}</table>"


class _UnlessDeclared:
    def __init__(self, method: Callable[..., Any]) -> None:
        self._method = method

    def __get__(self, owner: Declared | None, kind: type | None = None) -> Any:
        name = self._method.__name__
        if owner is not None and (name in owner.spec.views or name in owner.spec.commands):
            return owner.__getattr__(name)
        return self._method.__get__(owner, kind)


def unless_declared(method: _Method) -> _Method:
    """For an object's method that gives way to a solver's own view or command of that name."""
    return cast(_Method, _UnlessDeclared(method))


class Declared:
    """Subclasses provide `spec`, and the `query` and `command` that the generated methods call."""

    spec: ObjectSpec
    query: Callable[..., Any]
    command: Callable[..., Any]

    @property
    def name(self) -> str:
        return self.spec.name

    @cached_property
    def _key(self) -> str:
        return query_key(self.spec)

    @property
    def kind(self) -> str:
        return self.spec.kind

    @property
    def domain(self) -> tuple[float, ...]:
        """The low corner, then the high corner, in model units."""
        return self.spec.domain

    @property
    def fields(self) -> dict[str, Field]:
        return self.spec.fields

    def __getattr__(self, name: str) -> Callable[..., Any]:
        if name.startswith("_") or name == "spec":
            raise AttributeError(name)
        spec = self.spec
        is_view = name in spec.views and not (name in spec.commands and spec.views[name].path in _GIVE_WAY)
        declared = spec.views[name] if is_view else spec.commands.get(name)
        if declared is None:
            offered = f"views: {', '.join(spec.views)}; commands: {', '.join(spec.commands)}"
            raise NoSuchMethod(f"{spec.name} has no view or command {name!r} ({offered})")
        call = self.query if is_view else self.command

        def method(*args: Any, **named: Any) -> Any:
            return call(name, *args, **named)

        method.__name__ = method.__qualname__ = name
        method.__doc__ = "\n".join([declared.doc, *(describe_param(*item) for item in declared.params.items())])
        method.__dict__["__signature__"] = _signature(declared.params, is_view)
        self.__dict__[name] = method
        return method

    def __dir__(self) -> list[str]:
        return sorted({*super().__dir__(), *self.spec.views, *self.spec.commands})

    def __repr__(self) -> str:
        return f"<{self.kind} {self.name}: {', '.join(self.spec.fields or self.spec.params)}>"

    def _repr_html_(self) -> str:
        return html_table(f"{self.kind} {self.name} {self.domain or ''}", outline(self.spec))

    def view_params(self, name: str) -> dict[str, Param]:
        if name not in self.spec.views:
            raise BadRequest(f"{self.name} has no view {name!r}; it has {', '.join(self.spec.views) or 'none'}")
        return self.spec.views[name].params

    def command_params(self, name: str) -> dict[str, Param]:
        if name not in self.spec.commands:
            raise BadRequest(f"{self.name} has no command {name!r}; it has {', '.join(self.spec.commands) or 'none'}")
        return self.spec.commands[name].params


def _signature(params: Mapping[str, Param], is_view: bool) -> Signature | None:
    """For help() and completion. None where a declaration's names or order are not valid in Python."""
    options = {"timeout": None} | ({"allow_partial": False, "last_kept": False} if is_view else _FOR_COMMANDS)
    try:
        declared = [
            Parameter(name, Parameter.POSITIONAL_OR_KEYWORD, default=Parameter.empty if p.required else p.default)
            for name, p in params.items()
        ]
        return Signature(declared + [Parameter(name, Parameter.KEYWORD_ONLY, default=v) for name, v in options.items()])
    except ValueError:
        return None
