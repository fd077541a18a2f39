"""Who is connected, at every gateway.

Each gateway counts its own clients as they come and go. It asks the others for theirs only when a status is wanted,
and at most once a second, so a run that nobody inspects pays nothing.
"""

from __future__ import annotations

import asyncio
import heapq
import math
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

from livesteer.gateway.caller import Caller
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.wire import api, codec, tree
from livesteer.wire.link import Link
from livesteer.wire.neighbour import Neighbour

USERS_MAX = 100  # that are named; the others' connections are only counted
_FRESH_S = 1.0
_WAIT_S = 0.3  # A status waits so long for another gateway, unless that was silent last time.
_SILENCE_S = 3.0
_decoder = codec.decoder(api.Connected)

Key = tuple[bool, str]  # Whether the token only watches, and the name. So those who can steer are named first.


class Presence:
    def __init__(self, cluster: Cluster, index: int) -> None:
        self._counts: Counter[Key] = Counter()
        self._connections = 0
        self._named: list[Key] | None = None  # None once a user has come or gone.
        self._peers = [_Peer(cluster, it) for it in range(len(cluster.gateways)) if it != index]

    def count(self, caller: Caller, change: int) -> None:
        key = not caller.can_steer, caller.user
        self._connections += change
        self._counts[key] += change
        if self._counts[key] in (0, change):
            self._named = None
        if not self._counts[key]:
            del self._counts[key]

    def here(self) -> api.Connected:
        if self._named is None:
            self._named = heapq.nsmallest(USERS_MAX, self._counts)
        return api.Connected(self._connections, _users(self._named, self._counts))

    async def everywhere(self, wait_s_max: float) -> api.Connected:
        """All gateways name their first users in one order, so the first of all have exact counts."""
        asking = [(it.refresh(), it) for it in self._peers]
        if awaited := [task for task, peer in asking if not (task.done() or peer.was_silent)]:
            await asyncio.wait(awaited, timeout=min(_WAIT_S, wait_s_max))
        answers = [self.here(), *[it.answer for it in self._peers if it.answer]]
        counts: Counter[Key] = Counter()
        for answer in answers:
            counts.update({(not it.can_steer, it.name): it.connections for it in answer.users})
        uncounted = [f"gateway{it.index}" for it in self._peers if not it.answer]
        users = _users(sorted(counts)[:USERS_MAX], counts)
        return api.Connected(sum([it.connections for it in answers]), users, uncounted)

    async def serve(self, link: Link, request: tree.Who) -> None:
        link.send(self.here())

    def close(self) -> None:
        for peer in self._peers:
            peer.close()


class _Peer:
    def __init__(self, cluster: Cluster, index: int) -> None:
        self.index = index
        self.answer: api.Connected | None = None
        self.was_silent = False
        self._neighbour = Neighbour(cluster, index, _decoder, _SILENCE_S)
        self._task: asyncio.Task[None] | None = None
        self._ended_at = -math.inf

    def refresh(self) -> asyncio.Task[None]:
        loop = asyncio.get_running_loop()
        if not self._task or (self._task.done() and loop.time() > self._ended_at + _FRESH_S):
            if loop.time() > self._ended_at + _SILENCE_S:  # What it said then, or its silence, is too old to go by.
                self.answer, self.was_silent = None, False
            self._task = loop.create_task(self._ask())
        return self._task

    def close(self) -> None:
        if self._task:
            self._task.cancel()
        self._neighbour.close()

    async def _ask(self) -> None:
        answer = None
        with suppress(OSError, SteeringError):
            answer = await self._neighbour.ask(tree.Who())
        self.answer, self.was_silent = answer, not answer
        self._ended_at = asyncio.get_running_loop().time()


def _users(keys: Iterable[Key], counts: Counter[Key]) -> list[api.User]:
    return [api.User(name, not watches, counts[watches, name]) for watches, name in keys]
