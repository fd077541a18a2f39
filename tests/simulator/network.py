"""TCP between simulated processes: ordered within a connection, and with no other promise.

Bytes are delayed and split at random, so connections overtake each other. While a path is cut they are held, as
TCP would retransmit them. A frozen process's host still accepts connections and bytes.
"""

from __future__ import annotations

import asyncio
import zlib
from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any

from tests.simulator.loop import Process, Scheduler

RETRANSMIT_S = 0.2
PACKET_BYTES = 32 << 10  # on a path that has a rate


class Network:
    def __init__(self, scheduler: Scheduler, random: Random, delay_s: float, splitting: float) -> None:
        self.scheduler, self.random, self.delay_s, self.splitting = scheduler, random, delay_s, splitting
        self.cuts: list[tuple[str, str]] = []  # (from, to); "*" is any host
        self.slow: dict[str, float] = {}  # extra delay, by host
        self.rates: dict[tuple[str, str], float] = {}  # bytes a second of each connection, by (from, to)
        self.ends: dict[End, None] = {}
        self.digest = 0  # of every byte delivered, and when
        self._listeners: dict[tuple[str, int], Listener] = {}
        self._stalled: dict[End, None] = {}

    def is_cut(self, source: str, target: str) -> bool:
        return any(start in (source, "*") and end in (target, "*") for start, end in self.cuts)

    def mend(self, *cuts: tuple[str, str]) -> None:
        for cut in cuts:
            if cut in self.cuts:
                self.cuts.remove(cut)
        stalled, self._stalled = self._stalled, {}
        for end in stalled:
            self.scheduler.later(self.random.uniform(0, RETRANSMIT_S), end.deliver)

    def stall(self, end: End) -> None:
        self._stalled[end] = None

    def reset(self, host: str) -> None:
        """Break every connection of a host, and lose what is on the way."""
        for end in [end for end in self.ends if host in (end.host, end.peer.host) and end.opened]:
            for side in (end, end.peer):
                side.outbound.clear()
                side.hang_up(ConnectionResetError())

    def delay(self, source: str, target: str) -> float:
        extra_s = self.slow.get(source, 0.0) + self.slow.get(target, 0.0)
        return (self.delay_s + extra_s) * (0.5 + self.random.expovariate(2))

    def listen(self, process: Process, factory: Callable[[], Any], host: str, port: int) -> Listener:
        self._listeners[host, port] = Listener(process, factory)
        return self._listeners[host, port]

    def dial(self, process: Process, host: str, port: int, connected: Callable[[], Any]) -> End:
        near, far = End(self, process, process.host), End(self, None, host)
        near.peer, far.peer = far, near

        def accept() -> None:
            listener = self._listeners.get((host, port))
            near.refused = far.closed = not listener or listener.closed or listener.process.dead
            if not near.refused:
                far.process, self.ends[far] = listener.process, None
                far.process.call_soon(lambda: far.attach(listener.factory()))
            far.send(lambda: process.call_soon(connected))

        self.ends[near] = None
        near.send(accept)
        return near

    def bury(self, process: Process, quietly: bool) -> None:
        for end in [end for end in self.ends if end.process is process]:
            if quietly:
                end.outbound.clear()
                end.hang_up(None)
            else:
                end.abort()


class Listener:
    def __init__(self, process: Process, factory: Callable[[], Any]) -> None:
        self.process, self.factory, self.closed = process, factory, False

    def close(self) -> None:
        self.closed = True


class End(asyncio.Transport):
    """One end of a connection."""

    peer: End

    def __init__(self, network: Network, process: Process | None, host: str) -> None:
        super().__init__()
        self.network, self.process, self.host = network, process, host
        self.closed = self.refused = False
        self.outbound: deque[tuple[float, Callable[[], Any]]] = deque()
        self._protocol: Any = None
        self._early: list[Callable[[], None]] = []  # what came before the process had taken the connection
        self._sending = self._lost = False
        self._sent_at = 0.0  # when all that has been written will have left, on a path that has a rate

    @property
    def opened(self) -> bool:
        return bool(self._protocol and self.peer._protocol)

    @property
    def _rate(self) -> float:
        return self.network.rates.get((self.host, self.peer.host), 0.0)

    def attach(self, protocol: Any) -> Any:
        self._protocol = protocol
        protocol.connection_made(self)
        for event in self._early:
            self.process.call_soon(event)
        return protocol

    def set_protocol(self, protocol: Any) -> None:
        self._protocol = protocol

    def write(self, data: Any) -> None:
        data, random = bytes(data), self.network.random
        while data and not self.closed:
            size = random.randint(1, len(data)) if random.random() < self.network.splitting else len(data)
            if self._rate:
                size = min(size, PACKET_BYTES)
                self._sent_at = max(self._sent_at, self.network.scheduler.now) + size / self._rate
            piece, data = data[:size], data[size:]
            self.send(lambda piece=piece: self.peer.receive(piece))

    def send(self, arrival: Callable[[], Any]) -> None:
        network = self.network
        sent_at = max(self._sent_at, network.scheduler.now)
        self.outbound.append((sent_at + network.delay(self.host, self.peer.host), arrival))
        if not self._sending:
            self._sending = True
            network.scheduler.at(self.outbound[0][0], None, self.deliver)

    def deliver(self) -> None:
        network, outbound = self.network, self.outbound
        if network.cuts and network.is_cut(self.host, self.peer.host):
            return network.stall(self)
        while outbound and outbound[0][0] <= network.scheduler.now:
            outbound.popleft()[1]()
        self._sending = bool(outbound)
        if outbound:
            network.scheduler.at(outbound[0][0], None, self.deliver)

    def receive(self, data: bytes) -> None:
        if self.closed:
            return self.send(lambda: self.peer.hang_up(ConnectionResetError()))
        network = self.network
        network.digest = zlib.crc32(f"{network.scheduler.now} {self.host} {len(data)}".encode(), network.digest)
        self._tell(lambda: self._lost or self._protocol.data_received(data))

    def hang_up(self, error: Exception | None) -> None:
        if not self.closed:
            self.closed = True
            self.network.ends.pop(self, None)
            self._tell(lambda: self._protocol.connection_lost(error))

    def _tell(self, event: Callable[[], Any]) -> None:
        if self._protocol:
            self.process.call_soon(event)
        else:
            self._early.append(event)

    def close(self) -> None:
        self._lost = True
        if not self.closed:
            self.send(lambda: self.peer.hang_up(None))
            self.hang_up(None)

    def abort(self) -> None:
        """What the kernel has sent already may still arrive."""
        if self.outbound and not self.closed and self._protocol and self.network.random.random() < 0.3:
            self.outbound.pop()
        self.close()

    def is_closing(self) -> bool:
        return self._lost

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        pass

    def get_write_buffer_size(self) -> int:
        return int(max(self._sent_at - self.network.scheduler.now, 0.0) * self._rate)
