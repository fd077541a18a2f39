"""Reading fields by address."""

from __future__ import annotations

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from livesteer.model.jit import IntTable, helper, subroutine
from livesteer.model.table import BASE, GROUP, HI, KIND, LO, PART, ROW, ROW_STRIDE

_KIND_SHIFT = 56  # addresses are below this bit
_ADDRESS = (1 << _KIND_SHIFT) - 1
_AHEAD = 256  # cells that are on their way from memory while one is read


@intrinsic
def _load(typing_context: Any, address: Any, number: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        pointer = builder.inttoptr(args[0], context.get_value_type(signature.return_type).as_pointer())
        return builder.load(pointer, align=1)

    return number.instance_type(types.int64, number), build


@intrinsic
def _store(typing_context: Any, address: Any, number: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        builder.store(args[1], builder.inttoptr(args[0], args[1].type.as_pointer()), align=1)
        return context.get_dummy_value()

    return types.none(types.int64, number), build


@intrinsic
def _prefetch(typing_context: Any, address: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        word, pointer = ir.IntType(32), builder.inttoptr(args[0], ir.IntType(8).as_pointer())
        shape = ir.FunctionType(ir.VoidType(), [pointer.type, word, word, word])
        for_reading, keep_close, of_data = word(0), word(3), word(1)
        builder.call(
            builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=shape),
            [pointer, for_reading, keep_close, of_data],
        )
        return context.get_dummy_value()

    return types.none(types.int64), build


@intrinsic
def _trailing_zeros(typing_context: Any, number: Any) -> Any:
    return number(number), lambda context, builder, signature, args: builder.cttz(args[0], ir.IntType(1)(0))


@intrinsic
def _count_ones(typing_context: Any, number: Any) -> Any:
    return number(number), lambda context, builder, signature, args: builder.ctpop(args[0])


count_ones: Any = _count_ones
load: Any = _load
prefetch: Any = _prefetch
store: Any = _store
trailing_zeros: Any = _trailing_zeros


@helper
def value_at(kind: int, address: int) -> Any:
    """Kinds are numbered as in `table.KINDS`."""
    if kind == 0:
        return load(address, np.float64)
    if kind == 1:
        return np.float64(load(address, np.float32))
    if kind == 2:
        return np.float64(load(address, np.int64))
    if kind == 3:
        return np.float64(load(address, np.int32))
    if kind == 4:
        return np.float64(load(address, np.int16))
    if kind == 5:
        return np.float64(load(address, np.int8))
    if kind == 6:
        return np.float64(load(address, np.uint64))
    if kind == 7:
        return np.float64(load(address, np.uint32))
    if kind == 8:
        return np.float64(load(address, np.uint16))
    return np.float64(load(address, np.uint8))


@helper
def tagged(address: int, kind: int) -> int:
    """An address as `fetch` takes it. Offsets can still be added."""
    return address | kind << _KIND_SHIFT


@subroutine
def fetch(first: int, count: int, step: int) -> None:
    """Replace evenly spaced tagged addresses with their values. They are too scattered for the CPU to foresee."""
    last = first + (count - 1) * step
    for n in range(min(_AHEAD, count)):
        prefetch(load(first + n * step, np.int64) & _ADDRESS)
    for n in range(count):
        at = first + n * step
        prefetch(load(min(at + _AHEAD * step, last), np.int64) & _ADDRESS)
        word = load(at, np.int64)
        store(at, load(word, np.float64) if word <= _ADDRESS else value_at(word >> _KIND_SHIFT, word & _ADDRESS))


@helper
def coarsen(cells: int, scale: int) -> int:
    return cells // scale if scale & (scale - 1) else cells >> trailing_zeros(scale)


@helper
def origin(patches: IntTable, where: IntTable, patch: int) -> tuple[int, int, int]:
    """A patch's row in an address table, the address of its first cell, and its kind of number."""
    slot = patch if where.shape[0] == patches.shape[1] else patches[PART, patch]
    return slot, where[slot, BASE] + patches[ROW, patch] * where[slot, ROW_STRIDE], where[slot, KIND]


@helper
def members(patches: IntTable, group: int) -> Any:
    return range(group * GROUP, min(group * GROUP + GROUP, patches.shape[1]))


@helper
def within(boxes: IntTable, column: int, reach: Any) -> Any:
    """Whether a patch or a group lies inside a box of finest cells."""
    inside = True
    for axis in range(3):
        inside &= (boxes[LO + axis, column] >= reach[axis]) & (boxes[HI + axis, column] <= reach[axis + 3])
    return inside


@helper
def meets(boxes: IntTable, column: int, reach: tuple[int, int, int, int, int, int]) -> Any:
    """Whether a patch or a group overlaps a box of finest cells."""
    return (
        (boxes[LO, column] < reach[3])
        & (boxes[HI, column] > reach[0])
        & (boxes[LO + 1, column] < reach[4])
        & (boxes[HI + 1, column] > reach[1])
        & (boxes[LO + 2, column] < reach[5])
        & (boxes[HI + 2, column] > reach[2])
    )
