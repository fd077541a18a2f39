"""Declares a BMI model's variables: those on a grid as fields, and the others as parameters."""

from __future__ import annotations

import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from livesteer.bmi.calls import filled, optional
from livesteer.bmi.grids import TYPES, Grid
from livesteer.compat.rules import Rules, rules_of
from livesteer.model.errors import UsageError
from livesteer.model.spec import Field, Param
from livesteer.rank.objects.drafts import changes
from livesteer.rank.steering import Steering

_GRIDLESS = ("scalar", "vector", "none")
_UNSIZED = {"float": "f8", "real": "f4", "double precision": "f8", "int": "i8", "long": "i8", "integer": "i4"}
_VALID = "{}__valid"  # the field that is 0 where a variable is masked
_ROUNDING = 5e-7  # A model may convert a value's unit, and keep it in 32 bits.
_SUFFIXES = {"node": "", "edge": "_edges", "face": "_faces"}


class _Sent(NamedTuple):
    step: int
    values: np.ndarray
    unproved: np.ndarray  # The cells that have not yet come back as sent. They are shown, so that they can be put back.
    under: Any  # What the cells that were masked at this step held then, and NaN for the others.


class ModelRefused(Exception):
    """The model did not take a parameter's new value."""


def unit_from(model: Any, function: str, *arguments: Any) -> str:
    unit = optional(model, function, "", *arguments)
    return "" if unit == "none" else unit


def _rules(steering: Steering) -> Rules:
    """Of the running command or series. One of an earlier format must be repeated as it ran."""
    plan = steering._commands._plans.held.get(steering.index)
    return rules_of(plan.command.format if plan else steering.log_format)


def _dtype_of(model: Any, name: str) -> np.dtype:
    """Names such as `float` and `int` have other sizes in C and Fortran than in NumPy."""
    said = model.get_var_type(name)
    word = str(said).lower()
    dtype = np.dtype(_UNSIZED.get(word, said))
    size = optional(model, "get_var_itemsize", dtype.itemsize, name)
    if size != dtype.itemsize and word in _UNSIZED:
        return np.dtype(f"{dtype.kind}{size}")
    if size != dtype.itemsize and dtype.kind in "fiu":
        raise UsageError(f"its type is {said}, and yet an item has {size} bytes")
    return dtype


class Variable:
    """Making one raises whatever keeps it from being shown. `grid` is None if it has none.

    A write is read back, to prove that it has arrived. So a step's commands see the values that they have sent, even
    if the model masks those, or has only rounded them.
    """

    def __init__(self, steering: Steering, model: Any, name: str, is_input: bool) -> None:
        self._steering = steering
        self._model = model
        self._sent: _Sent | None = None
        self._is_changed = np.zeros(0, bool)  # For each cell, whether a write of the step `_changed_at` has changed it.
        self._changed_at: int | None = None
        self.name = name
        self.is_input = is_input
        self.dtype = _dtype_of(model, name)
        if self.dtype.kind not in "fiub" or self.dtype.name in ("float16", "float128"):
            raise UsageError(f"it holds {self.dtype.name}, and only ordinary real numbers can be shown")
        self.unit = unit_from(model, "get_var_units", name)
        self.location = optional(model, "get_var_location", "node", name)
        self.grid = None if self.location == "none" else model.get_var_grid(name)
        if self.grid is None or (kind := model.get_grid_type(self.grid)) in _GRIDLESS:
            self.grid = None
        elif kind not in TYPES or self.location not in _SUFFIXES:
            raise UsageError(f"BMI defines no location {self.location!r} on a grid of type {kind!r}")
        self.size = len(self.get())
        self.has_mask = np.ma.isMaskedArray(self._ask())

    def _ask(self) -> np.ndarray:
        size = self._model.get_var_nbytes(self.name) // self.dtype.itemsize
        return filled(self._model, "get_value", self.name, size, self.dtype).ravel()

    def _as_sent(self, values: np.ndarray) -> np.ndarray:
        if self._sent and self._sent.step != self._steering.step:
            self._sent = None
        if not (self._sent and self._steering._commands.applying):
            return values
        sent, own = self._sent.values, np.ma.getdata(values)
        if _rules(self._steering).accounts_for_cells:
            own = np.where(np.isclose(own, sent, rtol=_ROUNDING, atol=0), sent, own)
        differs = own != sent
        self._sent.unproved[~differs] = False
        return (
            np.ma.array(own, mask=np.ma.getmaskarray(values) & differs & ~self._sent.unproved) if self.has_mask else own
        )

    def get(self, shape: Any = -1, falling: tuple[int, ...] = ()) -> np.ndarray:
        """With NaN for what the model has masked."""
        values = self._as_sent(self._ask())
        if np.ma.is_masked(values):
            if self.dtype.kind != "f":
                raise UsageError(f"some of its values are masked, and {self.dtype.name} has no NaN")
            values, self.has_mask = np.ma.filled(values, np.nan), True
        return np.ascontiguousarray(np.flip(values.reshape(shape), falling))

    def valid(self, shape: Any, falling: tuple[int, ...]) -> np.ndarray:
        return np.flip(~np.ma.getmaskarray(self._ask()).reshape(shape), falling).astype(np.uint8, order="C")

    def set(self, values: Any, falling: tuple[int, ...] = ()) -> None:
        asked = self._ask()
        if np.size(values) != len(asked):
            raise ValueError(f"it has {len(asked)} values, not {np.size(values)}")
        values, own = np.flip(np.array(values, self.dtype), falling).ravel(), self._as_sent(asked)
        if self.dtype.kind == "f":
            sent = values.copy()
            under: Any = np.nan
            if self.has_mask:  # NaN stands for what the model had under its mask, also when a write is put back.
                under = np.where(np.ma.getmaskarray(own), np.ma.getdata(own), self._sent.under if self._sent else under)
                values = np.where(np.isnan(values), under, values)
            self._sent = _Sent(self._steering.step, sent, ~np.isnan(sent), under)
        if not self._set_changed(values, np.ma.getdata(own), np.ma.getdata(asked)):
            self._model.set_value(self.name, values)

    def _set_changed(self, values: np.ndarray, own: np.ndarray, asked: np.ndarray) -> bool:
        """Send only the cells that differ from `own`, since `get_value` may show a mark in place of what others hold.

        False if the model can't take them so. Many have a `set_value_at_indices` that does nothing, or only raises.
        It is also False if there are no marks, since `set_value` often does more, such as checking the values.
        """
        may_send_part = self.grid is not None and _rules(self._steering).sends_changed_cells
        if not (may_send_part and hasattr(self._model, "set_value_at_indices")) or self._holds(asked):
            return False
        if self._changed_at != self._steering.step:
            self._is_changed, self._changed_at = np.zeros(len(values), bool), self._steering.step
        self._is_changed[changes(own, values)] = True
        if len(indices := np.flatnonzero(self._is_changed)) == len(values):
            return False
        with suppress(Exception):
            self._model.set_value_at_indices(self.name, indices.astype(np.intc), values[indices])
        if len(changes(asked, now := np.ma.getdata(self._ask()))):
            return True
        return np.allclose(now[indices], values[indices], rtol=_ROUNDING, atol=0, equal_nan=True)

    def _holds(self, shown: np.ndarray) -> bool:
        """Whether `get_value_ptr` gives the model's own memory, and that has just these values."""
        with suppress(Exception):
            held, again = [np.asarray(self._model.get_value_ptr(self.name)) for _ in range(2)]
            return np.may_share_memory(held, again) and np.array_equal(held.ravel(), shown, equal_nan=True)
        return False

    def as_value(self) -> Any:
        values = self.get()
        if self.size == 1 and len(values) != 1:
            raise UsageError(f"it had one value at the first step, and now has {len(values)}")
        return values.item() if self.size == 1 else values

    def as_param(self) -> Param:
        limits: Any = np.iinfo if self.dtype.kind in "iu" else np.finfo if self.dtype == np.float32 else None
        low, high = (float(limits(self.dtype).min), float(limits(self.dtype).max)) if limits else (None, None)
        default = np.nan_to_num(self.get())
        return Param(default.item() if self.size == 1 else default, self.unit, low, high)


class Scalars:
    """Keeps a parameters object and the model's variables alike."""

    def __init__(self, steering: Steering, name: str, variables: list[Variable], time_unit: str) -> None:
        self._steering = steering
        self._variables = variables
        self._refusals: dict[int, str] = {}  # The first of each series, by its index.
        declared = {"time_unit": time_unit} | {it.name: it.as_param() for it in variables}
        self._parameters = steering.parameters(name, (name,), **declared)
        self._fetched: dict[str, Any] = {}
        if variables[0].is_input:
            steering.react(name, self.send, each_series=True, cost_s=0.001)
        else:
            self._parameters.refuse_sets()
        self.fetch()

    def fetch(self) -> None:
        """A variable that can't be read has no value for now, and the status says why."""
        problems = []
        for it in self._variables:
            try:
                value = it.as_value()
            except Exception as error:
                value = None
                problems.append(f"{it.name} is not shown: {_explained(error)}")
            self._parameters[it.name] = self._fetched[it.name] = value
        self._steering._publisher.report(f"bmi values {self._parameters.key}", "; ".join(problems))

    def report(self) -> None:
        """List each series that the model has refused as a problem, until it is cancelled or replaced."""
        held = self._steering._commands._plans.held
        self._refusals = {index: it for index, it in self._refusals.items() if index in held}
        self._steering._publisher.report(f"bmi {self._parameters.key}", "; ".join(self._refusals.values()))

    def send(self) -> None:
        """Those that a command or a series has set, even to their present values. Each series has a call of its own."""
        commands, owner, rules = self._steering._commands, self._parameters.spec.name, _rules(self._steering)
        named = self._steering._publisher.bindings.edited if rules.accounts_for_cells else ()
        sent = []
        try:
            for it in self._variables:
                new = self._parameters[it.name]
                if f"{owner}.{it.name}" in named or not _is_same(new, self._fetched[it.name]):
                    sent.append(it)
                    it.set(new)
                    if not np.array_equal(it.get(), np.array(new, it.dtype).ravel(), equal_nan=True):
                        raise ValueError("get_value does not give what set_value was given")
        except Exception as error:
            refusal = f"the model did not take {it.name}: {error!r}"
            if rules.resends_old_values:
                self._put_back(sent)
            if is_series := commands.index in commands._plans.held:
                self._refusals.setdefault(commands.index, f"at step {self._steering.step}, {refusal}")
            if not (is_series if rules.lists_refused_series else commands._acting in commands._plans.held):
                raise ModelRefused(refusal) from error
        finally:
            self.fetch()
            self.report()

    def _put_back(self, variables: list[Variable]) -> None:
        """The model may have taken some of a refused command's values, or be holding them for its next update."""
        before = dict(self._fetched)
        for it in variables:
            if before[it.name] is not None:
                with suppress(Exception):
                    it.set(before[it.name])
        self.fetch()
        kept = [name for name, value in self._fetched.items() if _is_same(value, before[name])]
        self._steering._publisher.bindings.edited -= {f"{self._parameters.spec.name}.{name}" for name in kept}


def _is_same(one: Any, other: Any) -> bool:
    return one is other if one is None or other is None else np.array_equal(one, other, equal_nan=True)


def declare(steering: Steering, model: Any, say: Callable[[str], object], **options: Any) -> list[Scalars]:
    """Says where each variable is, or why it is left out. `options` are those of meshes and point sets."""

    @contextmanager
    def leaving_out(names: Iterable[str]) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            for name in names:
                say(f"{name} is not shown: {_explained(error)}")

    inputs, grid_of = set(optional(model, "get_input_var_names", ())), cache(partial(Grid, model))
    groups: dict[str, list[Variable]] = {}
    for name in sorted({*inputs, *optional(model, "get_output_var_names", ())}):
        with leaving_out([name]):
            if (it := Variable(steering, model, name, name in inputs)).grid is None:
                groups.setdefault("inputs" if it.is_input else "outputs", []).append(it)
            elif (count := grid_of(it.grid).count(it.location)) == it.size:
                groups.setdefault(f"grid{it.grid}{_SUFFIXES[it.location]}", []).append(it)
            else:
                raise UsageError(f"it has {it.size} values, and grid {it.grid} has {count} {it.location}s")

    scalars = []
    for name, variables in sorted(groups.items()):
        with leaving_out([it.name for it in variables]):
            try:
                if variables[0].grid is None:
                    scalars.append(Scalars(steering, name, variables, options["time_unit"]))
                else:
                    _declare_fields(steering, name, grid_of(variables[0].grid), variables, options)
            except Exception:
                steering.delete(name)
                raise
            say(f"{name}: {', '.join([it.name + ' (input)' * it.is_input for it in variables])}")
    return scalars


def _declare_fields(
    steering: Steering, name: str, grid: Grid, variables: list[Variable], options: dict[str, Any]
) -> None:
    fields = {it.name: Field(it.unit, it.dtype.name, writable=it.is_input) for it in variables}
    location = variables[0].location
    masked = {_VALID.format(it.name): it for it in variables if it.has_mask and grid.is_of_boxes(location)}
    for key, it in masked.items():
        fields |= {it.name: replace(fields[it.name], valid=key), key: Field(dtype="uint8", writable=False)}
    owner, shape, falling = grid.declare(steering, name, location, fields=fields, **options)

    def get(variable: Variable) -> np.ndarray:
        if not steering._commands.applying or _rules(steering).refuses_moved_grids:
            grid.check_unmoved()
        return variable.get(shape, falling)

    for it in variables:
        getter = partial(get, it)
        owner[it.name] = (getter, partial(it.set, falling=falling)) if it.is_input else getter
    for key, it in masked.items():
        owner[key] = partial(it.valid, shape, falling)


def _explained(error: Exception) -> str:
    if isinstance(error, UsageError):
        return str(error)
    asked = [frame.name for frame in traceback.extract_tb(error.__traceback__) if frame.name.startswith("get_")]
    return f"the model's {asked[0]} raised {error!r}" if asked else f"the model's description of it gave {error!r}"
