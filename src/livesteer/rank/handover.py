"""Copies a handler's new array into the one that the solver computes in. Either may be a stack or a list of patches."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np


def can_take(old: Any, new: Any, is_lent: Callable[[np.ndarray], bool]) -> bool:
    """Whether `old` has the shapes of `new` and may be written to. Memory that isn't NumPy's may have been freed."""

    def suits(to: Any, values: Any) -> bool:
        if to is None or values is None:
            return to is values
        root = to if to.base is None else to.base
        alive = (isinstance(root, np.ndarray) and root.flags.owndata) or is_lent(to)
        return bool(alive and to.flags.writeable and to.shape == values.shape)

    return len(old) == len(new) and all([suits(*it) for it in _pairs(old, new)])


def copy_into(storage: Any, values: Any) -> None:
    for to, cells in _pairs(storage, values):
        if to is not None:
            to[...] = cells


def copy_of(storage: Any) -> Any:
    if isinstance(storage, np.ndarray):
        return storage.copy("K")
    return [None if it is None else it.copy("K") for it in storage]


def _pairs(these: Any, those: Any) -> list[tuple[Any, Any]]:
    stacks = isinstance(these, np.ndarray) and isinstance(those, np.ndarray)
    return [(these, those)] if stacks else list(zip(these, those, strict=True))
