"""A proxy on every link of a local cluster, so that any direction of any link can be cut.

A cut behaves as lost packets do under TCP: nothing arrives, not even the end of the stream, and when it heals all
that was sent arrives late and in order. A reset throws that away instead.
"""

from __future__ import annotations

import asyncio
import threading
from collections import Counter
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, TypeVar

import uvloop

from livesteer.model.cluster import split_address

T = TypeVar("T")
Way = tuple[str, str]  # the starts of a sender's name and a receiver's; "" matches all
CHUNK_BYTES = 1 << 20


class Network:
    def __init__(self) -> None:
        self.sent_bytes: Counter[Way] = Counter()
        self._cuts: list[Way] = []
        self._healed = asyncio.Event()
        self._servers: list[asyncio.Server] = []
        self._carriers: dict[asyncio.Task[Any], Way] = {}
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Run a coroutine on the proxies' loop, from any other thread."""
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    def route(self, source: str, target: str, address: str) -> str:
        """LocalCluster's hook: the address that `source` should dial."""
        carry = partial(self._carry, source, target.partition(".")[0], address)
        self._servers.append(self.run(asyncio.start_server(carry, "127.0.0.1", 0, limit=CHUNK_BYTES)))
        return f"127.0.0.1:{self._servers[-1].sockets[0].getsockname()[1]}"

    @contextmanager
    def cut(self, *ways: Way) -> Iterator[None]:
        self._loop.call_soon_threadsafe(self._cuts.extend, ways)
        try:
            yield
        finally:
            self._loop.call_soon_threadsafe(self._heal, ways)

    def reset(self, name: str) -> None:
        """Drop all of a process's connections, with whatever they had not delivered."""
        self.run(self._drop(name))

    def close(self) -> None:
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)
        self.run(self._drop(None))
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _drop(self, name: str | None) -> None:
        tasks = [task for task, ends in self._carriers.items() if name is None or name in ends]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _heal(self, ways: tuple[Way, ...]) -> None:
        for way in ways:
            self._cuts.remove(way)
        self._healed.set()
        self._healed = asyncio.Event()

    async def _until_open(self, sender: str, receiver: str) -> None:
        while any(sender.startswith(one) and receiver.startswith(other) for one, other in self._cuts):
            await self._healed.wait()

    async def _carry(
        self, source: str, target: str, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task, writers = asyncio.current_task(), [writer]
        assert task
        self._carriers[task] = (source, target)
        try:
            await self._until_open(source, target)
            try:
                far_reader, far_writer = await asyncio.open_connection(*split_address(address), limit=CHUNK_BYTES)
            except OSError:
                return await self._until_open(target, source)
            writers.append(far_writer)
            await asyncio.gather(
                self._pump(source, target, reader, far_writer), self._pump(target, source, far_reader, writer)
            )
        except asyncio.CancelledError:
            for each in writers:
                each.transport.abort()
        finally:
            del self._carriers[task]
            writer.close()

    async def _pump(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                await self._until_open(sender, receiver)
                if writer.is_closing():
                    break
                self.sent_bytes[sender, receiver] += len(data)
                writer.write(data)
                await writer.drain()
        await self._until_open(sender, receiver)
        writer.close()
