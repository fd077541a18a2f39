"""The bare tree: a gateway, stations and agents that carry a load's messages and bytes, and do nothing else.

The client sends the whole demand down beforehand, so a query is only a number. An agent spins for as long as its cache
lines would take, and replies with filler. Relays pass parts on unopened, and the client counts bytes. With no steps,
proofs, arguments or fairness, this is a floor for Livesteer's waits and CPU time, and not a design.

    python -m bench.roofline.tree FIRST_NODE NODES LISTEN PARENT

runs one process, which serves those nodes. An address is HOST:PORT, a Unix socket's path, or "-" for none.
Every link opens with the token in BARE_TREE_TOKEN.
"""

from __future__ import annotations

import asyncio
import gc
import hmac
import os
import struct
import sys
import time
from collections.abc import Callable, Sequence
from typing import Any, ClassVar

import numpy as np
import uvloop

TOKEN_NAME = "BARE_TREE_TOKEN"
HEADER = struct.Struct("<iI")  # a query's number or one of the next two, and the bytes that follow
HELLO, PLAN = -1, -2
GREETING = struct.Struct("<ii")  # the first node and the count of nodes that the caller serves: none for a client
PART_BYTES_MAX = 1 << 20
CONNECTIONS, PATIENCE_S = 40, 60.0

Parts = list[Any]
Handler = Callable[["Link", int, int, Parts], None]


class Link(asyncio.Protocol):
    """All that one read causes is written at its end, in one call for each link."""

    _unsent: ClassVar[dict[Link, Parts]] = {}

    def __init__(self, handle: Handler) -> None:
        self.handle = handle
        self._stub = b""  # of a header that a read cut short
        self._number = self._size = self._lacking = 0
        self._parts: Parts = []

    def connection_made(self, transport: Any) -> None:
        self.transport = transport

    def send(self, number: int, size: int = 0, parts: Sequence[Any] = ()) -> None:
        self._unsent.setdefault(self, []).extend((HEADER.pack(number, size), *parts))

    @classmethod
    def flush(cls) -> None:
        while cls._unsent:
            link, parts = cls._unsent.popitem()
            link.transport.writelines(parts)

    def data_received(self, data: bytes) -> None:
        view, at, self._stub = memoryview(self._stub + data if self._stub else data), 0, b""
        end = len(view)
        while at < end:
            if not self._lacking:
                if end - at < HEADER.size:
                    self._stub = bytes(view[at:])
                    break
                self._number, self._size = HEADER.unpack_from(view, at)
                at, self._lacking, self._parts = at + HEADER.size, self._size, []
            if taken := min(self._lacking, end - at):
                self._parts.append(view[at : at + taken])
                at, self._lacking = at + taken, self._lacking - taken
            if not self._lacking:
                self.handle(self, self._number, self._size, self._parts)
        self.flush()


async def dial(address: str, token: bytes, handle: Handler, first: int = 0, nodes: int = 0) -> Link:
    """Tries until it is cancelled."""
    loop, (host, _, port) = asyncio.get_running_loop(), address.rpartition(":")
    while True:
        try:
            if host:
                _, link = await loop.create_connection(lambda: Link(handle), host, int(port))
            else:
                _, link = await loop.create_unix_connection(lambda: Link(handle), address)
        except OSError:
            await asyncio.sleep(0.25)
        else:
            link.send(HELLO, GREETING.size + len(token), [GREETING.pack(first, nodes), token])
            Link.flush()
            return link


def _read_plan(parts: Parts, nodes: int) -> np.ndarray:
    """By node and query: bytes, and nanoseconds of work."""
    return np.frombuffer(b"".join(parts), np.int32).reshape(nodes, -1, 2)


class Agent:
    def __init__(self) -> None:
        self._plan: list[list[int]] = []
        self._filler = memoryview(os.urandom(PART_BYTES_MAX))

    def asked(self, link: Link, number: int, _size: int, parts: Parts) -> None:
        if number == PLAN:
            self._plan = _read_plan(parts, 1)[0].tolist()
            return link.send(PLAN, 1, [b"."])
        size, work_ns = self._plan[number % len(self._plan)]
        until = time.perf_counter_ns() + work_ns
        while time.perf_counter_ns() < until:
            pass
        link.send(number, size, [self._filler[:size]])


class Relay:
    def __init__(self, first: int, nodes: int, token: bytes) -> None:
        self.whole = asyncio.Event()
        self._first, self._nodes, self._token = first, nodes, token
        self._children: dict[Link, slice] = {}
        self._routes: list[tuple[int, list[Link]]] = []  # for each query, its bytes and who has them
        self._open: dict[int, list[Any]] = {}  # the asker, the reply's bytes, those still to come, and its parts

    def greeted(self, link: Link, number: int, _size: int, parts: Parts) -> None:
        hello = b"".join(parts)
        if number != HELLO or not hmac.compare_digest(hello[GREETING.size :], self._token):
            return link.transport.abort()
        first, nodes = GREETING.unpack_from(hello)
        link.handle = self._answered if nodes else self.asked
        if nodes:
            self._children[link] = slice(first - self._first, first - self._first + nodes)
            if sum(span.stop - span.start for span in self._children.values()) == self._nodes:
                self.whole.set()

    def asked(self, link: Link, number: int, _size: int, parts: Parts) -> None:
        if number == PLAN:
            self._open[PLAN] = [link, self._nodes, self._nodes, []]
            self._planning = asyncio.create_task(self._pass_on(_read_plan(parts, self._nodes)))
            return
        size, children = self._routes[number % len(self._routes)]
        self._open[number] = [link, size, size, []]
        for child in children:
            child.send(number)

    async def _pass_on(self, plan: np.ndarray) -> None:
        await self.whole.wait()
        children = list(self._children)
        sizes = np.array([plan[span, :, 0].sum(axis=0) for span in self._children.values()]).T
        self._routes = [(int(row.sum()), [children[it] for it in np.flatnonzero(row)]) for row in sizes]
        gc.freeze()
        for child, span in self._children.items():
            child.send(PLAN, plan[span].nbytes, [plan[span].tobytes()])
        Link.flush()

    def _answered(self, _link: Link, number: int, size: int, parts: Parts) -> None:
        reply = self._open[number]
        reply[2] -= size
        reply[3] += parts
        if not reply[2]:
            del self._open[number]
            reply[0].send(number, reply[1], reply[3])


async def serve(first: int, nodes: int, listen: str, parent: str, token: bytes) -> None:
    loop, (host, _, port) = asyncio.get_running_loop(), listen.rpartition(":")
    role = Agent() if listen == "-" else Relay(first, nodes, token)
    if isinstance(role, Relay) and host:
        await loop.create_server(lambda: Link(role.greeted), host, int(port), backlog=1024)
    elif isinstance(role, Relay):
        await loop.create_unix_server(lambda: Link(role.greeted), listen)
    if parent != "-":
        await dial(parent, token, role.asked, first, nodes)
    await asyncio.Future()


async def ask(address: str, token: bytes, plan: np.ndarray, due: np.ndarray, client: np.ndarray) -> np.ndarray:
    """Send query n, which is row n of the plan or of its repeats, `due[n]` seconds from now, unless that is NaN.

    Returns when each was due, and its wait.
    """
    done, planned = np.full(len(due), np.inf), asyncio.Event()

    def heard(_link: Link, number: int, _size: int, _parts: Parts) -> None:
        if number == PLAN:
            planned.set()
        else:
            done[number] = time.time()

    async with asyncio.timeout(PATIENCE_S):
        links = [await dial(address, token, heard) for _ in range(CONNECTIONS)]
        links[0].send(PLAN, plan.nbytes, [plan.tobytes()])
        Link.flush()
        await planned.wait()
    due = due + time.time()
    order = np.argsort(due)[: np.isfinite(due).sum()]
    for number, at, sender in zip(order.tolist(), due[order].tolist(), client[order].tolist(), strict=True):
        while time.time() < at:  # it spins, since the loop's timers are good only to a millisecond
            Link.flush()
            await asyncio.sleep(0)
        links[sender % CONNECTIONS].send(number)
    Link.flush()
    while np.isinf(done[order]).any() and time.time() < due[order[-1]] + PATIENCE_S:
        await asyncio.sleep(0.02)
    for link in links:
        link.transport.close()
    return np.array([due, done - due])[:, order]


if __name__ == "__main__":
    uvloop.run(serve(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4], os.environ[TOKEN_NAME].encode()))
