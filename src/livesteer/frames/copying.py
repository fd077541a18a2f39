"""Copies a rank's arrays into its arena, which is most of what a frame costs."""

from __future__ import annotations

import numpy as np

from livesteer import _native

_STREAMED_BYTES_MIN = 1 << 18


def copy(to: np.ndarray, source: np.ndarray) -> None:
    """Both have one shape and dtype, and they don't overlap."""
    if to.nbytes >= _STREAMED_BYTES_MIN and to.strides == source.strides and to.flags.forc:
        _native.stream(to, source)
    else:
        to[...] = source
