"""A field in another library's arrays, or one that is written through a setter."""

from __future__ import annotations

import logging
import operator
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np

from livesteer.model.errors import UsageError
from livesteer.model.remote import SUMMARY, Reduction, Remote
from livesteer.rank.bindings.binding import COPY, Binding, Unusable
from livesteer.rank.bindings.device.libraries import adopt, is_foreign
from livesteer.rank.bindings.device.reducing import summarise
from livesteer.rank.bindings.storage import shares_cells

_LOST = "has a setter after which its getter does not give the new values, so a write would not reach the solver"
_FETCHED_CELLS_MAX = 12288  # Kernels fetch so many in one transfer, which is quicker than reducing them on a device.
logger = logging.getLogger(__name__)


def holds_foreign(values: Any) -> bool:
    if isinstance(values, list | tuple):
        values = next((it for it in values if it is not None), None)
    return is_foreign(values)


class DeviceArrays(Remote):
    """`given` is one array, or a list by row. Making this waits for the solver's work on them.

    An array with `lone_ndim` axes is one patch. If that is 1, each patch gains the axis of its one row.
    `misfit` makes an error of words that follow the field's name.
    """

    def __init__(
        self, given: Any, dtype: np.dtype, binding: Binding, lone_ndim: int, misfit: Callable[[str], UsageError]
    ) -> None:
        is_listed = isinstance(given, list | tuple)
        self._binding = binding
        self._lone_ndim = lone_ndim
        self._misfit = misfit
        try:
            found = [None if it is None else adopt(it) for it in (given if is_listed else [given])]
            self._arrays: list[Any] = [it and it[1] for it in found]
            self.library, first = next(filter(None, found))
            for library, array in filter(None, found):
                if library is not self.library or getattr(array, "device", None) != getattr(first, "device", None):
                    raise Unusable("has patches of several libraries or devices")
                if (held := library.dtype(array)) != dtype.name:
                    cure = f"declare it as Field(dtype={held!r})" if hasattr(np, held) else "convert it as it is read"
                    raise Unusable(f"holds {held}, and is declared as {dtype}; {cure}")
            self.library.wait(first)
            if is_on_host := self.library.is_on_host(first):
                self.library.download(first)
        except Unusable:
            raise
        except Exception as error:  # such as a sparse array, or one that the solver has donated
            raise Unusable(f"is in an array that can't be read: {error!r}") from error
        self._is_lone = not is_listed and first.ndim == lone_ndim
        shapes = tuple([(0,) if it is None else self._shape_of(it) for it in self._arrays])
        super().__init__(dtype, shapes if is_listed else (1,) * self._is_lone + shapes[0], is_listed)
        self.is_writable = self.library.is_mutable or binding.setter is not None
        if is_on_host:
            self.fetch()

    def __getitem__(self, index: Any) -> np.ndarray:
        return super().__getitem__(index) if (box := self._box(index)) is None else np.array(self.library.download(box))

    def __setitem__(self, index: Any, values: Any) -> None:
        if (box := self._box(index)) is None:
            return super().__setitem__(index, values)
        self._forget()
        with self._writing(lambda it: it[index], new := np.ascontiguousarray(values, self.dtype)):
            box[...] = self.library.upload(new, box)

    def is_at(self, given: Any) -> bool:
        """Whether that is the same memory, which can be written to."""
        return self.library.is_mutable and holds_foreign(given) and self._addresses() == self._like(given)._addresses()

    def check_writable(self) -> None:
        if not self._binding.setter and not self.is_at(self._binding.ask()):
            raise Unusable(COPY)
        for array in [it for it in self._arrays if it is not None and self.library.is_mutable]:
            if shares_cells(array.shape, self.library.address(array)[1]):
                raise Unusable("is broadcast, so a write to one cell would change others; declare writable=False")

    def as_given(self) -> Any:
        arrays: list[Any] = [it if it is None or self._lone_ndim != 1 else it[..., None, :] for it in self._arrays]
        return arrays if self.is_listed else arrays[0][None] if self._is_lone else arrays[0]

    def _shape_of(self, array: Any) -> tuple[int, ...]:
        return (*array.shape[:-1], 1, *array.shape[-1:]) if self._lone_ndim == 1 else tuple(array.shape)

    def open_edit(self) -> tuple[Any, Callable[[], None]]:
        return self.as_given(), self._wait

    def is_a_copy(self) -> bool:
        """Whether the solver could write to these arrays, though its getter gives others each time."""
        return not self.library.is_frozen and self._addresses() != self._like(self._binding.ask())._addresses()

    def cells(self) -> np.ndarray:
        """A new array of all their present values, by place."""
        values = self._read_all()
        return np.concatenate(values, axis=None) if self.is_listed else values.flatten()

    def has_memory_of(self, other: DeviceArrays) -> bool:
        return self._addresses() == other._addresses()

    def wraps_same_arrays(self, other: DeviceArrays) -> bool:
        return self.shape == other.shape and all(map(operator.is_, self._arrays, other._arrays))

    def summarise(
        self, reduction: Reduction, numbers: list[float], inputs: list[Any], jobs: np.ndarray
    ) -> np.ndarray | None:
        if all([it.whole is not None for it in inputs]) or jobs["size"].prod(1).sum() <= _FETCHED_CELLS_MAX:
            return None
        # A float64 can't hold every 64-bit integer.
        if any([it.library is not self.library or it.dtype.name.endswith("int64") for it in inputs]):
            return None
        groups: list[Any] = [slice(None)]
        if any([it.is_listed for it in inputs]):
            groups = [np.flatnonzero(jobs["row"] == row) for row in np.unique(jobs["row"])]
        summaries = np.empty(len(jobs), SUMMARY)
        try:
            for group in groups:
                some = jobs[group]
                arrays = [it._arrays[some["row"][0] if it.is_listed else 0] for it in inputs]
                firsts = [some["first"] + (0 if it.is_listed else it.starts[some["row"]]) for it in inputs]
                with self.library.using(arrays[0]):
                    summaries[group] = summarise(self.library, reduction, numbers, arrays, firsts, some)
        except Exception:  # A derived field's function does more than a device can, or the device has no room.
            logger.debug("a reduction can't run on the device", exc_info=True)
            return None
        return summaries

    def _read(self, places: np.ndarray) -> np.ndarray:
        values, library = np.empty(len(places), self.dtype), self.library
        for row, chosen, own in self._by_array(places):
            with library.using(array := self._arrays[row]):
                taken = library.download(array).flat[own] if library.is_on_host(array) else library.take(array, own)
            if not self.is_listed:
                return taken
            values[chosen] = taken
        return values

    def _read_all(self) -> Any:
        copies = [np.empty(0, self.dtype) if it is None else self.library.download(it) for it in self._arrays]
        if not self.is_listed:
            return copies[0].reshape(self.shape)
        return [it[None] for it in copies] if self._lone_ndim == 1 else copies

    def _write(self, places: np.ndarray, values: np.ndarray) -> None:
        with self._writing(lambda it: it._read(places), values):
            for row, chosen, own in self._by_array(places):
                self._arrays[row] = self.library.put(self._arrays[row], own, values[chosen])

    @contextmanager
    def _writing(self, read: Callable[[DeviceArrays], np.ndarray], values: np.ndarray) -> Iterator[None]:
        """A write is read back through the binding: with a setter always, and otherwise until a change has lasted."""

        def has_them(arrays: DeviceArrays) -> bool:
            bits = f"u{self.dtype.itemsize}"
            return arrays.shape == self.shape and bool((read(arrays).view(bits) == values.view(bits)).all())

        binding = self._binding
        proves = binding.writes_may_fail and not binding.setter and not has_them(self)
        with self.library.using(self._first):
            yield
        self._wait()
        if binding.setter:
            binding.setter(list(self._arrays) if self.is_listed else self._arrays[0])
        if binding.writes_may_fail:
            with suppress(Unusable):
                if has_them(self._like(binding.ask())):
                    binding.writes_may_fail = not proves
                    return
            raise self._misfit(_LOST if binding.setter else COPY)

    def _box(self, index: Any) -> Any:
        """A view of the cells, if they are a box of one patch that can be written in place. It needs no places."""
        if type(index) is not tuple or len(index[0]) > 1 or self._binding.setter or not self.library.is_mutable:
            return None
        return self.as_given()[index[0][0]][(None, *index[1:])]

    @property
    def _first(self) -> Any:
        return next(it for it in self._arrays if it is not None)

    def _wait(self) -> None:
        """The solver's next kernel may be on any stream."""
        self.library.wait(self._first)

    def _like(self, given: Any) -> DeviceArrays:
        return DeviceArrays(given, self.dtype, self._binding, self._lone_ndim, self._misfit)

    def _addresses(self) -> list[Hashable]:
        return [self.shape, *[self.library.address(it) for it in self._arrays if it is not None]]

    def _by_array(self, places: np.ndarray) -> Iterator[tuple[int, Any, np.ndarray]]:
        """For each array that has any of the places: its number, which those are, and where they are in it."""
        if self.is_listed:
            rows = self.starts.searchsorted(places, "right") - 1
            order = np.argsort(rows, kind="stable")
            found, firsts = np.unique(rows[order], return_index=True)
            for row, chosen in zip(found.tolist(), np.split(order, firsts[1:]), strict=False):
                yield row, chosen, places[chosen] - self.starts[row]
        elif len(places):
            yield 0, slice(None), places
