"""Copies with stores that go past the caches.

An ordinary store first reads the line that it will overwrite, and then keeps it in place of one of the solver's.
"""

from __future__ import annotations

from typing import Any

from llvmlite import ir
from numba import extending, types
from numba.core import cgutils

from livesteer.model.jit import helper, kernel

_LINE = 64
intrinsic: Any = extending.intrinsic


@intrinsic
def _stream_line(typing_context: Any, to: Any, source: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        to, source = (builder.inttoptr(it, ir.VectorType(ir.IntType(64), _LINE // 8).as_pointer()) for it in args)
        store = builder.store(builder.load(source, align=1), to, align=_LINE)
        store.set_metadata("nontemporal", builder.module.add_metadata([ir.IntType(32)(1)]))
        return context.get_dummy_value()

    return types.none(types.int64, types.int64), build


@intrinsic
def _copy_bytes(typing_context: Any, to: Any, source: Any, size: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        to, source = (builder.inttoptr(it, cgutils.voidptr_t) for it in args[:2])
        cgutils.raw_memcpy(builder, to, source, args[2], 1)
        return context.get_dummy_value()

    return types.none(types.int64, types.int64, types.int64), build


@intrinsic
def _fence(typing_context: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        builder.fence("seq_cst")
        return context.get_dummy_value()

    return types.none(), build


@helper
def _stream(to: int, source: int, size: int) -> None:
    first = min(-to % _LINE, size)
    end = size - (size - first) % _LINE
    _copy_bytes(to, source, first)
    for at in range(first, end, _LINE):
        _stream_line(to + at, source + at)
    _copy_bytes(to + end, source + end, size - end)


@kernel
def stream_rows(to: int, source: int, row_bytes: int, chosen: bytes) -> None:
    """Between two addresses, the rows whose byte in `chosen` isn't 0."""
    _fence()  # even on x86 these stores keep no order with others, such as those of generations and headers
    for row in range(len(chosen)):
        if chosen[row]:
            _stream(to + row * row_bytes, source + row * row_bytes, row_bytes)
    _fence()
