"""What can be worked out about an entry without knowing the step at which it will apply.

An agent does this once for its node, so that its ranks can take in and apply a run of writes to boxes with no hash and
no decoding for each. A rank does it itself for the entries that come by relay or from the log.
"""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from livesteer.commands.boxes import solid
from livesteer.model.entries import Entry, Staged, chain
from livesteer.wire import codec

WRITE = struct.Struct("8d")  # a box's low corner and high corner in 3-D, the value, and whether it is added


class _Arguments(Struct, gc=False):
    field: str
    value: float
    region: list[float]


class _Write(Struct, gc=False):
    """The part of a `Command` that a stock write to a box needs. No other command decodes as one."""

    key: str
    name: Literal["set", "add"]
    args: _Arguments
    stock: bool
    effects: tuple[str, ...] = ()
    blob: None = None


_decode_write = codec.decoder(_Write).decode
decode_kind = codec.decoder(tuple[str, str, tuple[str, ...]]).decode  # the target's key, the field and the effects


def pack_write(bounds: Sequence[float], adds: bool, value: float) -> bytes:
    return WRITE.pack(*solid(bounds), value, adds)


def staged(entry: Entry, previous: bytes) -> Staged:
    """`previous` is the hash that the entry should follow, or anything else if that is not known."""
    follows, kind, write = previous if chain(previous, entry.body) == entry.hash else b"", b"", b""
    try:
        it = _decode_write(entry.body)
    except codec.DECODE_ERRORS:
        pass
    else:
        if it.stock and len(it.args.region) in (4, 6):
            kind = codec.encode((it.key, it.args.field, it.effects))
            write = pack_write(it.args.region, it.name == "add", it.args.value)
    return Staged(entry.index, entry.body, entry.hash, follows, kind, write)
