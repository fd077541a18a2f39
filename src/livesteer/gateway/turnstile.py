"""Lets commands into the log no faster than they apply. They apply in order, so a backlog is everybody's wait.

A command is open from when it is let in until its step is saved. There are two lanes, each with a limit on those.

- The main lane holds what its last two batches applied, and one more. So it grows while the ranks keep up, and
  shrinks when they don't. Each gateway measures its own, and the one more evens out their shares.
- The side lane is for a caller with few commands open, who has not been pressing lately, when the main one is full.

Other commands wait here for a moment, and callers take turns. One that has waited too long is refused, with those
behind it, and nothing is logged: the client may send them again.
"""

from __future__ import annotations

import asyncio
import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, NamedTuple
from weakref import WeakKeyDictionary

from livesteer.gateway.caller import Caller
from livesteer.gateway.picture import Picture
from livesteer.model.entries import BACKLOG_MAX, WAIT_FOR_TURN_S
from livesteer.model.errors import Overloaded, SteeringError

if TYPE_CHECKING:
    from livesteer.log import CommandLog

CALM_OPEN, SIDE_OPEN, MODEST_OPEN = 64, 32, 4  # in the main lane while nobody waits; in the side lane; of one caller
_GROWTH = 1
_EMPTIED_GAIN = 3  # after a batch that left nothing in the log
_BATCHES, _BATCHES_S_MIN = 2, 0.06  # fast steps are shorter than a command's way through the log and the tree
_PRESSED_S, _PRESSED_STEPS = 1.5, 3
_LOG_BACKLOG_MAX = BACKLOG_MAX * 7 // 8  # beyond its own limit, the log refuses for good
_WAITING_MAX, _WAITING_BYTES_MAX = 16384, 16 << 20
_RETRY_AFTER_S = 0.05
_TOO_FAST = "commands are coming faster than they can apply, and many are waiting"


class Entrant(NamedTuple):
    """One of the two functions is called, once. `enter` gives the log's answer, or None if it wasn't asked."""

    enter: Callable[[], asyncio.Future[int] | None]
    refuse: Callable[[SteeringError], None]
    size: int


class _Share:
    def __init__(self) -> None:
        self.waiting: deque[tuple[float, Entrant]] = deque()  # with when each is refused
        self.open = 0
        self.turn = 0  # its last, counted among all callers'; the loop's clock would tie those of one round
        self.pressed_until = self.refused_until = -math.inf


class Turnstile:
    def __init__(self, log: CommandLog, picture: Picture) -> None:
        self._log, self._picture = log, picture
        self._loop = asyncio.get_running_loop()
        self._shares: WeakKeyDictionary[Caller, _Share] = WeakKeyDictionary()
        self._queued: dict[Caller, _Share] = {}
        self._unsaved: deque[tuple[int, _Share, bool]] = deque()  # index, whose, and whether by the side lane
        self._batches: deque[tuple[float, int]] = deque()  # when each was saved, and the main lane's part of it
        self._saved = log.saved
        self._main = self._side = self._committing = self._measured = self._turns = 0
        self._limit = _GROWTH
        self._waiting = self._waiting_bytes = 0
        self._contended_until = self._measured_until = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def offer(self, caller: Caller, entrant: Entrant) -> None:
        share, now = self._shares.get(caller) or self._shares.setdefault(caller, _Share()), self._loop.time()
        if now < share.refused_until:  # it was on its way, and the log would find that its predecessor is missing
            return entrant.refuse(Overloaded(_TOO_FAST, _RETRY_AFTER_S))
        if not self._queued and self._has_room(now):
            return self._let_in(share, entrant, side=False)
        modest = share.open < MODEST_OPEN and share.pressed_until < now
        if modest and not share.waiting and self._side < SIDE_OPEN:
            return self._let_in(share, entrant, side=True)
        self._contended_until = self._lately_until(now)
        if not modest:
            share.pressed_until = self._contended_until
        share.waiting.append((now + WAIT_FOR_TURN_S, entrant))
        self._queued[caller] = share
        self._waiting += 1
        self._waiting_bytes += entrant.size
        if self._waiting > _WAITING_MAX or self._waiting_bytes > _WAITING_BYTES_MAX:
            self._turn_away(caller)
        elif not self._timer:
            self._timer = self._loop.call_later(WAIT_FOR_TURN_S, self._expire)

    def log_changed(self) -> None:
        if self._log.saved != self._saved:
            self._saved, before = self._log.saved, self._main
            while self._unsaved and self._unsaved[0][0] <= self._saved:
                self._close(*self._unsaved.popleft()[1:])
            self._measure(before - self._main)
        self._serve()

    def _measure(self, count: int) -> None:
        batches, now = self._batches, self._loop.time()
        batches.append((now, count))
        self._measured += count
        self._measured_until = self._lately_until(now)
        while len(batches) > _BATCHES and batches[0][0] < now - _BATCHES_S_MIN:
            self._measured -= batches.popleft()[1]
        emptied = self._saved == self._log.head
        self._limit = max(self._measured, _EMPTIED_GAIN * count * emptied) + _GROWTH

    def _has_room(self, now: float) -> bool:
        log = self._log
        limit = self._limit if now < self._measured_until else _GROWTH
        if now > self._contended_until:
            limit = max(limit, CALM_OPEN)
        return log.sealed or (self._main < limit and log.head + self._committing - log.saved < _LOG_BACKLOG_MAX)

    def _serve(self) -> None:
        """In rounds of one command each, from the caller that has gone longest without."""
        now = self._loop.time()
        while self._queued and self._has_room(now):
            for caller, share in sorted(self._queued.items(), key=lambda item: item[1].turn):
                if caller.gone:
                    self._turn_away(caller)
                elif self._has_room(now):
                    self._let_in(share, self._next_of(caller), side=False)

    def _let_in(self, share: _Share, entrant: Entrant, side: bool) -> None:
        if (logged := entrant.enter()) is None:
            return
        share.open += 1
        share.turn = self._turns = self._turns + 1
        self._committing += 1
        self._side += side
        self._main += not side
        logged.add_done_callback(partial(self._answered, share, side))

    def _answered(self, share: _Share, side: bool, logged: asyncio.Future[int]) -> None:
        self._committing -= 1
        if logged.cancelled() or logged.exception() or logged.result() <= self._log.saved:
            self._close(share, side)
            self._serve()
        else:
            self._unsaved.append((logged.result(), share, side))

    def _close(self, share: _Share, side: bool) -> None:
        share.open -= 1
        self._side -= side
        self._main -= not side

    def _next_of(self, caller: Caller) -> Entrant:
        waiting = self._queued[caller].waiting
        _, entrant = waiting.popleft()
        if not waiting:
            del self._queued[caller]
        self._waiting -= 1
        self._waiting_bytes -= entrant.size
        return entrant

    def _expire(self) -> None:
        now = self._loop.time() + 0.002
        for caller in [caller for caller, share in self._queued.items() if share.waiting[0][0] <= now]:
            self._turn_away(caller)
        due = [share.waiting[0][0] for share in self._queued.values()]
        self._timer = self._loop.call_at(min(due), self._expire) if due else None

    def _turn_away(self, caller: Caller) -> None:
        share, now = self._queued[caller], self._loop.time()
        share.pressed_until, share.refused_until = self._lately_until(now), now + _RETRY_AFTER_S
        error = Overloaded(_TOO_FAST, _RETRY_AFTER_S)
        while caller in self._queued:
            self._next_of(caller).refuse(error)

    def _lately_until(self, now: float) -> float:
        return now + max(_PRESSED_S, _PRESSED_STEPS * self._picture.vitals.step_s)
