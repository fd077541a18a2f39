"""A repeating timer that knows when its own process was held up."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable

from livesteer.tree.delays import Lasting

DROP_AFTER_SILENCES = 5  # Either end of a link gives it up only after so many.
_HOLDUPS_MAX = 64


class Pulse:
    def __init__(self, interval_s: float, tick: Callable[[], None]) -> None:
        self.held = Lasting()  # how long a message waits for this process, if it comes at a random moment
        self._loop = asyncio.get_running_loop()
        self._interval_s, self._tick = interval_s, tick
        self._fired_at = self._loop.time()
        self._holdups: deque[tuple[float, float]] = deque(maxlen=_HOLDUPS_MAX)  # when each began and ended
        self._timer = self._loop.call_soon(self._fire)

    def silence_s(self, heard_at: float) -> float:
        """How long a peer has been silent, leaving out time in which we could not have heard it."""
        silence_s = self._loop.time() - heard_at
        for began, ended in reversed(self._holdups):
            if ended <= heard_at:
                break
            silence_s -= ended - max(began, heard_at)
        return silence_s

    def holdup_s(self, lately_s: float) -> float:
        """How long this process was last held up, if that has ended so lately."""
        now = self._loop.time()
        if (unfired_s := now - self._fired_at) > 2 * self._interval_s:
            return unfired_s - self._interval_s
        began, ended = self._holdups[-1] if self._holdups else (now, now)
        return ended - began if now - ended < lately_s else 0.0

    def cancel(self) -> None:
        self._timer.cancel()

    def _fire(self) -> None:
        now = self._loop.time()
        if now - self._fired_at > 2 * self._interval_s:
            self._holdups.append((self._fired_at + self._interval_s, now))
        # Each tick that a pause has displaced is a sample too, or a long pause would weigh no more than a short run.
        late_s = now - self._fired_at - self._interval_s
        for missed in range(min(int(late_s / self._interval_s), _HOLDUPS_MAX) + 1):
            self.held.add(now, late_s - missed * self._interval_s)
        self._fired_at = now
        self._timer = self._loop.call_later(self._interval_s, self._fire)
        self._tick()
