"""Adds a band to a NetCDF file, chunk by chunk.

NetCDF's own library compresses on one core, which took most of the time (journal/lazy-rasters.md). So it only declares
the variable. Threads compress the chunks, and h5py puts them into the file as they are.
"""

from __future__ import annotations

import zlib
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.export.canvas import Band, Box, block_for, boxes_of
from livesteer.export.files import threads
from livesteer.model.extras import library

_CHUNK_CELLS = 1 << 18


def chunks_of(band: Band) -> Iterator[tuple[Box, np.ndarray]]:
    return ((box, band[box]) for box in boxes_of(band.shape, block_for(band.shape, _CHUNK_CELLS)))


class Large:
    """`array` is a DataArray that describes the band, and `dtype` the type that it is stored as."""

    def __init__(self, array: Any, band: Band, dtype: np.dtype) -> None:
        self._array, self._band, self._dtype = array, band, dtype.newbyteorder("=")
        self._chunk = block_for(band.shape, _CHUNK_CELLS)
        self._sums: dict[tuple[int, ...], int] = {}  # of the chunks that were written, by their corners

    def write(self, path: Path) -> None:
        self._declare(path)
        waiting: deque[tuple[tuple[int, ...], Future[bytes]]] = deque()
        with library("h5py", "netcdf").File(path, "r+") as file, ThreadPoolExecutor(threads()) as pool:
            stored = file[self._array.name].id

            def store_all_but(count: int) -> None:
                while len(waiting) > count:
                    corner, packing = waiting.popleft()
                    stored.write_direct_chunk(corner, packing.result())
                    self._sums[corner] = zlib.crc32(packing.result())

            for box, values in chunks_of(self._band):
                waiting.append((tuple([it.start for it in box]), pool.submit(self._packed, values)))
                store_all_but(2 * threads())
            store_all_but(0)

    def reads_back(self, path: Path) -> bool:
        with library("h5py", "netcdf").File(path, "r") as file:
            stored = file[self._array.name].id
            return all(zlib.crc32(stored.read_direct_chunk(corner)[1]) == it for corner, it in self._sums.items())

    def _declare(self, path: Path) -> None:
        """With the attributes that xarray would give it."""
        array, fill = self._array, np.nan if self._dtype.kind == "f" else None
        with library("netCDF4", "netcdf").Dataset(path, "a") as file:
            layout = {"zlib": True, "complevel": 1, "shuffle": False, "chunksizes": self._chunk, "fill_value": fill}
            variable = file.createVariable(array.name, self._dtype, array.dims, **layout)
            variable.setncatts(array.attrs | {"coordinates": " ".join(sorted(array.coords.keys() - set(array.dims)))})
            if "coordinates" in file.ncattrs():  # xarray lists there those that no variable has.
                file.delncattr("coordinates")

    def _packed(self, values: np.ndarray) -> bytes:
        """A chunk at the edge is stored whole."""
        if list(values.shape) != self._chunk:
            values = np.pad(values, [(0, side - own) for side, own in zip(self._chunk, values.shape, strict=True)])
        return zlib.compress(np.ascontiguousarray(values, self._dtype).data, 1)
