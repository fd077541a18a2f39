"""One method for each function of livesteer.h. Pointers arrive as integers, and errors leave as exceptions."""

from __future__ import annotations

import ctypes
from collections import deque
from collections.abc import Callable
from ctypes import c_double, c_float, c_int32, c_int64, c_size_t, c_void_p
from functools import partial
from numbers import Integral, Real
from typing import Any, NamedTuple, TypeVar

import numpy as np

from livesteer.embed import declarations, unsteered
from livesteer.embed.arrays import ROW, Arrays
from livesteer.embed.comm import CompiledComm
from livesteer.embed.memory import Allocations, array_at, dtype_of, present
from livesteer.model.errors import SteeringError, UsageError
from livesteer.model.params import offer
from livesteer.model.region import Region, brief
from livesteer.model.spec import Param
from livesteer.rank.attaching import attach
from livesteer.rank.commands.commands import NOTHING
from livesteer.rank.objects.geometry import STRETCHED_CELLS_MAX
from livesteer.rank.objects.objects import Fielded, Mesh, Points, Steerable
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.unstructured import Unstructured
from livesteer.rank.steering import Steering

FAILED, MISUSE = -1, -2
_NOUNS = {
    Mesh: "mesh",
    Unstructured: "unstructured mesh",
    Points: "point set",
    Parameters: "parameters object",
    Fielded: "mesh or point set",
}
_Object = TypeVar("_Object", bound=Steerable)


class CallbackError(SteeringError):
    """One of the solver's callbacks returned a failure."""


class _Call(NamedTuple):
    arguments: dict[str, Any]
    declared: dict[str, Param]


class Bridge:
    def __init__(self, call_back: int, message: int, spent_s: int, *functions: Callable[..., Any]) -> None:
        """The first three are addresses in the shim, and the others are its functions."""
        self._spent_s = c_double.from_address(spent_s)
        self._reduce, self._ask, self._propose = functions
        self._call_back, self._message = ctypes.CFUNCTYPE(c_int64, c_void_p, c_void_p)(call_back), message
        self._steering: Steering | None = None
        self._objects: dict[str, Steerable] = {}
        self._arrays: dict[str, Arrays] = {}
        self._effects: frozenset[str] = frozenset()
        self._reactions: dict[str, Callable[[], Any]] = {}  # by effect
        self._requests: dict[tuple[str, str], tuple[deque[dict[str, Any]], dict[str, Param]]] = {}  # by object and name
        self._running: _Call | None = None  # whose handler or check is running
        self._call: _Call | None = None  # what LIVESTEER_ARGUMENTS reads: that, or the request that was last taken
        self._lays_out_late = False  # True if a layout may be out of date until the solver's callback has run.
        self._allocations = Allocations()
        self._checkpoint = b""

    def explain(self, error: BaseException) -> tuple[int, str]:
        text = str(error) if isinstance(error, SteeringError) else f"{type(error).__name__}: {error}"
        code = MISUSE if isinstance(error, UsageError | TypeError | ValueError) else FAILED
        return code, text.replace("\0", " ").encode(errors="replace").decode()

    def attach(
        self, comm: int, least: float, resume: Any, is_unsteered: int, options: str | None, data_bytes: int, post: int
    ) -> None:
        """The shim has run the first collective, which gave `least`. `is_unsteered` is said of the checkpoint."""
        ranks = CompiledComm(comm, least, self._reduce, data_bytes, post) if comm else None
        resume = unsteered.as_checkpoint(resume) if is_unsteered else resume
        self._steering = attach(ranks, resume=resume, **declarations.keywords(options))
        self._steering.charge_binding(lambda: self._spent_s.value)
        self._objects, self._arrays, self._requests, self._reactions, self._effects = {}, {}, {}, {}, frozenset()

    def restore(self, owner: str, saved: bytes) -> None:
        """Take one object's values from a run that nobody steers."""
        self._objects.pop(owner, None)
        self._objects |= unsteered.restore(saved)[1]

    def close(self) -> bool:
        self._effects = effects = self._run.close()
        return bool(effects)

    def checkpoint(self, data: int, count: int, together: int) -> None:
        self._checkpoint = self._run.checkpoint(together=bool(together))
        c_void_p.from_address(data).value = ctypes.cast(self._checkpoint, c_void_p).value  # type: ignore[arg-type]
        c_size_t.from_address(count).value = len(self._checkpoint)

    def saved(self, path: str) -> None:
        self._run.saved(path)

    def progress(self, step: int, index: int) -> None:
        for address, name in ((step, "step"), (index, "index")):
            if address:
                c_int64.from_address(address).value = getattr(self._run, name)

    def log_format(self, address: int) -> None:
        c_int32.from_address(address).value = self._run.log_format

    def end_step(self, step: int, time: float, last: int, address: int, count: int) -> bool:
        """True if it has effects. The minima go to `address`. A solver with no reduction has a `count` of -1."""
        self._effects = NOTHING
        least, self._effects = self._run.end_step(step, time, self._propose if count >= 0 else None, last=bool(last))
        if count == 1:
            c_double.from_address(address).value = least
        elif count > 1:
            (c_double * count).from_address(address)[:] = least.tolist()
        return bool(self._effects)

    def on_access(self, update: int, data: int) -> None:
        self._run.on_access(partial(self._run_callback, present(update, "update"), data))
        self._lays_out_late = True

    def agree(self, value: float) -> float:
        return self._run.agree(value)

    def looking(self) -> bool:
        return bool(self._run.looking)

    def apply(self, step: int, time: float, last: int) -> bool:
        """True if any command ran."""
        self._effects = NOTHING
        self._effects = effects = self._run.apply(step, time, last=bool(last))
        return bool(effects)

    def caused(self, effect: str) -> bool:
        return effect in self._effects

    def publish(self, step: int, time: float) -> float:
        """How many commands ran, as those of a closing that is repeated may."""
        index = (run := self._run)._commands.index
        run.publish(step, time)
        return float(run._commands.index - index)

    def mesh(
        self,
        name: str,
        dim: int,
        domain: int,
        cells: int,
        levels: int,
        ratios: int,
        ghosts: int,
        fields: str | None,
        options: str | None,
    ) -> None:
        given = _spatial(dim, domain, fields, options)
        stated = {"levels" if levels > 1 else "", "ghosts" if ghosts else "", "ratio" if ratios and levels > 1 else ""}
        if twice := given.keys() & stated:
            raise UsageError(f"{min(twice)} is an argument of its own, not one of the options")
        given = {"levels": levels, "ghosts": ghosts} | given
        if ratios and levels > 1:
            given["ratio"] = array_at(ratios, np.intc, (levels - 1,), "ratios").tolist()
        mesh = self._run.mesh(_named(name), cells=array_at(cells, np.intc, (dim,), "cells").tolist(), **given)
        self._objects[name], self._arrays[name] = mesh, Arrays(mesh, self._allocations)

    def rectilinear(
        self, name: str, dim: int, cells: int, coordset: int, centres: int, fields: str | None, options: str | None
    ) -> None:
        counts = array_at(cells, np.intc, (_checked_dim(dim),), "cells").astype(np.int64)
        if counts.min() < 1 or counts.max() > STRETCHED_CELLS_MAX:
            raise UsageError(
                f"{name} must have 1 to {STRETCHED_CELLS_MAX} cells along each axis, not {counts.tolist()}"
            )

        def by_axis(address: int, sizes: np.ndarray, what: str) -> list[np.ndarray]:
            return np.split(array_at(address, float, (int(sizes.sum()),), what), sizes.cumsum()[:-1])

        given = _options(
            options, fields=declarations.fields(fields), coordset=by_axis(coordset, counts + 1, "coordset")
        )
        if centres:
            given["centres"] = by_axis(centres, counts, "centres")
        mesh = self._run.mesh(_named(name), **given)
        self._objects[name], self._arrays[name] = mesh, Arrays(mesh, self._allocations)

    def set_layout(self, name: str, count: int, dim: int, level: int, lo: int, hi: int) -> None:
        mesh = self._find(name, Mesh)
        corners = (array_at(it, np.intc, (count, _checked_dim(dim)), "a corner") for it in (lo, hi))
        mesh.set_layout(array_at(level, np.intc, (count,), "level"), *corners)
        self._arrays[name].reset()

    def set_bounds(self, name: str, field: str, count: int, high: int, low: int) -> None:
        mesh, patches = self._find(name, Mesh), self._arrays[name].count
        if count != patches and not self._lays_out_late:
            raise UsageError(f"{name} needs a bound for each of this rank's {patches} patches, not {count}")
        mesh.set_bounds(field, *[array_at(it, float, (count,), "bounds").copy() if it else None for it in (high, low)])

    def unstructured(self, name: str, dim: int, domain: int, fields: str | None, options: str | None) -> None:
        mesh = self._run.unstructured(_named(name), **_spatial(dim, domain, fields, options))
        self._objects[name], self._arrays[name] = mesh, Arrays(mesh, self._allocations)

    def set_topology(
        self,
        name: str,
        vertices: int,
        coordset: int,
        cells: int,
        corners: int,
        connectivity: int,
        origin: int,
        ghost: int,
        vertex_ghost: int,
    ) -> None:
        if corners not in (3, 4):
            raise UsageError(f"the cells of {name} must have 3 or 4 corners, not {corners}")
        self._find(name, Unstructured).set_topology(
            array_at(coordset, float, (vertices, 2), "coordset"),
            array_at(connectivity, np.intc, (cells, corners), "connectivity"),
            ghost=array_at(ghost, np.uint8, (cells,), "ghost") if ghost else None,
            vertex_ghost=array_at(vertex_ghost, np.uint8, (vertices,), "vertex_ghost") if vertex_ghost else None,
            origin=origin,
        )
        self._arrays[name].reset()

    def points(self, name: str, dim: int, domain: int, fields: str | None, options: str | None) -> None:
        points = self._run.points(_named(name), **_spatial(dim, domain, fields, options))
        self._objects[name], self._arrays[name] = points, Arrays(points, self._allocations)

    def set_rows(self, name: str, count: int, dim: int, ids: int, positions: int, ghost: int) -> None:
        points = self._find(name, Points)
        points.set_rows(
            array_at(ids, np.int64, (count,), "ids") if ids or points.spec.ids else None,
            array_at(positions, float, (count, _checked_dim(dim)), "positions"),
            array_at(ghost, np.uint8, (count,), "ghost") if ghost else None,
        )
        if count != self._arrays[name].count:
            self._arrays[name].reset()

    def parameters(self, name: str, params: str | None, count: int, defaults: int, options: str | None) -> None:
        declared: Any = declarations.values(params, array_at(defaults, float, (count,), "defaults").tolist())
        self._objects[name] = self._run.parameters(_named(name), **declarations.keywords(options), **declared)

    def view(self, owner: str, name: str, path: str) -> None:
        self._find(owner, Steerable).view(_named(name), path)

    def delete(self, name: str) -> None:
        self._run.delete(name)
        self._objects.pop(name, None)
        self._arrays.pop(name, None)

    def binder(self, name: str, function: int, data: int) -> None:
        self._arrays_of(name).set_binder(partial(self._ask, present(function, "binder"), data, name))

    def bind(self, name: str, field: str, row: bytes) -> None:
        self._arrays_of(name).bind(field, np.frombuffer(row, ROW))

    def bind_device(self, name: str, field: str, read: int, write: int, survey: int, data: int, relay: int) -> None:
        """`relay` is the shim's callback that calls one of the three."""
        owner = self._find(name, Fielded)

        def transfer(function: int, count: int, places: np.ndarray | None, values: np.ndarray) -> None:
            call = (c_void_p * 5)(
                function, data, count, None if places is None else places.ctypes.data, values.ctypes.data
            )
            if self._call_back(relay, call):
                why = ctypes.string_at(self._message).decode(errors="replace")
                raise owner.misfit(field, f"has a callback that failed: {why or 'no cause given'}")

        optional = [partial(transfer, it) if it else None for it in (write, survey)]
        self._arrays[name].bind_device(field, partial(transfer, present(read, "read")), *optional)

    def edit(self, name: str, field: str) -> None:
        owner = self._find(name, Fielded)
        if field not in owner.bound:
            raise UsageError(f"{name}[{field!r}] is not bound; {offer('bound fields', owner.bound)}")
        owner.edit(field)

    def allocate(self, kind: int, count: int, data: int) -> None:
        result = c_void_p.from_address(present(data, "data"))
        result.value = self._allocations.add(self._run.empty(max(count, 1), dtype_of(kind), in_place=True))

    def writing(self, data: int) -> None:
        if not data:
            self._run.writing()
        elif held := self._allocations.holding(data):
            self._run.writing(held[0])
        else:
            raise UsageError("livesteer_writing takes a pointer into what livesteer_allocate gave")

    def release(self, data: int) -> None:
        freed = self._allocations.remove(data)
        for arrays in self._arrays.values():
            arrays.forget(freed)
        self._run.release(freed)

    def command(
        self, owner: str, name: str, params: str | None, options: str | None, handler: int, check: int, data: int
    ) -> None:
        given, declared = declarations.keywords(options), declarations.params(params)
        run = self._callback(present(handler, "handler"), data, declared)
        run.__name__, run.__doc__ = _named(name), given.pop("doc", "")
        checked = self._callback(check, data, declared) if check else None
        self._find(owner, Steerable).command(run, check=checked, **given)

    def request(self, owner: str, name: str, params: str | None, options: str | None, check: int, data: int) -> None:
        given, declared = declarations.keywords(options), declarations.params(params)
        run = self._callback(check, data, declared)
        run.__name__, run.__doc__ = _named(name), given.pop("doc", "")
        self._requests[owner, name] = self._find(owner, Steerable).request(run, **given), declared

    def next_request(self, owner: str, name: str) -> bool | float:
        """True, or else how many calls of other requests are waiting."""
        if (owner, name) not in self._requests:
            known = offer("requests", map(".".join, self._requests))
            raise UsageError(f"{owner!r} has no request {name!r}; {known}")
        queue, declared = self._requests[owner, name]
        self._call = _Call(queue.popleft(), declared) if queue else self._running
        return self._call is not self._running or float(sum(len(it) for it, _ in self._requests.values()))

    def react(self, effect: str, reaction: int, data: int) -> None:
        self._run.react(_named(effect), run := partial(self._run_callback, present(reaction, "reaction"), data))
        self._reactions[effect] = run

    def reaction_cost(self, effect: str, cost_s: float) -> None:
        if effect not in self._reactions:
            raise UsageError(f"{effect!r} has no reaction; call livesteer_react first")
        self._run.react(effect, self._reactions[effect], cost_s=cost_s)

    def given(self, owner: str, name: str) -> bool:
        return self._value(owner, name, object, "") is not None

    def get(self, owner: str, name: str, value: int) -> None:
        c_double.from_address(present(value, "value")).value = self._value(owner, name, Real, "a number")

    def get_int(self, owner: str, name: str, value: int) -> None:
        c_int64.from_address(present(value, "value")).value = self._value(owner, name, Integral, "of type int or bool")

    def get_int32(self, owner: str, name: str, value: int) -> None:
        number = self._value(owner, name, Integral, "of type int or bool")
        declarations.check_holds("int", name, self._param(owner, name), number)
        c_int32.from_address(present(value, "value")).value = number

    def get_float(self, owner: str, name: str, value: int) -> None:
        number = self._value(owner, name, Real, "a number")
        declarations.check_holds("float32", name, self._param(owner, name), number)
        c_float.from_address(present(value, "value")).value = number

    def get_text(self, owner: str, name: str, text: int, capacity: int) -> None:
        data = self._value(owner, name, str, "text").encode()
        if (most := self._param(owner, name).max_bytes or 0) >= capacity:
            raise UsageError(f"{name} may take {most} bytes, and its variable holds {capacity - 1}; lower max_bytes")
        if b"\0" in data or len(data) >= capacity:  # It may have been logged under another declaration.
            raise UsageError(f"{name} is not text of at most {capacity - 1} bytes with no zero among them")
        ctypes.memmove(present(text, "text"), data + b"\0", len(data) + 1)

    def get_array(self, owner: str, name: str, values: int, capacity: int, count: int) -> None:
        value = self._value(owner, name, Region | tuple | np.ndarray, "a point, an array or a region")
        numbers = np.ravel(value.bounds if isinstance(value, Region) else value)
        if count:
            c_size_t.from_address(count).value = len(numbers)
        if values and len(numbers) > capacity:
            raise UsageError(f"{name} has {len(numbers)} numbers, and there is room for {capacity}")
        if values:
            array_at(values, float, numbers.shape, "values")[...] = numbers

    def contains(self, owner: str, name: str, dim: int, count: int, positions: int, inside: int) -> None:
        axes = array_at(positions, float, (count, _checked_dim(dim)), "positions").T
        array_at(inside, bool, (count,), "inside")[...] = self._value(owner, name, Region, "a region").contains(*axes)

    def set(self, owner: str, name: str, value: float) -> None:
        parameters = self._find(owner, Parameters)
        param = parameters.spec.params.get(name)
        parameters[name] = declarations.as_type(value, param) if param else value

    @property
    def _run(self) -> Steering:
        if self._steering is None:
            raise UsageError("call livesteer_attach first")
        return self._steering

    def _find(self, name: str, kind: type[_Object]) -> _Object:
        if not isinstance(found := self._objects.get(name), kind):
            raise UsageError(f"there is no {_NOUNS.get(kind, 'object')} {name!r}; {offer('objects', self._objects)}")
        return found

    def _arrays_of(self, name: str) -> Arrays:
        self._find(name, Fielded)
        return self._arrays[name]

    def _value(self, owner: str, name: str, kind: Any, noun: str) -> Any:
        values = self._find(owner, Parameters).values if owner else self._present_call().arguments
        if name not in values:
            raise UsageError(f"{owner or 'the command'} has no parameter {name!r}; {offer('parameters', values)}")
        if not isinstance(values[name], kind):
            raise UsageError(f"{name} is {'left out' if values[name] is None else brief(values[name])}, not {noun}")
        return values[name]

    def _param(self, owner: str, name: str) -> Param:
        return (self._find(owner, Parameters).spec.params if owner else self._present_call().declared)[name]

    def _present_call(self) -> _Call:
        if not self._call:
            raise UsageError("a command's arguments can be read only inside its handler or check, or once it is taken")
        return self._call

    def _callback(self, function: int, data: int, declared: dict[str, Param]) -> Callable[..., int]:
        """A handler or a check. With no function, it only counts one piece."""

        def run(target: Steerable, /, **arguments: Any) -> int:
            outer = self._call, self._running
            self._call = self._running = _Call(arguments, declared)
            try:
                return self._run_callback(function, data) if function else 1
            finally:
                self._call, self._running = outer

        declarations.sign(run, declared)
        return run

    def _run_callback(self, function: int, data: int) -> int:
        if (result := int(self._call_back(function, data))) < 0:
            why = ctypes.string_at(self._message).decode(errors="replace")
            raise CallbackError(why or f"the callback returned {result}")
        return result


def _named(name: str | None) -> str:
    if not name:
        raise UsageError("a name must not be empty")
    return name


def _checked_dim(dim: int) -> int:
    if dim not in (1, 2, 3):
        raise UsageError(f"dim must be 1, 2 or 3, not {dim}")
    return dim


def _spatial(dim: int, domain: int, fields: str | None, options: str | None) -> dict[str, Any]:
    corners = array_at(domain, float, (2 * _checked_dim(dim),), "domain").tolist()
    return _options(options, domain=corners, fields=declarations.fields(fields))


def _options(options: str | None, **arguments: Any) -> dict[str, Any]:
    given = declarations.keywords(options)
    if twice := given.keys() & arguments:
        raise UsageError(f"{min(twice)} is an argument of its own, not one of the options")
    return given | arguments
