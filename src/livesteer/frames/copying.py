"""Copies a rank's arrays into its arena, which is most of what a frame costs."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.compiled import if_numba_is_loaded

_STREAMED_BYTES_MIN = 1 << 18
_SMALL_ROW_BYTES = 2048  # below this, a call for each run of rows costs more than copying all of them twice


class Copier:
    """`to` and `source` have one shape and dtype, and don't overlap."""

    def __init__(self) -> None:
        self.kernels: Any = if_numba_is_loaded("livesteer.frames.copy_kernel")

    def copy(self, to: np.ndarray, source: np.ndarray) -> None:
        if self.kernels and to.nbytes >= _STREAMED_BYTES_MIN and to.strides == source.strides and to.flags.forc:
            self.kernels.stream_rows(to.ctypes.data, source.ctypes.data, to.nbytes, b"\1")
        else:
            to[...] = source

    def copy_rows(self, to: np.ndarray, source: np.ndarray, chosen: np.ndarray) -> None:
        """Both are in C order, and `chosen` has a bool for each row."""
        if source.strides[0] < _SMALL_ROW_BYTES:
            to[chosen] = source[chosen]
        elif self.kernels:
            self.kernels.stream_rows(to.ctypes.data, source.ctypes.data, source.strides[0], chosen.tobytes())
        else:
            ends = np.frombuffer(b"\0" + chosen.tobytes() + b"\0", bool)
            edges = (ends[1:] != ends[:-1]).nonzero()[0].tolist()
            for first, end in zip(edges[::2], edges[1::2], strict=True):
                to[first:end] = source[first:end]


Copier()  # ranks that are forked after this share the kernel
