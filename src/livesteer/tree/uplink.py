"""A child's link to a parent, kept up for as long as the child lives."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable
from typing import Any

from livesteer.model.cluster import Cluster
from livesteer.tree.pulse import Pulse
from livesteer.wire import codec, tree
from livesteer.wire.link import Link, dial

_HOME_RETRY_S = 10.0
_PATIENCE_MAX, _CALM_S = 8, 5.0
_downward = codec.decoder(tree.Downward)
logger = logging.getLogger(__name__)


class Uplink:
    """Dials `addresses` in order until one answers, and goes back to the first when that is there again.

    A parent that falls silent is left, as one that resets is. If its successor falls silent too, the fault is
    probably load, or ours, so the wait doubles and a slow network causes no storm of reconnections.
    """

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        addresses: list[str],
        on_open: Callable[[Link], None],
        on_message: Callable[[Link, Any], None],
        on_close: Callable[[Link], None] = lambda link: None,
    ) -> None:
        self.link: Link | None = None
        self.dials = 0
        self._cluster, self._name, self._addresses = cluster, name, addresses
        self._on_open, self._on_message, self._on_close = on_open, on_message, on_close
        self._loop = asyncio.get_running_loop()
        self._lost = asyncio.Event()
        self._patience = 1
        self._silenced_at = -_CALM_S
        self._pulse = Pulse(cluster.heartbeat_s / 2, self._tick)
        self._task = self._loop.create_task(self._keep())

    def send(self, message: tree.Message) -> None:
        if self.link:
            self.link.send(message)

    def close(self) -> None:
        self._task.cancel()
        self._pulse.cancel()
        if self.link:
            self.link.close()

    async def _keep(self) -> None:
        turn, failures = 0, 0
        while True:
            if await self._try(self._addresses[turn]):
                failures = 0
                while turn and not await self._wait_lost(_HOME_RETRY_S):
                    if await self._try(self._addresses[0]):
                        turn = 0
                await self._lost.wait()
            else:
                failures += 1
                # Once a few have failed, nothing may be started yet; don't have every node dial every station.
                if failures >= min(len(self._addresses), 3):
                    await asyncio.sleep(min(0.02 * failures, self._cluster.silence_s / 2))
            turn = (turn + 1) % len(self._addresses)

    async def _wait_lost(self, timeout_s: float) -> bool:
        try:
            await asyncio.wait_for(self._lost.wait(), timeout_s)
        except TimeoutError:
            return False
        return True

    async def _try(self, address: str) -> bool:
        """A frozen parent's kernel still accepts connections, so the link counts only once it has been answered."""
        answered: asyncio.Future[None] = self._loop.create_future()

        def first(link: Link, message: Any) -> None:
            if not answered.done():
                answered.set_result(None)
                self._adopt(link, address)
                self._on_message(link, message)

        def closed(link: Link) -> None:
            if not answered.done():
                answered.set_exception(ConnectionResetError())
                answered.exception()

        self.dials += 1
        link = None
        try:
            async with asyncio.timeout(self._cluster.silence_s * max(self._patience, 2)):
                link = await dial(address, _downward, first, closed)
                link.send(tree.Hello(self._cluster.secret, self._name))
                await answered
        except OSError:
            pass
        finally:
            answered.cancel()
            if link and link is not self.link:
                link.close()
        return link is not None and link is self.link

    def _adopt(self, link: Link, address: str) -> None:
        if self.link:
            self.link.close()
        logger.info("%s is linked to %s", self._name, address)
        link.on_message, link.on_close = self._on_message, self._closed
        self.link = link
        self._lost.clear()
        self._on_open(link)

    def _closed(self, link: Link) -> None:
        self.link = None
        self._lost.set()
        self._on_close(link)

    def _tick(self) -> None:
        link, now = self.link, self._loop.time()
        if not link:
            return
        if now - self._silenced_at > _CALM_S * self._patience:
            self._patience = 1
        if self._pulse.silence_s(link.heard_at) > self._cluster.silence_s * self._patience:
            logger.warning("%s leaves a parent that has fallen silent", self._name)
            if now - self._silenced_at < 2 * self._cluster.silence_s * self._patience:
                self._patience = min(2 * self._patience, _PATIENCE_MAX)
            self._silenced_at = now
            link.close()
        elif now - link.sent_at >= self._cluster.heartbeat_s * 0.75:
            link.send(tree.Beat())
