"""Programs: expressions after parsing, as they travel to ranks and agents. native/programs.c runs them.

A program's slots are its inputs, then its numbers, then the result of each operation. The last is its value.
It names only stored fields, and those that a function derives, so running it needs no definitions.
"""

from __future__ import annotations

import math
import operator
import struct
from collections.abc import Sequence
from enum import IntEnum
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from livesteer import _native

FLOAT64, INT64, UINT64 = 0, 2, 3  # How an input or a number is read. They are the kernels' numbers for those types.

_MARK = 0xFF  # No name begins with this byte, so a kernel can be given either.
_HEAD = struct.Struct("=Bx3H")  # the mark, and the counts of inputs, numbers and operations
_OPERATION = struct.Struct("=4H")
_INPUT = struct.Struct("=2I")  # how it is read, and the size of the name that follows
_DTYPES = {FLOAT64: "float64", INT64: "int64", UINT64: "uint64"}


class Op(IntEnum):
    """NORM is sqrt(a * a + b * b). The ORDERs give -1, 0 or 1, for a 64-bit integer beside a number of its type."""

    COPY, NEGATE, ABS, SQRT, NOT, ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER, HYPOT, NORM, MIN, MAX = range(14)
    LESS, AT_MOST, EQUAL, UNEQUAL, AND, OR, ORDER_SIGNED, ORDER_UNSIGNED, WHERE = range(14, 23)

    @property
    def arity(self) -> int:
        return 1 if self <= Op.NOT else 3 if self is Op.WHERE else 2


class Program(NamedTuple):
    inputs: tuple[str, ...]  # fields' names
    kinds: tuple[int, ...]  # how each is read
    numbers: tuple[bytes, ...]  # of 8 bytes each
    operations: tuple[tuple[int, ...], ...]  # an Op and three earlier slots, of which it may use fewer

    def pack(self) -> bytes:
        names = [name.encode() for name in self.inputs]
        packed = [_HEAD.pack(_MARK, len(names), len(self.numbers), len(self.operations)), *self.numbers]
        packed += [_OPERATION.pack(*it) for it in self.operations]
        packed += [_INPUT.pack(kind, len(name)) + name for name, kind in zip(names, self.kinds, strict=True)]
        return b"".join(packed)

    @staticmethod
    @lru_cache(256)
    def unpack(data: bytes) -> Program:
        _, inputs, numbers, operations = _HEAD.unpack_from(data)
        at = _HEAD.size + 8 * (numbers + operations)
        words = [data[start : start + 8] for start in range(_HEAD.size, at, 8)]
        names, kinds = [], []
        for _ in range(inputs):
            kind, size = _INPUT.unpack_from(data, at)
            at += _INPUT.size + size
            names.append(data[at - size : at].decode())
            kinds.append(kind)
        steps = tuple(map(_OPERATION.unpack, words[numbers:]))
        return Program(tuple(names), tuple(kinds), tuple(words[:numbers]), steps)

    def evaluate(self, arrays: Sequence[Any], xp: Any = None) -> Any:
        """Its float64 values, from an array for each input, all of one shape.

        `xp` is the namespace of arrays that are not NumPy's. Its `**` and `hypot` may differ in the last bit.
        """
        if xp is not None:
            return self._evaluate_in(xp, arrays)
        inputs = [np.require(it, _DTYPES[kind], ["C", "A"]) for it, kind in zip(arrays, self.kinds, strict=True)]
        values = np.empty(inputs[0].shape)
        _native.evaluate(self.pack(), inputs, values)
        return values

    def _evaluate_in(self, xp: Any, arrays: Sequence[Any]) -> Any:
        slots = [xp.asarray(it, dtype=getattr(xp, _DTYPES[kind])) for it, kind in zip(arrays, self.kinds, strict=True)]
        one = xp.ones_like(slots[0], dtype=xp.float64)
        slots += [one * struct.unpack("d", it)[0] for it in self.numbers]
        for op, a, b, c in self.operations:
            if op in (Op.ORDER_SIGNED, Op.ORDER_UNSIGNED):
                [whole] = struct.unpack("q" if op == Op.ORDER_SIGNED else "Q", self.numbers[b - len(self.inputs)])
                slots.append(xp.where(slots[a] == whole, 0 * one, xp.where(slots[a] > whole, one, -one)))
            else:
                slots.append(_apply(xp, one, op, slots[a], slots[b], slots[c]))
        return slots[-1]


_OPERATORS: dict[int, Any] = {
    Op.ADD: operator.add,
    Op.SUBTRACT: operator.sub,
    Op.MULTIPLY: operator.mul,
    Op.DIVIDE: operator.truediv,
    Op.POWER: operator.pow,
    Op.COPY: lambda a, _: 1 * a,
    Op.NEGATE: lambda a, _: -a,
    Op.ABS: lambda a, _: abs(a),
}
_CONDITIONS: dict[int, Any] = {
    Op.LESS: operator.lt,
    Op.AT_MOST: operator.le,
    Op.EQUAL: operator.eq,
    Op.UNEQUAL: operator.ne,
    Op.NOT: lambda a, _: a == 0,
    Op.AND: lambda a, b: (a != 0) & (b != 0),
    Op.OR: lambda a, b: (a != 0) | (b != 0),
}
_FUNCTIONS: dict[int, str] = {Op.HYPOT: "hypot", Op.MIN: "minimum", Op.MAX: "maximum"}


def _apply(xp: Any, one: Any, op: int, a: Any, b: Any, c: Any) -> Any:
    """An operation repeats its first slot in place of those that it doesn't use."""
    if op in _OPERATORS:
        return _OPERATORS[op](a, b)
    if op in _FUNCTIONS:
        return getattr(xp, _FUNCTIONS[op])(a, b)
    if op in (Op.SQRT, Op.NORM):
        return xp.sqrt(a if op == Op.SQRT else a * a + b * b)
    if op == Op.WHERE:
        return xp.where(xp.isnan(a), a, xp.where(a != 0, b, c))
    unknown = xp.isnan(a) | xp.isnan(b)
    if op == Op.AND:
        unknown = unknown & (a != 0) & (b != 0)
    return xp.where(unknown, math.nan * one, xp.where(_CONDITIONS[op](a, b), one, 0 * one))
