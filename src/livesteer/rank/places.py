"""Finds where a solver keeps an array: in a variable, or some attributes and items away from one.

None of the solver's code is run, and no reference to its frames or its data is kept.
"""

from __future__ import annotations

import dis
import sys
from collections import deque
from collections.abc import Callable, Container, Iterable, Set
from contextlib import suppress
from functools import lru_cache
from inspect import CO_OPTIMIZED
from itertools import islice, takewhile
from types import CodeType, FrameType, FunctionType, GeneratorType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from livesteer._native import variable

_FRAMES_MAX, _KEYS_MAX, _FOUND_MAX = 6, 5, 16
_ITEMS_MAX, _SLOTS_MAX = 500, 8  # of one mapping or object, and of one sequence
_LEAVES = frozenset([int, float, bool, str, bytes, type(None), type(len), np.float64, np.ufunc])
_SEQUENCES = (list, tuple, deque)
_BRIDGE = "livesteer.embed.bridge"
Key = str | int
Calls = list[tuple[CodeType, int]]  # functions and their offsets, innermost first
_Queues = tuple[deque[Any], deque[Any]]


class Place(NamedTuple):
    scope: CodeType | int  # a function, or the identity of some globals
    keys: tuple[Key, ...]  # the first is a variable

    def __str__(self) -> str:
        return "".join([f"[{key}]" if isinstance(key, int) else f".{key}" for key in self.keys])[1:]

    @property
    def name(self) -> Key:
        """The last that the solver would use, which is not a library's private one."""
        names = [key for key in reversed(self.keys) if isinstance(key, str)]
        return next((it for it in names if not it.startswith("_")), names[0])


class Solver:
    """The solver as it is seen from the calls that it makes, starting with one that is under way."""

    def __init__(self) -> None:
        frames = _solver_frames()
        self._globals: dict[int, dict[str, Any]] = {}
        self._offsets = {it.f_code: it.f_lasti for it in reversed(frames)}
        statements = [_statement(frame.f_code, frame.f_lasti) for frame in frames[:_FRAMES_MAX]]
        self.mentioned = {name for it in statements for name, _ in it}  # by the statements that made that call
        assigned = {name for it in statements[:1] for name, stored in it if stored}
        self.alias = assigned.pop() if len(assigned) == 1 else None  # as in `mesh["h"] = h = new()`

    def read(self, place: Place) -> Any:
        """What it holds now, or None."""
        scope, keys = place
        name: Any = keys[0]
        if isinstance(scope, int):
            value = self._globals[scope].get(name)
        else:
            frame: FrameType | None = sys._getframe(1)
            while frame and frame.f_code is not scope:
                frame = frame.f_back
            value = frame and variable(frame, name)
        for key in keys[1:]:
            value = _item(value, key)
        return value

    def find(self, wanted: Callable[[np.ndarray], bool], visits: int, names: Set[Key] | None = None) -> list[Place]:
        """The nearest places that hold such an array, and have one of these names, from among so many."""
        found: list[Place] = []
        queues, seen = self._roots(), set()
        for _ in range(visits):
            if not any(queues) or len(found) == _FOUND_MAX:
                break
            scope, keys, value = (queues[0] or queues[1]).popleft()
            kind = type(value)
            if issubclass(kind, np.ndarray):
                place = Place(scope, keys)
                found += [place] * ((names is None or place.name in names) and wanted(value))
            elif len(keys) < _KEYS_MAX and (mark := (id(value), keys[-1])) not in seen:
                seen.add(mark)
                if keys[-1] in self.mentioned or not issubclass(kind, (ModuleType, type)):
                    self._enqueue(queues, scope, keys, _items(value))
        return found

    def was_in_time_loop(self) -> bool:
        """Whether the first call came from inside the innermost loop around the present one."""
        return were_in_time_loop(list(self._offsets.items()))

    def is_left_over(self, place: Place) -> bool:
        """Whether it is the variable of a `for` loop that made the first call, and has ended since."""
        now = {it.f_code: it.f_lasti for it in reversed(_solver_frames())}
        for code, offset in self._offsets.items():
            in_scope = (code is place.scope and len(place.keys) == 1) or not code.co_flags & CO_OPTIMIZED
            for head, end, names in _for_loops(code) if in_scope else ():
                if place.keys[-1] in names and head < offset < end and not head < now.get(code, -1) < end:
                    return True
        return False

    def _roots(self) -> _Queues:
        queues: _Queues = deque(), deque()
        frames = _solver_frames()[:_FRAMES_MAX]
        for frame in frames:
            self._enqueue(queues, frame.f_code, (), _variables(frame))
            self._globals[id(frame.f_globals)] = frame.f_globals
        for scope, names in self._globals.items():
            self._enqueue(queues, scope, (), list(names.items()))
        return queues

    def _enqueue(self, queues: _Queues, scope: Any, keys: tuple[Key, ...], items: Iterable[tuple[Any, Any]]) -> None:
        """What the solver has mentioned goes first, so that a large program doesn't hide it."""
        mentioned: Container[Any] = self.mentioned
        for key, value in items:
            if type(value) not in _LEAVES and (type(key) is int or (type(key) is str and not key.startswith("__"))):
                first = key in mentioned or (type(key) is int and keys[-1:] and keys[-1] in mentioned)
                queues[not first].append((scope, (*keys, key), value))


def calls_under_way() -> tuple[Calls, bool]:
    """Also whether the code that is calling the library was itself called by it, as a field's function is."""
    calls, frame = [], sys._getframe(1).f_back
    called_back = left = False
    while frame:
        ours = str(frame.f_globals.get("__name__")).startswith("livesteer.rank.")
        called_back, left = called_back or (left and ours), left or not ours
        calls.append((frame.f_code, frame.f_lasti))
        frame = frame.f_back
    return calls, called_back


def were_in_time_loop(calls: Calls) -> bool:
    """Whether those came from inside the innermost loop around the present call."""
    for frame in _solver_frames():
        if heads := [head for head, end in _loops(frame.f_code) if head <= frame.f_lasti <= end]:
            return next((at for code, at in calls if code is frame.f_code), -1) >= max(heads)
    return False


def solver_is_in_python() -> bool:
    return bool(_solver_frames())


def is_in_a_variable(value: Any, frame: FrameType) -> bool:
    return any([it is value for _, it in _variables(frame)])


def receivers(frame: FrameType, value: Any) -> set[Key]:
    """If a running function returns a variable that holds this value: those that its caller assigns the result to."""
    returned = [variable(frame, it) for it in _returned(frame.f_code)] if frame.f_code.co_flags & CO_OPTIMIZED else []
    if not (caller := frame.f_back) or not any([it is value for it in returned]):
        return set()
    return {name for name, assigned in _statement(caller.f_code, caller.f_lasti) if assigned}


def is_left_to_the_object(frame: FrameType, offset: int, names: Set[Key]) -> bool:
    """Whether such a name was deleted after the `mesh["h"] = h` at this offset, and later code reads that item."""
    instructions = [it for it in _instructions(frame.f_code) if it.opname != "EXTENDED_ARG"]
    triples = zip(instructions, instructions[1:], instructions[2:], strict=False)
    items = [(it, _names(owner)[-1], key.argval) for owner, key, it in triples]
    bound = [item for it, *item in items if it.offset == offset and it.opname == "STORE_SUBSCR"]
    read = [item for it, *item in items if it.offset > offset and (it.opname == "BINARY_SUBSCR" or it.argrepr == "[]")]
    deleted = [it.argval for it in instructions if offset < it.offset < frame.f_lasti and "DELETE" in it.opname]
    in_loop = any([head <= offset <= end for head, end in _loops(frame.f_code)])
    return not in_loop and any([it in read for it in bound]) and any([it in names for it in deleted])


def leads_straight_to_publish(code: CodeType, offset: int) -> bool:
    """Whether the call of `apply` at this offset is a statement, and the next only calls that object's `publish`.

    Anything that it doesn't know gives False.
    """
    instructions = [it for it in _instructions(code) if it.opname not in ("EXTENDED_ARG", "NOP")]
    first, *rest = [it for it in instructions if it.offset > offset]
    statement = list(takewhile(lambda it: it.opname not in ("POP_TOP", "RETURN_VALUE"), rest))
    if first.opname != "POP_TOP" or any([word in it.opname for it in statement for word in ("STORE", "JUMP", "YIELD")]):
        return False
    named = [it for it in statement if it.opname != "PUSH_NULL"]
    owner = [it.argval for it in takewhile(lambda it: it.opname.startswith("LOAD"), named)]
    owner = owner[: owner.index("publish")] if "publish" in owner else []
    before = [it for it in instructions if it.offset < offset and it.opname != "PUSH_NULL"]
    ends = [at for at, it in enumerate(before) if it.opname in ("LOAD_METHOD", "LOAD_ATTR") and it.argval == "apply"]
    return bool(owner and ends) and [_names(it)[-1] for it in before[: ends[-1]][-len(owner) :]] == owner


def _is_ours(module: Any) -> bool:
    return type(module) is str and module.startswith("livesteer.")


def _solver_frames() -> list[FrameType]:
    """Innermost first. A compiled solver has none, even if a script has called it."""
    frames, frame = [], sys._getframe().f_back
    while frame and (module := frame.f_globals.get("__name__")) != _BRIDGE:
        if not _is_ours(module):
            frames.append(frame)
        frame = frame.f_back
    return frames


def _variables(frame: FrameType | None) -> list[tuple[str, Any]]:
    if not frame or not frame.f_code.co_flags & CO_OPTIMIZED:
        return []
    names = dict.fromkeys(frame.f_code.co_varnames + frame.f_code.co_cellvars + frame.f_code.co_freevars)
    return [(name, variable(frame, name)) for name in names]


def _items(value: Any) -> list[tuple[Any, Any]]:
    kind: Any = type(value)
    with suppress(Exception):  # as when another thread changes it
        if issubclass(kind, dict):
            return list(islice(dict.items(value), _ITEMS_MAX))
        if issubclass(kind, _SEQUENCES):
            return [(at, _item(value, at)) for at in range(_SLOTS_MAX)]
        if kind is GeneratorType:
            return _variables(value.gi_frame)
        if kind is FunctionType:
            return [(name, _item(value, name)) for name in value.__code__.co_freevars]
        if not _is_ours(kind.__module__):
            return [(name, _item(value, name)) for name in _slots(kind)] + list(islice(_own(value).items(), _ITEMS_MAX))
    return []


def _item(value: Any, key: Any) -> Any:
    kind: Any = type(value)
    try:
        if issubclass(kind, dict):
            return dict.get(value, key)
        if issubclass(kind, _SEQUENCES):
            return next(it for it in _SEQUENCES if issubclass(kind, it)).__getitem__(value, key)
        if kind is GeneratorType:
            return variable(value.gi_frame, key)
        if kind is FunctionType:
            return value.__closure__[value.__code__.co_freevars.index(key)].cell_contents
        slot = _slots(kind).get(key)
        return slot.__get__(value) if slot else _own(value).get(key)
    except Exception:
        return None


def _own(value: Any) -> Any:
    try:
        return object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}


@lru_cache(256)
def _slots(kind: type) -> dict[str, Any]:
    members = [it for base in reversed(kind.__mro__) if "__slots__" in vars(base) for it in vars(base).items()]
    return {name: it for name, it in members if type(it) is MemberDescriptorType}


@lru_cache(256)
def _statement(code: CodeType, offset: int) -> list[tuple[str, bool]]:
    """The names and texts in the statement that is at this offset, each with whether it is assigned to."""
    instructions = _instructions(code)
    at = max(at for at, it in enumerate(instructions) if it.offset <= max(offset, 0))
    lines = [(it.positions and it.positions.lineno) or 0 for it in instructions]
    first, last = at, at
    while first and lines[first - 1] >= lines[at]:
        first -= 1
    while last + 1 < len(lines) and lines[last + 1] == lines[at]:
        last += 1
    return [
        (name, it.opname.startswith("STORE"))
        for it in instructions[first : last + 1]
        for name in (it.argval if type(it.argval) is tuple else getattr(it.argval, "co_names", [it.argval]))
        if type(name) is str
    ]


@lru_cache(64)
def _loops(code: CodeType) -> list[tuple[int, int]]:
    """The first and last offsets of each. Since Python 3.12 handlers come last and jump back, which is no loop."""
    loops = []
    for it in _instructions(code):
        if it.opname == "PUSH_EXC_INFO" and sys.version_info >= (3, 12):
            break
        if "BACKWARD" in it.opname:
            loops.append((it.argval, it.offset))
    return loops


@lru_cache(64)
def _for_loops(code: CodeType) -> list[tuple[int, int, set[str]]]:
    """The first and last offsets of each, and its variables."""
    instructions, loops = _instructions(code), []
    for at, head in enumerate(instructions):
        if head.opname == "FOR_ITER":
            names: set[str] = set()
            for it in takewhile(lambda it: it.opname.startswith(("STORE", "UNPACK")), instructions[at + 1 :]):
                names.update(_names(it)[: it.opname.count("STORE")])
                if "LOAD" in it.opname:
                    break
            loops.append((head.offset, head.argval, names))
    return loops


@lru_cache(64)
def _returned(code: CodeType) -> set[str]:
    """The variables that a function returns as they are, alone or among others."""
    names: set[str] = set()
    pending: list[str] = []
    for it in _instructions(code):
        if it.opname == "RETURN_VALUE":
            names.update(pending)
        if "LOAD_FAST" in it.opname or it.opname == "LOAD_DEREF":
            pending += _names(it)[it.opname.count("STORE") :]
        elif it.opname not in ("BUILD_TUPLE", "BUILD_LIST", "LOAD_CONST", "LOAD_GLOBAL"):
            pending = []
    return names


def _names(instruction: dis.Instruction) -> tuple[str, ...]:
    return instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)


@lru_cache(16)
def _instructions(code: CodeType) -> list[dis.Instruction]:
    return list(dis.get_instructions(code))
