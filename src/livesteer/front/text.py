"""Messages as JSON, for HTTP, browsers and `--json`.

Every field is written, defaults too. JSON has no NaN or infinity, and null would hide which it was, so they
become the strings "NaN", "Infinity" and "-Infinity", which Python's float() and JavaScript's Number() both read.
"""

from __future__ import annotations

import math
import struct
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
import numpy as np

from livesteer.client import arguments
from livesteer.wire import api

ALIGNMENT = 8
SLICE_ITEMS = 16384  # about half a millisecond of encoding
_ODD_WORDS = np.array([b'"NaN"', b'"Infinity"', b'"-Infinity"'], object)
_AS_THEY_ARE = frozenset([str, int, bool, type(None)])
_GAP = b"\0"  # which JSON holds only as an escape
_STAMP = b'{"id":%-20d,"skipped":%-20d,'  # Its width is fixed, so that what follows is the same for every subscriber.
_STAMP_BYTES = len(_STAMP % (0, 0))


def plain(value: Any, on_array: Callable[[np.ndarray], Any]) -> Any:
    """Dicts, lists and scalars that JSON can hold, with each array replaced by what `on_array` makes of it."""
    if type(value) in _AS_THEY_ARE:
        return value
    if isinstance(value, float):
        return float(value) if math.isfinite(value) else _spell(value)
    if isinstance(value, dict):
        return {key: plain(item, on_array) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [plain(item, on_array) for item in value]
    if isinstance(value, msgspec.Struct):
        tag = {"type": type(value).__name__} if isinstance(value, api.Message) else {}
        named = zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True)
        return tag | plain(dict(named), on_array)
    if isinstance(value, np.ndarray | np.generic):
        return on_array(np.asarray(value)) if value.ndim else plain(value.item(), on_array)
    return value


def fields(message: api.Message) -> dict[str, Any]:
    """A message without its id, which means nothing outside a link."""
    found = {"type": type(message).__name__} | msgspec.structs.asdict(message)
    del found["id"]
    return found


def check_args(request: Any) -> None:
    """For a request that came as JSON. The log knows a repeated command by its bytes, so its keys are put in order."""
    for part in (request, *getattr(request, "questions", ()), *getattr(request, "commands", ())):
        if args := getattr(part, "args", None):
            arguments.encoded(args)
            if isinstance(request, api.Submit):
                ordered = msgspec.to_builtins(args, order="sorted")
                if isinstance(of_view := args.get("args"), dict) and isinstance(of_view.get("at"), dict):
                    ordered["args"]["at"] = of_view["at"]  # The order of a record's points is that of its columns.
                msgspec.structs.force_setattr(part, "args", ordered)


def to_json(value: Any) -> bytes:
    return msgspec.json.encode(plain(value, _text))


def to_json_slices(value: Any) -> tuple[Iterator[bytes], int]:
    """The same text, made a slice at a time as it is read, and the bytes of the large arrays that wait for that."""
    large: list[np.ndarray] = []

    def defer(array: np.ndarray) -> Any:
        if array.size <= SLICE_ITEMS // 8:
            return _text(array)
        large.append(array)
        return msgspec.Raw(_GAP)

    def slices(first: bytes, *rest: bytes) -> Iterator[bytes]:
        for array, after in zip(large, rest, strict=True):
            for piece in _slices(array):
                if len(first := first + piece) > 1024:
                    yield first
                    first = b""
            first += after
        yield first + b"\n"

    return slices(*msgspec.json.encode(plain(value, defer)).split(_GAP)), sum(array.nbytes for array in large)


def stamp(id: int, skipped: int) -> bytes:
    """The start of an update's JSON, which is all that differs between its subscribers."""
    return _STAMP % (id, min(skipped, 1 << 63))


def to_update_frame(message: api.Message, float32: bool) -> tuple[bytes, list[Any], bool]:
    """As `to_frame`, but the bytes that go before a `stamp`, and then the pieces that go after it."""
    (head, *arrays), binary = to_frame(fields(message), float32, stamp(0, 0))
    return head[: 4 * binary], [head[4 * binary + _STAMP_BYTES :], *arrays], binary


def to_frame(value: Any, float32: bool = False, opening: bytes = b"{") -> tuple[list[Any], bool]:
    """A message's pieces, and whether it is binary: a length, JSON that points to the arrays, then their bytes."""
    buffers: list[Any] = []
    size = 0

    def place(array: np.ndarray) -> Any:
        nonlocal size
        dtype = np.dtype("f4") if array.dtype == "f2" or (float32 and array.dtype == "f8") else array.dtype
        with np.errstate(over="ignore"):
            array = np.ascontiguousarray(array, dtype.newbyteorder("<"))
        offset, padding = size, -array.nbytes % ALIGNMENT
        buffers.extend([array.reshape(-1).view(np.uint8).data, bytes(padding)])
        size += array.nbytes + padding
        return {"$array": dtype.name, "shape": array.shape, "offset": offset}

    head = opening + msgspec.json.encode(plain(value, place))[1:]
    if not buffers:
        return [head], False
    head += b" " * (-(4 + len(head)) % ALIGNMENT)
    return [struct.pack("<I", len(head)) + head, *filter(len, buffers)], True


def _spell(number: float) -> str:
    return "NaN" if math.isnan(number) else "Infinity" if number > 0 else "-Infinity"


def _text(array: np.ndarray) -> msgspec.Raw:
    """Narrow floats are widened, so that their digits give the same number to a reader that has only doubles."""
    import orjson  # Most gateways write no array as text, and all should restart quickly.

    is_float = array.dtype.kind == "f"
    array = np.require(array, np.float64 if is_float else array.dtype.newbyteorder("="), ["C", "A", "E"])
    text = orjson.dumps(array, np.ndarray.tolist, orjson.OPT_SERIALIZE_NUMPY)
    if is_float and (odd := array[~np.isfinite(array)]).size:  # Each has been written as null.
        words = _ODD_WORDS[np.isinf(odd) * (1 + (odd < 0))]
        text = text.replace(b"null", b"%b") % tuple(words)
    return msgspec.Raw(text)


def _slices(array: np.ndarray) -> Iterator[bytes]:
    rows = SLICE_ITEMS * len(array) // array.size
    for start in range(0, len(array), rows or 1):
        yield b"," if start else b"["
        if rows:
            yield bytes(memoryview(_text(array[start : start + rows]))[1:-1])
        else:
            yield from _slices(array[start])
    yield b"]"
