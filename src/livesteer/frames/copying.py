"""Copies a rank's arrays into its arena, which is most of what a frame costs."""

from __future__ import annotations

import numpy as np

from livesteer import _native

_STREAMED_BYTES_MIN, _STREAMED_ROW_BYTES_MIN = 1 << 18, 1 << 8


def copy(to: np.ndarray, source: np.ndarray) -> None:
    """Both have one shape and dtype, and they don't overlap."""
    if to.nbytes >= _STREAMED_BYTES_MIN and to.strides == source.strides and to.flags.forc:
        _native.stream(to, source)
    else:
        to[...] = source


def copy_rows(to: np.ndarray, source: np.ndarray, chosen: np.ndarray) -> None:
    """The same for some rows. `chosen` has a flag for each."""
    if chosen.all():
        copy(to, source)
    elif to.strides == source.strides and to.flags.c_contiguous and to.strides[0] >= _STREAMED_ROW_BYTES_MIN:
        _native.stream(to, source, chosen)
    else:
        to[chosen] = source[chosen]
