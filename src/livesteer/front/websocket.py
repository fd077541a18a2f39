"""The browser's connection: requests as JSON, arrays as raw bytes, and subscriptions."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
from aiohttp import WSMsgType, web

from livesteer.client import arguments
from livesteer.client.follow import Follower
from livesteer.front import repeats, text
from livesteer.front.conversation import Conversation
from livesteer.front.doors import Door
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.wire import api

if TYPE_CHECKING:
    from livesteer.front.server import Front

MESSAGE_BYTES_MAX = 1 << 20
HEARTBEAT_S = 30.0
RETRY_S = 0.5
SPARE_BYTES = 1 << 20  # for refusals, once there is no room for replies


class Subscribe(api.Message):
    """Answered by a Reply with `skipped` for each update, until it is cancelled or the run ends."""

    object: str
    view: str
    args: dict[str, Any] = msgspec.field(default_factory=dict)
    every: int = 1
    interval_s: Annotated[float, msgspec.Meta(ge=0, le=86400)] = 0.05  # the least time between updates
    timeout_s: float = 10.0
    seen: api.Seen = api.Seen()
    float32: bool = False


class Cancel(api.Message):
    """Ends the subscription with this id. It has no answer."""


class Numbered(msgspec.Struct):
    id: int = 0


_DECODER = msgspec.json.Decoder(api.Request | Subscribe | Cancel)


def resolver(future: asyncio.Future[Any]) -> Callable[[Any], None]:
    """A `respond` for the gateway, whose answer may come after its asker has left."""
    return lambda response: None if future.done() else future.set_result(response)


async def serve(front: Front, request: web.Request) -> web.StreamResponse:
    socket = web.WebSocketResponse(timeout=1, heartbeat=HEARTBEAT_S, compress=False, max_msg_size=MESSAGE_BYTES_MAX)
    browser = Browser(front, front.door(request.transport), socket)
    await socket.prepare(request)
    writer = asyncio.create_task(browser.write())
    try:
        async for message in socket:
            if message.type in (WSMsgType.TEXT, WSMsgType.BINARY):
                browser.read(message.data)
                await asyncio.sleep(0)  # A socket with many messages waiting must not keep others from their turn.
    finally:
        browser.cancel_all()
        if browser.closing:
            await asyncio.wait([writer], timeout=1)
        writer.cancel()
    return socket


class Browser(Conversation):
    def __init__(self, front: Front, door: Door, socket: web.WebSocketResponse) -> None:
        super().__init__(front, door)
        self.closing = False
        self._socket = socket
        self._outbox: deque[tuple[bytes, bool]] = deque()
        self._wanted, self._drained = asyncio.Event(), asyncio.Event()
        self._subscriptions: dict[int, asyncio.Task[None]] = {}

    def read(self, data: str | bytes) -> None:
        if self.closing:
            return
        try:
            request = _DECODER.decode(data)
            if self.caller is not None and isinstance(request, api.Query | api.Submit | Subscribe):
                _check_fields(request, data)
                arguments.encoded(request.args)
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            self.send(api.Failure.of(_id_of(data), BadRequest(f"the message is not a valid request: {error}")))
            return self.hang_up() if self.caller is None else None
        if self.caller is None or not isinstance(request, Subscribe | Cancel):
            return self.receive(request)
        if (old := self._subscriptions.pop(request.id, None)) is not None:
            old.cancel()
        if isinstance(request, Subscribe):
            self._subscribe(request)

    def ask(self, request: Any, respond: Callable[[Any], None]) -> None:
        repeats.pass_on(super().ask, request, respond)

    def send(self, response: Any, float32: bool = False) -> None:
        if self.closing:
            return
        if self.held_bytes > self.front.limits.unsent_bytes_max * 2 + SPARE_BYTES:
            self.closing = True
            return self.door.drop()
        frame = text.to_frame(response, float32)
        self.held_bytes += len(frame[0])
        self._outbox.append(frame)
        self._drained.clear()
        self._wanted.set()

    def hang_up(self) -> None:
        self.closing = True
        self._wanted.set()

    def cancel_all(self) -> None:
        for task in self._subscriptions.values():
            task.cancel()

    async def write(self) -> None:
        with suppress(ConnectionError):
            while self._outbox or not self.closing:
                if self._outbox:
                    data, binary = self._outbox.popleft()
                    self.held_bytes -= len(data)
                    await self._socket.send_frame(data, WSMsgType.BINARY if binary else WSMsgType.TEXT)
                else:
                    self._drained.set()
                    self._wanted.clear()
                    await self._wanted.wait()
            await self._socket.close()

    def _subscribe(self, request: Subscribe) -> None:
        self._subscriptions = {id: task for id, task in self._subscriptions.items() if not task.done()}
        if len(self._subscriptions) >= self.front.limits.subscriptions_max:
            error = Overloaded(f"this socket already has {len(self._subscriptions)} subscriptions; cancel one", 1.0)
            return self.send(api.Failure.of(request.id, error, final=True))
        self._subscriptions[request.id] = asyncio.create_task(self._follow(request))

    async def _follow(self, request: Subscribe) -> None:
        loop, seen = asyncio.get_running_loop(), request.seen

        async def ask(step_min: int, timeout_s: float) -> api.Reply:
            nonlocal seen
            answer: asyncio.Future[Any] = loop.create_future()
            query = api.Query(request.id, request.object, request.view, request.args, timeout_s, seen, step_min)
            self.ask(query, resolver(answer))
            reply = await answer
            if isinstance(reply, api.Failure):
                raise reply.error()
            seen = api.Seen(reply.attempt, reply.step, reply.index)
            return reply

        try:
            await self._forward(request, Follower(ask, request.every, request.timeout_s))
        except SteeringError as error:
            self.send(api.Failure.of(request.id, error, final=True))

    async def _forward(self, request: Subscribe, follower: Follower) -> None:
        while not follower.ended:
            pause_s = request.interval_s
            try:
                if update := await follower.next():
                    reply, skipped = update
                    self.send({"type": "Reply", **msgspec.structs.asdict(reply), "skipped": skipped}, request.float32)
            except Unavailable as error:
                self.send(api.Failure.of(request.id, error))
                pause_s = RETRY_S
            await asyncio.sleep(pause_s)
            await self._drained.wait()  # A slow reader gets fewer updates, never older ones.


def _check_fields(request: api.Message, data: str | bytes) -> None:
    """A `region` beside `args` would otherwise be dropped, and the command would go to the whole domain."""
    known = ("type", *request.__struct_fields__)
    for name in msgspec.json.decode(data, type=dict[str, msgspec.Raw]):
        if name not in known:
            raise ValueError(f"{type(request).__name__} has no field {name!r}; it has {', '.join(known)}")


def _id_of(data: str | bytes) -> int:
    try:
        return msgspec.json.decode(data, type=Numbered).id
    except (ValueError, msgspec.DecodeError, RecursionError):
        return 0
