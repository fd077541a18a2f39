"""What Abacus must do: one process that runs the log in order. It uses none of Livesteer's code."""

from __future__ import annotations

import math
from collections.abc import Iterable
from functools import lru_cache
from typing import Any

import numpy as np

from faults.abacus import shapes
from faults.abacus.shapes import MESHES, NAMES

Loads = dict[str, np.ndarray]
Fate = tuple[str, int | None]  # a status and its step


class Model:
    """Commands are dicts with a `key`, a `name`, `args` and `parts`, as the history gives them.

    The budget judges a schedule by measured times, which no model can know. So `over_budget` names the entries that
    the run says it rejected for that. The model agrees only for a schedule that meets other waiting actions, since
    one action alone always fits.
    """

    def __init__(self, commands: list[dict[str, Any]], skipped: Iterable[int], over_budget: Iterable[int]) -> None:
        self.loads: Loads = {name: np.zeros(len(shapes.cells(name, 0).x)) for name in NAMES} | {"dial": np.zeros(1)}
        self.entries: dict[int, Fate] = {}
        self.actions: dict[int, Fate] = {}
        self._commands, self._skipped, self._over_budget = commands, set(skipped), set(over_budget)
        self._waiting: dict[int, dict[str, Any]] = {}
        self._step = self._step_before = 0

    def reach(self, step: int, index: int) -> Loads:
        """One boundary. Arrays are replaced and never changed, so the result stays true."""
        if shapes.incarnation(step) != shapes.incarnation(self._step):
            self.loads["brief"] = np.zeros_like(self.loads["brief"])
        if step != self._step:
            self._step_before, self._step = self._step, step
        self._run_actions(step)
        for number in range(len(self.entries) + 1, index + 1):
            self._take(number)
            self._run_actions(step)
        return dict(self.loads)

    def _take(self, index: int) -> None:
        status = "skipped" if index in self._skipped else self._enter(index, self._commands[index - 1])
        self.entries[index] = status, self._step

    def _enter(self, index: int, command: dict[str, Any]) -> str:
        if command["name"] == "cancel":
            if not self._waiting.pop(command["args"]["index"], None):
                return "rejected"
            self.actions[command["args"]["index"]] = "cancelled", self._step
            return "applied"
        if command["name"] != "schedule":
            return self._run(command)
        if _is_due(command, self._step_before) or (index in self._over_budget and self._waiting):
            return "rejected"
        (action,) = command["parts"]
        if not all(map(self._exists, action["parts"] or [action])):
            return "deleted"
        self._waiting[index], self.actions[index] = command, ("scheduled", None)
        return "applied"

    def _run_actions(self, due_by: int) -> None:
        def order(index: int) -> tuple[float, ...]:
            args = self._waiting[index]["args"]
            return args.get("at_step", math.inf), args.get("at_time", math.inf), index

        for index in sorted((index for index, it in self._waiting.items() if _is_due(it, due_by)), key=order):
            self.actions[index] = self._run(self._waiting.pop(index)["parts"][0]), self._step

    def _exists(self, part: dict[str, Any]) -> bool:
        name, _, incarnation = part["key"].partition("#")
        return name != "brief" or int(incarnation) == shapes.incarnation(self._step)

    def _run(self, command: dict[str, Any]) -> str:
        parts = command["parts"] or [command]
        first_own = next((place for place, part in enumerate(parts) if part["name"] == "fold"), len(parts))
        for place, part in enumerate(parts):
            if not self._exists(part):
                return "deleted"
            if part["name"] == "fold" and part["args"]["value"] % shapes.REJECTED_EVERY == 0:
                return "rejected"
            if place < first_own and self._hides(part):
                return "rejected"
        statuses, before = [], dict(self.loads)
        for place, part in enumerate(parts):
            if self._hides(part):  # A handler may change the patches, so a write after one is judged in its turn.
                return "failed"
            statuses.append(self._change(part["key"].partition("#")[0], part["name"], part["args"]))
            if statuses[-1] == "failed":  # which ends its group
                if place == first_own:  # The built-in commands that it began with are taken back.
                    self.loads = before
                break
        return next(status for status in ("failed", "partial", "missed", "applied") if status in statuses)

    def _hides(self, part: dict[str, Any]) -> bool:
        return part["key"].partition("#")[0] == "nest" and _is_hidden(self._step, part["args"]["region"])

    def _change(self, name: str, command: str, args: dict[str, Any]) -> str:
        load, value = self.loads[name], args["value"]
        if name == "dial":
            chosen = np.ones(1, bool)
        elif args.get("ids") is not None:
            chosen = np.isin(np.arange(len(load)), args["ids"])
        else:
            chosen = shapes.inside(name, self._step, args["region"])
        changed = {"set": value, "add": load + value, "fold": (3 * load + value) % shapes.PRIME}[command]
        if command == "fold" and value % shapes.FAILED_EVERY == 0:
            return "failed"  # What it has written is put back.
        self.loads[name] = np.where(chosen, np.maximum(changed, 0), load)
        if (chosen & (changed < 0)).any() or (name == "nest" and _has_gap(self._step, args["region"])):
            return "partial"
        if name == "nest" and chosen.any() and _slips_between(self._step, args["region"]):
            return "partial"
        return "applied" if chosen.any() else "missed"


def _is_due(schedule: dict[str, Any], step: int) -> bool:
    args = schedule["args"]
    return step >= args["at_step"] if "at_step" in args else step * shapes.STEP_TIME >= args["at_time"]


def _is_hidden(step: int, region: tuple[float, ...]) -> bool:
    """Whether one of the finest cells that the region holds of `nest` lies under a finer patch."""
    (x, y, size), held = shapes.cells("nest", step), shapes.inside("nest", step, region)
    chosen = held & (size == size[held].min(initial=math.inf))
    shown = _finest("nest", step - step % shapes.MOVE_STEPS)[y[chosen].astype(int), x[chosen].astype(int)]
    return bool((size[shown] < size[chosen]).any())


def _has_gap(step: int, region: tuple[float, ...]) -> bool:
    """Whether the region holds a cell of `nest` under finer ones, and falls between the centres of those."""
    (x, y, size), held = shapes.cells("nest", step), shapes.inside("nest", step, region)
    shown = size[_finest("nest", step - step % shapes.MOVE_STEPS)[y[held].astype(int), x[held].astype(int)]]
    first, end = np.ceil(np.reshape(region, (2, 2, 1)) / shown - 0.5)
    return bool((first == end).any())


def _slips_between(step: int, region: tuple[float, ...]) -> bool:
    """Whether the region runs between two rows of centres, for two cells or more, where `nest` has no finer ones."""
    (x, y, size), (low, high) = shapes.cells("nest", step), np.reshape(region, (2, 2, 1))
    is_shown = _finest("nest", step - step % shapes.MOVE_STEPS)[y.astype(int), x.astype(int)] == np.arange(len(x))
    counts = np.array([[shapes.WIDTH], [shapes.HEIGHT]]) / size
    first, end = (np.ceil(it / size - 0.5).clip(0, counts) for it in (low, high))
    cell, middle = np.array([x, y]) // size, ((low + high) / 2 // size).clip(0, counts - 1)
    is_along = np.where(first == end, cell == middle, (first <= cell) & (cell < end)).all(0)
    return bool((is_shown & is_along & (first == end).any(0) & ((end - first).max(0) >= 2)).any())


@lru_cache(1024)
def _finest(name: str, step: int) -> np.ndarray:
    """The number of the finest cell in each unit square."""
    picture, cells = np.zeros((shapes.HEIGHT, shapes.WIDTH), int), shapes.cells(name, step)
    for number in np.argsort(-cells.size, kind="stable"):
        x, y, half = cells.x[number], cells.y[number], cells.size[number] / 2
        picture[int(y - half) : int(y + half), int(x - half) : int(x + half)] = number
    return picture


def flaw(question: Any, got: dict[str, Any], step: int, loads: Loads, ranks: int, missing: list[int]) -> str:
    """What is wrong with one view's result, whole or not. `missing` are the ranks that its reply names."""
    name, view, args = question
    if missing and got["value"] is None and view != "max":
        return ""
    if name == "dial":
        wanted = {} if missing and not got["value"] else {"value": loads[name][0]}
        return "" if got["value"] == wanted else f"it is {got['value']}, not {wanted}"
    values = loads[name] if args["field"] == "load" else shapes.age(step, np.arange(len(loads[name])))
    if view == "gather":
        return "" if got["value"] == sorted(values) else "its cells, in order of value, are not those of its step"
    heard = ~np.isin(shapes.owners(name, step, ranks), missing)
    doubted = name == "nest" and bool(missing)  # coarse cells may be left out too
    finest = _finest(name, 0 if name != "nest" else step - step % shapes.MOVE_STEPS) if name in MESHES else None
    if view in ("probe", "line", "window"):
        numbers = _sampled(finest, view, args)
        value, mask = (np.ravel(it) for it in (got["value"], got.get("mask", False)))
        value, mask = value.astype(float), np.broadcast_to(mask, value.shape)
        if value.shape != numbers.shape or not np.isnan(value[mask]).all():
            return "it has the wrong shape, or a masked sample is not NaN"
        if (wrong := ~mask & (value != values[numbers])).any():
            return f"{wrong.sum()} samples are wrong, as {value[wrong][0]} for {values[numbers][wrong][0]}"
        return "it masks samples of ranks that it doesn't name" if not doubted and heard[numbers][mask].any() else ""
    chosen = shapes.inside(name, step, args["region"]) & heard
    if finest is not None:
        chosen &= np.isin(np.arange(len(values)), finest)
    return _flaw_in_reduction(view, got, values, np.flatnonzero(chosen), doubted)


def _sampled(finest: np.ndarray, view: str, args: dict[str, Any]) -> np.ndarray:
    """The load samples each unit square once."""
    if view == "window":
        x0, y0, x1, y1 = map(int, args["region"])
        return finest[y0:y1, x0:x1].ravel()
    x, y = map(int, args["at" if view == "probe" else "start"])
    return finest[y, x : x + args.get("samples", 1)]


def _flaw_in_reduction(view: str, got: dict[str, Any], values: np.ndarray, numbers: np.ndarray, doubted: bool) -> str:
    values = values[numbers]
    if view == "values":
        found, wanted = [got["ids"], got["value"]], [numbers.tolist(), values.tolist()]
    elif view == "max":
        found, wanted = got["value"], max(values.tolist(), default=None)
        if doubted and (found is None or found in values):
            return ""
    else:
        found, wanted = [got.get("plain", got["value"]), got["count"]], [values.sum(), len(values)]
        if doubted and found[0] <= wanted[0] and found[1] <= wanted[1]:
            return ""
    return "" if found == wanted else f"it is {found}, not {wanted}"[:300]
