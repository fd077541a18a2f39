"""Keeps one user's burst of requests from holding up the gateway's loop, on which others' replies are waiting.

While several users are asking, each gets a slice of every pass of the loop. The rest of its requests wait, in order,
for the next pass. They have been counted against the gateway's memory, which bounds them.
"""

from __future__ import annotations

import asyncio
import math
from collections import deque
from collections.abc import Callable
from time import perf_counter
from typing import Any

SLICE_S = 2e-4
COMPANY_S = 2.0  # Another user counts as asking for this long after a request.

_Call = tuple[Callable[..., None], tuple[Any, ...]]


class RateLimiter:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._last_user: str | None = None
        self._company_until = -math.inf
        self._used_s: dict[str, float] = {}  # in this pass; the next is due as long as there are any
        self._waiting: dict[str, deque[_Call]] = {}

    def call(self, user: str, function: Callable[..., None], *args: Any) -> None:
        if user != self._last_user:
            if self._last_user is not None:
                self._company_until = self._loop.time() + COMPANY_S
            self._last_user = user
        if user in self._waiting or self._used_s.get(user, 0.0) >= SLICE_S:
            self._waiting.setdefault(user, deque()).append((function, args))
        elif self._loop.time() < self._company_until:
            self._time(user, function, args)
        else:
            function(*args)

    def _time(self, user: str, function: Callable[..., None], args: tuple[Any, ...]) -> None:
        if not self._used_s:
            self._loop.call_soon(self._begin_pass)
        began = perf_counter() - self._used_s.setdefault(user, 0.0)
        function(*args)
        self._used_s[user] = perf_counter() - began

    def _begin_pass(self) -> None:
        self._used_s.clear()
        for user, calls in list(self._waiting.items()):
            while calls and self._used_s.get(user, 0.0) < SLICE_S:
                self._time(user, *calls.popleft())
            if not calls:
                del self._waiting[user]
