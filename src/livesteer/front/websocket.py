"""The browser's connection: requests as JSON, arrays as raw bytes, and subscriptions."""

from __future__ import annotations

import asyncio
import logging
import struct
from contextlib import closing
from typing import Annotated, Any

import msgspec
from aiohttp import WSMsgType, web

from livesteer.client.follow import Follower
from livesteer.front import sessions, text
from livesteer.front.connections import Connection
from livesteer.front.conversation import Exchange, Numbered, held_bytes
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.wire import api, codec

MESSAGE_BYTES_MAX = 1 << 20
HEARTBEAT_S = 30.0
RETRY_S = 0.5
_FRAMING_BYTES = 256  # a high guess
logger = logging.getLogger(__name__)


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


class Session(api.Session):
    key: str = ""  # The page logs in with this from now on.


_DECODER = msgspec.json.Decoder(api.Request | Subscribe | Cancel)
_AS_ROUTES = (api.Describe, api.History, api.Inspect, api.SetBudget)  # these take their route's options


async def serve(connection: Connection, request: web.Request) -> web.StreamResponse:
    socket = web.WebSocketResponse(
        timeout=1, heartbeat=HEARTBEAT_S, compress=False, max_msg_size=MESSAGE_BYTES_MAX, autoping=False
    )
    browser = Browser(connection, socket)
    await socket.prepare(request)
    try:
        async for message in socket:
            data = message.data.encode() if message.type is WSMsgType.TEXT else message.data
            if message.type is WSMsgType.ERROR:
                break
            connection.consume(len(data) + _FRAMING_BYTES)
            if message.type is WSMsgType.PING:
                await socket.pong(data)
            elif message.type is not WSMsgType.PONG:
                browser.read(data)
            await asyncio.sleep(0)  # A socket with many messages waiting must not keep others from their turn.
    finally:
        browser.cancel_all()
    if browser.closing:
        await asyncio.wait([browser.closing], timeout=1)
    return socket


class Browser(Exchange):
    """aiohttp reads the socket. Replies are written past it, since it would need each joined into one copy."""

    def __init__(self, connection: Connection, socket: web.WebSocketResponse) -> None:
        super().__init__(connection)
        self.closing: asyncio.Task[bool] | None = None
        self._socket = socket
        self._subscriptions: dict[int, asyncio.Task[None]] = {}

    def read(self, data: bytes) -> None:
        if self.closing:
            return
        try:
            request = _DECODER.decode(data)
            if self.logged_in:
                _check_fields(request, data)
                text.check_args(request)
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            self.send(api.Failure.of(_id_of(data), BadRequest(f"the message is not a valid request: {error}")))
            return None if self.logged_in else self.hang_up()
        if not self.logged_in or not isinstance(request, Subscribe | Cancel):
            return self.receive(request, len(data))
        if (old := self._subscriptions.pop(request.id, None)) is not None:
            old.cancel()
        if isinstance(request, Subscribe):
            self._subscribe(request, len(data))

    def encode(self, response: Any, float32: bool = False) -> tuple[tuple[Any, ...], int]:
        if self.closing or self._socket.closed:
            return (), 0
        pieces, binary = text.to_frame(response, float32)
        size, first = sum(map(len, pieces)), 0x80 | (WSMsgType.BINARY if binary else WSMsgType.TEXT)
        if size < 126:
            head = struct.pack("!BB", first, size)
        else:
            head = struct.pack("!BBH", first, 126, size) if size < 1 << 16 else struct.pack("!BBQ", first, 127, size)
        return (head + pieces[0], *pieces[1:]), size

    def hang_up(self) -> None:
        self.closing = self.closing or asyncio.create_task(self._socket.close(drain=False))

    def cancel_all(self) -> None:
        for task in self._subscriptions.values():
            task.cancel()

    def welcome(self, id: int) -> Session:
        assert self.connection.permit is not None
        key = sessions.session_key(self.connection.permit.digest)
        return Session(**msgspec.structs.asdict(super().welcome(id)), key=key)

    def _subscribe(self, request: Subscribe, size: int) -> None:
        self._subscriptions = {id: task for id, task in self._subscriptions.items() if not task.done()}
        held = held_bytes(size)
        if len(self._subscriptions) >= self.all.limits.subscriptions_max:
            error = Overloaded(f"this socket already has {len(self._subscriptions)} subscriptions; cancel one", 1.0)
            return self.send(api.Failure.of(request.id, error, final=True))
        if not self.connection.reserve(held):
            return self.send(msgspec.structs.replace(self.no_room(request.id), final=True))
        task = self._subscriptions[request.id] = asyncio.create_task(self._follow(request))
        task.add_done_callback(lambda _: self.connection.release(held))

    async def _follow(self, request: Subscribe) -> None:
        """However it ends, unless it is cancelled, the last message says so."""
        seen, key, run_state = request.seen, "", self.all.gateway.run_state

        async def ask(step_min: int, timeout_s: float) -> api.Reply:
            nonlocal seen, key
            await self.connection.drained.wait()  # A slow reader gets fewer updates, never older ones.
            key = key or run_state.keys.get(request.object, "")  # It stays with the object that it first finds.
            query = api.Query(
                request.id, request.object, request.view, request.args, timeout_s, seen, step_min, key=key
            )
            reply = await self.request(query, 0)
            if isinstance(reply, api.Failure):
                raise reply.error()
            seen, key = seen.after(reply), key or run_state.keys.get(request.object, "")
            return reply

        try:
            follower = Follower(ask, request.every, request.timeout_s, repeat_last=True)
            with closing(follower):
                while not follower.ended:
                    await follower.rest(await self._update(request, follower))
        except SteeringError as error:
            self.send(api.Failure.of(request.id, error, final=True))
        except Exception:
            logger.exception("a subscription failed")
            self.send(
                api.Failure(request.id, SteeringError.code, "the gateway failed; its log has the cause", None, True)
            )

    async def _update(self, request: Subscribe, follower: Follower) -> float:
        """Send the next update, and return the time to wait before another."""
        run_state = self.all.gateway.run_state
        ended = run_state.attempt if run_state.is_current and run_state.vitals.ended else -1
        try:
            update = await follower.next()
        except Unavailable as error:
            if request.seen.attempt <= ended == run_state.attempt and run_state.is_current and run_state.heard:
                raise  # the run had ended all along, so no later step will come
            self.send(api.Failure.of(request.id, error))
            return RETRY_S
        assert update is not None
        fields = {"type": "Reply", **msgspec.structs.asdict(update[0]), "skipped": update[1]}
        try:
            pieces, size = self.encode(fields, request.float32)
        except codec.ENCODE_ERRORS as error:
            raise BadRequest(f"the view's answer cannot be sent: {error}") from None
        if not self.connection.memory.can_keep(size):
            follower.take_back()
            return self.no_room(request.id).retry_after_s or RETRY_S
        self.connection.writelines(pieces)
        return request.interval_s


def _check_fields(request: Any, data: bytes) -> None:
    """A `region` beside `args` would otherwise be dropped, and the command would go to the whole domain."""
    known = ("type", *request.__struct_fields__)
    for name, value in msgspec.json.decode(data, type=dict[str, msgspec.Raw]).items():
        if name == "timeout" and isinstance(request, _AS_ROUTES):
            request.timeout_s = msgspec.json.decode(value, type=float)
        elif name not in known:
            raise ValueError(f"{type(request).__name__} has no field {name!r}; it has {', '.join(known)}")


def _id_of(data: bytes) -> int:
    try:
        return msgspec.json.decode(data, type=Numbered).id
    except (ValueError, msgspec.DecodeError, RecursionError):
        return 0
