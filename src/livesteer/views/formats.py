"""The bytes of questions and answers, as Python writes and reads them. native/formats.h explains each member."""

from __future__ import annotations

import struct
from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from typing import Any

import numpy as np

from livesteer.model.spec import Field

Buffer = bytes | bytearray | memoryview

QUESTION = struct.Struct("=IqHB")  # size, number, size of the key, and kernel
IN_PYTHON, PROBE, LINE, WINDOW, REDUCTION, LAYOUT = range(6)
NESTED, WITH_OUTLINE, ONLY_OUTLINE = 1, 2, 4
_BODY = struct.Struct("=6q6d8i6I")
SEGMENT = struct.Struct("=2q8d")
CONDITION = struct.Struct("=2diI")
_EDGE_BYTES, _BOX_BYTES = 40, 56

RECORD = struct.Struct("=IqqfB")  # size, number, area, cost, and what it holds
NOTHING, ERROR, VALUE, PARTS = range(4)

PART = struct.Struct("=II")  # size and type
SAMPLES, TALLY, ROWS, OUTLINE, SAME = range(5)
PROBED = struct.Struct("=12xiH8x")  # a part of one block: its rank and its level, after which comes its value
TALLY_BODY = struct.Struct("=8x2q2Q8q8d")


class Kind(IntEnum):
    """How samples travel. The names are NumPy's."""

    float64, float32, int64, uint64 = range(4)


DTYPES = [np.dtype(kind.name) for kind in Kind]
CODES: Any = "dfqQ"  # as `struct` has them
_KINDS = {kind.name: kind.value for kind in Kind}


def kind_of(field: Field) -> int:
    """The one that loses nothing."""
    return 0 if field.derive else _KINDS.get(field.dtype, 0)


def is_whole(field: Field) -> bool:
    """Whether its values are integers or bools."""
    return not field.derive and not field.dtype.startswith("float")


def question(
    reach: Sequence[int],
    box: Sequence[float] = (0.0,) * 6,
    *,
    field: str = "",
    kind: int = 0,
    flags: int = 0,
    sign: int = 0,
    samples: Sequence[int] = (1, 1),
    axes: Sequence[int] = (0, 1),
    limit: int = 1,
    edges: bytes = b"",
    segments: bytes = b"",
    conditions: bytes = b"",
    condition_fields: bytes = b"",
    boxes: bytes = b"",
) -> bytes:
    """The body of a question for a kernel."""
    name = field.encode()
    counts = len(edges) // _EDGE_BYTES, len(segments) // SEGMENT.size, len(conditions) // CONDITION.size
    body = _BODY.pack(
        *reach, *box, flags, sign, kind, *samples, *axes, limit, *counts, len(boxes) // _BOX_BYTES, len(name), 0
    )
    return b"".join((body, edges, segments, conditions, boxes, name, condition_fields))


def part(kind: int, body: bytes) -> bytes:
    return PART.pack(PART.size + len(body), kind) + body


def parts(bodies: Iterable[Any], wanted: int) -> Iterator[memoryview]:
    """The parts of one type, each with its head."""
    for body in bodies:
        data, at = memoryview(body), 0
        while at < len(data):
            size, kind = PART.unpack_from(data, at)
            if kind == wanted:
                yield data[at : at + size]
            at += max(size, PART.size)
