"""What a solver's state must be, given only the history that clients see.

`Reference` stands in for the library on one rank. It runs each command at the step that the history names, and requires
that it ends as the history says. It shares no code with the ranks, so a mistake that a run and its replay both make
still shows.
"""

from __future__ import annotations

import math
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy
from typing import Any

import numpy as np

from livesteer.model.entries import RAN, Command
from livesteer.wire.api import Record
from tests.simulator.loop import Violation
from tests.simulator.programs import PLANNED, Program, State, first_state


class _Object:
    """A mesh of one-cell patches, a set of points, or parameters."""

    def __init__(self, values: dict[str, Any]) -> None:
        self.values = values  # of parameters, or else each field's binding
        self.places: list[float] = []  # the x of each cell or point
        self.handlers: dict[str, Callable[..., Any]] = {}
        self.checks: dict[str, Callable[..., Any] | None] = {}
        self.on_edit: Callable[[str, Any], None] | None = None

    def __getitem__(self, name: str) -> Any:
        return self.values[name]() if callable(self.values[name]) else self.values[name]

    def __setitem__(self, name: str, value: Any) -> None:
        self.values[name] = value

    def set_layout(self, level: Any, lo: Any, hi: Any) -> None:
        self.places = [corner[0] + 0.5 for corner in lo]

    def set_rows(self, ids: Any, positions: Any) -> None:
        self.places = [position[0] for position in positions]

    def command(
        self, handler: Callable[..., Any], name: str, check: Any = None, effects: Any = (), cost_s: float = 0
    ) -> None:
        self.handlers[name] = handler
        self.checks[name] = check

    def request(self, check: Callable[..., Any], name: str) -> deque[dict[str, Any]]:
        queue: deque[dict[str, Any]] = deque()

        def take(target: _Object, **args: Any) -> None:
            with suppress(ValueError):  # A group's checks have all passed before any of its parts runs.
                if handler := check(target, **args):
                    return handler()
            queue.append(args)

        self.command(take, name, check)
        return queue

    def edit(self, field: str, rows: Any = None) -> Any:
        if self.on_edit:
            self.on_edit(field, rows)
        return self[field]

    def accepts(self, command: Command) -> bool:
        try:
            if check := self.checks.get(command.name):
                check(self, **command.args)
        except ValueError:
            return False
        return True

    def run(self, command: Command) -> None:
        args = command.args
        if not command.builtin:
            self.handlers[command.name](self, **args)
        elif "field" not in args:
            self.values.update(args)
        else:
            left, _, right, _ = args["region"]
            rows = [row for row, x in enumerate(self.places) if left < x < right]
            array = self.edit(args["field"], rows)
            for row in rows:
                array[row] += args["value"] - (array[row] if command.name == "set" else 0)

    def keep(self) -> Callable[[], None]:
        """Returns the function that puts the present values back."""
        kept = {name: deepcopy(self[name]) for name in self.values}

        def put_back() -> None:
            for name, values in kept.items():
                if np.isscalar(values):
                    self[name] = values
                    continue
                array = self[name]
                for row, value in enumerate(values):
                    array[row] += value - array[row]

        return put_back


class Reference:
    empty = staticmethod(np.empty)
    looking = True

    def __init__(self, records: list[Record]) -> None:
        self.step = -1
        self.index = 0
        self._objects: dict[str, _Object] = {}  # by key
        self._deletions: dict[str, int] = defaultdict(int)
        self._reactions: dict[str, Callable[[], None]] = {}
        self._effects: set[str] = set()
        self._reaction_failed = False
        self._batches = _batches(records)
        self._plans: dict[tuple[str, str], Record] = {}  # by key and parameter
        self._time = 0.0
        self._agrees = False
        self._update: Callable[[], Any] = bool

    def has_closing(self) -> bool:
        return (self.step, True) in self._batches

    def mesh(self, name: str, **_: Any) -> _Object:
        return self._objects.setdefault(self._key(name), _Object({}))

    points = mesh

    def parameters(self, name: str, effects: Any = (), **declared: Any) -> _Object:
        return self._objects.setdefault(self._key(name), _Object({key: it.default for key, it in declared.items()}))

    def delete(self, name: str) -> None:
        self._objects.pop(self._key(name), None)
        self._deletions[name] += 1

    def react(self, effect: str, reaction: Callable[[], None]) -> None:
        self._reactions[effect] = reaction

    def on_access(self, update: Callable[[], Any]) -> None:
        self._update = update

    def _ignore(self, *_: Any) -> None:
        pass

    publish = release = _ignore

    def agree(self, value: float) -> None:
        self._agrees = True

    def apply(self, step: int, time: float, last: bool) -> frozenset[str]:
        self.step = step
        self._time = time
        for plan in self._plans.values():
            self._force(plan, is_new=False)
        self._run_batch(closing=False)
        return self._take_effects()

    def close(self) -> frozenset[str]:
        self._run_batch(closing=True)
        return self._take_effects()

    def __exit__(self, *_: Any) -> None:
        self._run_batch(closing=True)

    def _key(self, name: str) -> str:
        return f"{name}#{self._deletions[name]}"

    def _take_effects(self) -> frozenset[str]:
        effects, self._effects = frozenset(self._effects), set()
        return effects

    def _run_batch(self, closing: bool) -> None:
        self._update()
        self._reaction_failed = False
        for record in self._batches.get((self.step, closing), ()):
            if record.command.key or record.command.name == "all":
                self.index = record.index
                self._run_record(record)
            elif record.command.name == "follow":
                (first,) = record.command.parts
                self._plans[first.key, *first.args] = record
                self._force(record, is_new=True)
            elif record.command.name == "cancel":
                self._plans = {at: it for at, it in self._plans.items() if it.index != record.command.args["index"]}
        if self._reaction_failed:
            raise RuntimeError(f"a reaction has failed {PLANNED}")

    def _force(self, plan: Record, is_new: bool) -> None:
        (first,), series = plan.command.parts, plan.command.args
        (name,), value = first.args, float(np.interp(self._time, series["times"], series["values"]))
        is_forced = is_new or (not self._agrees and self._time < series["times"][-1])
        if first.key in self._objects and (is_forced or self._objects[first.key][name] != value):
            self._objects[first.key][name] = value
            self._effects.update(("applied", *first.effects))

    def _run_record(self, record: Record) -> None:
        parts, outcome = record.command.parts or (record.command,), record.outcome

        def insist(holds: bool, complaint: str) -> None:
            if not holds:
                raise Violation("history", f"{describe(record)} {complaint}")

        insist(all(it.key in self._objects for it in parts), "ran on an object that was gone")
        insist(all(self._objects[it.key].accepts(it) for it in parts), "ran, though its check refuses")
        put_backs = [it.keep() for it in self._objects.values()]
        plans = self._plans.copy()
        failed_at = next((place for place, part in enumerate(parts, 1) if not self._run_part(part)), 0)
        insist(bool(failed_at) == (outcome.status == "failed"), "fails" if failed_at else "does not fail")
        insist(len(parts) == 1 or not failed_at or outcome.part == failed_at, f"fails at part {failed_at}")
        if outcome.undone:
            insist(all(it.builtin for it in parts[: failed_at - 1]), "has undone the solver's own work")
            self._plans = plans
            for put_back in put_backs:
                put_back()

    def _run_part(self, part: Command) -> bool:
        if part.key not in self._objects:
            return False
        succeeded = True
        for name in part.args if part.builtin else ():
            self._plans.pop((part.key, name), None)
        put_back = self._objects[part.key].keep()
        try:
            self._objects[part.key].run(part)
        except RuntimeError:
            put_back()
            succeeded = False
        self._effects.update(("applied", *part.effects))
        for effect in set(part.effects) & self._reactions.keys():
            try:
                self._reactions[effect]()
            except RuntimeError:
                self._reaction_failed = True
                succeeded = False
        return succeeded


def describe(record: Record) -> str:
    command, outcome = record.command, record.outcome
    parts = ", ".join(f"{it.key}.{it.name}{it.args}" for it in (command, *command.parts))
    return f"command {record.index} ({parts}), with {outcome},"


def _batches(records: list[Record]) -> dict[tuple[int, bool], list[Record]]:
    """What ran, by step and by whether `close()` ran it. Actions go first, but not before their own schedules."""
    ran = [it for it in records if it.outcome and it.outcome.status in RAN]
    entries = {it.index: it for it in ran if not it.outcome.action}

    def turn(action: Record) -> tuple[float, float]:
        args = entries[action.index].command.args
        return args.get("at_step", math.inf), args.get("at_time", math.inf)

    waited, rest = defaultdict(list), defaultdict(list)
    for record in ran:
        step, entry = record.outcome.step, entries[record.index].outcome
        if entry.step == step:
            rest[step, entry.closing].append(record)
        else:
            waited[step, False].append(record)
    return {key: sorted(waited[key], key=turn) + rest[key] for key in {*waited, *rest}}


def expected_states(program: Program, records: list[Record], steps: list[int]) -> dict[tuple[int, bool], State]:
    """By step, and by whether the solver has closed there."""
    library = Reference(records)
    solver = program.solver(library, 0, 1, lambda share: share, first_state())
    states = {}
    for step in steps:
        solver.advance()
        solver.boundary(step, last=False)
        states[step, False] = solver.state()
        if library.has_closing():
            solver.end()
        states[step, True] = solver.state()
    return states
