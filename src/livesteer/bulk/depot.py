"""Brings large arrays to a node, where its ranks map them.

A gateway sends the first few nodes the bytes, and each later one to a node that asked before it. Nodes pass bytes on
as they arrive, so a thousand copies take little longer than a few. Every node checks the hash for itself.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import socket
import threading
import time
import zlib
from functools import partial
from typing import BinaryIO

from livesteer.agent import Agent
from livesteer.bulk import blobs, wire
from livesteer.bulk.pacing import Pacer
from livesteer.bulk.port import Work
from livesteer.frames import control
from livesteer.model.entries import Blob, Entry
from livesteer.model.errors import SteeringError, Unavailable

_TICK_S = 0.1
_LINGER_S = 2.0  # after its ranks hold a blob, a node still serves it to those who come late
_RETRY_S_MIN, _RETRY_S_MAX = 0.1, 2.0
logger = logging.getLogger(__name__)


class _Parcel:
    """A blob on its way here. `grown` guards the file and the count of its bytes."""

    def __init__(self, blob: Blob) -> None:
        self.blob, self.size = blob, blobs.size_of(blob)
        self.file: BinaryIO | None = None
        self.have = 0
        self.whole = self.dropped = False
        self.wanted_at = time.monotonic()
        self.grown = threading.Condition()


class Depot:
    """Fetches one blob at a time, in log order, and the next only once the ranks have applied the one before."""

    def __init__(self, agent: Agent, pacer: Pacer) -> None:
        self._agent, self._pacer, self._folder = agent, pacer, agent.folder.path
        self._wanted: dict[int, Blob] = {}  # by index, until applied
        self._parcels: dict[str, _Parcel] = {}
        self._timer: asyncio.TimerHandle | None = None
        for path in self._folder.glob("blob-*"):
            path.unlink()

    def staged(self, entries: list[Entry]) -> None:
        if found := dict(blobs.blobs_in(entries)):
            self._wanted |= found
            self._tick()

    def server(self, blob: Blob) -> Work:
        if blob.digest not in self._parcels:
            raise Unavailable("this node no longer has the array")
        return partial(self._serve, self._parcels[blob.digest])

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
                self._parcels[blob.digest] = parcel = _Parcel(blob)
                threading.Thread(target=self._fetch, args=(parcel,), name="bulk", daemon=True).start()
            self._parcels[blob.digest].wanted_at = now
        linger_s = _LINGER_S if len(self._agent.cluster.nodes) > 2 else 0.0
        for parcel in list(self._parcels.values()):
            if now - parcel.wanted_at > (linger_s if parcel.whole else 0.0):
                self._drop(parcel)
        busy = self._wanted or self._parcels
        self._timer = asyncio.get_running_loop().call_later(_TICK_S, self._tick) if busy else None

    def _drop(self, parcel: _Parcel) -> None:
        """Ranks and other nodes that are reading it have it open, and can finish."""
        del self._parcels[parcel.blob.digest]
        with parcel.grown:
            parcel.dropped = True
            if parcel.file:
                parcel.file.close()
            (self._folder / f"blob-{parcel.blob.digest}").unlink(missing_ok=True)
            parcel.grown.notify_all()

    def _fetch(self, parcel: _Parcel) -> None:
        cluster, node = self._agent.cluster, self._agent.node
        turn, tries, retry_s = zlib.crc32(node.encode()), 0, _RETRY_S_MIN
        while not parcel.dropped:
            gateway = cluster.gateways[(turn + tries) % len(cluster.gateways)].tree
            try:
                with contextlib.ExitStack() as stack:
                    stream = stack.enter_context(wire.dial(gateway, blobs.PATIENCE_S))
                    wire.greet_inside(stream, cluster.secret, wire.Fetch(parcel.blob, node))
                    if isinstance(answer := wire.receive(stream), wire.Elsewhere):
                        node = ""  # if that node fails, a gateway has to serve
                        stream = stack.enter_context(wire.dial(answer.address, blobs.PATIENCE_S))
                        wire.greet(stream, cluster.secret, wire.Fetch(parcel.blob))
                        wire.expect(stream, wire.Ready)
                    return self._receive(parcel, stream)
            except (OSError, SteeringError) as error:
                if tries and not parcel.dropped:
                    logger.warning("commands wait for a large array that could not be fetched yet: %s", error)
            time.sleep(retry_s)
            tries, retry_s = tries + 1, min(2 * retry_s, _RETRY_S_MAX)

    def _receive(self, parcel: _Parcel, stream: socket.socket) -> None:
        draft = self._folder / f"blob-draft-{threading.get_ident()}"

        def write(data: memoryview) -> None:
            with parcel.grown:
                if parcel.dropped:
                    raise Unavailable("the array is no longer wanted")
                file.write(data)
                file.flush()
                parcel.have += len(data)
                parcel.grown.notify_all()
            self._pacer.wait()

        file = open(draft, "w+b")  # noqa: SIM115 - it stays open for other nodes, until the parcel is dropped
        try:
            with parcel.grown:
                parcel.file, parcel.have = file, 0
            blobs.copy(stream, parcel.blob, write, min(self._pacer.slice_bytes, blobs.BLOCK_BYTES))
            with parcel.grown:
                if not parcel.dropped:
                    draft.rename(self._folder / f"blob-{parcel.blob.digest}")
                    parcel.whole = True
        finally:
            with parcel.grown:
                if not parcel.whole:
                    parcel.file, parcel.have = None, 0
                    draft.unlink(missing_ok=True)
                    file.close()
                parcel.grown.notify_all()

    def _serve(self, parcel: _Parcel, stream: socket.socket) -> None:
        with parcel.grown:
            parcel.grown.wait_for(lambda: parcel.file or parcel.dropped, blobs.PATIENCE_S)
            if not (file := parcel.file) or parcel.dropped:
                raise Unavailable("this node has not got the array")
            fd = os.dup(file.fileno())
        with open(fd, "rb", buffering=0) as reader:
            wire.send(stream, wire.Ready())
            sent = 0
            while sent < parcel.size:
                with parcel.grown:
                    while parcel.file is file and parcel.have <= sent and not parcel.dropped:
                        parcel.grown.wait()
                    if parcel.file is not file or parcel.have <= sent:
                        return
                    count = min(parcel.have - sent, self._pacer.slice_bytes)
                data = os.pread(reader.fileno(), count, sent)
                self._pacer.send(stream, [memoryview(data)])
                sent += len(data)
