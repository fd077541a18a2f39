"""A session's open subscriptions. While updates come they send nothing, so a crowd costs a gateway no reads."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import Any, Protocol

from livesteer.client.gateways import Gateways
from livesteer.wire import api
from livesteer.wire.link import Link

QUIET_S = 1.25  # A gateway that has pushed nothing for so long is asked whether it is there.


class Receiver(Protocol):
    link: Link | None

    def opened(self, link: Link, id: int) -> None: ...

    def receive(self, response: Any) -> None: ...

    def lose(self) -> None:
        """It has to be opened again."""


class Followers:
    def __init__(self, gateways: Gateways, ping: Callable[[float], None]) -> None:
        """While a `ping` is unanswered, the session watches its gateway, and leaves one that is silent."""
        self.by_id: dict[int, Receiver] = {}
        self._gateways = gateways
        self._ping = ping
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None

    def add(self, link: Link, id: int, follower: Receiver) -> None:
        self.by_id[id] = follower
        follower.opened(link, id)
        self._timer = self._timer or self._loop.call_later(QUIET_S, self._check)

    def remove(self, link: Link, id: int) -> None:
        self.by_id.pop(id, None)
        link.send(api.Unsubscribe(id))

    def moved(self) -> None:
        for follower in self.by_id.values():
            if follower.link is not self._gateways.link:
                follower.lose()

    def _check(self) -> None:
        self._timer = None
        self.moved()
        if self.by_id and (link := self._gateways.link):
            quiet_s = self._loop.time() - link.heard_at
            is_overdue = quiet_s > 0.9 * QUIET_S
            self._timer = self._loop.call_later(QUIET_S if is_overdue else QUIET_S - quiet_s, self._check)
            if is_overdue:
                self._ping(QUIET_S)
