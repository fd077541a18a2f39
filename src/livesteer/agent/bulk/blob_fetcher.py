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

from livesteer.agent.bulk.blob_file import BlobFile
from livesteer.agent.bulk.pacing import Pacer
from livesteer.agent.frames import NodeFrames
from livesteer.agent.staging import Stager
from livesteer.frames import control
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Blob
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.tracks.spill import Spill
from livesteer.wire import blobs, bulk, secure
from livesteer.wire.bulk_port import Work

_TICK_S = 0.1
_LINGER_S = 2.0  # after its ranks hold a blob, a node still serves it to those who come late
logger = logging.getLogger(__name__)


class BlobFetcher:
    """Fetches one blob at a time, in log order, and only a little ahead of what the ranks have applied.

    What is wanted is worked out afresh at each tick, since a new attempt may need what the last one was done with.
    """

    def __init__(
        self, cluster: Cluster, node: str, spill: Spill, frames: NodeFrames, stager: Stager, pacer: Pacer
    ) -> None:
        self._cluster, self._node, self._spill, self._frames, self._pacer = cluster, node, spill, frames, pacer
        self._stager = stager
        self._files: dict[str, BlobFile] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._first = 0  # as of the last tick
        for path in spill.memory.glob("blob-*"):
            for it in {path, spill.find(path.name)}:
                it.unlink(missing_ok=True)

    @property
    def problem(self) -> str:
        return next((it.trouble for it in self._files.values() if it.trouble and not it.whole), "")

    def wake(self) -> None:
        """Call it whenever the stager has uploads."""
        if not self._timer or self._first_upload() != self._first:
            self._tick()

    def server(self, request: bulk.Fetch) -> Work:
        if request.blob.digest not in self._files:
            raise Unavailable("this node no longer has the array")
        return partial(self._files[request.blob.digest].serve, request.offset)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        for blob_file in list(self._files.values()):
            self._drop(blob_file)

    def _first_upload(self) -> int:
        """The first entry with large arrays that these ranks have yet to apply, or 0."""
        frames = self._frames
        if not frames.readers or frames.least(control.ENDED):
            return 0
        applied = frames.least(control.APPLIED)
        return min([index for index in self._stager.uploads if index > applied], default=0)

    def _lacking(self) -> list[Blob]:
        """Those that some rank has yet to map, of the first entry and of as many more as may be fetched ahead."""
        have, load, lacking = self._frames.least(control.HAVE), 0, list[Blob]()
        for index, uploads in sorted(self._stager.uploads.items()):
            if index >= self._first:
                if (load := load + blobs.load_of(uploads)) > blobs.AHEAD_LOAD and index > self._first:
                    break
                lacking += uploads * (index > have)
        return lacking

    def _tick(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._first, now = self._first_upload(), time.monotonic()
        busy = self._first or self._files
        self._timer = asyncio.get_running_loop().call_later(_TICK_S, self._tick) if busy else None
        if self._first:
            self._want(self._lacking(), now)
        linger_s = _LINGER_S if len(self._cluster.nodes) > 2 else 0.0
        for blob_file in list(self._files.values()):
            if now - blob_file.wanted_at > (linger_s if blob_file.whole else 0.0):
                self._drop(blob_file)

    def _want(self, uploads: list[Blob], now: float) -> None:
        digests = {blob.digest for blob in uploads}
        for blob in uploads:
            if blob.digest in self._files and self._files[blob.digest].removed:
                self._drop(self._files[blob.digest])
            if blob.digest not in self._files:
                for earlier in [it for digest, it in self._files.items() if digest not in digests][:-1]:
                    self._drop(earlier)
                blob_file = BlobFile(blob, self._spill, self._pacer)
                args = blob_file, asyncio.get_running_loop()
                threading.Thread(target=self._fetch, args=args, name="bulk", daemon=True).start()
                self._files[blob.digest] = blob_file
            if not self._files[blob.digest].whole:
                break
        for digest in digests & self._files.keys():
            self._files[digest].wanted_at = now

    def _drop(self, blob_file: BlobFile) -> None:
        del self._files[blob_file.blob.digest]
        blob_file.drop()

    def _go_on(self) -> None:
        if self._files:
            self._tick()

    def _fetch(self, blob_file: BlobFile, loop: asyncio.AbstractEventLoop) -> None:
        cluster, referred = self._cluster, False
        dial = partial(secure.connect_blocking, secure.run_keys(cluster))
        for tries, (gateway, patience_s) in enumerate(blobs.turns(cluster)):
            if blob_file.dropped:
                return
            # Once it has had a source, or a parent has failed it, a gateway has to serve it.
            node = "" if referred or blob_file.begun else self._node
            try:
                with contextlib.ExitStack() as stack:
                    stream = stack.enter_context(dial(gateway, patience_s))
                    bulk.greet_inside(stream, bulk.Fetch(blob_file.blob, node, offset=blob_file.have))
                    if isinstance(answer := bulk.receive_final(stream), bulk.Elsewhere):
                        referred = True
                        stream = stack.enter_context(dial(answer.address, blobs.PATIENCE_S))
                        bulk.greet(stream, "", bulk.Fetch(blob_file.blob, offset=blob_file.have))
                        bulk.expect(stream, bulk.Begin)
                    blob_file.receive(stream)
                with contextlib.suppress(RuntimeError):  # the loop has closed
                    loop.call_soon_threadsafe(self._go_on)
                return
            except Exception as error:  # nobody else will fetch it, and all later commands wait
                if not isinstance(error, OSError | SteeringError):
                    logger.exception("fetching a large array failed")
                if tries >= len(cluster.gateways) and not blob_file.dropped:
                    blob_file.trouble = f"commands wait for a large array that could not be fetched yet: {error}"[:500]
                    logger.warning("%s", blob_file.trouble)
