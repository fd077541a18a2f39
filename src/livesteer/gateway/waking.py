"""Gets a fresh step for the first query after a calm.

While nobody asks, the ranks keep few steps, so the newest may be seconds old. Any question makes them keep more, from
two ballots later. So a query that finds an old step after a calm sends a question ahead, and waits for the next frame.
The step may be stuck instead, so the wait is short and happens once. A new attempt may be on machines that nobody has
asked, so it begins in a calm.

While a node is out of reach, a frame can be used only once the next has proved it. So the newest that is usable may
have just arrived and still be old, and the wait is for one that no node had kept before.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable

from msgspec import Raw

from livesteer.gateway.flight import Waiter
from livesteer.gateway.picture import Picture
from livesteer.tree import details
from livesteer.tree.fanout import Fanout
from livesteer.wire import codec, tree

_FRESH_S = 0.05  # or a step, if that is longer: by how much the next frame may be overdue
_WAIT_STEPS, _WAIT_S_MIN = 4, 0.5


class Waking:
    """`on_timeout` is called when those that are held have waited long enough."""

    def __init__(self, picture: Picture, fanout: Fanout, on_timeout: Callable[[], None]) -> None:
        self._picture, self._fanout, self._on_timeout = picture, fanout, on_timeout
        self._loop = asyncio.get_running_loop()
        self._until = -math.inf
        self._calm_from = (0, -math.inf)  # an attempt, and a time in it
        self._old = (0, 0)  # the attempt, and the newest frame that any node had when the question went
        self._timer: asyncio.Handle | None = None

    def note_asked(self, now: float) -> None:
        self._calm_from = self._picture.attempt, now + tree.WATCHED_S

    def holds(self, waiter: Waiter) -> bool:
        """Whether a query should wait for the next frame. One with too little time gets the step that there is."""
        now, picture = self._loop.time(), self._picture
        if not picture.mark or picture.vitals.ended:
            return False
        if not self._timer and (picture.attempt, now) >= self._calm_from and self._is_old(picture.mark, now):
            self._wake(now)
        waits = self._timer is not None and (picture.attempt, picture.mark.serial) <= self._old
        return waits and self._until < waiter.deadline - waiter.query.timeout_s / 4

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _is_old(self, mark: tree.Mark, now: float) -> bool:
        """Whether the ranks have probably gone on since."""
        picture, step_s = self._picture, self._picture.vitals.step_s
        overdue = now >= picture.advanced_at + step_s + max(step_s, _FRESH_S)
        return (overdue or mark.serial < picture.newest) and not picture.stalled

    def _wake(self, now: float) -> None:
        picture = self._picture
        self._old = picture.attempt, picture.newest
        self.note_asked(now)
        self._until = now + max(_WAIT_STEPS * picture.vitals.step_s, _WAIT_S_MIN)
        self._timer = self._loop.call_at(self._until, self._time_out)
        ask = tree.Ask(0, picture.attempt, 0, "", details.PATH, Raw(codec.encode({})), None, None, _WAIT_S_MIN)
        self._fanout.close(self._fanout.ask(ask, lambda tally: None))

    def _time_out(self) -> None:
        self._timer = None
        self._on_timeout()
