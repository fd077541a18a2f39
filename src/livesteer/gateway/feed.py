"""Sends committed entries to the children that want them, as soon as the log has them."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, cast

from livesteer.gateway.recorder import Recorder
from livesteer.model.errors import SteeringError
from livesteer.station.feed import BATCH_BYTES, BATCH_MAX, Feed
from livesteer.wire import tree
from livesteer.wire.link import Link

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_RETRY_S = 0.1


class LogFeed:
    def __init__(self, log: CommandLog, recorder: Recorder, spawn: Callable[[Coroutine[Any, Any, None]], None]) -> None:
        self._log = log
        self._recorder = recorder
        self._spawn = spawn
        self._wants: dict[int, list[Link]] = {}  # The waiting children are listed by the last index that they hold.

    def want(self, station: Link, after: int) -> None:
        self._wants[after] = [*(link for link in self._wants.get(after, ()) if not link.closed), station]
        self.log_changed()

    def log_changed(self) -> None:
        if not self._recorder.broken:
            for after in [after for after in self._wants if after < self._log.head]:
                self._spawn(self._send(after, self._wants.pop(after)))

    async def _send(self, after: int, stations: list[Link]) -> None:
        while not all(link.closed for link in stations):
            try:
                entries = await self._log.entries(after, BATCH_MAX, BATCH_BYTES)
            except SteeringError:
                await asyncio.sleep(_RETRY_S)
                continue
            for link in stations:
                link.send(tree.Entries(after, entries))
            return


class OwnFeed(Feed):
    """A station's feed, for the agents of a run that has no stations. It is also its own link to the log's."""

    closed = False

    def __init__(self, source: LogFeed, take_along: Callable[[Link, tree.Entries], None]) -> None:
        super().__init__(take_along)
        self._source = source
        self.add_source(cast(Link, self))

    def send(self, message: tree.Want | tree.Entries) -> None:
        if isinstance(message, tree.Want):
            self._source.want(cast(Link, self), message.after)
        else:
            self.take(cast(Link, self), message)
