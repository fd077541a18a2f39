"""A field that kernels can't read or write where it lies: on a device, or in an array that can't change.

Its cells are numbered in C order through all its rows, ghosts included, and such a number is a *place*. Kernels work
out places as they would addresses, and ask for those alone. See journal/device-arrays.md.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from livesteer.model.programs import Program

# As in native/remote.c. A job is a box of one patch, x first, in a tile with these `sides`. `first` counts from the
# patch's first place, and `pitch` is the step to the next y and the next z.
JOB = np.dtype([("row", "i8"), ("first", "i8"), ("size", "i8", 3), ("sides", "i8", 3), ("pitch", "i8", 2)])
# As in native/kernels.h. A count of UNSUMMARISED has the job's cells fetched instead.
SUMMARY = np.dtype([("value", "f8"), ("rest", "f8"), ("count", "i4"), ("bad", "i4"), ("at", "i4"), ("bad_at", "i4")])
UNSUMMARISED = -1

_TAKEN_SHARE_MAX = 0.25  # To fetch so much of a field by its places takes as long as to fetch all of it.


class Recipe(NamedTuple):
    """A function or a program, and its operands: stored fields' names, indices into `numbers`, or other recipes.

    A program's numbers are operands, so that a library which compiles need not do so for each threshold.
    """

    make: Callable[..., Any] | Program
    operands: tuple[Any, ...]


class Reduction(NamedTuple):
    """What to find in each job."""

    field: Recipe | str | None  # None for an area
    where: Recipe | str | None
    sign: int  # 1 for a maximum, -1 for a minimum, 0 for a sum
    inputs: tuple[str, ...]  # the stored fields that it reads
    weight: float  # its work, in stored fields


class Remote:
    """It is good only while the library has control, like any answer of a binding.

    `shape` is that of a stack or, if it `is_listed`, a tuple of each row's shape.
    """

    is_writable = True

    def __init__(self, dtype: np.dtype, shape: tuple[Any, ...], is_listed: bool) -> None:
        self.dtype = dtype
        self.shape = shape
        self.is_listed = is_listed
        self.whole: Any = None  # All its values on the host, once they are there.
        self._foreseen: dict[bytes, np.ndarray] = {}
        self._taken = 0

    def __len__(self) -> int:
        return len(self.shape) if self.is_listed else self.shape[0]

    @cached_property
    def starts(self) -> np.ndarray:
        """The first place of each row, and then the end."""
        if self.is_listed:
            return np.cumsum([0, *map(math.prod, self.shape)])
        return np.arange(len(self) + 1) * math.prod(self.shape[1:])

    @property
    def nbytes(self) -> int:
        return self.starts.item(-1) * self.dtype.itemsize

    def outline(self) -> Any:
        """An array or list of its shape, which takes no memory."""
        if self.is_listed:
            return [np.broadcast_to(False, it) for it in self.shape]
        return np.broadcast_to(False, self.shape)

    def shaped(self, cells: np.ndarray) -> Any:
        """An array or list of its shape, made of a value for each place."""
        if self.is_listed:
            return list(map(np.reshape, np.split(cells, self.starts[1:-1]), self.shape))
        return cells.reshape(self.shape)

    def fetch(self) -> Any:
        """All of it, as an array or a list of them. They must not be written to."""
        if self.whole is None:
            self.whole = self._read_all()
        return self.whole

    def foresee(self, asked: Sequence[bytes]) -> None:
        """Fetch in one transfer what `take` will be asked for."""
        values, at = self.take(b"".join(asked)), 0
        for places in asked:
            self._foreseen[places] = values[at : (at := at + len(places) // 8)]

    def take(self, packed: bytes) -> np.ndarray:
        """For kernels: the values at some places, which are given as int64."""
        if self._foreseen and (values := self._foreseen.get(packed)) is not None:
            return values
        places = np.frombuffer(packed, np.int64)
        if not self.is_listed and (self.whole is not None or self._taken > _TAKEN_SHARE_MAX * self.starts[-1]):
            return self.fetch().flat[places]
        self._taken += len(places)
        return self._read(places)

    def __getitem__(self, index: Any) -> np.ndarray:
        """A copy. The index is an array or list of rows that have one shape, and then perhaps slices."""
        places = self._places(index)
        return np.array(self._read(places.ravel())).reshape(places.shape)

    def __setitem__(self, index: Any, values: Any) -> None:
        places = self._places(index)
        new = np.empty(places.shape, self.dtype)
        new[...] = values
        self.put(places.ravel(), new.ravel())

    def put(self, places: np.ndarray, values: np.ndarray) -> None:
        self._forget()
        self._write(places, values)

    def check_writable(self) -> None:
        """As a binding's."""

    def as_given(self) -> Any:
        """What the solver's own code gets for `object[field]`."""
        raise NotImplementedError

    def open_edit(self) -> tuple[Any, Callable[[], None] | None]:
        """What a command's handler gets from `edit` if there is no setter, and what to call when it has written."""
        return self.as_given(), None

    def summarise(
        self, reduction: Reduction, numbers: list[float], inputs: list[Any], jobs: np.ndarray
    ) -> np.ndarray | None:
        """A SUMMARY for each job, or None if the cells must be fetched. The `inputs` are all of this class."""
        return None

    def _forget(self) -> None:
        """Before a write."""
        self.whole = None
        self._foreseen.clear()

    def _read(self, places: np.ndarray) -> np.ndarray:
        raise NotImplementedError

    def _read_all(self) -> Any:
        raise NotImplementedError

    def _write(self, places: np.ndarray, values: np.ndarray) -> None:
        raise NotImplementedError

    def _places(self, index: Any) -> np.ndarray:
        rows, *slices = index if type(index) is tuple else (index,)
        places = self.starts[:-1][rows]
        shape = self.shape[rows[0]] if self.is_listed else self.shape[1:]
        for axis, size in enumerate(shape):
            along = np.arange(size)[slices[axis]] if axis < len(slices) else np.arange(size)
            places = places[..., None] + along * math.prod(shape[axis + 1 :])
        return places


def unfetched(fields: Any, name: str) -> Any:
    """A field of a part, to be indexed by a few rows. Where `fields[name]` would fetch a `Remote`, this gives it."""
    return fields.unfetched(name) if hasattr(fields, "unfetched") else fields[name]
