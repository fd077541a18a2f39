"""Checkpoints of a Python BMI model. The interface has no call for its whole state, so the model is pickled."""

from __future__ import annotations

import os
import pickle
import secrets
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np

from livesteer.model.errors import UsageError


class Saved(NamedTuple):
    model: Any
    steering: bytes
    updates: int  # in each step


class _Pickler(pickle.Pickler):
    kind: type  # The model's class is left to the loader, since wrappers make theirs inside a function.

    def persistent_id(self, it: Any) -> str | None:
        return "model" if it is self.kind else None

    def reducer_override(self, it: Any) -> Any:
        """A view stays a view. Pickling would make it a copy, which the model's writes would no longer reach."""
        if type(it) is not np.ndarray or type(base := it.base) is not np.ndarray or not base.flags.forc:
            return NotImplemented
        return _view, (base, it.shape, it.dtype, it.ctypes.data - base.ctypes.data, it.strides)


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: BinaryIO, kind: type) -> None:
        super().__init__(file)
        self._kind = kind

    def persistent_load(self, pid: Any) -> type:
        return self._kind


def _view(base: np.ndarray, shape: tuple[int, ...], dtype: np.dtype, offset: int, strides: tuple[int, ...]) -> Any:
    return np.ndarray(shape, dtype, base, offset, strides)


def write(saved: Saved, step: int) -> Path:
    """Into the run's folder. Raises whatever the model's pickling does."""
    path = Path(os.environ["LIVESTEER_DIR"], "bmi-checkpoints", f"step-{step}-{secrets.token_hex(4)}.pickle")
    path.parent.mkdir(0o700, exist_ok=True)
    try:
        with path.open("wb") as file:
            pickler = _Pickler(file)
            pickler.kind = type(saved.model)
            pickler.dump(saved)
            file.flush()
            os.fsync(file.fileno())
    except BaseException:
        path.unlink(missing_ok=True)
        raise
    return path


def of_branch(kind: type) -> Saved | None:
    if not (path := os.environ.get("LIVESTEER_CHECKPOINT")):
        return None
    try:
        with open(path, "rb") as file:
            return Saved(*_Unpickler(file, kind).load())
    except Exception as error:
        raise UsageError(f"cannot load the model from {path}: {error!r}") from error
