"""The bytes of questions and answers, as Python writes and reads them. native/formats.h explains each member."""

from __future__ import annotations

import math
import struct
from collections.abc import Iterable, Sequence
from enum import IntEnum
from typing import Any

import numpy as np

from livesteer.model.spec import Field

Buffer = bytes | bytearray | memoryview

QUESTION = struct.Struct("=IqHB")  # size, number, size of the key, and kernel
IN_PYTHON, PROBE, LINE, WINDOW, REDUCTION, LAYOUT, SEVERAL = range(7)
NESTED, WITH_OUTLINE, ONLY_OUTLINE, ON_GLOBE, ROUNDING, MIXED = 1, 2, 4, 8, 16, 32
WITH_BLANKS, MAY_ROUND = 64, 128  # No kernel reads these: see sampling.py.
HALVED_AT, PLACED_AT = 8, 11
_FLAGS = struct.Struct("=96xi")
_BODY = struct.Struct("=6q6d8i5Ii")
_GLOBE = struct.Struct("=3d")
SEGMENT = struct.Struct("=2q8d")
_EDGE_BYTES, _BOX_BYTES = 40, 56

RECORD = struct.Struct("=IqqfB")  # size, number, area, cost, and what it holds
NOTHING, ERROR, VALUE, PARTS = range(4)

PART = struct.Struct("=II")  # size and type
SAMPLES, TALLY, ROWS, OUTLINE, SAME, HELD, ROUNDED, RECORDS = range(8)
CLAIMS = 32  # Only `cell_samples` opens these.
AWAITED, MISFLAGGED, OVERLAPPING = 33, 34, 35  # These have no body. They tell `cell_sums` of a rank's verdict.
ROUNDED_VALUES_AT = 36  # in what `_native.round_values` made, once it has been unrounded
PROBED = [struct.Struct(f"=12xiH8x{code}") for code in "dfqQ"]  # by Kind: a probe's rank, level and value
TALLY_BODY = struct.Struct("=8x2q2Q8q8d")


class Kind(IntEnum):
    """How samples travel. The names are NumPy's."""

    float64, float32, int64, uint64 = range(4)


FLOAT32 = Kind.float32.value
DTYPES = [np.dtype(kind.name) for kind in Kind]
_KINDS = {kind.name: kind.value for kind in Kind}


def kind_of(field: Field) -> int:
    """The one that loses nothing."""
    return 0 if field.derive else _KINDS.get(field.dtype, 0)


def is_whole(field: Field) -> bool:
    """Whether its values are integers or bools."""
    return not field.derive and not field.dtype.startswith("float")


Lists = tuple[tuple[int, int, int, int], bytes, bytes]  # their lengths, their bytes, and the condition
NO_BOX, NO_LISTS = (0.0,) * 6, ((0, 0, 0, 0), b"", b"")


def lists(edges: bytes = b"", segments: bytes = b"", where: bytes = b"", boxes: bytes = b"") -> Lists:
    """The parts of a question whose length varies."""
    counts = len(edges) // _EDGE_BYTES, len(segments) // SEGMENT.size, len(where), len(boxes) // _BOX_BYTES
    return counts, edges + segments + boxes, where


def question(
    reach: Sequence[int],
    box: Sequence[float] = NO_BOX,
    field: bytes = b"",
    kind: int = 0,
    flags: int = 0,
    samples: Sequence[int] = (1, 1, 0, 1),
    lists: Lists = NO_LISTS,
    sign: int = 0,
    limit: int = 1,
    globe: Sequence[float] | None = None,
    exponent: int | None = None,
) -> bytes:
    """The body of a question for a kernel. `samples` is the columns and the rows, and then the axis of each."""
    counts, data, where = lists
    if globe:
        flags, data = flags | ON_GLOBE, _GLOBE.pack(*globe) + data
    if exponent is not None:
        flags |= ROUNDING
    body = _BODY.pack(*reach, *box, flags, sign, kind, *samples, limit, *counts, len(field), exponent or 0)
    return body + data + field + where


def flags_of(body: Buffer) -> int:
    return _FLAGS.unpack_from(body)[0]


def samples_of(kernel: int, body: Buffer) -> int:
    """How many a probe, a line or a window asks for. Any other question has none."""
    return math.prod(_BODY.unpack_from(body)[15:17]) if kernel in (PROBE, LINE, WINDOW) else 0


def part(kind: int, body: bytes) -> bytes:
    return PART.pack(PART.size + len(body), kind) + body


def parts(bodies: Iterable[Any], wanted: int) -> list[Any]:
    """The parts of one type, each with its head."""
    found = []
    for body in bodies:
        at, end = 0, len(body)
        while at < end:
            size, kind = PART.unpack_from(body, at)
            if kind == wanted:
                found.append(body if size == end else memoryview(body)[at : at + size])
            at += size or end
    return found
