"""Calls on a file system that may hang, from code that must go on answering."""

from __future__ import annotations

import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")
_WAITING_MAX = 1 << 14
_Calls = SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None]


class Worker:
    """Makes calls in turn, on a thread that can't keep the process from ending, as an executor's would."""

    def __init__(self, name: str) -> None:
        self._calls: _Calls = SimpleQueue()
        weakref.finalize(self, self._calls.put, None)
        threading.Thread(target=_work, args=(self._calls,), name=name, daemon=True).start()

    def submit(self, function: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        if self._calls.qsize() < _WAITING_MAX:
            self._calls.put((function, future))
        else:
            future.set_exception(TimeoutError())
        return future


class Impatient:
    """Raises TimeoutError for a call that takes too long, and at once for all others until that one returns.

    The call still runs to its end.
    """

    def __init__(self, name: str, wait_s: float) -> None:
        self._wait_s, self._worker = wait_s, Worker(name)
        self._last: Future[Any] | None = None
        self._last_due = 0.0

    def call(self, function: Callable[[], T], wait_s: float | None = None) -> T:
        wait_s = self._wait_s if wait_s is None else wait_s
        if self._last:
            self._last.exception(min(wait_s, max(0.0, self._last_due - time.monotonic())))
        self._last_due = time.monotonic() + self._wait_s
        self._last = future = self._worker.submit(function)
        return future.result(wait_s)


def _work(calls: _Calls) -> None:
    while call := calls.get():
        try:
            if call[1].set_running_or_notify_cancel():
                call[1].set_result(call[0]())
        except Exception as error:
            call[1].set_exception(error)
        del call  # which may hold the owner
