"""The newest step that each user has been shown over HTTP or a WebSocket, by any gateway.

Such a client may keep no state, and may use another connection or gateway for each request. So before a request that
doesn't say what it has seen, this gateway asks the others what they have shown its user. Requests that come during one
round of questions share the next. The nodes are asked only when a gateway stops answering, since they know every step
that it can have shown. See journal/bugs/bug-955-stateless-requests-mix-steps.md.
"""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Iterable

from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.wire import api, codec, tree
from livesteer.wire.link import Link
from livesteer.wire.neighbour import Neighbour

Step = tuple[int, int]  # An attempt, and a step of it.

_NO_STEP = 0, -1
_SILENCE_S = 3.0  # A link that has carried nothing for so long is dialled again.
_decoder = codec.decoder(tree.Shown)


class Shown:
    """`ask_nodes` gives the newest step that any node has reached."""

    def __init__(self, cluster: Cluster, index: int, ask_nodes: Callable[[], Awaitable[Step]]) -> None:
        self._ask_nodes = ask_nodes
        self._wait_s = cluster.silence_s
        self._by_user: dict[str, Step] = {}
        self._by_the_lost = _NO_STEP  # Gateways that no longer answer may have shown this step to anybody.
        others = [it for it in range(len(cluster.gateways)) if it != index]
        self._peers = [_Peer(Neighbour(cluster, it, _decoder, _SILENCE_S)) for it in others]
        self._waiting: dict[asyncio.Future[None], str] = {}  # Each waits for the next round, on behalf of a user.
        self._worker: asyncio.Task[None] | None = None

    def note(self, user: str, attempt: int, step: int) -> None:
        """Call it before the user is sent that step."""
        if (attempt, step) > self._by_user.get(user, _NO_STEP):
            self._by_user[user] = attempt, step

    async def newest(self, user: str) -> api.Seen:
        """It is no older than anything that the user was shown before this call."""
        if self._peers:
            heard = asyncio.get_running_loop().create_future()
            self._waiting[heard] = user
            if not self._worker or self._worker.done():
                self._worker = asyncio.create_task(self._work())
            await heard
        return api.Seen(*max(self._by_user.get(user, _NO_STEP), self._by_the_lost))

    async def serve(self, link: Link, request: tree.Shown) -> None:
        link.send(self._of(request.steps))

    def close(self) -> None:
        for task in filter(None, [self._worker, *[it.asking for it in self._peers]]):
            task.cancel()
        for peer in self._peers:
            peer.neighbour.close()

    def _of(self, users: Iterable[str]) -> tree.Shown:
        return tree.Shown({user: self._by_user.get(user, _NO_STEP) for user in users})

    async def _work(self) -> None:
        while self._waiting:
            waiting, self._waiting = self._waiting, {}
            try:
                await self._hear_peers(self._of(waiting.values()))
            finally:
                for heard in waiting:
                    if not heard.done():
                        heard.set_result(None)

    async def _hear_peers(self, question: tree.Shown) -> None:
        """A gateway that has kept one round waiting in vain keeps no other waiting, until it has answered again."""
        answering = [it for it in self._peers if it.has_answered]
        for peer in self._peers:
            if not peer.asking or peer.asking.done():
                peer.has_answered = False
                peer.asking = asyncio.create_task(self._ask(peer, question))
        if awaited := {it.asking: it for it in self._peers if it.asking and not it.is_late}:
            for task in (await asyncio.wait(awaited, timeout=self._wait_s))[1]:
                awaited[task].is_late = True
        if not all([it.has_answered for it in answering]):
            self._by_the_lost = max(self._by_the_lost, await self._ask_nodes())

    async def _ask(self, peer: _Peer, question: tree.Shown) -> None:
        try:
            answer = await peer.neighbour.ask(question)
        except (OSError, SteeringError):
            return
        peer.has_answered, peer.is_late = True, False
        for user, step in answer.steps.items():
            self.note(user, *step)


class _Peer:
    def __init__(self, neighbour: Neighbour[tree.Shown]) -> None:
        self.neighbour = neighbour
        self.asking: asyncio.Task[None] | None = None
        self.has_answered = True  # It says so of the last question, or that there has been none.
        self.is_late = False
