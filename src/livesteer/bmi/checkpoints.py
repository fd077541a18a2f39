"""Checkpoints of a Python BMI model. The interface has no call for its whole state, so the model is pickled."""

from __future__ import annotations

import os
import pickle
import secrets
import sys
from array import array
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np

from livesteer.model import provenance
from livesteer.model.errors import UsageError

byte_bounds = getattr(np.lib, "array_utils", np).byte_bounds  # NumPy 2 has moved it.
_sharers: list[Any] = []  # While one of these lives, pandas copies its table's values before it writes to them.


class Saved(NamedTuple):
    model: Any
    steering: bytes
    updates: int  # in each step


class _Pickler(pickle.Pickler):
    """Arrays that share memory still do once they are loaded. Pickling alone would give each a copy of its own."""

    def __init__(self, file: BinaryIO, kind: type) -> None:
        super().__init__(file)
        self._kind = kind  # The model's class is left to the loader, since wrappers make theirs inside a function.
        self._copied: dict[int, np.ndarray] = {}  # by identity, the arrays that are pickled with their values
        self._blocks: dict[int, np.ndarray] = {}  # by the identity of a masked array that owns memory, a plain view

    def persistent_id(self, it: Any) -> str | None:
        return "model" if it is self._kind else None

    def reducer_override(self, it: Any) -> Any:
        if not isinstance(it, np.ndarray):
            if _is_lazy_copy(it):
                return *it.__reduce_ex__(pickle.DEFAULT_PROTOCOL)[:3], None, None, _load_lazy_copy
            return NotImplemented
        if id(it) in self._copied:
            return _by_value(it)
        if type(it) is np.ma.MaskedArray:
            return _masked, (it.view(np.ndarray), vars(it))
        if type(it) is np.ndarray and (block := self._block_of(it)) is not it:
            offset = (
                it.ctypes.data - (block if isinstance(block, np.ndarray) else np.frombuffer(block, "B")).ctypes.data
            )
            return _view, (block, it.shape, it.dtype, offset, it.strides)
        self._copied[id(it)] = it
        return _by_value(it)

    def check_copies(self) -> None:
        """Raises if two arrays share memory in a way that could not be kept, as through another library's objects.

        Two that are both read-only, such as parts of a mapped file, stay equal even as copies.
        """
        reaching: list[np.ndarray] = []
        for it in sorted(self._copied.values(), key=byte_bounds):
            reaching = [other for other in reaching if byte_bounds(other)[1] > byte_bounds(it)[0]]
            for other in reaching:
                if (it.flags.writeable or other.flags.writeable) and np.shares_memory(it, other):
                    names = " and ".join([f"{type(one).__name__}{one.shape}" for one in (other, it)])
                    raise UsageError(f"its arrays {names} share memory, and would be separate once loaded")
            reaching.append(it)

    def _block_of(self, view: np.ndarray) -> Any:
        """The outermost plain array or buffer that it is a view of, or else itself."""
        block, base = view, view.base
        while base is not None:
            if type(base) in (bytearray, array) or (isinstance(base, np.ndarray) and base.flags.forc):
                block = base
            base = base.obj if isinstance(base, memoryview) else getattr(base, "base", None)
        if type(block) is np.ma.MaskedArray:
            block = self._blocks.setdefault(id(block), block.view(np.ndarray))
            self._copied[id(block)] = block
        return block


class _Unpickler(pickle._Unpickler):
    """It is the one written in Python, since only that lets a subclass see the state that an array is given."""

    def __init__(self, file: BinaryIO, kind: type) -> None:
        super().__init__(file)
        self._kind = kind

    def persistent_load(self, pid: Any) -> type:
        return self._kind

    def load_build(self: Any) -> None:
        """Release 0.3.0 saved swapped arrays without `_by_value`, so they are turned back before any view is made."""
        made, state = self.stack[-2:]
        super().load_build()  # type: ignore[misc]
        stored = state[2] if isinstance(made, np.ndarray) and type(state) is tuple and len(state) > 2 else None
        if isinstance(stored, np.dtype) and stored != made.dtype:
            place = next(it for it in reversed(self.memo) if self.memo[it] is made)
            self.stack[-1] = self.memo[place] = made.astype(stored)

    dispatch = pickle._Unpickler.dispatch | {pickle.BUILD[0]: load_build}


def _by_value(it: np.ndarray) -> Any:
    """NumPy loads an array in the machine's byte order, in which the views of a swapped one would misread it."""
    if it.dtype.isnative:
        return NotImplemented
    return np.ndarray.astype, (np.ndarray.astype(it, it.dtype.newbyteorder("=")), it.dtype)


def _is_lazy_copy(it: Any) -> bool:
    """Whether it is a pandas table or series that shares its values with another only until either is written to."""
    pandas = sys.modules.get("pandas")
    if not (pandas and isinstance(it, pandas.DataFrame | pandas.Series)):
        return False
    return any([hasattr(block, "refs") and block.refs.has_reference() for block in it._mgr.blocks])


def _load_lazy_copy(table: Any, state: Any) -> None:
    """The pickle keeps the shared memory, but not pandas' count of those that share it."""
    table.__setstate__(state)
    _sharers.append(table.copy(deep=False))


def _masked(data: np.ndarray, attributes: dict[str, Any]) -> np.ma.MaskedArray:
    """The attributes include the mask, which may be a view too."""
    vars(made := data.view(np.ma.MaskedArray)).update(attributes)
    return made


def _view(base: Any, shape: tuple[int, ...], dtype: np.dtype, offset: int, strides: tuple[int, ...]) -> Any:
    return np.ndarray(shape, dtype, base, offset, strides)


def write(saved: Saved, step: int) -> Path:
    """Into the run's folder. Raises whatever the model's pickling does."""
    path = Path(os.environ["LIVESTEER_DIR"], "bmi-checkpoints", f"step-{step}-{secrets.token_hex(4)}.pickle")
    path.parent.mkdir(0o700, exist_ok=True)
    try:
        with path.open("wb") as file:
            pickler = _Pickler(file, type(saved.model))
            pickler.dump(saved)
            pickler.check_copies()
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
            if not (cure := provenance.foreign(file, Path(path))):
                return Saved(*_Unpickler(file, kind).load())
    except Exception as error:
        raise UsageError(f"cannot load the model from {path}: {error!r}") from error
    raise UsageError(f"{path} is another user's pickle, and loading it would run their code. If you trust it, {cure}")
