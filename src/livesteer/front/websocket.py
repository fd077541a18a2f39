"""The browser's connection: requests as JSON, arrays as raw bytes, and subscriptions."""

from __future__ import annotations

import asyncio
import struct
from collections.abc import Sequence
from typing import Any

import msgspec
from aiohttp import WSMsgType, web
from msgspec import Struct

from livesteer.front import sessions, text
from livesteer.front.connections import Connection
from livesteer.front.conversation import Exchange, Numbered
from livesteer.gateway.topics import Subscriber, Update
from livesteer.model import json_names
from livesteer.model.errors import BadRequest
from livesteer.model.kinds import TRAITS
from livesteer.wire import api, updates

MESSAGE_BYTES_MAX = 1 << 20
HEARTBEAT_S = 30.0
_FRAMING_BYTES = 256  # a high guess
_ECHO = b"echo"
_LISTED_MAX = 12


class Indices(Struct):
    first: list[int]
    total: int

    @classmethod
    def of(cls, indices: Sequence[int]) -> Indices:
        return cls(list(indices[:_LISTED_MAX]), len(indices))


class Branch(Struct):
    """How a run differs from its parent."""

    skipped: Indices
    added: Indices
    until_step: int | None
    until_time: float | None
    takes_over: bool


class Greeting(Struct):
    """What the console adds to its first Login. The header Origin would not do, since some programs send it too."""

    is_page: bool = False  # Only a page's session ends with its user's other consoles.


class Session(api.Session):
    branch: Branch | None = None
    key: str = ""  # The page logs in with this from now on.
    lasting_key: str = ""  # Over HTTPS it uses this, if it has given a token.
    receipt: str = ""
    job: str = ""  # It changes when another job takes the gateway's port.
    traits: dict[str, dict[str, Any]] | None = None  # of each kind of object


_TRAITS = {
    kind: {name: getattr(it, name) for name in ("item", "items", "spatial", "boxes", "roams")}
    | {"windows": "window" in it.views}
    for kind, it in TRAITS.items()
}
_DECODER = msgspec.json.Decoder(api.Request)
_AS_ROUTES = (api.Describe, api.History, api.Inspect, api.SetBudget)  # these take their route's options


async def serve(connection: Connection, request: web.Request) -> web.StreamResponse:
    socket = web.WebSocketResponse(
        timeout=1, heartbeat=HEARTBEAT_S, compress=False, max_msg_size=MESSAGE_BYTES_MAX, autoping=False
    )
    browser = Browser(connection, socket)
    await socket.prepare(request)
    async for message in socket:
        data = message.data.encode() if message.type is WSMsgType.TEXT else message.data
        if message.type is WSMsgType.ERROR:
            break
        connection.consume(len(data) + _FRAMING_BYTES)
        if message.type is WSMsgType.PING:
            await socket.pong(data)
        elif message.type is not WSMsgType.PONG:
            was_logged_in = browser.logged_in
            browser.read(data)
            if browser.logged_in and not was_logged_in:
                await browser.catch_up()
        elif data == _ECHO and connection.outlet:
            connection.outlet.echoed()
        await asyncio.sleep(0)  # A socket with many messages waiting must not keep others from their turn.
    if browser.closing:
        await asyncio.wait([browser.closing], timeout=1)
    return socket


class Browser(Exchange):
    """aiohttp reads the socket. Replies are written past it, since it would need each joined into one copy."""

    def __init__(self, connection: Connection, socket: web.WebSocketResponse) -> None:
        super().__init__(connection)
        self.closing: asyncio.Task[bool] | None = None
        self._socket = socket
        self._is_page = False

    def read(self, data: bytes) -> None:
        if self.closing:
            return
        try:
            request = _DECODER.decode(data)
            if self.logged_in:
                _check_fields(request, data)
                json_names.check(data)
                text.check_args(request)
            else:
                self._is_page = msgspec.json.decode(data, type=Greeting).is_page
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            self.send(api.Failure.of(_id_of(data), BadRequest(f"the message is not a valid request: {error}")))
            return None if self.logged_in else self.hang_up()
        self.receive(request, len(data))

    def encode(self, response: Any) -> tuple[tuple[Any, ...], int]:
        if self.closing or self._socket.closed:
            return (), 0
        pieces, binary = text.to_frame(response)
        size = sum(map(len, pieces))
        return (_head(WSMsgType.BINARY if binary else WSMsgType.TEXT, size) + pieces[0], *pieces[1:]), size

    def encode_update(self, subscriber: Subscriber, update: Update) -> tuple[tuple[Any, ...], int]:
        request, shown = subscriber.request, update.shown
        if self.closing or self._socket.closed:
            return (), 0
        float32 = request.float32 and not _has_tolerance(request)
        if not (encoded := update.encodings.get((Browser, float32))):
            before, rest, binary = text.to_update_frame(self.naming_run(update.response), float32)
            size = len(before) + len(text.stamp(0, 0)) + sum(map(len, rest))
            before = _head(WSMsgType.BINARY if binary else WSMsgType.TEXT, size) + before
            encoded = update.encodings[Browser, float32] = before, rest, size
            update.size += size
        before, rest, size = encoded
        self.note_step(shown.attempt, shown.step)
        return (before + text.stamp(request.id, updates.skipped(shown, subscriber.last, request.every)), *rest), size

    def send_echo(self) -> bool:
        self.connection.write(_head(WSMsgType.PING, len(_ECHO)) + _ECHO)
        return True

    def hang_up(self) -> None:
        self.closing = self.closing or asyncio.create_task(self._socket.close(drain=False))

    def welcome(self, id: int) -> Session:
        connection, issuer = self.connection, self.all.sessions
        assert connection.permit is not None
        has_token = not connection.session
        connection.session = connection.session or issuer.begin(connection.permit, self._is_page)
        holder = sessions.Holder(connection.permit.digest, connection.session)
        return Session(
            **msgspec.structs.asdict(super().welcome(id)),
            key=issuer.key(holder),
            lasting_key=issuer.key(holder, is_lasting=True) if has_token else "",
            receipt=issuer.receipt(holder.session),
            job=sessions.job_name(),
            traits=_TRAITS,
            branch=self._branch(),
        )

    def _branch(self) -> Branch | None:
        log = self.all.gateway.log
        if not (it := log.branching):
            return None
        return Branch(Indices.of(log.skipped), Indices.of(log.added), it.until_step, it.until_time, it.takes_over)


def _head(kind: WSMsgType, size: int) -> bytes:
    first = 0x80 | kind
    if size < 126:
        return struct.pack("!BB", first, size)
    return struct.pack("!BBH", first, 126, size) if size < 1 << 16 else struct.pack("!BBQ", first, 127, size)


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


def _has_tolerance(request: api.Subscribe | api.SubscribeAll) -> bool:
    """The nodes may have used all of it, so nothing else may round."""
    questions = request.questions if isinstance(request, api.SubscribeAll) else [request]
    return any(it.args.get("tolerance") is not None for it in questions)
