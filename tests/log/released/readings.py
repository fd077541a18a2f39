"""All that a client can read of a run's past, as JSON. It works with f1502234 too."""

from __future__ import annotations

import dataclasses
import json
from contextlib import suppress
from typing import Any

import msgspec
import numpy as np

from livesteer import BadRequest

SERIES = ("steps", "times", "values", "gaps", "unit")
TRACK = ("value", "when", "step", "time", "since_step", "steps_missed", "unit", "how", "forgotten", "problem")


def plain(value: Any) -> Any:
    if isinstance(value, msgspec.Struct):
        return plain(dict(zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True)))
    if dataclasses.is_dataclass(value):
        return plain({it.name: getattr(value, it.name) for it in dataclasses.fields(value)})
    if isinstance(value, dict):
        return {str(name): plain(it) for name, it in value.items()}
    if isinstance(value, np.ndarray | np.generic):
        return plain(value.tolist())
    if isinstance(value, list | tuple):
        return [plain(it) for it in value]
    if isinstance(value, bytes):
        return value.hex()
    return "NaN" if value != value else json.loads(json.dumps(value))


def read_order(run, order, last_step: int) -> dict:
    if order.kind == "track":
        reply = run.tracked(order.object, order.name, order=order.index)
        return {it: getattr(reply, it) for it in TRACK}
    steps = range(order.step, order.ended_step or last_step + 1, max(order.args.get("every", 1), 10))
    replies = [run.recorded(order.name, order=order.index, at_step=it) for it in steps]
    found = {"recorded": [[it.step, it.value, it.result.get("ids")] for it in replies]}
    with suppress(BadRequest):  # f1502234 refuses a series whose points have changed.
        series = run.series(order.name, order=order.index)
        found |= {it: getattr(series, it) for it in SERIES}
    return found


def read_past(run, last_step: int) -> dict:
    orders = [*run.orders(forgotten=True), *run.orders()]
    past = {"history": list(run.history(after=0)), "orders": orders, "alarms": run.alarms()}
    return plain(past | {f"{it.kind} {it.name}": read_order(run, it, last_step) for it in orders})
