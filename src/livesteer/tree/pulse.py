"""A repeating timer that knows when its own process was held up."""

from __future__ import annotations

import asyncio
from collections.abc import Callable


class Pulse:
    def __init__(self, interval_s: float, tick: Callable[[], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._interval_s, self._tick = interval_s, tick
        self._due_at = self._awake_since = self._loop.time()
        self._timer = self._loop.call_soon(self._fire)

    def silence_s(self, heard_at: float) -> float:
        """How long a peer has been silent, leaving out time in which we could not have heard it."""
        return self._loop.time() - max(heard_at, self._awake_since)

    def cancel(self) -> None:
        self._timer.cancel()

    def _fire(self) -> None:
        now = self._loop.time()
        if now - self._due_at > self._interval_s:
            self._awake_since = now
        self._due_at = now + self._interval_s
        self._timer = self._loop.call_later(self._interval_s, self._fire)
        self._tick()
