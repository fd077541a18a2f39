"""Carries one stream of a gather from an agent to a client, and the client's receipts back.

If both are on this machine, a thread splices the sockets and the bytes never enter the process. If either link is TLS,
the loop does all of it: TLS goes a record at a time, and threads that took turns at that spent most of their time
passing the interpreter's lock. The loop takes one read of a stream in each pass, so that queries go in between.

While `pace` holds a stream back, it goes on at a trickle, by which its client knows that it lives.
"""

from __future__ import annotations

import asyncio
import os
import socket
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, cast

from livesteer.front.pace import Pace
from livesteer.model.errors import Overloaded, Unavailable
from livesteer.wire import bulk, link, resending
from livesteer.wire.bulk_port import StreamThreads, answer_and_close, lower_priority
from livesteer.wire.splice import relay

_DIAL_S = 2.0
_LOOK_S = 0.05
_TRICKLE_BYTES, _TRICKLE_S = 16 << 10, 1.0
_RECEIPTS_BYTES_MAX = 64


class Relay(asyncio.Protocol):
    """The protocol of the client's connection. `done` is called once, with the bytes that were carried."""

    def __init__(
        self,
        request: bulk.Read,
        nodes: int,
        dial: Callable[[Callable[[], Any]], Awaitable[Any]],
        threads: StreamThreads,
        done: Callable[[Relay, int], None],
        pace: Pace,
    ) -> None:
        self.request, self._dial, self._threads, self._done = request, dial, threads, done
        self._nodes, self._pace = nodes, pace
        self._trickle_at = 0.0
        self._loop = asyncio.get_running_loop()
        self._agent: asyncio.Transport | None = None
        self._spliced: socket.socket | None = None
        self._pending: list[bytes] = []
        self._moved, self._checked, self._blocked = 0, -1, False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._client = cast(asyncio.Transport, transport)
        self._client.write(link.frame(bulk.Ready()))
        self._opening = self._loop.create_task(self._open())
        self._check_progress()

    def data_received(self, data: bytes) -> None:
        agent = self._agent
        if not agent or len(data) + agent.get_write_buffer_size() > _RECEIPTS_BYTES_MAX:
            self._client.abort()
        elif not agent.is_closing():
            agent.write(data)

    def pause_writing(self) -> None:
        self._blocked = True

    def resume_writing(self) -> None:
        self._blocked = False
        self._pass_on()

    def connection_lost(self, exc: Exception | None) -> None:
        self._opening.cancel()
        self._timer.cancel()
        self._pending = []
        if self._agent:
            self._agent.abort()
        if self._spliced:
            bulk.interrupt(self._spliced)
        self._done(self, self._moved)

    async def _open(self) -> None:
        try:
            async with asyncio.timeout(_DIAL_S):
                await self._dial(partial(_AgentEnd, self._adopt, self._take, self._end))
            if not self._agent or self._agent.is_closing():
                raise ConnectionResetError("it closed the connection")
            if any(end.get_extra_info("sslcontext") for end in (self._agent, self._client)):
                resending.narrow(self._agent.get_extra_info("socket"), self._nodes)
                self._agent.write(bulk.opening("", self.request))
            else:
                self._hand_to_thread(self._agent)
        except OSError as error:
            answer_and_close(self._client, Unavailable(f"its agent can't be reached: {str(error) or 'it is silent'}"))
        except Overloaded as error:
            answer_and_close(self._client, error)

    def _adopt(self, agent: asyncio.Transport) -> None:
        self._agent = agent

    def _take(self, data: bytes) -> None:
        if not self._pending and self._agent:
            self._agent.pause_reading()
            self._loop.call_soon(self._pass_on)
        self._pending.append(data)

    def _pass_on(self) -> None:
        if self._pace.allows(sum(map(len, self._pending))):
            self._write()
        elif (now := self._loop.time()) >= self._trickle_at:
            self._trickle_at = now + _TRICKLE_S
            self._write(_TRICKLE_BYTES)
        if self._pending:
            self._loop.call_later(_LOOK_S, self._pass_on)
        elif self._agent and not (self._blocked or self._spliced or self._agent.is_closing()):
            self._agent.resume_reading()

    def _write(self, size: int | None = None) -> None:
        if self._pending:
            first = (data := b"".join(self._pending))[:size]
            self._pending = [data[len(first) :]] if len(first) < len(data) else []
            self._moved += len(first)
            self._client.write(first)

    def _end(self) -> None:
        if not self._spliced:
            self._write()
            self._client.close()

    def _check_progress(self) -> None:
        self._timer = self._loop.call_later(bulk.IDLE_S, self._check_progress)
        if self._moved == self._checked:
            self._client.abort()
        self._checked = self._moved

    def _hand_to_thread(self, agent: asyncio.Transport) -> None:
        agent.pause_reading()
        source = socket.socket(fileno=os.dup(agent.get_extra_info("socket").fileno()))
        try:
            self._spliced = self._threads.take(self._client, partial(self._splice, source))
        except BaseException:
            source.close()
            raise
        self._timer.cancel()

    def _splice(self, source: socket.socket, sink: socket.socket) -> None:
        with source:
            source.settimeout(bulk.IDLE_S)
            bulk.greet(source, "", self.request)
            lower_priority()
            self._moved = relay(source, sink)


class _AgentEnd(asyncio.Protocol):
    def __init__(
        self, made: Callable[[asyncio.Transport], None], received: Callable[[bytes], None], lost: Callable[[], None]
    ) -> None:
        self._made, self._received, self._lost = made, received, lost

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._made(cast(asyncio.Transport, transport))

    def data_received(self, data: bytes) -> None:
        self._received(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost()
