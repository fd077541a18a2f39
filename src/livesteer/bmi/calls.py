"""Calls a model's functions, which don't all do what the standard asks."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.errors import UsageError


def optional(model: Any, function: str, default: Any, *arguments: Any) -> Any:
    """The default stands in for a function that is absent, isn't implemented or returns None."""
    try:
        found = getattr(model, function)(*arguments) if hasattr(model, function) else None
    except NotImplementedError:
        found = None
    return default if found is None else found


def filled(model: Any, function: str, subject: Any, size: int, dtype: Any) -> np.ndarray:
    """A function should fill its buffer and return it. Many do only one of the two. A mask that it returns is kept."""
    for mark in (113, 0):  # The last element shows whether the buffer was filled, unless it is the mark by chance.
        buffer = np.zeros(size, dtype)
        buffer[-1:] = mark
        returned = getattr(model, function)(subject, buffer)
        if returned is not buffer and (np.ndim(returned) or isinstance(returned, np.ndarray)):
            return _as_type(function, returned, dtype)
        if not size or buffer[-1] != buffer.dtype.type(mark):
            return buffer
    if size == 1 and returned is not None and returned is not buffer:
        return _as_type(function, [returned], dtype)
    raise UsageError(f"the model's {function} neither fills all of its buffer nor returns an array")


def _as_type(function: str, returned: Any, dtype: Any) -> np.ndarray:
    given = returned if np.ma.isMaskedArray(returned) else np.asarray(returned)
    copy = given.astype(dtype)
    if copy.dtype.kind not in ("f", given.dtype.kind) and not np.array_equal(copy, given):
        raise UsageError(f"the model's {function} returns numbers that are not {copy.dtype.name}")
    return copy
