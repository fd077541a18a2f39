"""A `livesteer_comm`, as the communicator that the library takes."""

from __future__ import annotations

from collections.abc import Callable
from ctypes import CFUNCTYPE, Structure, addressof, c_char, c_int, c_void_p, string_at
from functools import partial
from typing import Any

import numpy as np

from livesteer.model.errors import SteeringError
from livesteer.rank.collectives.comm import minimum_by_messages

Reduce = Callable[[int, int, np.ndarray], int]  # the shim's: calls the function at an address, with data and values
_Post = CFUNCTYPE(c_int, c_void_p, c_void_p, c_int, c_int, c_int)
_PIECE_BYTES_MAX = 1 << 30  # counts are C ints
# MPI writes to a request's array even if the run has been dropped.
_under_way: set[_Request] = set()


class _Functions(Structure):
    _fields_ = (
        ("rank", c_int),
        ("size", c_int),
        ("data", c_void_p),
        ("minimum", c_void_p),
        ("broadcast", CFUNCTYPE(c_int, c_void_p, c_void_p, c_int, c_int)),
        ("start_minimum", c_void_p),
        ("finish_minimum", CFUNCTYPE(c_int, c_void_p, c_int, c_void_p)),
    )


class CompiledComm:
    def __init__(self, address: int, least: float, reduce: Reduce, data_bytes: int, post: int) -> None:
        """With `data_bytes`, each reduction or message that is started gets its own copy of the data."""
        self._functions = it = _Functions.from_buffer_copy(_Functions.from_address(address))
        self._first: float | None = least  # the result of the first minimum, which the shim has already run
        self.rank, self.size, self._data, self._minimum = it.rank, it.size, it.data or 0, it.minimum
        self._reduce, self._data_bytes = reduce, data_bytes if it.data else 0
        self.independent = bool(self._data_bytes and post and it.finish_minimum)
        if self.independent:
            self.minimum_or_leave = partial(minimum_by_messages, self, partial(self._post, _Post(post)))
        if it.start_minimum and it.finish_minimum:
            self.start_minimum = self._start_minimum

    def minimum(self, values: np.ndarray) -> None:
        if self._first is not None:
            values[0], self._first = self._first, None
        elif code := self._reduce(self._minimum, self._data, values):
            _check(code)

    def broadcast(self, data: bytes | None, root: int) -> bytes:
        size = np.array([len(data or b"")], np.int64)
        _check(self._functions.broadcast(self._data, _address(size), size.nbytes, root))
        buffer = bytearray(data or b"") if self.rank == root else bytearray(int(size[0]))
        for start in range(0, len(buffer), _PIECE_BYTES_MAX):
            count = min(len(buffer) - start, _PIECE_BYTES_MAX)
            _check(self._functions.broadcast(self._data, _address(buffer) + start, count, root))
        return bytes(buffer)

    def _start_minimum(self, values: np.ndarray) -> _Request:
        return self._start(values, lambda data: self._reduce(self._functions.start_minimum, data, values))

    def _post(self, post: Callable[..., int], values: np.ndarray, rank: int, sends: bool) -> _Request:
        return self._start(values, lambda data: post(data, _address(values), len(values), rank, sends))

    def _start(self, values: np.ndarray, begin: Callable[[int], int]) -> _Request:
        copy = np.frombuffer(string_at(self._data, self._data_bytes), np.uint8).copy()
        data = _address(copy) if self._data_bytes else self._data
        _under_way.add(request := _Request(self._functions.finish_minimum, data, (copy, values)))
        _check(begin(data))
        return request


class _Request:
    def __init__(self, finish: Callable[[int, int, int], int], data: int, memory: Any) -> None:
        self._finish, self._data, self._memory = finish, data, memory

    def Test(self) -> bool:
        return self._is_done(wait=False)

    def Wait(self) -> None:
        self._is_done(wait=True)

    def _is_done(self, wait: bool) -> bool:
        done = c_int()
        _check(self._finish(self._data, wait, addressof(done)))
        if wait or done.value:
            _under_way.discard(self)
        return bool(done.value)


def _address(buffer: Any) -> int:
    return addressof(c_char.from_buffer(buffer))


def _check(code: int) -> None:
    if code:
        raise SteeringError(f"the solver's communicator failed with code {code}")
