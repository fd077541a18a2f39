"""Wakes each agent once for a departure, since a message costs a node far more than what is in it.

The agents' parent tells the gateways when to send their batches for the ranks, so those come at about the same moment.
So do paced batches about frames. The first waits a little for the other gateways that have lately sent any. What can
wait until then rides along.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable

from livesteer.tree.children import Children
from livesteer.tree.timetable import Timetable
from livesteer.wire import tree
from livesteer.wire.link import Link, frame

_WAIT_STEPS = 0.05
_WAIT_S_MAX = 0.02
_LATELY_STEPS = 2
_ALONG_BYTES_MAX = 256  # A step batcher may come after a quick node has voted, and a ballot carries only a few entries.
_ALONG_BYTES_MAX_LONG, _LONG_STEP_S = 1024, 0.15  # It carries more where steps are long.
_WAIT_GAPS = 0.125  # Gateways count their gaps from the news of a step, which reaches a busy one later.


class StepBatcher:
    """`tell` is given what every gateway must hear, before any answers of that boundary."""

    def __init__(self, children: Children, tell: Callable[[tree.Departures], None]) -> None:
        self._children = children
        self._tell = tell
        self._loop = asyncio.get_running_loop()
        self._timetable = Timetable()
        self._heard_at: dict[int, float] = {}  # Each gateway was last heard from at this time.
        self._awaited: set[int] = set()
        self._expected_at = 0.0  # The gateways are next to send at this time.
        self._gap_s = 0.0  # Departures are this far apart, if they are evenly spaced.
        self._leaves_at = math.inf
        self._has_batches = False  # True if what is to leave then is more than what rides along.
        self._timer: asyncio.Handle | None = None

    def hear(self, answers: tree.Answers) -> None:
        now = self._loop.time()
        if answers.mark and (departures := self._timetable.hear(answers, answers.mark, now)):
            self._expected_at = now + min(departures.waits_s, default=0.0)
            self._gap_s = departures.gap_s
            self._tell(departures)
            if self._leaves_at < self._expected_at and not self._has_batches:  # What waits has missed this boundary.
                self._leaves_at = math.inf
                self._leave_with_next()

    def add(self, batch: tree.Batch) -> None:
        children = self._children
        if not children.current or batch.attempt != children.attempt:
            return
        data = frame(batch)
        for child in children.current:
            child.link.post_framed(data)
        children.asked += len(children.current)
        self._timetable.note_sent(batch)
        self._depart(batch.gateway, self._gap_s, _LATELY_STEPS * self._step_s, self._wait_s)

    def note_paced(self, batch: tree.Batch) -> None:
        """It is about a frame, and has been posted to the agents that it concerns."""
        self._depart(batch.gateway, batch.gap_s, 1.5 * batch.gap_s, _WAIT_GAPS * batch.gap_s)

    def take_along(self, link: Link, message: tree.Message) -> None:
        """Send it in time for the next boundary."""
        bytes_max = _ALONG_BYTES_MAX_LONG if self._gap_s or self._step_s > _LONG_STEP_S else _ALONG_BYTES_MAX
        if self._loop.time() < self._expected_at and link.posted_bytes < bytes_max:
            link.post(message)
            self._leave_with_next()
        else:
            link.send(message)

    def pass_stored(self, stored: tree.Stored) -> None:
        """While the run goes on, it waits for a child's next wake. An agent whose ranks have ended waits for it."""
        for child in self._children.by_name.values():
            (child.link.send if child.vitals.ended or not child.ranks else child.link.post)(stored)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()

    @property
    def _step_s(self) -> float:
        return self._children.current[0].vitals.step_s if self._children.current else 0.0

    @property
    def _wait_s(self) -> float:
        return min(_WAIT_STEPS * self._step_s, _WAIT_S_MAX)

    def _depart(self, gateway: int, gap_s: float, lately_s: float, wait_s: float) -> None:
        now = self._loop.time()
        if not self._awaited:
            just_now_s = gap_s / 2 or 3 * wait_s  # A batch as new as that was for this same departure.
            self._awaited = {other for other, at in self._heard_at.items() if just_now_s < now - at < lately_s}
        self._heard_at[gateway] = now
        self._has_batches = True
        self._expected_at = max(self._expected_at, now + gap_s)
        self._awaited.discard(gateway)
        self._leave_by(now + wait_s * bool(self._awaited))

    def _leave_with_next(self) -> None:
        """In a rest the next departure is many steps away, and the ranks may take commands sooner."""
        self._leave_by(min(self._expected_at, self._loop.time() + self._step_s) + 2 * self._wait_s)

    def _leave_by(self, at: float) -> None:
        if at < self._leaves_at:
            self.close()
            self._leaves_at = at
            self._timer = self._loop.call_at(at, self._leave)

    def _leave(self) -> None:
        self._leaves_at = math.inf
        self._has_batches = False
        self._awaited.clear()
        for child in list(self._children.by_name.values()):
            child.link.flush()
