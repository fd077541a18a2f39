"""MessagePack with NumPy arrays. Only plain numbers can be carried in an array, so decoding never runs code."""

from __future__ import annotations

import struct
from typing import Any

import msgspec
import numpy as np

from livesteer.model.entries import Command
from livesteer.model.region import Region

LARGE_BYTES = 32 << 10  # so many are cheaper to pass by reference than to copy
_ARRAY, _VIEW = 1, 2
BINARY, _EXTENSION = struct.Struct(">BI"), struct.Struct(">BIb")
_DTYPES = [np.dtype(code) for code in ("?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8")]
_CODES = {dtype: code for code, dtype in enumerate(_DTYPES)}
_HEADS = [struct.Struct(f"<BB{ndim}I") for ndim in range(7)]

# What decoding can raise on bad bytes.
DECODE_ERRORS = (msgspec.DecodeError, ValueError, IndexError, struct.error, RecursionError)
ENCODE_ERRORS = (TypeError, ValueError, OverflowError, RecursionError)


def dtype_sent(array: np.ndarray) -> np.dtype:
    """Raises TypeError if the array can't be carried."""
    dtype: np.dtype = array.dtype if array.dtype.isnative else array.dtype.newbyteorder()
    if dtype not in _CODES or array.ndim >= len(_HEADS):
        raise TypeError(f"cannot send a {array.ndim}-dimensional array of {array.dtype}")
    if type(array) is not np.ndarray and np.ma.is_masked(array):
        raise TypeError("cannot send masked values; fill them first, with .filled(...)")
    return dtype


def _encode_other(value: Any) -> Any:
    if isinstance(value, np.ndarray):
        dtype = dtype_sent(value)
        head = _HEADS[value.ndim].pack(_CODES[dtype], value.ndim, *value.shape)
        return msgspec.msgpack.Ext(_ARRAY, head + np.ascontiguousarray(value, dtype).data)
    if isinstance(value, np.generic) and value.dtype.kind not in "mM":  # a duration's item may be its nanoseconds
        return value.item()
    if isinstance(value, Region):
        return value.to_wire()
    raise TypeError(f"cannot send a {type(value).__name__}")


class LargeArray(Exception):
    pass


def _encode_small(value: Any) -> Any:
    if isinstance(value, np.ndarray) and value.nbytes >= LARGE_BYTES:
        raise LargeArray
    return _encode_other(value)


def split(value: np.ndarray | memoryview | bytes) -> tuple[bytes, memoryview]:
    """An encoding as its head and the rest, which is the value's own memory where that can be.

    A memoryview is then decoded as one, into the message's buffer.
    """
    if isinstance(value, np.ndarray):
        dtype = dtype_sent(value)
        head = _HEADS[value.ndim].pack(_CODES[dtype], value.ndim, *value.shape)
        data = np.ascontiguousarray(value, dtype).reshape(-1).view(np.uint8).data
        return _EXTENSION.pack(0xC9, len(head) + len(data), _ARRAY) + head, data
    data = memoryview(value).cast("B")
    return BINARY.pack(0xC6, len(data)) if isinstance(value, bytes) else _EXTENSION.pack(0xC9, len(data), _VIEW), data


def _decode_array(code: int, data: memoryview) -> np.ndarray | memoryview:
    if code == _VIEW:
        return data
    if code != _ARRAY:
        raise ValueError(f"unknown extension {code}")
    head = _HEADS[data[1]]
    dtype, _, *shape = head.unpack_from(data)
    return np.frombuffer(data, _DTYPES[dtype], offset=head.size).reshape(shape).copy()


def decoder(kind: Any = Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind, ext_hook=_decode_array)


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_other)
encode = _ENCODER.encode
encode_into = _ENCODER.encode_into
encode_small_into = msgspec.msgpack.Encoder(enc_hook=_encode_small).encode_into  # or it raises LargeArray
decode = decoder().decode
decode_command = decoder(Command).decode
