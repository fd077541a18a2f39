"""Carries log requests to the first gateway that works, so that one writes for all while the disks are slow.

A forwarded write is only a hint, and has no answer. Its sender finds the answer in the log, or else writes the request
itself.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.wire import codec, secure, tree
from livesteer.wire.link import Link, dial

SHUN_S, DIAL_S = 10.0, 1.0


class ForwardedWrites:
    def __init__(self, cluster: Cluster, index: int, spawn: Callable[[Coroutine[Any, Any, None]], None]) -> None:
        self._cluster, self._spawn = cluster, spawn
        self._now = asyncio.get_running_loop().time
        self._links: dict[int, Link] = {}
        self._dial_at = [0.0] * index  # for each gateway before this one

    def send(self, forwarded_write: bytes) -> bool:
        """Whether it has gone to another gateway."""
        for index, dial_at in enumerate(self._dial_at):
            if (link := self._links.get(index)) and not link.closed:
                link.send(tree.ForwardedWrite(forwarded_write))
                return True
            if self._now() >= dial_at:
                self._dial_at[index] = self._now() + 2 * DIAL_S
                self._spawn(self._dial(index))
        return False

    def missed(self) -> None:
        """One was not carried out in time."""
        for index in sorted(self._links)[:1]:
            self._links.pop(index).close()
            self._dial_at[index] = self._now() + SHUN_S

    def close(self) -> None:
        for link in self._links.values():
            link.close()

    async def _dial(self, index: int) -> None:
        address, keys = self._cluster.gateways[index].tree, secure.tree_keys(self._cluster)
        self._links.pop(index, None)
        with suppress(OSError, SteeringError):
            async with asyncio.timeout(DIAL_S):
                link = await dial(address, codec.decoder(tree.Beat), lambda *_: None, lambda _: None, keys)
            link.send(tree.Call())
            self._links[index] = link
