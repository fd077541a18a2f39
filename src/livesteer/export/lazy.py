"""Bands as xarray's own lazy arrays, which need no dask. This module needs the extra `xarray`."""

from __future__ import annotations

from typing import Any

import numpy as np
import xarray
from xarray.core import indexing

from livesteer.export.canvas import Band, block_for, boxes_of

_BLOCK_CELLS = 1 << 22  # A strided selection is painted so many at a time.


def lazily(band: Band) -> Any:
    return indexing.LazilyIndexedArray(_Painted(band))


def opened(dataset: xarray.Dataset) -> xarray.Dataset:
    """As if from a file, so that an array is kept once it has been loaded, and can then be written to."""
    return xarray.open_dataset([dataset], engine=_AsItIs)  # type: ignore[arg-type]


class _AsItIs(xarray.backends.BackendEntrypoint):
    def open_dataset(self, filename_or_obj: Any, *, drop_variables: Any = None) -> Any:
        return filename_or_obj[0]


class _Painted(xarray.backends.BackendArray):
    def __init__(self, band: Band) -> None:
        self._band, self.shape, self.dtype = band, band.shape, band.dtype

    def __deepcopy__(self, memo: Any) -> _Painted:
        return self

    def __getitem__(self, key: Any) -> Any:
        # xarray fails on an empty slice that runs backwards.
        axes = zip(key.tuple, self.shape, strict=True)
        key = type(key)(tuple([slice(0, 0) if type(it) is slice and not range(size)[it] else it for it, size in axes]))
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._read)

    def _read(self, key: tuple[Any, ...]) -> np.ndarray:
        """xarray gives each axis as a number, a rising slice or a sorted list. Only the blocks with any are painted."""
        wanted = [np.atleast_1d(np.arange(size)[it]) for size, it in zip(self.shape, key, strict=True)]
        kept = [len(own) for own, it in zip(wanted, key, strict=True) if not isinstance(it, int | np.integer)]
        if all([len(it) and (np.diff(it) == 1).all() for it in wanted]):
            return self._band[tuple([slice(it.item(0), it.item(-1) + 1) for it in wanted])].reshape(kept)
        found, block = np.empty(list(map(len, wanted)), self.dtype), block_for(self.shape, _BLOCK_CELLS)
        for box in boxes_of(self.shape, block):
            where = [slice(*own.searchsorted([it.start, it.stop])) for own, it in zip(wanted, box, strict=True)]
            if all(map(len, chosen := [own[it] for own, it in zip(wanted, where, strict=True)])):
                painted = self._band[tuple([slice(it.item(0), it.item(-1) + 1) for it in chosen])]
                found[tuple(where)] = painted[np.ix_(*[it - it[0] for it in chosen])]
        return found.reshape(kept)
