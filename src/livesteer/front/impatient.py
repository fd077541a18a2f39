"""Calls on a file system that may hang, from code that must answer at once and can do without them."""

from __future__ import annotations

import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import Future, wait
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")
_WAITING_MAX = 1 << 14
_Calls = SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None]


class Impatient:
    """Raises TimeoutError for a call that takes too long, and at once for all others until that one returns.

    The call still runs to its end.
    """

    def __init__(self, name: str, wait_s: float) -> None:
        self._wait_s = wait_s
        self._last: Future[Any] | None = None
        self._last_due = 0.0
        self._calls: _Calls = SimpleQueue()
        weakref.finalize(self, self._calls.put, None)
        threading.Thread(target=_work, args=(self._calls,), name=name, daemon=True).start()

    def call(self, function: Callable[[], T], wait_s: float | None = None) -> T:
        wait_s = self._wait_s if wait_s is None else wait_s
        if self._last:
            self._last.exception(min(wait_s, max(0.0, self._last_due - time.monotonic())))
        self._last, self._last_due = Future(), time.monotonic() + self._wait_s
        self._calls.put((function, self._last))
        return self._last.result(wait_s)

    def order(self, function: Callable[[], Any]) -> None:
        """As `call`, but it runs in its turn however late, unless very many wait. Its result and errors are dropped."""
        if self._calls.qsize() < _WAITING_MAX:
            behind = self._last is not None and not self._last.done()
            self._last, self._last_due = Future(), time.monotonic() + self._wait_s
            self._calls.put((function, self._last))
            wait([self._last], 0 if behind else self._wait_s)

    def finish(self, wait_s: float) -> None:
        wait([self._last] if self._last else [], wait_s)


def _work(calls: _Calls) -> None:
    while call := calls.get():
        try:
            call[1].set_result(call[0]())
        except Exception as error:
            call[1].set_exception(error)
        del call  # which may hold the owner
