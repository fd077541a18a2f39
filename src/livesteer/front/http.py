"""What every HTTP route does: check access, read options and a body, ask the gateway, and write the response.

Credentials travel only in the Authorization header, which a browser never adds by itself, so a page from another
origin has none. Its requests are refused all the same, by their Origin.
"""

from __future__ import annotations

import asyncio
import io
import logging
import math
import mmap
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Annotated, Any, TypeVar, cast

import msgspec
from aiohttp import hdrs, web
from msgspec import Meta, Struct

from livesteer.client import arguments
from livesteer.front import text
from livesteer.front.connections import IN_THE_CLEAR, NO_ROOM, Connection
from livesteer.front.conversation import Conversation
from livesteer.gateway import Caller
from livesteer.model import json_names
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unauthorized, Unavailable
from livesteer.model.spec import Param
from livesteer.wire import api

_TURN_BYTES = 16 << 10
OBJECT = "/api/objects/{object:[^/]+}"  # The default pattern would not match a name with a brace.
BINARY = "application/octet-stream"
JSON = "application/json"
OPTION = "option."  # Before a name in a query string, this says that it is the route's option and no argument.
# Each of these characters in JSON becomes about so many bytes in Python.
_DECODED_BYTES = {",": 32, "[": 64, "{": 96, '"': 32}
_DECODED_BYTES_MAX = 48 << 20
_BUFFERED_BYTES = 256 << 10
SMALL_BYTES = 4096  # So small an answer is never refused for want of memory, as an ack must not be.
GRACE_S = 0.5  # The gateway has so long to report a timeout itself, since its answer says more.
STATUSES = {"bad_request": 400, "unauthorized": 403, "overloaded": 429, "unavailable": 503, "incomplete": 503}
STATUSES["rank_died"] = STATUSES["ended"] = 503
STATUSES["forgotten"] = STATUSES["unlogged"] = STATUSES["resumed"] = 409  # The client needs a new name.
STATUSES["conflict"] = 409
HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; img-src 'self' data: blob:; object-src 'none'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "Server": "livesteer",
    "X-Content-Type-Options": "nosniff",
}

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
logger = logging.getLogger(__name__)

RUN_HEADER = "Livesteer-Run"


class Options(Struct, forbid_unknown_fields=True):
    """What a route takes in its query string."""

    timeout: Annotated[float, Meta(gt=0, le=api.TIMEOUT_S_MAX)] = 10.0


class SeenOptions(Options):
    seen: Annotated[str, Meta(pattern=r"^[0-9]{1,18},-?[0-9]{1,18}(,[0-9]{1,18}){1,2}$")] = "0,-1,0"

    @property
    def newest_seen(self) -> api.Seen:
        return api.Seen(*map(int, self.seen.split(",")))


class ReadOptions(SeenOptions):
    last_kept: bool = False


Chosen = TypeVar("Chosen", bound=Options)


def connection_of(request: web.Request) -> Connection:
    if request.transport is None:
        raise ConnectionResetError
    return cast(Connection, request.transport)


def caller_of(request: web.Request) -> Caller:
    """Who is behind a request under /api/. Its token has been checked."""
    return connection_of(request).caller


@web.middleware
async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    connection = connection_of(request)
    connections = connection.all
    body_bytes = 0
    connections.counters["http_requests"] += 1
    connection.consume(
        len(request.raw_path) + sum(len(name) + len(value) + 8 for name, value in request.raw_headers) + 64
    )
    if request.body_exists:
        body_bytes = request.content_length or connections.limits.request_bytes_max
        connection.consume(body_bytes)
        connection.prepaid = 0 if request.content.is_eof() else max(body_bytes - request.content.total_bytes, 0)
    try:
        if not request.path.startswith(("/api/", "/metrics")):
            if not connection.is_private:  # The browser must move to HTTPS before the page can send its token.
                raise web.HTTPTemporaryRedirect(f"https://{request.host}/")
        elif (refusal := _check_access(connection, request)) is not None:
            return refusal
        else:
            _check_run(request, connections.gateway.cluster.run_id)
            _check_unrepeated(request, but="field")  # A gather may have several.
        if body_bytes > connections.limits.request_bytes_max:
            raise web.HTTPRequestEntityTooLarge(connections.limits.request_bytes_max, body_bytes)
        if not body_bytes:
            return await handler(request)
        with connection.body_memory:
            if connection.permit and request.content_length:
                connection.body_memory.enter_context(reserved(connection, request.content_length))
            return await handler(request)
    except SteeringError as error:
        return failure_response(api.Failure.of(0, error))
    except web.HTTPError as error:
        hints = {404: "see /api/objects for what there is", 405: f"use {error.headers.get(hdrs.ALLOW)}"}
        message = f"{error.reason}: {hints.get(error.status, error.text)}"
        allow = {"Allow": error.headers[hdrs.ALLOW]} if hdrs.ALLOW in error.headers else {}
        return failure_response(api.Failure(0, BadRequest.code, message), error.status, allow)
    except (web.HTTPException, ConnectionError):
        raise
    except Exception:
        logger.exception("failed to serve %s %r", request.method, request.path)
        return failure_response(api.Failure(0, SteeringError.code, "the gateway failed; its log has the cause"), 500)


@contextmanager
def reserved(connection: Connection, size: int, exists: bool = False) -> Iterator[None]:
    if not (connection.memory.can_keep if exists else connection.memory.has_room)(size):
        connection.all.counters["refused_no_room"] += 1
        raise Overloaded(NO_ROOM, 0.25)
    connection.hold(size)
    try:
        yield
    finally:
        connection.release(size)


def _check_access(connection: Connection, request: web.Request) -> web.Response | None:
    origin = request.headers.get(hdrs.ORIGIN)
    if origin is not None and origin.partition("://")[2].lower() != request.host.lower():
        raise Unauthorized("pages from another origin may not use this gateway")
    if not connection.is_private:
        raise Unauthorized(IN_THE_CLEAR)
    if request.path == "/api/ws":
        return None
    scheme, _, token = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    try:
        if scheme.lower() != "bearer":
            raise Unauthorized("send a token in the header `Authorization: Bearer TOKEN`")
        connection.all.admit(connection, token.strip())
    except Unauthorized as error:
        return failure_response(api.Failure.of(0, error), 401, {"WWW-Authenticate": "Bearer"})
    return None


def _check_run(request: web.Request, run_id: str) -> None:
    """A folder's next run has the same port and tokens, and knows none of the last one's names."""
    for meant in request.headers.getall(RUN_HEADER, ()):
        if meant != run_id:
            raise BadRequest(f"this gateway serves run {run_id}, and the header {RUN_HEADER} names {meant[:64]!r}")


def _check_unrepeated(request: web.Request, but: str = "") -> None:
    if len(names := [it for it, _ in request.query.items() if it != but]) != len(set(names)):
        raise BadRequest("a name is repeated in the query string; write a list as region=0,0,10,10")


async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(HEADERS)


def read_options(query: dict[str, str], kind: type[Chosen]) -> Chosen:
    names, query = len(query), {name.removeprefix(OPTION): it for name, it in query.items()}
    if len(query) != names:
        raise BadRequest(f"an option is in the query string both with and without {OPTION!r} before it")
    # A flag needs no value, as in `?wait`.
    flags = {name: "true" for name, it in query.items() if not it and getattr(kind(), name, None) is False}
    try:
        return msgspec.convert(query | flags, kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadRequest(f"bad query string: {error} (the options are {', '.join(kind.__struct_fields__)})") from None


async def read_call(
    request: web.Request, kind: type[Chosen], params: dict[str, Param]
) -> tuple[Chosen, dict[str, Any]]:
    """The options, and the arguments: those in the body, and the rest of the query string."""
    _check_unrepeated(request)
    query = dict(request.query)
    own = [name for name in query if name.removeprefix(OPTION) in kind.__struct_fields__]
    given = {name: query.pop(name) for name in own}
    args = await read_body(request, dict[str, Any]) or {}
    if (note := f"{OPTION}note") in args and note not in given:  # A long one doesn't fit in an address.
        given[note] = args.pop(note)
    options = read_options(given, kind)
    if twice := args.keys() & query.keys():
        raise BadRequest(f"{twice.pop()} is in both the body and the query string")
    args |= {name: arguments.from_text(it, None if it[:1] == '"' else params.get(name)) for name, it in query.items()}
    return options, args


def check_unshared(request: web.Request, params: dict[str, Param], args: dict[str, Any]) -> None:
    """Refuses a name that `read_call` took for an option, if it may as well have been meant as an argument."""
    for name in request.query:
        if name in params and name not in args:
            raise BadRequest(
                f"{name} in the query string could be the simulation's argument or this route's option; put the "
                f"argument in a JSON body, and write the option as {OPTION}{name}"
            )


async def read_body(request: web.Request, kind: Any, what: str = "a JSON object of arguments") -> Any:
    if not request.body_exists:
        return None
    connection = connection_of(request)
    try:
        async with asyncio.timeout(connection.all.limits.stall_s):
            data = await _read(request, request.content_length or connection.all.limits.request_bytes_max)
        connection.prepaid = 0
        if sum(size * data.count(mark) for mark, size in _DECODED_BYTES.items()) > _DECODED_BYTES_MAX:
            raise web.HTTPRequestEntityTooLarge(0, 0, text="the body holds too many values; use the Python client")
        if not data or data.isspace():
            return None
        body = msgspec.json.decode(data, type=kind)
        json_names.check(data)
        return body
    except TimeoutError:
        raise web.HTTPRequestTimeout(text="the body did not arrive") from None
    except (ValueError, msgspec.DecodeError, RecursionError, web.RequestPayloadError) as error:
        raise BadRequest(f"the body must be {what}, in UTF-8: {error}") from None


async def _read(request: web.Request, size_max: int) -> str:
    """Into pages that go back to the system at once. Several buffers that grew in turns took twice their size."""
    # If the body's length isn't given, room is reserved as it comes.
    connection, room = connection_of(request), request.content_length or 0
    with mmap.mmap(-1, size_max) if size_max > _BUFFERED_BYTES else io.BytesIO() as buffer:
        async for chunk in request.content.iter_any():
            if buffer.tell() + len(chunk) > size_max:
                raise web.HTTPRequestEntityTooLarge(size_max, buffer.tell() + len(chunk))
            if (lacking := buffer.tell() + len(chunk) - room) > 0:
                connection.body_memory.enter_context(reserved(connection, more := lacking + room // 4))
                room += more
            buffer.write(chunk)
        size = buffer.tell()
        buffer.seek(0)
        return buffer.read(size).decode("utf-8-sig")


def conversation_of(request: web.Request) -> Conversation:
    connection = connection_of(request)
    connection.conversation = conversation = connection.conversation or Conversation(connection)
    return conversation


async def seen_by(request: web.Request, options: SeenOptions) -> api.Seen:
    """A request that doesn't say what it has seen may follow any other of its user's, on any connection."""
    conversation, stated = conversation_of(request), options.newest_seen
    if not stated.attempt:
        await conversation.catch_up()
    return conversation.added_to(stated)


async def ask(request: web.Request, message: Any, options: Options) -> Any:
    text.check_args(message)
    conversation = conversation_of(request)
    try:
        async with asyncio.timeout(options.timeout + GRACE_S):
            if isinstance(message, api.Query | api.QueryAll) and isinstance(options, SeenOptions):
                message.seen = await seen_by(request, options)
            return await conversation.request(message, len(request.raw_path) + request.content.total_bytes)
    except TimeoutError:
        return api.Failure.of(0, Unavailable(f"no answer in {options.timeout:g} s"))


async def json_response(request: web.Request, value: Any) -> web.StreamResponse:
    if isinstance(value, api.Failure):
        return failure_response(value)
    if isinstance(value, api.Records):
        return await stream_json(request, text.fields(value) | {"records": await _in_turns(value.records)})
    return await stream_json(request, text.fields(value) if isinstance(value, api.Message) else value)


async def _in_turns(records: list[api.Record]) -> list[msgspec.Raw]:
    """Each one's JSON. A page of the history takes half a second, so other clients are served in between."""
    made, size = [], 0
    for record in records:
        made.append(msgspec.Raw(text.to_json(record)))
        if (size := size + len(made[-1])) > _TURN_BYTES:
            size = 0
            await asyncio.sleep(0)
    return made


async def stream_json(
    request: web.Request, value: Any, status: int = 200, headers: dict[str, str] | None = None
) -> web.StreamResponse:
    """An array's text is over twice its size, so it is made only as fast as the client reads it."""
    slices, waiting_bytes = text.to_json_slices(value)
    connection = connection_of(request)
    if waiting_bytes:
        with reserved(connection, waiting_bytes, exists=True):
            response = web.StreamResponse(status=status, headers={hdrs.CONTENT_TYPE: JSON, **(headers or {})})
            await response.prepare(request)
            for piece in slices if request.method != hdrs.METH_HEAD else ():
                await response.write(piece)
                await asyncio.sleep(0)
            return response
    body = b"".join(slices)
    if len(body) > SMALL_BYTES and not connection.memory.can_keep(len(body)):
        raise Overloaded(NO_ROOM, 0.25)
    return web.Response(body=body, status=status, headers=headers, content_type=JSON)


def failure_response(
    failure: api.Failure, status: int | None = None, headers: dict[str, str] | None = None, /, **more: Any
) -> web.Response:
    status = status or STATUSES.get(failure.code, 500)
    wait = {"Retry-After": str(math.ceil(failure.retry_after_s or 1))} if status in (429, 503) else {}
    body = text.to_json(text.fields(failure) | more) + b"\n"
    return web.Response(body=body, status=status, headers=wait | (headers or {}), content_type=JSON)


async def with_arrays(request: web.Request, body: dict[str, Any]) -> web.StreamResponse:
    if request.headers.get(hdrs.ACCEPT) != BINARY:
        return await stream_json(request, body)
    pieces, binary = text.to_frame(body)
    response = web.StreamResponse(headers={hdrs.CONTENT_TYPE: BINARY if binary else JSON})
    response.content_length = size = sum(map(len, pieces))
    if not connection_of(request).memory.can_keep(size):
        raise Overloaded(NO_ROOM, 0.25)
    await response.prepare(request)
    if request.method != hdrs.METH_HEAD:
        # The pieces go by reference and all at once, so that all are counted.
        connection_of(request).writelines(pieces)
    return response
