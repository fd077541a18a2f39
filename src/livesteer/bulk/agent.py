"""The agent's bulk port, which serves gateways and other agents, and only with the run's secret."""

from __future__ import annotations

import asyncio
import errno
import hmac
import ipaddress
import socket
from functools import partial
from typing import TYPE_CHECKING

from livesteer.bulk import pin, wire
from livesteer.bulk.depot import Depot
from livesteer.bulk.holds import Hold, Holds
from livesteer.bulk.pacing import Pacer
from livesteer.bulk.port import Caller, Crew, Work
from livesteer.model.cluster import split_address
from livesteer.model.entries import Entry
from livesteer.model.errors import BadRequest, Unauthorized
from livesteer.wire import link

if TYPE_CHECKING:
    from livesteer.agent import Agent

STREAMS_MAX = 64
PORTS = range(8900, 9156)  # off loopback, a firewall needs to know them
_LOST = "it no longer keeps the step: the gather stalled, the agent restarted, or the ranks needed the memory"


class AgentBulk:
    def __init__(self, agent: Agent) -> None:
        self._agent, self._secret = agent, agent.cluster.secret.encode()
        self._pacer = Pacer(agent)
        self.holds = Holds(agent.node, agent.frames, agent.meter)
        self._depot = Depot(agent, self._pacer)
        self._crew = Crew(STREAMS_MAX)
        agent.answerer.services.update({pin.PIN: self.holds.pin, pin.KEEP: self.holds.keep})

    async def start(self) -> str:
        """Listen on the interface that leads to the gateways, and return the address."""
        host, loop = _own_host(self._agent.cluster.gateways[0].tree), asyncio.get_running_loop()
        for port in (*(() if ipaddress.ip_address(host).is_loopback else PORTS), 0):
            try:
                accept = partial(Caller, self._crew, self._admit)
                self._server = await loop.create_server(accept, self._agent.listen or host, port, backlog=256)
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

    def _admit(self, transport: asyncio.Transport, opening: wire.Opening) -> Work:
        if not hmac.compare_digest(opening.key.encode(), self._secret):
            raise Unauthorized("that is not this run's secret")
        request = opening.request
        if isinstance(request, wire.Fetch):
            return self._depot.server(request.blob)
        if not isinstance(request, wire.Read):
            raise BadRequest(f"an agent takes no {type(request).__name__}")
        hold = self.holds.by_gather.get(request.gather)
        if hold is None or hold.frame.mark.serial != request.serial:
            raise BadRequest(_LOST)
        if not 0 <= request.first <= request.end <= len(hold.cargo.shapes):
            raise BadRequest(f"it has {len(hold.cargo.shapes)} chunks, not {request.first} to {request.end}")
        return partial(self._read, hold, request)

    def _read(self, hold: Hold, request: wire.Read, stream: socket.socket) -> None:
        for number in range(request.first, request.end):
            try:
                head, buffers = hold.cargo.read(number)
            except Exception as error:  # a derived field's function is the simulation's own
                raise BadRequest(f"reading the field raised {type(error).__name__}: {error}"[:500]) from error
            self._pacer.send(stream, [memoryview(link.frame(head)), *buffers])
            if hold.ended or not hold.intact():
                raise BadRequest(_LOST)
            wire.send(stream, wire.Done())
            hold.renew()


def _own_host(toward: str) -> str:
    """Connecting a datagram socket sends nothing, and only chooses a route."""
    host, port = split_address(toward)
    family, kind, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, kind) as probe:
        probe.connect(address)
        return probe.getsockname()[0]
