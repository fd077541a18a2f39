"""Copies a rank's arrays into its arena, which is most of what a frame costs."""

from __future__ import annotations

import numpy as np

from livesteer import _native

_STREAMED_BYTES_MIN = 1 << 18


def copy(to: np.ndarray, source: np.ndarray, owned: np.ndarray | bytes = b"", digests: bool = False) -> int:
    """Both have one shape and dtype, and they don't overlap. If rows are flagged as `owned`, the rest may be left out.

    If it `digests`, the source must be contiguous, and it returns what `digest` does.
    """
    if to.nbytes >= _STREAMED_BYTES_MIN and to.strides == source.strides and to.flags.forc:
        return _native.stream_owned(to, source, owned, digests)
    to[...] = source
    return digest(source, owned) if digests else 0


def digest(source: np.ndarray, owned: np.ndarray | bytes) -> int:
    """It reads half as much as comparing the array with its copy would."""
    return _native.stream_owned(None, source, owned, True)
