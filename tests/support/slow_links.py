"""A proxy on every link of a local cluster, which can delay or cut what passes. Nothing is lost or reordered."""

from __future__ import annotations

import asyncio
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

import livesteer
from livesteer.model.cluster import split_address
from tests.support import SOLVERS


def model(cells: int, step_s: float, *more: str) -> list[str]:
    return [sys.executable, str(SOLVERS / "slow_links_model.py"), str(cells), str(step_s), *more]


def until(condition: Callable[[], Any], what: str, timeout_s: float = 60.0) -> None:
    """Raises RuntimeError, so that a set-up which fails is not taken for the bug."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with suppress(livesteer.SteeringError):
            if condition():
                return
        time.sleep(0.05)
    raise RuntimeError(f"waited {timeout_s:g} s for {what}")


class SlowLinks:
    """`delay_s` holds each way's delay, by the starts of the dialler's and the listener's names. Infinity is a cut."""

    def __init__(self) -> None:
        self.delay_s: dict[tuple[str, str], float] = {}
        self._servers: list[asyncio.Server] = []
        self._writers: list[asyncio.StreamWriter] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def route(self, source: str, target: str, address: str) -> str:
        starting = asyncio.start_server(partial(self._carry, source, target, address), "127.0.0.1", 0)
        self._servers.append(asyncio.run_coroutine_threadsafe(starting, self._loop).result())
        return f"127.0.0.1:{self._servers[-1].sockets[0].getsockname()[1]}"

    def close(self) -> None:
        asyncio.run_coroutine_threadsafe(self._end(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _end(self) -> None:
        for server in self._servers:
            server.close()
        for writer in self._writers:
            writer.transport.abort()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _delay_of(self, source: str, target: str) -> float:
        delays = list(self.delay_s.items())
        return sum(it for (one, other), it in delays if source.startswith(one) and target.startswith(other))

    async def _carry(
        self, source: str, target: str, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._writers.append(writer)
        with suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(*split_address(address))
            self._writers.append(far_writer)
            delay_s = partial(self._delay_of, source, target)
            await asyncio.gather(self._pump(reader, far_writer, delay_s), self._pump(far_reader, writer, delay_s))
        writer.close()

    async def _pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: Callable[[], float]
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def take() -> None:
            with suppress(OSError):
                while data := await reader.read(1 << 20):
                    queue.put_nowait((time.monotonic(), data))
            queue.put_nowait((time.monotonic(), b""))

        async def give() -> None:
            while True:
                came_at, data = await queue.get()
                while (left_s := came_at + delay_s() - time.monotonic()) > 0:
                    await asyncio.sleep(min(left_s, 0.05))
                if not data or writer.is_closing():
                    return writer.close()
                writer.write(data)

        await asyncio.gather(take(), give())
