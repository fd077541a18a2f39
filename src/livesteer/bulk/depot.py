"""Brings large arrays to a node, where its ranks map them.

A gateway sends the first few nodes the bytes, and each later one to a node that asked before it. Nodes pass bytes on
as they arrive, so a thousand copies take little longer than a few. Every node checks the bytes for itself.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import threading
import time
from functools import partial

from livesteer.agent import Agent
from livesteer.bulk import blobs, wire
from livesteer.bulk.pacing import Pacer
from livesteer.bulk.parcel import Parcel
from livesteer.bulk.port import Work
from livesteer.frames import control
from livesteer.model.entries import Blob, Entry
from livesteer.model.errors import SteeringError, Unavailable

_TICK_S = 0.1
_LINGER_S = 2.0  # after its ranks hold a blob, a node still serves it to those who come late
logger = logging.getLogger(__name__)


class Depot:
    """Fetches one blob at a time, in log order, and the next only once the ranks have applied the one before."""

    def __init__(self, agent: Agent, pacer: Pacer) -> None:
        self._agent, self._pacer, self._folder = agent, pacer, agent.folder.path
        self._wanted: dict[int, Blob] = {}  # by index, until applied
        self._parcels: dict[str, Parcel] = {}
        self._timer: asyncio.TimerHandle | None = None
        for path in self._folder.glob("blob-*"):
            path.unlink()

    def staged(self, entries: list[Entry]) -> None:
        if found := dict(blobs.blobs_in(entries)):
            self._wanted |= found
            self._tick()

    def server(self, request: wire.Fetch) -> Work:
        if request.blob.digest not in self._parcels:
            raise Unavailable("this node no longer has the array")
        return partial(self._parcels[request.blob.digest].serve, request.offset)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        for parcel in list(self._parcels.values()):
            self._drop(parcel)

    def _tick(self) -> None:
        if self._timer:
            self._timer.cancel()
        frames, now = self._agent.frames, time.monotonic()
        applied, have = frames.least(control.APPLIED), frames.least(control.HAVE)
        ended = frames.least(control.ENDED)
        self._wanted = {index: blob for index, blob in self._wanted.items() if index > applied and not ended}
        if self._wanted and (first := min(self._wanted)) > have:
            blob = self._wanted[first]
            if blob.digest not in self._parcels:
                for earlier in list(self._parcels.values())[:-1]:
                    self._drop(earlier)
                self._parcels[blob.digest] = parcel = Parcel(blob, self._folder, self._pacer)
                threading.Thread(target=self._fetch, args=(parcel,), name="bulk", daemon=True).start()
            self._parcels[blob.digest].wanted_at = now
        linger_s = _LINGER_S if len(self._agent.cluster.nodes) > 2 else 0.0
        for parcel in list(self._parcels.values()):
            if now - parcel.wanted_at > (linger_s if parcel.whole else 0.0):
                self._drop(parcel)
        busy = self._wanted or self._parcels
        self._timer = asyncio.get_running_loop().call_later(_TICK_S, self._tick) if busy else None

    def _drop(self, parcel: Parcel) -> None:
        del self._parcels[parcel.blob.digest]
        parcel.drop()

    def _fetch(self, parcel: Parcel) -> None:
        cluster, referred = self._agent.cluster, False
        for tries, (gateway, patience_s) in enumerate(blobs.turns(cluster)):
            if parcel.dropped:
                return
            # Once it has had a source, or a parent has failed it, a gateway has to serve it.
            node = "" if referred or parcel.begun else self._agent.node
            try:
                with contextlib.ExitStack() as stack:
                    stream = stack.enter_context(wire.dial(gateway, patience_s))
                    wire.greet_inside(stream, cluster.secret, wire.Fetch(parcel.blob, node, offset=parcel.have))
                    if isinstance(answer := wire.receive_final(stream), wire.Elsewhere):
                        referred = True
                        stream = stack.enter_context(wire.dial(answer.address, blobs.PATIENCE_S))
                        wire.greet(stream, cluster.secret, wire.Fetch(parcel.blob, offset=parcel.have))
                        wire.expect(stream, wire.Begin)
                    return parcel.receive(stream)
            except (OSError, SteeringError) as error:
                if tries >= len(cluster.gateways) and not parcel.dropped:
                    logger.warning("commands wait for a large array that could not be fetched yet: %s", error)
