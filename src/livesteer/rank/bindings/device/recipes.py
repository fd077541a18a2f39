"""Runs expressions, and functions that were written for NumPy, on another library's arrays."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from livesteer.model.programs import Program
from livesteer.model.remote import Recipe
from livesteer.rank.bindings.device.libraries import Library

# The functions of NumPy that mean the same in every library, and each as it is written in C.
IN_C = {
    **{name: name + "(1.0 * {0})" for name in ("sqrt", "floor", "ceil", "exp", "log", "log2", "log10", "tanh")},
    **{name: name + "(1.0 * {0})" for name in ("sin", "cos", "tan")},
    **{f"arc{name}": f"a{name}(1.0 * {{0}})" for name in ("sin", "cos", "tan")},
    **{name: f"bool({name}(1.0 * {{0}}))" for name in ("isfinite", "isinf", "isnan")},
    **{name: name + "(1.0 * {0}, 1.0 * {1})" for name in ("hypot", "fmax", "fmin")},
    "arctan2": "atan2(1.0 * {0}, 1.0 * {1})",
    "power": "{1} == 2 ? 1.0 * {0} * {0} : pow(1.0 * {0}, 1.0 * {1})",
    "add": "add({0}, {1})",
    "subtract": "{0} - {1}",
    "multiply": "multiply({0}, {1})",
    "divide": "1.0 * {0} / {1}",
    "negative": "-{0}",
    "absolute": "fabs(1.0 * {0})",
    "square": "{0} * {0}",
    "maximum": "{0} > {1} || {0} != {0} ? {0} : {1}",
    "minimum": "{0} < {1} || {0} != {0} ? {0} : {1}",
    "where": "{0} ? {1} : {2}",
    "less": "{0} < {1}",
    "less_equal": "{0} <= {1}",
    "equal": "{0} == {1}",
    "not_equal": "{0} != {1}",
    "greater_equal": "{0} >= {1}",
    "greater": "{0} > {1}",
    "logical_xor": "!{0} != !{1}",
    **dict.fromkeys(("logical_and", "bitwise_and"), "{0} && {1}"),
    **dict.fromkeys(("logical_or", "bitwise_or"), "{0} || {1}"),
    **dict.fromkeys(("logical_not", "invert"), "!{0}"),
}
_TORCH_NAMES = {"equal": "eq", "power": "pow", "invert": "bitwise_not"}


class Wrapped(NDArrayOperatorsMixin):
    """Lets a function that was written for NumPy run on a device. Whatever else it tries raises."""

    def __init__(self, library: Library, array: Any) -> None:
        self.library = library
        self.array = array

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, out: Any = (), **options: Any) -> Any:
        if method != "__call__" or not all([isinstance(it, Wrapped) for it in out]):
            return NotImplemented
        result = self.__array_function__(ufunc, (), inputs, options)
        if out and result is not NotImplemented:
            out[0].array = result.array
            return out[0]
        return result

    def __array_function__(self, function: Any, types: Any, inputs: Any, options: Any) -> Any:
        library, name = self.library, function.__name__
        if name == "clip" and len(inputs) == 3 and not options:
            values, low, high = inputs
            return np.minimum(np.maximum(values, -np.inf if low is None else low), np.inf if high is None else high)
        if options or name not in IN_C:
            return NotImplemented
        operands = [
            it.array if isinstance(it, Wrapped) else library.number(np.asarray(it).item(), self.array) for it in inputs
        ]
        name = _TORCH_NAMES.get(name, name) if library.module == "torch" else name
        return Wrapped(library, getattr(library.xp, name)(*operands))

    def __bool__(self) -> bool:
        raise TypeError("the values are on a device")

    def __array__(self, *_: Any, **__: Any) -> np.ndarray:
        raise TypeError("the values are on a device")


def inputs_of(recipe: Any) -> list[Any]:
    if isinstance(recipe, Recipe):
        return sorted({name for it in recipe.operands for name in inputs_of(it)})
    return [recipe] if isinstance(recipe, str) else []


def evaluate(recipe: Any, given: Callable[[Any], Any], library: Library | None) -> Any:
    """With no library, on the host."""
    if not isinstance(recipe, Recipe):
        return given(recipe)
    make, operands = recipe.make, [evaluate(it, given, library) for it in recipe.operands]
    if isinstance(make, Program):
        return library.run(make, operands) if library else make.evaluate(operands)
    if library:
        return library.widen(make(*[Wrapped(library, it) for it in operands]).array)
    return np.array(make(*operands), np.float64)
