"""The agent's bulk port, which serves gateways and other agents, and only with the run's secret."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import ipaddress
import logging
import socket
from collections.abc import Iterator
from functools import partial
from typing import cast

from msgspec.structs import replace

from livesteer.agent.answers import Answerer
from livesteer.agent.bulk.blob_fetcher import BlobFetcher
from livesteer.agent.bulk.chunks import SLAB_BYTES
from livesteer.agent.bulk.holds import Hold, Holds
from livesteer.agent.bulk.pacing import Pacer
from livesteer.agent.bulk.reserves import Reserves
from livesteer.agent.bulk.single_frame import SingleFrame
from livesteer.agent.bulk.store_writer import StoreWriter
from livesteer.agent.frames import NodeFrames
from livesteer.agent.meter import Meter
from livesteer.agent.staging import Stager
from livesteer.frames.reader import FrameLost
from livesteer.model.cluster import Cluster, split_address
from livesteer.model.errors import BadRequest, SteeringError
from livesteer.tracks.spill import Spill
from livesteer.views.gather import KEEP, PIN
from livesteer.wire import api, bulk, link, secure
from livesteer.wire.bulk_port import StreamThreads, Work, lower_priority, read_opening
from livesteer.wire.public import is_loopback
from livesteer.wire.splice import PageSender

STREAMS_MAX = 64
PORTS = range(8900, 9156)  # off loopback, a firewall needs to know them
_LEND_BYTES_MIN = 512 << 10  # less is quicker to copy than to wait for
_IN_FLIGHT_BYTES_MAX = 1 << 20
_BEAT_S = 1.0
_LOST = "it no longer keeps the step: the gather stalled, the agent restarted, or the ranks needed the memory"
logger = logging.getLogger(__name__)


class BulkPort:
    """Serves the connections on which large arrays enter and leave this node, apart from queries' traffic."""

    def __init__(
        self,
        cluster: Cluster,
        node: str,
        spill: Spill,
        frames: NodeFrames,
        meter: Meter,
        answerer: Answerer,
        stager: Stager,
    ) -> None:
        self._cluster, self._node = cluster, node
        self._pacer = pacer = Pacer(meter)
        self.holds = Holds(node, frames, meter, Reserves(frames, pacer, spill.memory), SingleFrame(frames, answerer))
        self._fetcher = BlobFetcher(cluster, node, spill, frames, stager, Pacer(meter, uploads=True))
        self._threads = StreamThreads(STREAMS_MAX)
        answerer.services.update({PIN: self.holds.pin, KEEP: self.holds.keep})

    async def start(self, listen: str | None) -> str:
        """Listen on the interface that leads to the gateways, and return the address."""
        while not (host := _own_host(self._cluster, self._node, listen)):
            logger.warning("waiting: there is no route to any gateway or to this node's station")
            await asyncio.sleep(1.0)
        keys, advertised = secure.tree_keys(self._cluster), f"[{host}]" if ":" in host else host
        for port in (*(() if is_loopback(host) else PORTS), 0):
            try:
                self._server = secure.listen_for_streams(keys, f"{advertised}:{port}", listen, self._open)
                break
            except OSError as error:
                if not port or error.errno != errno.EADDRINUSE:
                    raise
        return self._server.address

    @property
    def problem(self) -> str:
        return self._fetcher.problem

    def fetch_staged(self) -> None:
        self._fetcher.wake()

    def close(self) -> None:
        self._server.close()
        self._threads.close()
        self.holds.close()
        self._fetcher.close()

    async def _open(self, stream: socket.socket) -> None:
        """The stream's own thread does its encryption, so that the cost is paced and charged with the rest."""
        try:
            work = self._admit((await read_opening(stream)).request)
            if not isinstance(work, bulk.Message):
                return self._threads.start(stream, work)
            bulk.send(stream, work)
        except SteeringError as error:
            bulk.send(stream, api.Failure.of(0, error))
        stream.close()

    def _admit(self, request: bulk.Message) -> Work | bulk.Message:
        if isinstance(request, bulk.Ping):
            return bulk.Ready()
        if isinstance(request, bulk.Keep):
            self.holds.renew(request)
            return bulk.Done()
        if isinstance(request, bulk.Fetch):
            return self._fetcher.server(request)
        if not isinstance(request, bulk.Read):
            raise BadRequest(f"an agent takes no {type(request).__name__}")
        hold = self.holds.by_gather.get(request.gather)
        if hold is None or hold.frame.mark.serial != request.serial:
            raise BadRequest(_LOST)
        if not 0 <= request.first <= request.end <= len(hold.chunks.shapes):
            raise BadRequest(f"it has {len(hold.chunks.shapes)} chunks, not {request.first} to {request.end}")
        if request.store is None:
            return partial(self._read, hold, request)
        hold.writer = hold.writer or StoreWriter(
            self._cluster.gather_dir, request.gather, hold, request.store, request.start_cell, self._pacer
        )
        return partial(self._report, hold, hold.writer, request)

    def _report(self, hold: Hold, writer: StoreWriter, request: bulk.Read, stream: socket.socket) -> None:
        try:
            for number in range(request.first, request.end):
                while not writer.has_written(number, _BEAT_S):
                    bulk.send(stream, bulk.Ready())
                with hold.reading():
                    head, table = hold.chunks.table(number)
                self._pacer.send(stream, [memoryview(link.frame(head) + table + link.frame(bulk.Done()))])
                hold.renew()
        except FrameLost:
            raise BadRequest(_LOST) from None

    def _read(self, hold: Hold, request: bulk.Read, stream: socket.socket) -> None:
        if self._pacer.shared:  # the budget holds it back; what many such streams have in flight adds up
            stream.setsockopt(
                socket.SOL_SOCKET, socket.SO_SNDBUF, min(self._pacer.slice_bytes // 2, _IN_FLIGHT_BYTES_MAX)
            )
        else:
            lower_priority()
        lend = request.lend and stream.family == socket.AF_UNIX
        with PageSender(stream, self._pacer.slice_bytes) if lend else contextlib.nullcontext() as pages:
            for number in range(request.first, request.end):
                try:
                    is_sound = False
                    while not is_sound:  # A chunk that is sent again, before `Done`, replaces the earlier one.
                        with hold.reading() as places:
                            self._send_chunk(hold, number, stream, pages)
                            is_sound = not places.have_moved()
                except FrameLost:
                    raise BadRequest(_LOST) from None
                bulk.send(stream, bulk.Done())
                hold.renew()

    def _send_chunk(self, hold: Hold, number: int, stream: socket.socket, pages: PageSender | None) -> None:
        """Nothing reads the rank's buffer for this chunk once it has returned."""
        chunks = hold.chunks
        lots = (lot for field in chunks.dtypes for lot in chunks.values(field, number))
        with _blaming_the_field():
            (head, table), buffers = chunks.table(number), next(lots)
        lent = pages is not None and sum(len(it) for it in buffers if it.readonly) >= _LEND_BYTES_MIN
        sink = cast(socket.socket, pages) if lent else stream
        self._pacer.send(sink, [memoryview(bytearray(link.frame(replace(head, lent=lent)))), table, *buffers])
        try:
            self._send_lots(lots, chunks.size_of(head) - sum(map(len, buffers)), sink)
        finally:
            if lent:
                bulk.receive_into(stream, memoryview(bytearray(len(bulk.RECEIPT))))

    def _send_lots(self, lots: Iterator[list[memoryview]], size: int, stream: socket.socket) -> None:
        while size:
            try:
                with _blaming_the_field():
                    buffers = next(lots)
            except BadRequest:  # which can be told only after the bytes, and then voids them
                blank = memoryview(bytearray(SLAB_BYTES))
                self._pacer.send(stream, [blank[: size - start] for start in range(0, size, len(blank))])
                raise
            self._pacer.send(stream, buffers)
            size -= sum(map(len, buffers))


@contextlib.contextmanager
def _blaming_the_field() -> Iterator[None]:
    try:
        yield
    except Exception as error:  # a derived field's function is the simulation's own
        raise BadRequest(f"reading the field raised {type(error).__name__}: {error}"[:500]) from error


def _own_host(cluster: Cluster, node: str, listen: str | None) -> str | None:
    """Loopback only if every peer is there. Connecting a datagram socket sends nothing, and only chooses a route."""
    with contextlib.suppress(ValueError):
        if not ipaddress.ip_address(listen or "").is_unspecified:
            return listen
    hosts = []
    for peer in (*(place.tree for place in cluster.gateways), cluster.parents(node)[0]):
        with contextlib.suppress(OSError):
            name, port = split_address(peer)
            family, kind, _, _, address = socket.getaddrinfo(name, port, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                # A name that gives only loopback here is this machine's, and the other nodes can use it.
                hosts.append(probe.getsockname()[0] if secure.host_to_bind(name) else name)
    return min(hosts, key=is_loopback, default=None)
