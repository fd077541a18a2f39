"""What a series must be like, for a parameter to follow it."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model import params
from livesteer.model.coordinates import brief
from livesteer.model.entries import PLAN_POINTS_MAX
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec, Param

COLUMNS = ("times", "values")
NEEDS_TIME = "a parameter can follow a series only if the simulation calls apply(step, time)"


def followable(spec: ObjectSpec, name: Any) -> Param:
    if spec.kind != "parameters":
        raise BadRequest(f"only a parameter can follow a series, and {spec.name} holds fields")
    if not isinstance(name, str) or name not in spec.params:
        raise BadRequest(f"{spec.name} has no parameter {brief(name)}; {params.offer('parameters', spec.params)}")
    if (param := spec.params[name]).type != "float":
        raise BadRequest(f"only a float can follow a series, and {name} is of type {param.type}; schedule its changes")
    if not spec.commands["set"].builtin:
        raise BadRequest(f"{spec.name} has a command `set` of its own, which a series would bypass; schedule that")
    return param


def column(name: str, given: Any) -> np.ndarray:
    try:
        array = np.asarray(given)
    except ValueError:
        array = np.array(None)
    if array.ndim != 1 or array.dtype.kind not in "iuf":
        raise BadRequest(f"{name} must be a list of numbers, not {brief(given)}")
    if not 0 < len(array) <= PLAN_POINTS_MAX:
        raise BadRequest(f"a series has 1 to {PLAN_POINTS_MAX} points, and {name} has {len(array)}")
    return array.astype("<f8", copy=False)


def checked(name: str, param: Param, given_times: Any, given_values: Any) -> tuple[np.ndarray, np.ndarray]:
    times, values = column("times", given_times), column("values", given_values)
    if len(times) != len(values):
        raise BadRequest(f"there are {len(times)} times and {len(values)} values; give one value for each time")
    for label, array in zip(COLUMNS, (times, values), strict=True):
        if not (finite := np.isfinite(array)).all():
            raise BadRequest(f"{label} must be finite, and point {finite.argmin() + 1} has {array[finite.argmin()]}")
    if not (rising := times[1:] > times[:-1]).all():
        at = int(rising.argmin())
        raise BadRequest(f"times must increase, and point {at + 2} has {times[at + 1]:.15g} after {times[at]:.15g}")
    for extreme in (values.min(), values.max()):
        params.check_range(name, float(extreme), param.low, param.high, param.unit)
    with np.errstate(all="ignore"):
        if not np.isfinite([gaps := np.diff(times), np.diff(values) / gaps]).all():
            raise BadRequest("the series is too steep or too long for 64-bit numbers")
    return times, values
