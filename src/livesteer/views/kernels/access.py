"""Declaring kernels, and reading fields by address."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from hashlib import blake2b
from pathlib import Path
from typing import Any, cast

import numpy as np
from llvmlite import ir
from numba import njit, types
from numba.extending import intrinsic

from livesteer.model import grid, region, table
from livesteer.model.table import BASE, HI, KIND, LO, PART, ROW, ROW_STRIDE

_TYPES = {
    "bool": types.boolean,
    "int": types.int64,
    "float": types.float64,
    "Ints": types.int64[::1],
    "Floats": types.float64[::1],
    "IntTable": types.int64[:, ::1],
    "FloatTable": types.float64[:, ::1],
}
Ints = np.ndarray
Floats = np.ndarray
IntTable = np.ndarray
FloatTable = np.ndarray


def _fingerprint() -> str:
    """Numba's cache notices changes only in a function's own file, and kernels inline code and constants of others."""
    sources = [path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py"))]
    constants = [item for module in (grid, region, table) for item in vars(module).items() if type(item[1]) is int]
    return blake2b(b"".join(sources) + repr(constants).encode(), digest_size=4).hexdigest()


_FINGERPRINT = _fingerprint()
_jit: Any = partial(cast(Any, njit), error_model="numpy", no_cfunc_wrapper=True)


def kernel(function: Callable[..., Any]) -> Any:
    """Compile now, for the annotated types alone, so that no query ever waits for the compiler."""
    signature = tuple(_TYPES[hint] for name, hint in function.__annotations__.items() if name != "return")
    function.__qualname__ += f"_{_FINGERPRINT}"  # names its files in the cache
    return _jit(signature, cache=True)(function)


# These are called only from kernels. A helper allocates nothing, so it can do without costly reference counts.
allocating: Any = partial(_jit, no_cpython_wrapper=True)
helper: Any = partial(allocating, _nrt=False)


@intrinsic
def _load(typing_context: Any, address: Any, number: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        pointer = builder.inttoptr(args[0], context.get_value_type(signature.return_type).as_pointer())
        return builder.load(pointer, align=1)

    return number.instance_type(types.int64, number), build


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


load: Any = _load
prefetch: Any = _prefetch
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
def origin(patches: IntTable, where: IntTable, patch: int) -> tuple[int, int, int]:
    """A patch's row in an address table, the address of its first cell, and its kind of number."""
    slot = patch if where.shape[0] == patches.shape[1] else patches[PART, patch]
    return slot, where[slot, BASE] + patches[ROW, patch] * where[slot, ROW_STRIDE], where[slot, KIND]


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
