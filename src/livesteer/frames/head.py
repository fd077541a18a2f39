"""What a frame's header says. A rank keeps these from frame to frame, and replaces only what has changed."""

from __future__ import annotations

from functools import lru_cache
from typing import Any

import numpy as np
from msgspec import Raw, Struct, msgpack

INLINE = -1  # the slot of an array that is small enough to be in the header itself


class Form(Struct, array_like=True, gc=False):
    """Where an array lies in its buffer. Forms recur as buffers take turns, so both sides remember them, encoded."""

    slot: int
    room: int  # the buffer's bytes
    offset: int
    dtype: str
    shape: tuple[int, ...]
    strides: tuple[int, ...] | None


class Ref(Struct, frozen=True, array_like=True, gc=False):
    """A field's array. It is valid while its slot's generation is unchanged, and any sample, which that seeds."""

    slot: int
    generation: int
    form: bytes
    data: bytes = b""  # of an inline array
    starts: bytes | None = None  # int64, if the array is patches end to end
    sample: tuple[bytes, int | tuple[int, ...], int] | None = None  # if read in place: rows, ghosts, and checksum
    lent: bool = False  # the solver computed in it, and will want it again in a step or two
    edition: int = 0  # of a lent one; see `edits`


class Block(Struct, frozen=True, array_like=True, gc=False):
    """Bytes at the start of a buffer. Those of a table are its columns, end to end, each with a dtype and a shape."""

    slot: int
    generation: int
    size: int
    columns: tuple[tuple[str, tuple[int, ...]], ...] = ()


class ContentsIndex(Struct, array_like=True):
    """What seldom changes: a list of encoded ObjectSpecs, and the tables by key. Parameters have none."""

    catalogue: Block
    tables: dict[str, Block | None]
    lacking: dict[str, tuple[str, ...]] = {}  # by key: the fields that the frame leaves out


class Share(Struct, array_like=True, gc=False):
    """One object's data. Bounds are low and high float64s. In place of anything unusable is the reason, as text."""

    fields: dict[str, Ref | str | None]  # None if it is left out as unread
    bounds: dict[str, tuple[Any, Any]]
    values: Raw


class Head(Struct, array_like=True, gc=False):
    contents: Raw
    shares: dict[str, Share]


@lru_cache(4096)
def encode_form(
    slot: int, room: int, offset: int, dtype: np.dtype, shape: tuple[int, ...], strides: tuple[int, ...] | None
) -> bytes:
    return msgpack.encode(Form(slot, room, offset, dtype.str, shape, strides))
