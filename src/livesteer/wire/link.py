"""A link: typed messages over a stream, each after a four-byte length.

The side that dials opens with MAGIC, which no HTTP request starts with, so one port can serve both. A link
that is sent too large a message, bytes that don't decode, or more than its peer will read, is dropped.
"""

from __future__ import annotations

import asyncio
import logging
import math
import os
import struct
from collections.abc import Callable, Sequence
from operator import length_hint
from time import monotonic
from typing import Any, cast

import msgspec
import numpy as np
from msgspec.structs import replace

from livesteer.model.release import VERSION, Release
from livesteer.wire import api, codec, resending, secure, tree

MAGIC = b"\x89LS1"
LENGTH = struct.Struct("<I")
GREETING_BYTES_MAX = 4096
MESSAGE_BYTES_MAX = 64 << 20
UNSENT_BYTES_MAX = 96 << 20
WORKING_S_MAX = 60.0
HANGS_UP = f", as it does if it has Livesteer {Release().version}; this process has {VERSION}"
STRIPED = 0xFFFF_FFFF  # In place of a length, this says that the message comes by `wire.stripes`.
_STRIPED_BYTES_MIN = 64 << 10
_READ_BYTES = 128 << 10
_LARGE_BYTES = 16 << 10
_SHORTCUT_BYTES = 16
_APART_BYTES_MIN = codec.LARGE_BYTES
_GAP_BYTES = os.urandom(16)  # This marker is never sent, so no data can imitate it.
_BUFFERS = frozenset((np.ndarray, memoryview, bytes))
_SEARCHED, _SEARCHED_MAX = _BUFFERS | {dict, list}, 256

_length_at = LENGTH.unpack_from
_put_length = LENGTH.pack_into
_encode_into = codec.encode_into
_encode_small = codec.encode_small_into
logger = logging.getLogger(__name__)


def frame(message: Any) -> bytearray:
    data = bytearray(4)
    _encode_into(message, data, 4)
    _put_length(data, 0, len(data) - 4)
    return data


def set_apart(data: bytes | memoryview, apart: list[Any]) -> Any:
    """What to put in a message for these bytes. If they are many they join `apart`, which `Link.send` doesn't copy.

    Call this in the order in which they come in the message.
    """
    if len(data) < _APART_BYTES_MIN:
        return data
    apart.append(data)
    return msgspec.Raw(codec.BINARY.pack(0xC6, len(data)) + _GAP_BYTES)


def _fill_gaps(data: bytearray, apart: Sequence[Any]) -> tuple[tuple[Any, ...], int]:
    """A frame's pieces in order, and their bytes."""
    size = len(data) + sum(map(len, apart)) - len(apart) * len(_GAP_BYTES)
    _put_length(data, 0, size - 4)
    pieces: list[Any] = [b""] * (2 * len(apart) + 1)
    pieces[::2], pieces[1::2] = data.split(_GAP_BYTES), list(map(cast(Any, memoryview), apart))
    return tuple(filter(len, pieces)), size


def frame_response(response: Any) -> tuple[tuple[Any, ...], int]:
    """The pieces of a frame for a client, and their bytes. Large arrays and a packed result's blocks aren't copied."""
    apart: list[Any] = []
    if type(response) is api.Reply:
        data = bytearray(4)
        result = response.result
        blocks = "packed" in result and result.get("blocks")
        if type(blocks) is list and sum(map(length_hint, blocks)) >= _APART_BYTES_MIN:
            result = result | {"blocks": _set_values_apart(blocks, apart)}
        try:
            _encode_small(replace(response, result=result) if apart else response, data, 4)
        except codec.LargeArray:  # Only now is the whole result searched.
            data = frame(_with_gaps(response, apart := []))
    elif type(response) is api.Replies:
        data = frame(api.Replies(response.id, [_with_gaps(reply, apart) for reply in response.replies]))
    elif type(response) is api.Series:
        arrays = {name: getattr(response, name) for name in ("steps", "times", "values", "mask")}
        data = frame(replace(response, **_set_values_apart(arrays, apart)))
    else:
        data = frame(response)
    if apart:
        return _fill_gaps(data, apart)
    _put_length(data, 0, (size := len(data)) - 4)
    return (data,), size


def _with_gaps(reply: api.Reply, apart: list[Any]) -> api.Reply:
    count = len(apart)
    result = _set_values_apart(reply.result, apart)
    return replace(reply, result=result) if len(apart) > count else reply


def _set_values_apart(value: Any, apart: list[Any]) -> Any:
    kind = type(value)
    if kind is dict and len(value) <= _SEARCHED_MAX:
        return {key: _set_values_apart(item, apart) if type(item) in _SEARCHED else item for key, item in value.items()}
    if kind is list and value and type(value[0]) in _SEARCHED and len(value) <= _SEARCHED_MAX:
        return [_set_values_apart(item, apart) for item in value]
    if kind in _BUFFERS and (len(value) if kind is bytes else value.nbytes) >= _APART_BYTES_MIN:
        head, data = codec.split(value)
        apart.append(data)
        return msgspec.Raw(head + _GAP_BYTES)
    return value


def _blank(size: int) -> memoryview:
    """Unlike a bytearray's, its pages are not touched until they are written."""
    return np.empty(size, np.uint8).data


class Link(asyncio.BufferedProtocol):
    """An accepted link takes only small messages until its owner, having seen a token, raises `bytes_max`.

    A large message is read from the socket straight into a buffer of its own, which is never used again, since
    what is decoded may point into it. A protocol that reads the socket itself can call `data_received` instead.
    """

    def __init__(
        self,
        decoder: msgspec.msgpack.Decoder[Any],
        on_message: Callable[[Link, Any], None],
        on_close: Callable[[Link], None],
        *,
        accepted: bool,
    ) -> None:
        self.on_message = on_message
        self.on_close = on_close
        self.bytes_max = GREETING_BYTES_MAX if accepted else MESSAGE_BYTES_MAX
        self.farewell: Callable[[str], Any] | None = None  # It makes the message that tells a peer why it is dropped.
        self.closed = False
        self.message_bytes = 0  # The message that is being handled has this size.
        self.sent_messages = self.sent_bytes = self.received_messages = self.received_bytes = 0
        self.corked = False  # While it is True, `send` only posts.
        self.posted_bytes = 0
        self.rider: Callable[[float], Any]  # It makes a message that leads the first write from `rider_at` on.
        self.rider_at = math.inf
        # A frame that comes alone and is listed here is not decoded, which would cost a cold process most of its wake.
        self.shortcuts: dict[bytes, Callable[[Link], None]] = {}
        self._posted: list[Any] = []
        self._loop = asyncio.get_running_loop()
        self.heard_at = self.sent_at = self._loop.time()
        self.decode: Callable[[Any], Any] = decoder.decode
        self.sides: list[Link] = []  # This attribute and the next two belong to `wire.stripes`.
        self.send_large: Callable[[Sequence[Any], int], None] | None = None
        self.receiver: Any = None
        self._accepted = self._expects_magic = accepted
        self._chunks: list[bytes | memoryview] = []
        self._held = 0
        self._wanted = 4
        self._scratch = memoryview(b"")  # It stays empty until `get_buffer` is used.
        self._large: memoryview | None = None  # This buffer is filled up to `_held`.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        resending.hasten(transport.get_extra_info("socket"))
        if not self._accepted:
            self.transport.write(MAGIC)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._held and self._large is None and self._wanted - self._held > _LARGE_BYTES:
            self._large = _blank(self._wanted)
            at = 0
            for chunk in self._chunks:
                self._large[at : (at := at + len(chunk))] = chunk
            self._chunks = []
        if self._large is not None:
            return self._large[self._held :]
        if not self._scratch:
            self._scratch = _blank(_READ_BYTES)
        return self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        if self._large is None:
            return self.data_received(self._scratch[:nbytes].tobytes())
        self._held += nbytes
        if self._held < self._wanted:
            self.heard_at = self._loop.time()
            self.received_bytes = self.received_bytes + nbytes
        else:
            whole = self._large
            self._large = None
            self._held = 0
            self.received_bytes -= len(whole) - nbytes  # Those bytes are about to be counted again.
            self.data_received(whole)

    def data_received(self, data: Any) -> None:
        self.heard_at = self._loop.time()
        end = len(data)
        self.received_bytes += end
        if end < _SHORTCUT_BYTES and not self._held and (take := self.shortcuts.get(bytes(data))):
            return take(self)
        if self._held:
            self._chunks.append(data)
            self._held = end = self._held + end
            if end < self._wanted:
                return
            data = b"".join(self._chunks)
            self._chunks = []
            self._held = 0
        data = memoryview(data)
        at = 0
        wanted = 4
        if self._expects_magic and end >= 4:
            if data[:4] != MAGIC:
                return self.close()
            self._expects_magic = False
            at = 4
        while at + 4 <= end and not self.closed:
            (size,) = _length_at(data, at)
            if size > self.bytes_max:
                if size != STRIPED or not self.receiver:
                    return self._drop(f"a message of {size} bytes is over the limit of {self.bytes_max}")
                at += 4
                self.receiver.mark()
                continue
            if (stop := at + 4 + size) > end:
                wanted += size
                break
            try:
                message = self.decode(data[at + 4 : stop])
            except codec.DECODE_ERRORS as error:
                return self._drop(f"a message is malformed: {error}"[:300])
            if self.receiver:
                self.receiver.take(message, size)
            else:
                self.received_messages += 1
                self.message_bytes = size
                self.on_message(self, message)
            if (at := stop) == end:
                return
        if at < end:
            self._chunks = [data[at:]]
            self._held = end - at
            self._wanted = wanted

    @property
    def is_between_messages(self) -> bool:
        """Whether the next bytes begin a message, which would be delivered at once."""
        return not (self._held or self._expects_magic or self.receiver or self.closed)

    def deliver(self, message: Any, size: int) -> None:
        self.received_messages += 1
        self.message_bytes = size
        self.on_message(self, message)

    def deliver_encoded(self, data: bytes) -> None:
        try:
            message = self.decode(data)
        except codec.DECODE_ERRORS as error:
            return self._drop(f"a message is malformed: {error}"[:300])
        self.deliver(message, len(data))

    def send(self, message: Any, apart: Sequence[Any] = ()) -> None:
        """Never waits, and does nothing once closed. `apart` is from `set_apart`, and must not change afterwards."""
        self.post(message, apart)
        if not self.corked:
            self.flush()

    def post(self, message: Any, apart: Sequence[Any] = ()) -> None:
        """The same, but it waits for the next `send` or `flush`, so that the peer is woken once for all."""
        if not self._can_send():
            return
        data = bytearray(4)
        _encode_into(message, data, 4)
        if apart:
            pieces, size = _fill_gaps(data, apart)
        else:
            pieces = (data,)
            size = len(data)
            _put_length(data, 0, size - 4)
        self.sent_messages += 1
        if not self.send_large or size < _STRIPED_BYTES_MIN:
            self._posted += pieces
            self.posted_bytes += size
        else:
            self.flush()
            self.sent_at = self._loop.time()
            self.sent_bytes += size
            self.send_large(pieces, size)

    def post_framed(self, data: bytearray) -> None:
        """As `post`, for a small message from `frame`."""
        self._posted.append(data)
        self.posted_bytes += len(data)
        self.sent_messages += 1

    def send_bytes(self, data: bytes | bytearray) -> None:
        """For a caller that frames its own messages. They pass what is posted, unless it has called `take_posted`."""
        if self._can_send():
            self.sent_at = self._loop.time()
            self.sent_bytes += len(data)
            self.transport.write(data)

    def take_posted(self, now: float) -> list[Any]:
        """All that waits for the next write, after any rider."""
        pieces, self._posted = self._posted, []
        self.posted_bytes = 0
        return [frame(self.rider(now)), *pieces] if now >= self.rider_at else pieces

    def flush(self) -> None:
        if self._posted:
            now = self._loop.time()
            pieces = self.take_posted(now)
            if self._can_send():
                self.sent_at = now
                self.sent_bytes += sum(map(len, pieces))
                self.transport.writelines(pieces)

    def _can_send(self) -> bool:
        if self.closed or self.transport.is_closing():
            return False
        if self.transport.get_write_buffer_size() > UNSENT_BYTES_MAX:
            logger.warning("dropping a link: its peer has stopped reading")
            self.transport.abort()
            return False
        return True

    def close(self, *, flush: bool = False) -> None:
        if self.closed:
            return
        self.closed = True
        if flush:
            self.transport.close()
        else:
            self.transport.abort()
        for side in self.sides:
            side.close()
        self.on_close(self)

    def _drop(self, reason: str) -> None:
        logger.warning("dropping a link: %s", reason)
        if self.farewell:
            self.send(self.farewell(reason))
        self.close(flush=bool(self.farewell))


async def dial(
    address: str,
    decoder: msgspec.msgpack.Decoder[Any],
    on_message: Callable[[Link, Any], None],
    on_close: Callable[[Link], None],
    keys: secure.Keys,
) -> Link:
    return await secure.connect(keys, address, lambda: Link(decoder, on_message, on_close, accepted=False))


def exchange(
    address: str,
    messages: list[Any],
    decoder: msgspec.msgpack.Decoder[Any],
    timeout_s: float,
    keys: secure.Keys,
    working_s: float = WORKING_S_MAX,
) -> Any:
    """Send messages on a new blocking connection, and return the first one back that is not a beat.

    Raises OSError after `timeout_s` of silence, or once there have been only beats for `working_s`.
    """
    until = monotonic() + working_s
    with secure.connect_blocking(keys, address, timeout_s) as stream, stream.makefile("rb") as reader:
        stream.sendall(b"".join([MAGIC, *map(frame, messages)]))
        try:
            while (left_s := until - monotonic()) > 0:
                stream.settimeout(min(timeout_s, left_s))
                answer = decoder.decode(reader.read(min(LENGTH.unpack(reader.read(4))[0], MESSAGE_BYTES_MAX)))
                if not isinstance(answer, tree.Beat):
                    return answer
            raise TimeoutError(f"{address} is still at work on the request")
        except codec.DECODE_ERRORS as error:
            raise ConnectionError(f"{address} closed the connection without an answer{HANGS_UP}") from error
