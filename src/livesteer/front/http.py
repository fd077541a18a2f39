"""The gateway's operations as plain HTTP and JSON, and the console's files.

Credentials travel only in the Authorization header, which a browser never adds by itself, so a page from another
origin has none. Its requests are refused all the same, by their Origin.
"""

from __future__ import annotations

import asyncio
import logging
import math
import mimetypes
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
from aiohttp import hdrs, web
from msgspec import Meta, Struct

from livesteer.client import arguments
from livesteer.client.reply import shortfall
from livesteer.front import repeats, text, websocket
from livesteer.model.errors import BadRequest, Incomplete, SteeringError, Unauthorized, Unavailable
from livesteer.wire import api

if TYPE_CHECKING:
    from livesteer.front.server import Front

STATIC = Path(__file__).parent.parent / "console" / "static"
OBJECT = "/api/objects/{object:[^/]+}"  # by default, a name with a brace would not match
BINARY = "application/octet-stream"
GRACE_S = 0.5  # for the gateway's own answer to a timeout, which says more than ours
STATUSES = {"bad_request": 400, "unauthorized": 403, "overloaded": 429, "unavailable": 503, "incomplete": 503}
STATUSES["forgotten"] = 409  # by the log: the client needs a new name
HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; img-src 'self' data: blob:; object-src 'none'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "Server": "livesteer",
    "X-Content-Type-Options": "nosniff",
}
FRONT: web.AppKey[Front] = web.AppKey("front")

Count = Annotated[int, Meta(ge=0, lt=1 << 62)]
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
logger = logging.getLogger(__name__)


class Options(Struct, forbid_unknown_fields=True):
    """What a route takes in its query string."""

    timeout: Annotated[float, Meta(gt=0, le=api.TIMEOUT_S_MAX)] = 10.0


class StatusOptions(Options):
    nodes: bool = False


class HistoryOptions(Options):
    after: Count | None = None
    limit: Count = 100


class ViewOptions(Options):
    allow_partial: bool = False
    step_min: Count | None = None
    seen: Annotated[str, Meta(pattern=r"^[0-9]{1,18},-?[0-9]{1,18},[0-9]{1,18}$")] = "0,-1,0"


class CommandOptions(Options):
    wait: bool = False
    client: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.-]{1,64}$")] | None = None
    seq: Annotated[int, Meta(ge=1, lt=1 << 62)] | None = None
    born: Count | None = None
    incarnation: Count | None = None
    void: bool = False


class Budget(Struct, forbid_unknown_fields=True):
    budget: float


Chosen = TypeVar("Chosen", bound=Options)


def make_app(front: Front) -> web.Application:
    app = web.Application(middlewares=[_guard], client_max_size=front.limits.request_bytes_max)
    app[FRONT] = front
    app.on_response_prepare.append(_add_headers)
    view = OBJECT + "/views/{name:[^/]+}"
    app.add_routes(
        [
            web.get("/api/session", _session),
            web.get("/api/status", _status),
            web.get("/api/objects", _objects),
            web.get("/api/history", _history),
            web.get(view, _view),
            web.post(view, _view),
            web.post(OBJECT + "/commands/{name:[^/]+}", _command),
            web.get("/api/commands/{index:[0-9]{1,18}}", _outcome),
            web.put("/api/budget", _budget),
            web.get("/api/ws", _websocket),
            web.get("/metrics", _metrics),
            web.get("/{path:(?!api/).*}", _static),
        ]
    )
    return app


def caller_of(request: web.Request) -> Any:
    """Who is behind a request under /api/. Its token has been checked."""
    return request.app[FRONT].door(request.transport).caller


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    front = request.app[FRONT]
    front.doors.counters["http_requests"] += 1
    try:
        if request.path.startswith(("/api/", "/metrics")):
            origin = request.headers.get(hdrs.ORIGIN)
            if origin is not None and origin.partition("://")[2].lower() != request.host.lower():
                raise Unauthorized("pages from another origin may not use this gateway")
            if request.path != "/api/ws" and (refusal := _check_token(front, request)) is not None:
                return refusal
        return await handler(request)
    except SteeringError as error:
        return await _failure(api.Failure.of(0, error))
    except web.HTTPError as error:
        hints = {404: "see /api/objects for what there is", 405: f"use {error.headers.get(hdrs.ALLOW)}"}
        message = f"{error.reason}: {hints.get(error.status, error.text)}"
        allow = {"Allow": error.headers[hdrs.ALLOW]} if hdrs.ALLOW in error.headers else {}
        return await _failure(api.Failure(0, BadRequest.code, message), error.status, allow)
    except (web.HTTPException, ConnectionError):
        raise
    except Exception:
        logger.exception("failed to serve %s %r", request.method, request.path)
        return await _failure(api.Failure(0, SteeringError.code, "the gateway failed; its log has the cause"), 500)


def _check_token(front: Front, request: web.Request) -> web.Response | None:
    scheme, _, token = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    try:
        if scheme.lower() != "bearer":
            raise Unauthorized("send a token in the header `Authorization: Bearer TOKEN`")
        front.admit(request.transport, token.strip())
    except Unauthorized as error:
        body = text.to_json(text.fields(api.Failure.of(0, error)))
        return _response(body, 401, {"WWW-Authenticate": "Bearer"})
    return None


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(HEADERS)


async def _session(request: web.Request) -> web.Response:
    return await _json(request.app[FRONT].welcome(0, caller_of(request)))


async def _status(request: web.Request) -> web.Response:
    options = _options(dict(request.query), StatusOptions)
    return await _json(await _ask(request, api.Inspect(0, options.nodes), options))


async def _objects(request: web.Request) -> web.Response:
    options = _options(dict(request.query), Options)
    return await _json(await _ask(request, api.Describe(0, options.timeout), options))


async def _history(request: web.Request) -> web.Response:
    options = _options(dict(request.query), HistoryOptions)
    return await _json(await _ask(request, api.History(0, options.after, options.limit), options))


async def _outcome(request: web.Request) -> web.Response:
    options = _options(dict(request.query), Options)
    return await _json(await _ask(request, api.Await(0, int(request.match_info["index"]), options.timeout), options))


async def _budget(request: web.Request) -> web.Response:
    options = _options(dict(request.query), Options)
    budget = (await _body(request, Budget) or _missing('{"budget": 0.05}')).budget
    answer = await _ask(request, api.SetBudget(0, budget), options)
    return await (_json(answer) if isinstance(answer, api.Failure) else _json({"budget": budget}))


async def _view(request: web.Request) -> web.Response:
    options, args = await _call(request, ViewOptions)
    seen = api.Seen(*map(int, options.seen.split(",")))
    step_min = -1 if options.step_min is None else options.step_min
    match = request.match_info
    query = api.Query(0, match["object"], match["name"], args, options.timeout, seen, step_min)
    reply = await _ask(request, query, options)
    if isinstance(reply, api.Failure):
        return await _failure(reply)
    body = text.fields(reply) | {"complete": not reply.missing}
    if reply.missing and not options.allow_partial:
        message = f"{shortfall(reply)}; allow_partial=1 accepts what arrived"
        return await _failure(api.Failure(0, Incomplete.code, message), reply=body)
    if request.headers.get(hdrs.ACCEPT) != BINARY:
        return await _json(body)
    data, binary = text.to_frame(body)
    return web.Response(body=data, content_type=BINARY if binary else "application/json")


async def _command(request: web.Request) -> web.Response:
    options, args = await _call(request, CommandOptions)
    if (options.client is None) != (options.seq is None):
        raise BadRequest("client and seq go together: name yourself, and number your commands 1, 2, 3...")
    front, match = request.app[FRONT], request.match_info
    born = options.born or (0 if options.client else front.gateway.log.position)
    client, seq = options.client or secrets.token_hex(12), options.seq or 1
    again: dict[str, Any] = {"client": client, "seq": seq, "born": born}
    submit = api.Submit(0, client, born, seq, match["object"], match["name"], args, options.incarnation)
    submit.void = options.void
    ack = await _ask(request, submit, options)
    if isinstance(ack, api.Failure):
        return await _failure(ack, **again)
    body = text.fields(ack) | again
    if not options.wait:
        return await _json(body)
    done = await _ask(request, api.Await(0, ack.index, options.timeout), options)
    if isinstance(done, api.Failure):
        return await _json(body | {"outcome": None}, 202)  # It is logged, so an error would invite a second one.
    return await _json(body | {"attempt": done.attempt, "outcome": done.outcome})


async def _websocket(request: web.Request) -> web.StreamResponse:
    return await websocket.serve(request.app[FRONT], request)


async def _metrics(request: web.Request) -> web.Response:
    from livesteer.front import metrics  # Most gateways are never scraped, and all should restart quickly.

    return web.Response(body=metrics.render(request.app[FRONT]), headers={"Content-Type": metrics.CONTENT_TYPE})


async def _static(request: web.Request) -> web.Response:
    files = {path.relative_to(STATIC).as_posix(): path for path in STATIC.rglob("*") if path.is_file()}
    path = files.get(request.match_info["path"] or "index.html")
    if path is None:
        raise web.HTTPNotFound
    kind = {".js": "text/javascript"}.get(path.suffix) or mimetypes.guess_type(path)[0] or "application/octet-stream"
    return web.Response(body=path.read_bytes(), content_type=kind, charset="utf-8" if "text/" in kind else None)


def _options(query: dict[str, str], kind: type[Chosen]) -> Chosen:
    flags = {name: "true" for name, value in query.items() if not value}  # ?wait means ?wait=1
    try:
        return msgspec.convert(query | flags, kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadRequest(f"bad query string: {error} (the options are {', '.join(kind.__struct_fields__)})") from None


async def _call(request: web.Request, kind: type[Chosen]) -> tuple[Chosen, dict[str, Any]]:
    """The options, and the arguments: those in the body, and the rest of the query string."""
    query = dict(request.query)
    if len(query) != len(request.query):
        raise BadRequest("a name is repeated in the query string; write a list as region=0,0,10,10")
    options = _options({name: query.pop(name) for name in kind.__struct_fields__ if name in query}, kind)
    args = await _body(request, dict[str, Any]) or {}
    if twice := args.keys() & query.keys():
        raise BadRequest(f"{twice.pop()} is in both the body and the query string")
    args |= {name: arguments.from_text(value) for name, value in query.items()}
    arguments.encoded(args)
    return options, args


async def _body(request: web.Request, kind: Any) -> Any:
    limits = request.app[FRONT].limits
    if (request.content_length or 0) > limits.request_bytes_max:
        raise web.HTTPRequestEntityTooLarge(limits.request_bytes_max, request.content_length or 0)
    if not request.can_read_body:
        return None
    try:
        async with asyncio.timeout(limits.stall_s):
            data = await request.read()
        return msgspec.json.decode(data.decode("utf-8-sig"), type=kind) if data.strip() else None
    except TimeoutError:
        raise web.HTTPRequestTimeout(text="the body did not arrive") from None
    except (ValueError, msgspec.DecodeError, RecursionError, web.RequestPayloadError) as error:
        raise BadRequest(f"the body must be a JSON object of arguments, in UTF-8: {error}") from None


def _missing(example: str) -> Any:
    raise BadRequest(f"the body is empty; send JSON such as {example}")


async def _ask(request: web.Request, message: Any, options: Options) -> Any:
    answer: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
    repeats.pass_on(partial(request.app[FRONT].gateway.handle, caller_of(request)), message, websocket.resolver(answer))
    try:
        async with asyncio.timeout(options.timeout + GRACE_S):
            return await answer
    except TimeoutError:
        return api.Failure.of(0, Unavailable(f"no answer in {options.timeout:g} s"))


async def _json(value: Any, status: int = 200) -> web.Response:
    if isinstance(value, api.Failure):
        return await _failure(value)
    return _response(
        await text.to_json_gently(text.fields(value) if isinstance(value, api.Message) else value), status, {}
    )


async def _failure(
    failure: api.Failure, status: int | None = None, headers: dict[str, str] | None = None, /, **more: Any
) -> web.Response:
    status = status or STATUSES.get(failure.code, 500)
    wait = {"Retry-After": str(math.ceil(failure.retry_after_s or 1))} if status in (429, 503) else {}
    return _response(await text.to_json_gently(text.fields(failure) | more), status, wait | (headers or {}))


def _response(body: bytes | bytearray, status: int, headers: dict[str, str]) -> web.Response:
    body += b"\n"
    return web.Response(body=body, status=status, headers=headers, content_type="application/json")
