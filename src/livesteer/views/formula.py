"""A field as a few steps of arithmetic, so that a kernel can derive it with no return to Python.

The simulation's function is called once, on stand-ins that note what is done to them. Only operations whose results
are NumPy's to the last bit are taken. A function that does anything else, or that treats real arrays differently,
has no formula. It is called on arrays each time.
"""

from __future__ import annotations

from functools import lru_cache
from pkgutil import resolve_name
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from livesteer.model.spec import ObjectSpec

# A step is one of these and two numbers, which name earlier steps. READ's name a stored field, and CONSTANT's are
# the bits of a float64.
READ, CONSTANT, ADD, SUBTRACT, MULTIPLY, DIVIDE, HYPOT, SQRT, NEGATIVE, ABSOLUTE = range(10)
_OPERATIONS: dict[Any, int] = {
    np.add: ADD,
    np.subtract: SUBTRACT,
    np.multiply: MULTIPLY,
    np.square: MULTIPLY,
    np.divide: DIVIDE,
    np.hypot: HYPOT,
    np.sqrt: SQRT,
    np.negative: NEGATIVE,
    np.absolute: ABSOLUTE,
}
_STEPS_MAX = 32


class Formula(NamedTuple):
    stored: list[str]
    steps: np.ndarray  # the last gives the field


class _Term(NDArrayOperatorsMixin):
    """The result of a new step. `sample` is what that makes of some trial values."""

    def __init__(self, steps: list[tuple[int, int, int]], step: tuple[int, int, int], sample: Any) -> None:
        if len(steps) == _STEPS_MAX:
            raise TypeError("too many steps")
        self.steps, self.number, self.sample = steps, len(steps), sample
        steps.append(step)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> _Term:
        if ufunc is np.power and type(inputs[1]) in (int, float) and inputs[1] == 2:
            ufunc, inputs = np.square, inputs[:1]
        if method != "__call__" or options or ufunc not in _OPERATIONS:
            raise TypeError(f"no step for {ufunc}")
        terms = [self._constant(it) if type(it) in (int, float, np.float64) else it for it in inputs]
        step = _OPERATIONS[ufunc], terms[0].number, terms[-1].number
        return _Term(self.steps, step, ufunc(*[it.sample for it in terms]))

    def __array__(self, *args: Any, **options: Any) -> Any:
        raise TypeError("it has no values")

    __bool__ = __array_function__ = __array__

    def _constant(self, number: float) -> _Term:
        return _Term(self.steps, (CONSTANT, np.float64(number).view(np.int64).item(), 0), number)


def formula_of(spec: ObjectSpec, field: str) -> Formula | None:
    return _trace(_recipe(spec, field))


def _recipe(spec: ObjectSpec, field: str) -> Any:
    """A stored field's name, or a function's path and its inputs' recipes."""
    declared = spec.fields[field]
    return field if declared.derive is None else (declared.derive, *[_recipe(spec, it) for it in declared.inputs])


@lru_cache(256)
def _trace(recipe: Any) -> Formula | None:
    stored: list[str] = []
    steps: list[tuple[int, int, int]] = []

    def term(recipe: Any) -> _Term:
        if type(recipe) is str:
            stored.append(recipe)
            return _Term(steps, (READ, len(stored) - 1, 0), np.sin(np.arange(16.0) * (len(stored) + 1)) * 10)
        function, inputs = resolve_name(recipe[0]), list(map(term, recipe[1:]))
        result = function(*inputs)
        expected = function(*[it.sample.copy() for it in inputs])
        if result.steps is not steps or not np.array_equal(result.sample, expected, equal_nan=True):
            raise TypeError("it treats arrays differently")
        return result

    try:
        with np.errstate(all="ignore"):
            last = term(recipe).number
        return Formula(stored, np.array(steps[: last + 1], np.int64))
    except Exception:  # if the function is at fault, it will raise again on arrays
        return None
