"""A compiled solver's field that only its own callbacks can reach: see `livesteer_bind_device` in livesteer.h."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from livesteer.model.remote import SUMMARY, UNSUMMARISED, Reduction, Remote
from livesteer.rank.bindings.binding import Binding

# It is given a count, the places or boxes, and the values. It raises UsageError if the callback fails.
Transfer = Callable[[int, np.ndarray | None, np.ndarray], None]


class Callbacks(Binding):
    """`shapes` gives the present shape of a stack, or a list of each patch's."""

    def __init__(
        self,
        dtype: np.dtype,
        shapes: Callable[[], Any],
        read: Transfer,
        write: Transfer | None,
        survey: Transfer | None,
    ) -> None:
        self.writes_may_fail = write is not None
        self.dtype = dtype
        self.shapes = shapes
        self.reader = read
        self.writer = write
        self.survey = survey

    def read(self) -> Remote:
        return _Cells(self)


class _Cells(Remote):
    def __init__(self, callbacks: Callbacks) -> None:
        shapes = callbacks.shapes()
        super().__init__(callbacks.dtype, tuple(shapes), isinstance(shapes, list))
        self.is_writable = callbacks.writer is not None
        self._callbacks = callbacks

    def as_given(self) -> None:
        """The solver has its own pointer."""

    def summarise(
        self, reduction: Reduction, numbers: list[float], inputs: list[Any], jobs: np.ndarray
    ) -> np.ndarray | None:
        """A survey has no positions. So the boxes that hold the extreme are fetched, unless they are flat."""
        survey, field, sign = self._callbacks.survey, reduction.field, reduction.sign
        if not (survey and isinstance(field, str)) or reduction.where or self.dtype.name.endswith("int64"):
            return None
        boxes = np.column_stack([self.starts[jobs["row"]] + jobs["first"], jobs["size"], jobs["pitch"]])
        survey(len(jobs), np.ascontiguousarray(boxes), found := np.full((len(jobs), 3), np.nan))
        (least, most, total), is_known = found.T, np.isfinite(found).all(1)
        summaries = np.zeros(len(jobs), SUMMARY)
        values = summaries["value"] = (total, most, -least)[sign]
        if sign:
            is_known &= (values < values.max(where=is_known, initial=-np.inf)) | (least == most)
        summaries["count"] = np.where(is_known, jobs["size"].prod(1), UNSUMMARISED)
        return summaries

    def _read(self, places: np.ndarray) -> np.ndarray:
        values = np.empty(len(places), self.dtype)
        if len(places):
            self._callbacks.reader(len(places), places, values)
        return values

    def _read_all(self) -> Any:
        values = np.empty(self.starts[-1], self.dtype)
        self._callbacks.reader(len(values), None, values)
        return self.shaped(values)

    def _write(self, places: np.ndarray, values: np.ndarray) -> None:
        assert self._callbacks.writer
        self._callbacks.writer(len(places), places, values)
