"""Writing partial answers as the bytes that are sent, which spares a cold agent NumPy and the encoder."""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import types
from numba.extending import intrinsic

from livesteer.model.jit import helper

# MessagePack's codes, each with the bytes of the number that follows it.
LIST, NUMBER, BINARY = (0xDC, 2), (0xCD, 2), (0xC6, 4)


@intrinsic
def _as_bytes(typing_context: Any, array: Any) -> Any:
    """An array of uint8, typed so that Python receives it as bytes. The two have one layout in compiled code."""

    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        context.nrt.incref(builder, array, args[0])
        return args[0]

    return types.Bytes(types.uint8, 1, "C", readonly=True)(array), build


as_bytes: Any = _as_bytes


@helper
def put(out: np.ndarray, at: int, kind: tuple[int, int], number: int) -> int:
    """Write a number, or the length of a list or of some bytes. Returns where the next item goes."""
    out[at], size = kind
    for place in range(size):
        out[at + size - place] = number >> 8 * place & 255
    return at + 1 + size
