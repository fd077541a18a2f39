"""A subscription over plain HTTP: one long response, with a line of JSON for each update."""

from __future__ import annotations

import asyncio
from typing import Any

from aiohttp import hdrs, web

from livesteer.front import text
from livesteer.front.conversation import Conversation, array_bytes, held_bytes
from livesteer.front.outlet import Outlet
from livesteer.gateway.topics import Subscriber, Update
from livesteer.wire import api, updates

CONTENT_TYPE = "application/x-ndjson"
_ARRAY_BYTES_MAX = 1 << 20  # An update's text is made in one go, and more would hold other clients up.


class Lines:
    def __init__(self, conversation: Conversation, request: web.Request) -> None:
        self._conversation = conversation
        self.added_to = conversation.added_to
        self._request = request
        self._ended = asyncio.Event()
        self._is_chunked = False

    async def serve(self, subscribe: api.Subscribe) -> web.StreamResponse:
        response = web.StreamResponse(headers={hdrs.CONTENT_TYPE: CONTENT_TYPE})
        await response.prepare(self._request)
        self._is_chunked = hdrs.TRANSFER_ENCODING in response.headers
        outlet = Outlet(self._conversation.connection, self)
        try:
            outlet.subscribe(subscribe, held_bytes(len(self._request.raw_path) + self._request.content.total_bytes))
            await self._ended.wait()
        finally:
            outlet.close()
        return response

    def encode_update(self, subscriber: Subscriber, update: Update) -> tuple[tuple[Any, ...], int]:
        reply, shown = update.response, update.shown
        if not (line := update.encodings.get(Lines)):
            if isinstance(reply, api.Reply) and array_bytes(reply.result) > _ARRAY_BYTES_MAX:
                raise ValueError("its arrays are over 1 MiB; ask for less, or subscribe over the WebSocket")
            fields = text.fields(self._conversation.naming_run(reply)) | {"complete": not shown.missing}
            line = update.encodings[Lines] = text.to_json(fields)[1:]
            update.size += len(line)
        self._conversation.note_step(shown.attempt, shown.step)
        return self._framed(b'{"skipped":%d,' % updates.skipped(shown, subscriber.last, subscriber.request.every), line)

    def send_echo(self) -> bool:
        return False

    def send(self, response: Any) -> None:
        self._conversation.connection.writelines(self._framed(b"", text.to_json(text.fields(response)))[0])

    def subscription_ended(self) -> None:
        self._ended.set()

    def _framed(self, start: bytes, rest: bytes) -> tuple[tuple[Any, ...], int]:
        size = len(start) + len(rest) + 1
        return ((b"%x\r\n%b" % (size, start), rest, b"\n\r\n") if self._is_chunked else (start, rest, b"\n")), size
