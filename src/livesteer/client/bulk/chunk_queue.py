"""Hands a transfer's chunks from its threads to a reader on an event loop."""

from __future__ import annotations

import asyncio
import contextlib
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from livesteer.client.bulk.transfer import Chunk, Transfer

_AHEAD_CHUNKS = 4
_POLL_S = 0.1


class ChunkQueue:
    """Nothing happens until the first chunk is asked for. `begin` and `run` then block in a thread."""

    def __init__(
        self,
        begin: Callable[[], Transfer],
        run: Callable[[Transfer, Callable[[Chunk], None]], None],
        stop: Callable[[], None],
    ) -> None:
        self._begin, self._run, self._stop = begin, run, stop
        self._loop = asyncio.get_running_loop()
        self._chunks: queue.Queue[Chunk] = queue.Queue(_AHEAD_CHUNKS)
        self._arrived = asyncio.Event()
        self._ended: asyncio.Future[None] | None = None

    def __aiter__(self) -> ChunkQueue:
        return self

    async def __anext__(self) -> Chunk:
        if self._ended is None:
            self._ended = in_thread(self._produce)
            self._ended.add_done_callback(self._on_end)
        while self._chunks.empty():
            if self._ended.done():
                self._ended.result()
                raise StopAsyncIteration
            self._arrived.clear()
            await self._arrived.wait()
        return self._chunks.get_nowait()

    async def aclose(self) -> None:
        self._stop()
        if self._ended:
            await asyncio.wait([self._ended])

    def _on_end(self, ended: asyncio.Future[None]) -> None:
        if not ended.cancelled():
            ended.exception()  # a reader that has left need not hear of it
        self._arrived.set()

    def _produce(self) -> None:
        transfer = self._begin()

        def deliver(chunk: Chunk) -> None:
            while not transfer.stopped.is_set():
                with contextlib.suppress(queue.Full):
                    self._chunks.put(chunk, timeout=_POLL_S)
                    self._loop.call_soon_threadsafe(self._arrived.set)
                    return

        self._run(transfer, deliver)


def in_thread(work: Callable[[], Any], daemon: bool = True) -> asyncio.Future[Any]:
    """Not in the loop's pool, which is small, and which the loop waits for as it closes."""
    result: Future[Any] = Future()

    def run() -> None:
        if result.set_running_or_notify_cancel():
            try:
                result.set_result(work())
            except BaseException as error:
                result.set_exception(error)

    threading.Thread(target=run, name="livesteer-bulk", daemon=daemon).start()
    return asyncio.wrap_future(result)
