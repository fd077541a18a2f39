"""The gateway's operations as plain HTTP and JSON, and the console's files.

Credentials travel only in the Authorization header, which a browser never adds by itself, so a page from another
origin has none. Its requests are refused all the same, by their Origin.
"""

from __future__ import annotations

import asyncio
import io
import logging
import math
import mimetypes
import mmap
import re
import uuid
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Any, TypeVar, cast

import msgspec
from aiohttp import hdrs, web
from msgspec import Meta, Struct

from livesteer.client import arguments
from livesteer.client.display import shortfall
from livesteer.front import text, websocket
from livesteer.front.connections import IN_THE_CLEAR, NO_ROOM, Connection, Connections
from livesteer.front.conversation import Conversation
from livesteer.front.lines import Lines
from livesteer.gateway import Caller
from livesteer.model import series
from livesteer.model.entries import (
    CANCEL,
    DEFINE,
    ENTRY_BYTES_MAX,
    FOLLOW,
    FORGET,
    GROUP,
    SCHEDULE,
    SCHEDULES_MAX,
    TRACK,
    Blob,
)
from livesteer.model.errors import BadRequest, Incomplete, Overloaded, SteeringError, Unauthorized, Unavailable
from livesteer.model.spec import Param
from livesteer.views.common import FIELD, REGION
from livesteer.wire import api, updates

STATIC = Path(__file__).parent.parent / "console" / "static"
OBJECT = "/api/objects/{object:[^/]+}"  # by default, a name with a brace would not match
BINARY, JSON = "application/octet-stream", "application/json"
_DECODED_BYTES = {",": 32, "[": 64, "{": 96, '"': 32}  # about what each of these in JSON becomes in Python
_DECODED_BYTES_MAX = 48 << 20
_BUFFERED_BYTES = 256 << 10
SMALL_BYTES = 4096  # an answer that is never refused for want of memory, as an ack must not be
GRACE_S = 0.5  # for the gateway's own answer to a timeout, which says more than ours
STATUSES = {"bad_request": 400, "unauthorized": 403, "overloaded": 429, "unavailable": 503, "incomplete": 503}
STATUSES["rank_died"] = STATUSES["ended"] = 503
STATUSES["forgotten"] = STATUSES["unlogged"] = STATUSES["resumed"] = 409  # The client needs a new name.
KEY_HEADER = "Idempotency-Key"
_KEY = re.compile(r'("?)([!#-~]{1,120})\1')  # The header's standard puts it in quotes, and most clients don't.
NAMELESS = (
    "not logged: a command needs a name, so that sending it again can't apply it twice. "
    "Add the header `Idempotency-Key: {}`, and use a new key for each command"
)
HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; img-src 'self' data: blob:; object-src 'none'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "Server": "livesteer",
    "X-Content-Type-Options": "nosniff",
}

Count = Annotated[int, Meta(ge=0, lt=1 << 62)]
Questions = Annotated[list[api.Question], Meta(max_length=api.QUESTIONS_MAX)]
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


class SeenOptions(Options):
    seen: Annotated[str, Meta(pattern=r"^[0-9]{1,18},-?[0-9]{1,18},[0-9]{1,18}$")] = "0,-1,0"

    @property
    def newest_seen(self) -> api.Seen:
        return api.Seen(*map(int, self.seen.split(",")))


class ReadOptions(SeenOptions):
    last_kept: bool = False


class ViewOptions(ReadOptions):
    allow_partial: bool = False
    step_min: Count | None = None


class UpdateOptions(SeenOptions):
    every: Annotated[int, Meta(ge=1, le=updates.EVERY_MAX)] = 1
    interval_s: Annotated[float, Meta(ge=0, le=86400)] = 0.0


class CommandOptions(SeenOptions):
    wait: bool = False
    client: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.-]{1,64}$")] | None = None
    seq: Annotated[int, Meta(ge=1, lt=1 << 62)] | None = None
    born: Count = 0
    incarnation: Count | None = None
    void: bool = False


class SeriesOptions(Options):
    since_step: api.Step | None = None
    until_step: api.Step | None = None
    values: bool = True


class RecordedOptions(Options):
    at_step: api.Step | None = None
    at_time: float | None = None


class Budget(Struct, forbid_unknown_fields=True):
    budget: float


Chosen = TypeVar("Chosen", bound=Options)


def make_app(connections: Connections) -> web.Application:
    app = web.Application(middlewares=[_guard])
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
            web.get(view + "/updates", _updates, allow_head=False),
            web.post(view + "/updates", _updates),
            web.post("/api/query_all", _query_all),
            web.post(OBJECT + "/commands/{name:[^/]+}", _command),
            web.post(OBJECT + "/definitions", _define),
            web.post("/api/command_all", _command_all),
            web.post("/api/schedules", _schedule),
            web.get("/api/schedules", _schedules),
            web.delete("/api/schedules/{index:[0-9]{1,18}}", _cancel),
            web.post(OBJECT + "/tracks/{name:[^/]+}", _track),
            web.get(OBJECT + "/tracks/{name:[^/]+}", _tracked),
            web.get("/api/orders", _orders),
            web.delete("/api/orders/{name:[^/]+}", _forget),
            web.post("/api/plans", _follow),
            web.delete("/api/plans/{index:[0-9]{1,18}}", _cancel),
            web.post("/api/{kind:pause|advance|proceed}", _pausing),
            web.get("/api/commands/{index:[0-9]{1,18}}", _outcome),
            web.post("/api/{kind:record|alarm}s", _kept_view),
            web.get("/api/records/{name:[^/]+}", _recorded),
            web.get("/api/records/{name:[^/]+}/series", _series),
            web.get("/api/alarms", _alarms),
            web.put("/api/budget", _budget),
            web.get("/api/ws", _websocket),
            web.get("/metrics", _metrics),
            web.get("/{path:(?!api/).*}", _static),
        ]
    )
    return app


def connection_of(request: web.Request) -> Connection:
    if request.transport is None:
        raise ConnectionResetError
    return cast(Connection, request.transport)


def caller_of(request: web.Request) -> Caller:
    """Who is behind a request under /api/. Its token has been checked."""
    return connection_of(request).caller


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    connection = connection_of(request)
    connections, body_bytes = connection.all, 0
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
            if not connection.is_private:  # before the page can send its token
                raise web.HTTPTemporaryRedirect(f"https://{request.host}/")
        elif (refusal := _check_access(connection, request)) is not None:
            return refusal
        if body_bytes > connections.limits.request_bytes_max:
            raise web.HTTPRequestEntityTooLarge(connections.limits.request_bytes_max, body_bytes)
        if not body_bytes:
            return await handler(request)
        with connection.body_memory:
            if connection.permit and request.content_length:
                connection.body_memory.enter_context(reserved(connection, request.content_length))
            return await handler(request)
    except SteeringError as error:
        return _failure(api.Failure.of(0, error))
    except web.HTTPError as error:
        hints = {404: "see /api/objects for what there is", 405: f"use {error.headers.get(hdrs.ALLOW)}"}
        message = f"{error.reason}: {hints.get(error.status, error.text)}"
        allow = {"Allow": error.headers[hdrs.ALLOW]} if hdrs.ALLOW in error.headers else {}
        return _failure(api.Failure(0, BadRequest.code, message), error.status, allow)
    except (web.HTTPException, ConnectionError):
        raise
    except Exception:
        logger.exception("failed to serve %s %r", request.method, request.path)
        return _failure(api.Failure(0, SteeringError.code, "the gateway failed; its log has the cause"), 500)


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
        return _failure(api.Failure.of(0, error), 401, {"WWW-Authenticate": "Bearer"})
    return None


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(HEADERS)


async def _session(request: web.Request) -> web.StreamResponse:
    """Says whose token this is, and gives the log's `position`."""
    return await _json(request, connection_of(request).all.welcome(0, caller_of(request)))


async def _status(request: web.Request) -> web.StreamResponse:
    """Gives the run's health."""
    options = _options(dict(request.query), StatusOptions)
    return await _json(request, await ask(request, api.Inspect(0, options.nodes, options.timeout), options))


async def _objects(request: web.Request) -> web.StreamResponse:
    """Lists the objects, with their fields, views and commands."""
    options = _options(dict(request.query), Options)
    return await _json(request, await ask(request, api.Describe(0, options.timeout), options))


async def _history(request: web.Request) -> web.StreamResponse:
    """Lists logged commands. A list that is too long is marked `cut`, so read it in pages with `after`."""
    options = _options(dict(request.query), HistoryOptions)
    return await _json(
        request, await ask(request, api.History(0, options.after, options.limit, False, options.timeout), options)
    )


async def _outcome(request: web.Request) -> web.StreamResponse:
    """Waits for a command's `outcome`."""
    options = _options(dict(request.query), Options)
    return await _json(
        request, await ask(request, api.Await(0, int(request.match_info["index"]), options.timeout), options)
    )


async def _budget(request: web.Request) -> web.StreamResponse:
    """Sets the budget, from a body such as `{"budget": 0.05}`."""
    options = _options(dict(request.query), Options)
    budget = (await _body(request, Budget) or _missing('{"budget": 0.05}')).budget
    answer = await ask(request, api.SetBudget(0, budget, options.timeout), options)
    return await _json(request, answer if isinstance(answer, api.Failure) else {"budget": budget})


async def _view(request: web.Request) -> web.StreamResponse:
    """Answers a query."""
    options, args = await read_call(request, ViewOptions, _params(request, "views"))
    query = api.Query(0, request.match_info["object"], request.match_info["name"], args, *_freshness(options))
    return await _replies(request, await ask(request, query, options), options)


async def _updates(request: web.Request) -> web.StreamResponse:
    """Subscribes to a view. Each update is a line of JSON."""
    # A plain query comes first, so that a mistake gets its usual status.
    options, args = await read_call(request, UpdateOptions, _params(request, "views"))
    asked = request.match_info["object"], request.match_info["name"], args
    answer = await ask(request, api.Query(0, *asked, options.timeout, options.newest_seen), options)
    if isinstance(answer, api.Failure):
        return _failure(answer)
    del answer
    conversation = conversation_of(request)
    subscribe = api.Subscribe(0, *asked, every=options.every, interval_s=options.interval_s, timeout_s=options.timeout)
    subscribe.seen = conversation.added_to(options.newest_seen)
    return await Lines(conversation, request).serve(subscribe)


async def _query_all(request: web.Request) -> web.StreamResponse:
    """Answers a list of `{object, view, args}` from one step, in `replies`."""
    options = _options(dict(request.query), ViewOptions)
    questions = await _body(request, Questions, "a JSON list of objects with object, view and args")
    query = api.QueryAll(0, questions or _missing('[{"object": "water", "view": "layout"}]'), *_freshness(options))
    return await _replies(request, await ask(request, query, options), options)


def _freshness(options: ViewOptions) -> tuple[float, api.Seen, int, bool]:
    return options.timeout, options.newest_seen, -1 if options.step_min is None else options.step_min, options.last_kept


async def _replies(request: web.Request, answer: Any, options: ViewOptions) -> web.StreamResponse:
    if isinstance(answer, api.Failure):
        return _failure(answer)
    replies = answer.replies if isinstance(answer, api.Replies) else [answer]
    shown = [text.fields(reply) | {"complete": not reply.missing} for reply in replies]
    body = {"type": "Replies", "replies": shown} if isinstance(answer, api.Replies) else shown[0]
    if not options.allow_partial and (partial := next((reply for reply in replies if reply.missing), None)):
        failure = api.Failure(0, Incomplete.code, f"{shortfall(partial)}; allow_partial=1 accepts what arrived")
        return await _stream_json(request, text.fields(failure) | {"reply": body}, 503, {"Retry-After": "1"})
    return await _with_arrays(request, body)


async def _with_arrays(request: web.Request, body: dict[str, Any]) -> web.StreamResponse:
    if request.headers.get(hdrs.ACCEPT) != BINARY:
        return await _stream_json(request, body)
    pieces, binary = text.to_frame(body)
    response = web.StreamResponse(headers={hdrs.CONTENT_TYPE: BINARY if binary else JSON})
    response.content_length = size = sum(map(len, pieces))
    if not connection_of(request).memory.can_keep(size):
        raise Overloaded(NO_ROOM, 0.25)
    await response.prepare(request)
    if request.method != hdrs.METH_HEAD:
        connection_of(request).writelines(pieces)  # by reference and all at once, so that all are counted
    return response


async def _command(request: web.Request) -> web.StreamResponse:
    """Logs a command."""
    options, args = await read_call(request, CommandOptions, _params(request, "commands"))
    in_url = args.keys() & request.query.keys() - set(CommandOptions.__struct_fields__)
    untyped = {name: _untyped(request.query[name]) for name in in_url}
    return await _submit(request, options, request.match_info["object"], request.match_info["name"], args, untyped)


def _untyped(value: str) -> Any:
    """As `read_call` reads it once the object has been deleted, and `text.check_args` orders it."""
    read = arguments.from_text(value)
    try:
        arguments.encoded({"": read})
    except BadRequest:  # such as a label of thirty digits
        return value
    return msgspec.to_builtins(read, order="sorted")


async def _command_all(request: web.Request) -> web.StreamResponse:
    """Logs a list of `{object, command, args}` as one group."""
    options = _options(dict(request.query), CommandOptions)
    calls = await _body(request, list[Any], "a JSON list of objects with object, command and args")
    example = '[{"object": "breach", "command": "set", "args": {"inflow": 900}}]'
    return await _submit(request, options, "", GROUP, {"commands": calls or _missing(example)})


async def _define(request: web.Request) -> web.StreamResponse:
    """Names an expression. It takes `name`, `expression` and `unit`."""
    options, args = await read_call(
        request, CommandOptions, dict.fromkeys(api.Define.__struct_fields__, Param(type="str"))
    )
    return await _submit(request, options, "", DEFINE, args | {"object": request.match_info["object"]})


async def _schedule(request: web.Request) -> web.StreamResponse:
    """Schedules `{object, command, args}`, or a list of `commands`, for `at_step` or `at_time`."""
    options, args = await read_call(request, CommandOptions, {})
    action = {name: args.pop(name) for name in api.Call.__struct_fields__ if name in args}
    if "commands" in args and not action:
        action = {"object": "", "command": GROUP, "args": {"commands": args.pop("commands")}}
    return await _submit(request, options, "", SCHEDULE, {"action": action} | args)


async def _schedules(request: web.Request) -> web.StreamResponse:
    """Lists the schedules that are still to run. Read a long list in pages, from `after=0`."""
    options = _options({"limit": str(SCHEDULES_MAX)} | dict(request.query), HistoryOptions)
    return await _json(
        request, await ask(request, api.History(0, options.after, options.limit, True, options.timeout), options)
    )


async def _cancel(request: web.Request) -> web.StreamResponse:
    """Cancels a schedule, or a series that a parameter follows."""
    options = _options(dict(request.query), CommandOptions)
    return await _submit(request, options, "", CANCEL, {"index": int(request.match_info["index"])})


async def _kept_view(request: web.Request) -> web.StreamResponse:
    """Starts a record or an alarm. It takes the arguments of `Run.record` or `Run.alarm`."""
    options, args = await read_call(request, CommandOptions, {})
    return await _submit(request, options, "", request.match_info["kind"], args)


async def _recorded(request: web.Request) -> web.StreamResponse:
    """Gives one reply of a record."""
    it = _options(dict(request.query), RecordedOptions)
    answer = await ask(request, api.ReadRecorded(0, request.match_info["name"], it.at_step, it.at_time, it.timeout), it)
    return _failure(answer) if isinstance(answer, api.Failure) else await _replies(request, answer.reply, ViewOptions())


async def _series(request: web.Request) -> web.StreamResponse:
    """Gives a record's values over time. If the answer has `more_from`, ask again from that step."""
    it, name = _options(dict(request.query), SeriesOptions), request.match_info["name"]
    answer = await ask(request, api.ReadSeries(0, name, it.since_step, it.until_step, it.values, it.timeout), it)
    if isinstance(answer, api.Failure):
        return _failure(answer)
    return await _with_arrays(request, {key: item for key, item in text.fields(answer).items() if key != "newest"})


async def _alarms(request: web.Request) -> web.StreamResponse:
    """Lists the alarms."""
    options = _options(dict(request.query), Options)
    return await _json(request, await ask(request, api.ListAlarms(0, options.timeout), options))


async def _track(request: web.Request) -> web.StreamResponse:
    """Starts a track. It takes the arguments of `Object.track`."""
    options, args = await read_call(request, CommandOptions, {"field": FIELD, "region": REGION})
    return await _submit(request, options, "", TRACK, args | dict(request.match_info))


async def _tracked(request: web.Request) -> web.StreamResponse:
    """Gives the `rows` of a track that fit. For more, ask this gateway within 10 s with `at_step`, `first_row`."""
    options, args = await read_call(request, ViewOptions, {})
    query = api.Query(0, "", api.TRACKED, args | dict(request.match_info), *_freshness(options))
    return await _replies(request, await ask(request, query, options), options)


async def _orders(request: web.Request) -> web.StreamResponse:
    """Lists the definitions, tracks, records and alarms that are in force."""
    options = _options(dict(request.query), SeenOptions)
    seen = conversation_of(request).added_to(options.newest_seen)
    return await _json(request, await ask(request, api.ListOrders(0, options.timeout, seen), options))


async def _forget(request: web.Request) -> web.StreamResponse:
    """Ends a definition, track, record or alarm."""
    options = _options(dict(request.query), CommandOptions)
    return await _submit(request, options, "", FORGET, dict(request.match_info))


async def _follow(request: web.Request) -> web.StreamResponse:
    """Has a parameter follow a series. It takes `object`, `parameter`, `times` and `values`."""
    # A series that is too long for an entry is stored as the Python client would upload it.
    options, args = await read_call(request, CommandOptions, {})
    lengths = [len(it) for name in series.COLUMNS if isinstance(it := args.get(name), list)]
    uploads = []
    if 8 * sum(lengths) > ENTRY_BYTES_MAX // 2 and caller_of(request).can_steer and _name_of(request, options):
        store = connection_of(request).all.gateway.blobs
        uploads = [await store.put(name, series.column(name, args.pop(name, None))) for name in series.COLUMNS]
    return await _submit(request, options, "", FOLLOW, args, uploads=uploads)


async def _pausing(request: web.Request) -> web.StreamResponse:
    """Pauses the run for `at_most_s`, advances it by `steps`, or lets it go on."""
    options, args = await read_call(request, CommandOptions, {})
    return await _submit(request, options, "", request.match_info["kind"], args)


async def _submit(
    request: web.Request,
    options: CommandOptions,
    target: str,
    name: str,
    args: dict[str, Any],
    untyped: dict[str, Any] | None = None,
    uploads: list[Blob] | None = None,
) -> web.StreamResponse:
    """Once the command is logged there is no error, since that would invite a second one."""
    log = connection_of(request).all.gateway.log
    named = _name_of(request, options)
    if named is None:
        key = str(uuid.uuid4())
        failure = api.Failure(0, BadRequest.code, NAMELESS.format(key), final=True)
        return _failure(failure, idempotency_key=key, born=log.birth)
    client, seq = named
    submit = api.Submit(
        0, client, options.born, seq, target, name, args, options.incarnation, void=options.void, untyped=untyped or {}
    )
    submit.seen = options.newest_seen
    submit.uploads = uploads or []
    again = {"client": client, "seq": seq, "born": options.born} if options.client else {}
    head_before = log.head
    ack = await ask(request, submit, options)
    if isinstance(ack, api.Failure):
        return _failure(ack, **again)
    body = text.fields(ack) | again
    status = 200
    if options.wait:
        done = await ask(request, api.Await(0, ack.index, options.timeout), options)
        if isinstance(done, api.Failure):
            body["outcome"] = None
            status = 202
        else:
            body |= {"attempt": done.attempt, "outcome": done.outcome}
    headers = {"Idempotent-Replayed": "true"} if ack.index <= head_before else {}
    return web.Response(body=text.to_json(body) + b"\n", status=status, headers=headers, content_type=JSON)


def _name_of(request: web.Request, options: CommandOptions) -> tuple[str, int] | None:
    """The command's client and number. To the log, a key is a client that sends one command."""
    keys = request.headers.getall(KEY_HEADER, [])
    if options.client is not None and options.seq is not None and not keys:
        return options.client, options.seq
    if options.client is not None or options.seq is not None:
        raise BadRequest(f"client and seq go together, and take the place of {KEY_HEADER}")
    if not keys:
        return None
    match = _KEY.fullmatch(keys[0].strip())
    if len(keys) > 1 or match is None:
        raise BadRequest(f"send one {KEY_HEADER} of 1 to 120 ASCII characters with no spaces or quotes, such as a UUID")
    return f"key:{match[2]}", 1


async def _websocket(request: web.Request) -> web.StreamResponse:
    """Opens a WebSocket."""
    return await websocket.serve(connection_of(request), request)


async def _metrics(request: web.Request) -> web.StreamResponse:
    """Gives the metrics for Prometheus."""
    from livesteer.front import metrics  # Most gateways are never scraped, and all should restart quickly.

    return web.Response(body=metrics.render(connection_of(request).all), headers={"Content-Type": metrics.CONTENT_TYPE})


async def _static(request: web.Request) -> web.StreamResponse:
    """Serves the console."""
    files = {path.relative_to(STATIC).as_posix(): path for path in STATIC.rglob("*") if path.is_file()}
    path = files.get(request.match_info["path"] or "index.html")
    if path is None:
        raise web.HTTPNotFound
    kind = {".js": "text/javascript"}.get(path.suffix) or mimetypes.guess_type(path)[0] or "application/octet-stream"
    return web.Response(body=path.read_bytes(), content_type=kind, charset="utf-8" if "text/" in kind else None)


def _options(query: dict[str, str], kind: type[Chosen]) -> Chosen:
    flags = {name: "true" for name, it in query.items() if not it and getattr(kind(), name, None) is False}  # as ?wait
    try:
        return msgspec.convert(query | flags, kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadRequest(f"bad query string: {error} (the options are {', '.join(kind.__struct_fields__)})") from None


def _params(request: web.Request, kind: str) -> dict[str, Param]:
    """Of the view or command that the path names, so that a name such as 100 in the query string stays text."""
    spec = connection_of(request).all.gateway.run_state.specs.get(request.match_info["object"])
    declared = getattr(spec, kind).get(request.match_info["name"]) if spec else None
    return declared.params if declared else {}


async def read_call(
    request: web.Request, kind: type[Chosen], params: dict[str, Param]
) -> tuple[Chosen, dict[str, Any]]:
    """The options, and the arguments: those in the body, and the rest of the query string."""
    query = dict(request.query)
    if len(query) != len(request.query):
        raise BadRequest("a name is repeated in the query string; write a list as region=0,0,10,10")
    options = _options({name: query.pop(name) for name in kind.__struct_fields__ if name in query}, kind)
    args = await _body(request, dict[str, Any]) or {}
    if twice := args.keys() & query.keys():
        raise BadRequest(f"{twice.pop()} is in both the body and the query string")
    args |= {name: arguments.from_text(it, None if it[:1] == '"' else params.get(name)) for name, it in query.items()}
    return options, args


async def _body(request: web.Request, kind: Any, what: str = "a JSON object of arguments") -> Any:
    if not request.body_exists:
        return None
    connection = connection_of(request)
    try:
        async with asyncio.timeout(connection.all.limits.stall_s):
            data = await _read(request, request.content_length or connection.all.limits.request_bytes_max)
        connection.prepaid = 0
        if sum(size * data.count(mark) for mark, size in _DECODED_BYTES.items()) > _DECODED_BYTES_MAX:
            raise web.HTTPRequestEntityTooLarge(0, 0, text="the body holds too many values; use the Python client")
        return msgspec.json.decode(data, type=kind) if data and not data.isspace() else None
    except TimeoutError:
        raise web.HTTPRequestTimeout(text="the body did not arrive") from None
    except (ValueError, msgspec.DecodeError, RecursionError, web.RequestPayloadError) as error:
        raise BadRequest(f"the body must be {what}, in UTF-8: {error}") from None


async def _read(request: web.Request, size_max: int) -> str:
    """Into pages that go back to the system at once. Several buffers that grew in turns took twice their size."""
    connection, room = connection_of(request), request.content_length or 0  # without that, it is reserved as it comes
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


def _missing(example: str) -> Any:
    raise BadRequest(f"the body is empty; send JSON such as {example}")


def conversation_of(request: web.Request) -> Conversation:
    connection = connection_of(request)
    connection.conversation = conversation = connection.conversation or Conversation(connection)
    return conversation


async def ask(request: web.Request, message: Any, options: Options) -> Any:
    text.check_args(message)
    conversation = conversation_of(request)
    try:
        async with asyncio.timeout(options.timeout + GRACE_S):
            return await conversation.request(message, len(request.raw_path) + request.content.total_bytes)
    except TimeoutError:
        return api.Failure.of(0, Unavailable(f"no answer in {options.timeout:g} s"))


async def _json(request: web.Request, value: Any, status: int = 200) -> web.StreamResponse:
    if isinstance(value, api.Failure):
        return _failure(value)
    return await _stream_json(request, text.fields(value) if isinstance(value, api.Message) else value, status)


async def _stream_json(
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


def _failure(
    failure: api.Failure, status: int | None = None, headers: dict[str, str] | None = None, /, **more: Any
) -> web.Response:
    status = status or STATUSES.get(failure.code, 500)
    wait = {"Retry-After": str(math.ceil(failure.retry_after_s or 1))} if status in (429, 503) else {}
    body = text.to_json(text.fields(failure) | more) + b"\n"
    return web.Response(body=body, status=status, headers=wait | (headers or {}), content_type=JSON)
