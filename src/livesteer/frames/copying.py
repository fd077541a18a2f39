"""Copies a rank's arrays into its arena, which is most of what a frame costs."""

from __future__ import annotations

import numpy as np

_SMALL_ROW_BYTES = 2048  # below this, a call for each run of rows costs more than copying all of them twice


def copy(to: np.ndarray, source: np.ndarray) -> None:
    """Both have one shape and dtype, and they don't overlap."""
    to[...] = source


def copy_rows(to: np.ndarray, source: np.ndarray, chosen: np.ndarray) -> None:
    """Both are in C order, and `chosen` has a bool for each row."""
    if source.strides[0] < _SMALL_ROW_BYTES:
        to[chosen] = source[chosen]
    else:
        ends = np.frombuffer(b"\0" + chosen.tobytes() + b"\0", bool)
        edges = (ends[1:] != ends[:-1]).nonzero()[0].tolist()
        for first, end in zip(edges[::2], edges[1::2], strict=True):
            to[first:end] = source[first:end]
