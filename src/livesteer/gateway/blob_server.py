"""Serves large arrays inside the cluster, on the tree port: to agents, to rank 0 and to other gateways."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from livesteer.gateway.blob_store import BlobStore
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.wire import bulk, codec
from livesteer.wire.bulk_port import StreamThreads, Work, answer_and_close
from livesteer.wire.link import Link

STREAMS_MAX = 32
_SEEDS, _FANOUT, _SWARM_S = 2, 2, 60.0  # the nodes that a gateway serves itself, and that each node serves


class BlobServer:
    """It has threads of its own, so that gathers can't crowd out the arrays that commands are waiting for."""

    def __init__(self, store: BlobStore, address_of: Callable[[str], str]) -> None:
        self._store, self._address_of = store, address_of
        self._threads = StreamThreads(STREAMS_MAX)
        self._swarms: defaultdict[str, list[str]] = defaultdict(list)  # by digest: nodes, as they asked for it

    def close(self) -> None:
        self._threads.close()

    def serve(self, link: Link, data: bytes) -> None:
        try:
            work = self._work(bulk.decode_inner(data))
            if isinstance(work, bulk.Message):
                return answer_and_close(link.transport, work)
            self._threads.take(link.transport, work)
        except SteeringError as error:
            answer_and_close(link.transport, error)
        except (*codec.DECODE_ERRORS, OSError):
            link.close()

    def _work(self, request: bulk.Fetch | bulk.Replicate) -> Work | bulk.Message:
        store, blob = self._store, request.blob
        if isinstance(request, bulk.Replicate):
            return lambda stream: self._threads.answer(stream, lambda: store.hold(blob))
        if store.has(blob):
            elsewhere = self._parent(blob.digest, request.node) if request.node else None
            return elsewhere or partial(store.send, blob, request.offset)
        if not request.heal:
            return bulk.Done()
        store.heal(blob)
        raise Unavailable("this gateway lacks the array, and is asking the others for it")

    def _parent(self, digest: str, node: str) -> bulk.Elsewhere | None:
        if digest not in self._swarms:
            asyncio.get_running_loop().call_later(_SWARM_S, self._swarms.pop, digest)
        swarm = self._swarms[digest]
        if node in swarm:  # the same array again, and those who had it may have let it go
            swarm.clear()
        if len(swarm) < _SEEDS:
            self._threads.check_room()
        self._address_of(node)
        swarm.append(node)
        place = len(swarm) - 1 - _SEEDS
        return bulk.Elsewhere(self._address_of(swarm[place // _FANOUT])) if place >= 0 else None
