"""Offers updates to their subscribers a few at a time, so that other clients are served in between."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable, Iterator
from itertools import islice

from livesteer.gateway.topics import Cadence, Subscriber, Update
from livesteer.wire.api import Shown

_IN_A_PASS = 6  # of the loop
_STALE_S = 0.1  # An update that has waited so long for its turn gives way to a later one.


class Offers:
    def __init__(self, on_end: Callable[[Subscriber, Shown], None]) -> None:
        """`on_end` is called for each subscriber that has been offered the run's last step."""
        self._on_end = on_end
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[tuple[Cadence, Update, bool]] = deque()
        self._is_working = False

    def add(self, cadence: Cadence, update: Update, to_all: bool) -> None:
        """With `to_all` it is offered even if it isn't the cadence's next, since it may be news to some."""
        if (is_due := cadence.takes(update.shown, self._loop.time())) or to_all:
            self._waiting.append((cadence, update, is_due))
            if not self._is_working:
                self._is_working = True
                self._loop.call_soon(self._work, self._offer_each())

    def _work(self, offers: Iterator[bool]) -> None:
        if sum(islice(offers, _IN_A_PASS)) == _IN_A_PASS:
            self._loop.call_soon(self._work, offers)

    def _offer_each(self) -> Iterator[bool]:
        try:
            while self._waiting:
                cadence, update, is_due = self._waiting.popleft()
                if cadence.last.step > update.shown.step and self._loop.time() > update.made_at + _STALE_S:
                    continue
                for subscriber in list(cadence.subscribers):
                    subscriber.offer(update, is_due)
                    if update.shown.ended:
                        self._on_end(subscriber, update.shown)
                    yield True
        finally:
            self._is_working = False
