"""The agent's bulk port, which serves gateways and other agents, and only with the run's secret."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import hmac
import ipaddress
import logging
import socket
from functools import partial
from typing import cast

from msgspec.structs import replace

from livesteer.agent import Agent
from livesteer.bulk import offers, wire
from livesteer.bulk.depot import Depot
from livesteer.bulk.holds import Hold, Holds
from livesteer.bulk.lean import Lean
from livesteer.bulk.lending import Lender
from livesteer.bulk.pacing import Pacer
from livesteer.bulk.port import Caller, Crew, Work, give_way
from livesteer.bulk.reserves import Reserves
from livesteer.model.cluster import split_address
from livesteer.model.entries import Entry
from livesteer.model.errors import BadRequest, Unauthorized
from livesteer.wire import link

STREAMS_MAX = 64
PORTS = range(8900, 9156)  # off loopback, a firewall needs to know them
_LEND_BYTES_MIN = 512 << 10  # less is quicker to copy than to wait for
_LOST = "it no longer keeps the step: the gather stalled, the agent restarted, or the ranks needed the memory"
logger = logging.getLogger(__name__)


class AgentBulk:
    def __init__(self, agent: Agent) -> None:
        self._agent, self._secret = agent, agent.cluster.secret.encode()
        self._pacer = Pacer(agent)
        self.holds = Holds(agent.node, agent.frames, agent.meter, Reserves(agent, self._pacer), Lean(agent))
        self._depot = Depot(agent, self._pacer)
        self._crew = Crew(STREAMS_MAX)
        agent.answerer.services.update({offers.PIN: self.holds.pin, offers.KEEP: self.holds.keep})

    async def start(self) -> str:
        """Listen on the interface that leads to the gateways, and return the address."""
        agent, loop = self._agent, asyncio.get_running_loop()
        while not (host := _own_host(agent)):
            logger.warning("waiting: there is no route to any gateway or to this node's station")
            await asyncio.sleep(1.0)
        for port in (*(() if ipaddress.ip_address(host).is_loopback else PORTS), 0):
            try:
                accept = partial(Caller, self._crew, self._admit)
                self._server = await loop.create_server(accept, agent.listen or host, port, backlog=256)
                break
            except OSError as error:
                if not port or error.errno != errno.EADDRINUSE:
                    raise
        port = self._server.sockets[0].getsockname()[1]
        return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"

    def staged(self, entries: list[Entry]) -> None:
        self._depot.staged(entries)

    async def close(self) -> None:
        self._server.close()
        self._crew.close()
        self.holds.close()
        self._depot.close()

    def _admit(self, transport: asyncio.Transport, opening: wire.Opening) -> Work | wire.Message:
        if not hmac.compare_digest(opening.key.encode(), self._secret):
            raise Unauthorized("that is not this run's secret")
        request = opening.request
        if isinstance(request, wire.Ping):
            return wire.Ready()
        if isinstance(request, wire.Fetch):
            return self._depot.server(request)
        if not isinstance(request, wire.Read):
            raise BadRequest(f"an agent takes no {type(request).__name__}")
        hold = self.holds.by_gather.get(request.gather)
        if hold is None or hold.frame.mark.serial != request.serial:
            raise BadRequest(_LOST)
        if not 0 <= request.first <= request.end <= len(hold.cargo.shapes):
            raise BadRequest(f"it has {len(hold.cargo.shapes)} chunks, not {request.first} to {request.end}")
        return partial(self._read, hold, request)

    def _read(self, hold: Hold, request: wire.Read, stream: socket.socket) -> None:
        if self._agent.meter.shared:  # the budget holds it back; what many such streams have in flight adds up
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self._pacer.slice_bytes // 2)
        else:
            give_way()
        with Lender(stream, self._pacer.slice_bytes) if request.lend else contextlib.nullcontext() as lender:
            for number in range(request.first, request.end):
                self._send_chunk(hold, number, stream, lender)
                if hold.ended or not hold.intact():
                    raise BadRequest(_LOST)
                wire.send(stream, wire.Done())
                hold.renew()

    def _send_chunk(self, hold: Hold, number: int, stream: socket.socket, lender: Lender | None) -> None:
        """Nothing reads the rank's buffer for this chunk once it has returned."""
        try:
            head, buffers = hold.cargo.read(number)
        except Exception as error:  # a derived field's function is the simulation's own
            raise BadRequest(f"reading the field raised {type(error).__name__}: {error}"[:500]) from error
        lent = lender is not None and sum(len(it) for it in buffers if it.readonly) >= _LEND_BYTES_MIN
        framed = memoryview(bytearray(link.frame(replace(head, lent=lent))))
        self._pacer.send(cast(socket.socket, lender) if lent else stream, [framed, *buffers])
        if lent:
            wire.receive_into(stream, memoryview(bytearray(len(wire.RECEIPT))))


def _own_host(agent: Agent) -> str | None:
    """Loopback only if every peer is there. Connecting a datagram socket sends nothing, and only chooses a route."""
    with contextlib.suppress(ValueError):
        if not ipaddress.ip_address(agent.listen or "").is_unspecified:
            return agent.listen
    cluster, hosts = agent.cluster, []
    for peer in (*(place.tree for place in cluster.gateways), cluster.stations[cluster.home_station(agent.node)]):
        with contextlib.suppress(OSError):
            family, kind, _, _, address = socket.getaddrinfo(*split_address(peer), type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                hosts.append(probe.getsockname()[0])
    return min(hosts, key=lambda host: ipaddress.ip_address(host).is_loopback, default=None)
