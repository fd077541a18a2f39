"""A simulation's parameters."""

from __future__ import annotations

import zlib
from collections.abc import Callable, Iterable
from copy import copy
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from livesteer.model import params
from livesteer.model.errors import UsageError
from livesteer.model.parts import ParametersPart
from livesteer.model.region import Region, brief
from livesteer.model.spec import ObjectSpec, Param
from livesteer.rank.bindings.binding import Stale
from livesteer.rank.objects.objects import Frames, Steerable
from livesteer.rank.objects.steerable import Handler
from livesteer.wire import codec

_SHOWN_BYTES_MAX = 16 << 20  # of a parameters object's arrays, which every frame copies
_NUMBERS: dict[Any, type] = {"float": float, "int": int, "bool": bool}
TYPED = "#typed"  # among saved values, the names of the arrays with no default whose types the solver has chosen


class Parameters(Steerable):
    """Values that are the same on all ranks: `parameters[name]`.

    Each is held just as a resumed run would get it from a checkpoint, so that the two compute alike.
    """

    _PIECES_UNSAID = 1  # each rank's values are one piece

    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        super().__init__(spec, rank, publisher)
        self.values: dict[str, Any] = dict.fromkeys(spec.params)
        self.encoded: Any = None  # what frames have made of the values, for as long as they can't have changed
        self._digests: dict[str, int] = {}  # by name, of the values that have not been assigned since
        self._digest: int | None = None  # of them all
        self._declared = spec.params  # in which arrays still have their types
        self._array_names = [name for name, param in spec.params.items() if param.type == "array"]
        self._typed: set[str] = set()
        self._differing: set[str] = set()
        self._doubts = 0  # how often a command has assigned a withheld value, which makes the ranks compare anew
        self._unlike: dict[str, bool] = {}  # of those that differed: whether they still may
        self.keeps_chosen_types = True  # not in a run whose earlier checkpoints don't say who chose them
        self.is_running: Callable[[], bool] = bool  # whether the run has passed a boundary, and so has work to lose
        for name, param in spec.params.items():
            self[name] = copy(param.default)
        self.handlers["set"] = Handler(partial(self._set_for_client, self.handlers["set"].apply))

    def __getitem__(self, name: str) -> Any:
        if name in self._array_names and (keeper := self._publisher.bindings.keeper):
            keeper.keep_value(self, name, copied=True)  # The handler may change it in place.
        return self.values[name]

    def __setitem__(self, name: str, value: Any) -> None:
        if name not in self.values:
            raise UsageError(f"{self.spec.name} has no parameter {name!r}; it has {', '.join(self.values)}")
        if (bindings := self._publisher.bindings).handling:
            bindings.edited.add(label := f"{self.spec.name}.{name}")
            bindings.unheard.add(label)
            bindings.replaced.setdefault(label, self.values[name])
            if bindings.keeper:
                bindings.keeper.keep_value(self, name)
        elif bindings.is_updating and (bindings.unheard or bindings.replaced) and self._would_undo(name, value):
            return  # An `on_access` that mirrors the solver's variables must not undo a command.
        if name in self._unlike:
            self._doubts += bool(bindings.handling and self._unlike[name])
            self._unlike[name] = not bindings.handling
        if isinstance(value, float) and type(self.values[name]) is float:  # as a code may do at every step
            value = float(value)
        else:
            try:
                value = None if value is None else self._held(name, value)
            except codec.ENCODE_ERRORS as error:
                raise UsageError(f"{self.spec.name}[{name!r}] cannot hold {brief(value)}: {error}") from error
            if name in self._array_names and self._declared[name].default is None:
                self._note_type(name, value)
        is_own = not (bindings.handling or bindings.is_updating)
        if is_own and (name in self._array_names or value != self.values[name]):
            bindings.voter.assigned = True
        self._store(name, value)

    def set_for_command(self, values: dict[str, Any]) -> None:
        """All that the built-in `set` has to do with numbers and text."""
        bindings = self._publisher.bindings
        bindings.handling = True
        try:
            for name, value in values.items():
                self[name] = value
        finally:
            bindings.handling = False

    def force(self, name: str, value: float) -> None:
        """Assign a series' value with no command. `on_access` can't undo that either."""
        self[name] = value
        self._publisher.bindings.unheard.add(f"{self.spec.name}.{name}")

    def refuse_sets(self) -> None:
        """Clients can then only look at the values."""
        self._redeclare(commands={name: it for name, it in self.spec.commands.items() if not it.builtin})

    def restore(self, saved: dict[str, Any]) -> None:
        """Take values from a checkpoint or another rank. Numbers stay just as they were there."""
        for name, value in params.bind(self.spec, self._declared, saved).items():
            if name in self.values and self._declared[name].type in _NUMBERS:
                self._store(name, value)
                if self._declared[name].type == "int" and isinstance(value, float):
                    self._widen(name)
            elif name in self.values:
                self[name] = value
        self._typed = {it for it in saved.get(TYPED, ()) if it in self._array_names and self.values[it] is not None}

    def put_back(self, saved: dict[str, Any]) -> None:
        """Some of what `saved` has returned."""
        for name in saved.keys() - {TYPED}:
            self._store(name, saved[name])
        self._typed = set(saved.get(TYPED, ()))

    def saved(self) -> dict[str, Any]:
        """What `restore` takes."""
        open_typed = any([self._declared[name].default is None for name in self._array_names])
        return self.values | {TYPED: sorted(self._typed)} if open_typed else self.values

    def conform(self, sent: dict[str, Any]) -> dict[str, Any]:
        """A client's values, with each array in the type that the solver computes with. Raises if one doesn't fit."""
        arrays = [name for name in self._array_names if sent.get(name) is not None]
        return sent | {name: self._in_own_type(name, sent[name]) for name in arrays}

    def withhold(self, names: Iterable[str]) -> None:
        """These, and no others, differ between ranks."""
        self._unlike, self.encoded = dict.fromkeys(names, True), None

    def shown(self) -> dict[str, Any]:
        """The values for a query, with a few words in place of each array that there is no room for."""
        values, room = self.values, _SHOWN_BYTES_MAX
        for name in self._array_names:
            if (array := values[name]) is not None and array.nbytes > room:
                values = values | {name: f"an array of {array.dtype} of shape {array.shape}, too large to show"}
            elif array is not None:
                room -= array.nbytes
        for name, may_differ in self._unlike.items():
            if may_differ:
                values = values | {name: np.nan if isinstance(values[name], int | float) else None}
        return values

    def part(self) -> ParametersPart:
        return ParametersPart(self._rank, self.shown())

    def digests(self) -> dict[str, int]:
        """32 bits for each value, as it was when it was assigned. A change within an array is not seen."""
        for name in self.values.keys() - self._digests.keys():
            self._digests[name] = 0 if name in self._differing else self.digest_of(name)
        return self._digests

    def let_differ(self, name: str, may_differ: bool) -> None:
        """Ranks don't compare a value for as long as each reads it from a series by its own clock."""
        if may_differ != (name in self._differing):
            self._differing ^= {name}
            self._digests.pop(name, None)
            self._digest = None

    def digest_of(self, name: str) -> int:
        value = self.values[name]
        value = repr(value + 0.0) if type(value) is float else value  # so that all NaNs and both zeros are alike
        return zlib.crc32(codec.encode([self.key, name, value]))

    def digest(self) -> int:
        if self._digest is None:
            self._digest = sum(self.digests().values()) + self._doubts
        return self._digest

    def _would_undo(self, name: str, value: Any) -> bool:
        """For `on_access`. A reaction may or may not have handed a command's value to the solver."""
        bindings, label = self._publisher.bindings, f"{self.spec.name}.{name}"
        is_former = label in bindings.replaced and np.array_equal(value, bindings.replaced[label])
        if is_former or label in bindings.unheard:
            return True
        bindings.replaced.pop(label, None)
        return False

    def _store(self, name: str, value: Any) -> None:
        self.values[name] = value
        self._digests.pop(name, None)
        self._digest = self.encoded = None
        self._publisher.bindings.note_change(Stale.TABLES)

    def _note_type(self, name: str, array: np.ndarray | None) -> None:
        """An array of the type that it replaces may have been made from a client's, and so is no choice."""
        if array is None:
            self._typed.discard(name)
        elif (held := self.values[name]) is None or held.dtype != array.dtype:
            self._typed.add(name)

    def _set_for_client(self, apply: Callable[..., int | None], target: Steerable, /, **values: Any) -> int | None:
        chosen = {name: self.values[name].dtype for name in self._typed}
        try:
            return apply(target, **values)
        finally:
            self._typed = {name for name in self._typed & chosen.keys() if self.values[name].dtype == chosen[name]}

    def _in_own_type(self, name: str, sent: np.ndarray) -> np.ndarray:
        """With no default, it stays as it came, unless the solver has chosen a type and that can hold it."""
        default, held = self._declared[name].default, self.values[name]
        if default is None and not (self.keeps_chosen_types and name in self._typed):
            return sent
        for dtype in [it.dtype for it in (held, default) if it is not None]:
            with np.errstate(all="ignore"):
                array = sent.astype(dtype)
            if np.array_equal(*((np.isinf(array), np.isinf(sent)) if dtype.kind == "f" else (array, sent))):
                return array
        if default is None:
            return sent
        raise ValueError(f"{name} is an array of {dtype}, which can't hold these values")

    def _number(self, name: str, kind: type, value: Any) -> Any:
        """One that doesn't fit shows a wrong declaration. That is refused at the start, but ends no run later."""
        number = codec.decode(codec.encode(value.item() if isinstance(value, np.ndarray) else value))
        if not isinstance(number, int | float):
            raise TypeError(f"its type is {kind.__name__}")
        if kind is float or not (number % 1 or kind(number) != number):
            return kind(number)
        if not self.is_running():
            advice = "; for fractions, give it a default such as 1.0" * (kind is int)
            raise TypeError(f"its type is {kind.__name__}{advice}")
        if kind is bool:
            return bool(number)
        self._widen(name)
        return number

    def _widen(self, name: str) -> None:
        """Make an int parameter a float, for clients too. Its default stays whole, by which other ranks can tell."""

        def widened(declared: dict[str, Param]) -> dict[str, Param]:
            return declared | {name: replace(declared[name], type="float")}

        commands, self._declared = self.spec.commands, widened(self._declared)
        if (builtin := commands["set"]).builtin:
            commands = commands | {"set": replace(builtin, params=widened(builtin.params))}
        self._redeclare(params=widened(self.spec.params), commands=commands)

    def _held(self, name: str, value: Any) -> Any:
        param = self._declared[name]
        if param.type == "region":
            return Region.parse(value)
        if param.type == "array":
            dtype, array = codec.dtype_sent(np.asanyarray(value)), np.asarray(value)
            if param.default is not None and param.default.dtype.kind == "f":
                dtype = np.result_type(dtype, param.default.dtype)  # in JSON, [1, 2] is how 1.0 and 2.0 are written
            return array if array.dtype == dtype and array.flags.writeable else array.astype(dtype)
        if kind := _NUMBERS.get(param.type):
            return self._number(name, kind, value)
        if param.type in ("point", "shape"):
            value = list(value)
        return params.bind(self.spec, self._declared, {name: codec.decode(codec.encode(value))})[name]
