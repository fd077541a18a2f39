"""Sends the gateways' batches for the ranks down together, since waking an agent costs more than a batch does.

Gateways time these by the same boundaries, so theirs come at about the same moment. The first waits a little for the
others that have lately sent any.
"""

from __future__ import annotations

import asyncio

from livesteer.tree.children import Children
from livesteer.wire import tree
from livesteer.wire.link import frame

_WAIT_STEPS, _WAIT_S_MAX = 0.1, 0.02
_LATELY_STEPS = 2


class Convoy:
    def __init__(self, children: Children) -> None:
        self._children = children
        self._loop = asyncio.get_running_loop()
        self._batches: list[tree.Batch] = []
        self._heard_at: dict[int, float] = {}  # by gateway
        self._awaited: set[int] = set()
        self._timer: asyncio.TimerHandle | None = None

    def add(self, batch: tree.Batch) -> None:
        if not self._children.current:
            return
        now = self._loop.time()
        step_s = self._children.current[0].vitals.step_s
        if not self._batches:
            self._awaited = {gateway for gateway, at in self._heard_at.items() if now - at < _LATELY_STEPS * step_s}
        self._batches.append(batch)
        self._heard_at[batch.gateway] = now
        self._awaited.discard(batch.gateway)
        if not self._awaited:
            self._send()
        elif not self._timer:
            self._timer = self._loop.call_later(min(_WAIT_STEPS * step_s, _WAIT_S_MAX), self._send)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None

    def _send(self) -> None:
        self.close()
        children = self._children
        frames = [frame(it) for it in self._batches if it.attempt == children.attempt]
        self._batches = []
        data = b"".join(frames)
        for child in children.current if frames else ():
            child.link.send_framed(data, len(frames))
            children.asked += len(frames)
