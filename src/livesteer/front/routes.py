"""The gateway's operations as HTTP routes, and the console's files. Handlers' docstrings go into the reference."""

from __future__ import annotations

import asyncio
import mimetypes
import re
import uuid
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import urlencode

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from livesteer.client import arguments
from livesteer.client.display import shortfall
from livesteer.client.options import read_basis
from livesteer.front import large_arrays, text, websocket
from livesteer.front.http import (
    JSON,
    OBJECT,
    RUN_HEADER,
    Options,
    ReadOptions,
    SeenOptions,
    add_headers,
    ask,
    caller_of,
    check_unshared,
    connection_of,
    conversation_of,
    failure_response,
    guard,
    json_response,
    read_body,
    read_call,
    read_options,
    stream_json,
    with_arrays,
)
from livesteer.front.lines import Lines
from livesteer.model.entries import (
    CANCEL,
    DEFINE,
    FOLLOW,
    FORGET,
    GROUP,
    SAVE,
    SCHEDULE,
    SCHEDULES_MAX,
    TRACK,
)
from livesteer.model.errors import BadRequest, Incomplete, Unavailable
from livesteer.model.spec import Param
from livesteer.views.common import FIELD, REGION
from livesteer.wire import api, updates

STATIC = Path(__file__).parent.parent / "console" / "static"
KEY_HEADER = "Idempotency-Key"
WHICH_RUN = (
    "this token was made for another run of the folder, so the command may be a repeat of one for that. If it is "
    f"meant for this run, add the header `{RUN_HEADER}` with the `run_id` from /api/session, or use a new token"
)
_KEY = re.compile(r'("?)([!#-~]{1,120})\1')  # The header's standard puts it in quotes, and most clients don't.
NAMELESS = (
    "not logged: a command needs a name, so that sending it again can't apply it twice. "
    "Add the header `Idempotency-Key: {}`, and use a new key for each command"
)

Count = Annotated[int, Meta(ge=0, lt=1 << 62)]
Questions = Annotated[list[api.Question], Meta(max_length=api.QUESTIONS_MAX)]


class StatusOptions(Options):
    nodes: bool = False


class HistoryOptions(Options):
    after: Count | None = None
    limit: Count = 100


class SearchOptions(HistoryOptions):
    before: Count | None = None


class Filters(Struct, forbid_unknown_fields=True):
    region: Any = None
    field: str | None = None
    object: str | None = None
    user: str | None = None


class OutcomeOptions(Options):
    proof: str = ""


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
    based_on: str | None = None
    note: str = ""
    override: bool = False


class SeriesOptions(Options):
    since_step: api.Step | None = None
    until_step: api.Step | None = None
    values: bool = True
    order: api.Index | None = None
    attempt: api.Index | None = None


class RecordedOptions(Options):
    at_step: api.Step | None = None
    at_time: float | None = None
    order: api.Index | None = None


class OrdersOptions(SeenOptions):
    forgotten: bool = False


class Budget(Struct, forbid_unknown_fields=True):
    budget: float


def make_app() -> web.Application:
    app = web.Application(middlewares=[guard])
    app.on_response_prepare.append(add_headers)
    view = OBJECT + "/views/{name:[^/]+}"
    app.add_routes(
        [
            web.get("/api/session", _session),
            web.get("/api/status", _status),
            web.get("/api/objects", _objects),
            web.get("/api/history", _history),
            web.post("/api/history", _history),
            web.get("/api/active", _active),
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
            web.get("/api/orders", _monitors),
            web.delete("/api/orders/{name:[^/]+}", _forget),
            web.post("/api/plans", _follow),
            web.delete("/api/plans/{index:[0-9]{1,18}}", _cancel),
            web.post("/api/{kind:pause|advance|proceed}", _pausing),
            web.post("/api/save", _save),
            web.get("/api/checkpoints", _checkpoints),
            web.get("/api/commands/{index:[0-9]{1,18}}", _outcome),
            web.post("/api/{kind:record|alarm}s", _kept_view),
            web.get("/api/records/{name:[^/]+}", _recorded),
            web.get("/api/records/{name:[^/]+}/series", _series),
            web.get("/api/alarms", _alarms),
            web.put("/api/budget", _budget),
            web.get("/api/ws", _websocket),
            web.get("/api/health", _health),
            web.get("/metrics", _metrics),
            web.get("/{path:(?!api/).*}", _static),
        ]
    )
    return app


async def _session(request: web.Request) -> web.StreamResponse:
    """Says whose token this is, and gives the log's `position`."""
    return await json_response(request, connection_of(request).all.welcome(0, caller_of(request)))


async def _status(request: web.Request) -> web.StreamResponse:
    """Gives the run's status."""
    options = read_options(dict(request.query), StatusOptions)
    return await json_response(request, await ask(request, api.Inspect(0, options.nodes, options.timeout), options))


async def _health(request: web.Request) -> web.StreamResponse:
    """Gives 200 while this gateway's users are served, and otherwise 503 with the reasons."""
    if reasons := connection_of(request).all.gateway.status().unserved:
        raise Unavailable("; ".join(reasons))
    return await json_response(request, {"served": True})


async def _objects(request: web.Request) -> web.StreamResponse:
    """Lists the objects, with their fields, views and commands."""
    options = read_options(dict(request.query), Options)
    return await json_response(request, await ask(request, api.Describe(0, options.timeout), options))


async def _history(request: web.Request) -> web.StreamResponse:
    """Lists the logged commands that pass the filters `region`, `field`, `object` and `user`. A page may be `cut`."""
    names = dict.fromkeys(Filters.__struct_fields__, Param(type="str")) | {"region": REGION}
    it, args = await read_call(request, SearchOptions, names)
    try:
        filters = msgspec.structs.asdict(msgspec.convert(args, Filters))
    except msgspec.ValidationError as error:
        offered = ", ".join([*SearchOptions.__struct_fields__, *names])
        raise BadRequest(f"bad query string: {error} (the options are {offered})") from None
    asked = api.History(0, it.after, it.limit, timeout_s=it.timeout, before=it.before, **filters)
    return await json_response(request, await ask(request, asked, it))


async def _active(request: web.Request) -> web.StreamResponse:
    """Lists the schedules, forcings and monitors that are still acting, with their users."""
    options = read_options(dict(request.query), Options)
    return await json_response(request, await ask(request, api.ListActive(0, options.timeout), options))


async def _outcome(request: web.Request) -> web.StreamResponse:
    """Waits for a command's `outcome`. With its ack's `proof`, a restored log can't answer with another's."""
    options = read_options(dict(request.query), OutcomeOptions)
    asked = api.Await(0, int(request.match_info["index"]), options.timeout, proof=options.proof)
    return await json_response(request, await ask(request, asked, options))


async def _budget(request: web.Request) -> web.StreamResponse:
    """Sets the budget, from a body such as `{"budget": 0.05}`."""
    options = read_options(dict(request.query), Options)
    budget = (await read_body(request, Budget) or _missing('{"budget": 0.05}')).budget
    answer = await ask(request, api.SetBudget(0, budget, options.timeout), options)
    return await json_response(request, answer if isinstance(answer, api.Failure) else {"budget": budget})


async def _view(request: web.Request) -> web.StreamResponse:
    """Answers a query."""
    options, args = await read_call(request, ViewOptions, _params(request, "views"))
    query = api.Query(0, request.match_info["object"], request.match_info["name"], args, *_freshness(options))
    answer = await ask(request, query, options)
    check_unshared(request, _params(request, "views"), args)  # A gateway that has just started knows them only now.
    return await _replies(request, answer, options)


async def _updates(request: web.Request) -> web.StreamResponse:
    """Subscribes to a view. Each update is a line of JSON."""
    # A plain query comes first, so that a mistake gets its usual status.
    options, args = await read_call(request, UpdateOptions, _params(request, "views"))
    asked = request.match_info["object"], request.match_info["name"], args
    answer = await ask(request, api.Query(0, *asked, options.timeout, options.newest_seen), options)
    check_unshared(request, _params(request, "views"), args)
    if isinstance(answer, api.Failure):
        return failure_response(answer)
    del answer
    conversation = conversation_of(request)
    subscribe = api.Subscribe(0, *asked, every=options.every, interval_s=options.interval_s, timeout_s=options.timeout)
    subscribe.seen = conversation.added_to(options.newest_seen)
    return await Lines(conversation, request).serve(subscribe)


async def _query_all(request: web.Request) -> web.StreamResponse:
    """Answers a list of `{object, view, args}` from one step, in `replies`."""
    options = read_options(dict(request.query), ViewOptions)
    questions = await read_body(request, Questions, "a JSON list of objects with object, view and args")
    query = api.QueryAll(0, questions or _missing('[{"object": "water", "view": "layout"}]'), *_freshness(options))
    return await _replies(request, await ask(request, query, options), options)


def _freshness(options: ViewOptions) -> tuple[float, api.Seen, int, bool]:
    return options.timeout, options.newest_seen, -1 if options.step_min is None else options.step_min, options.last_kept


async def _replies(request: web.Request, answer: Any, options: ViewOptions) -> web.StreamResponse:
    if isinstance(answer, api.Failure):
        return failure_response(answer)
    replies = answer.replies if isinstance(answer, api.Replies) else [answer]
    shown = [text.fields(reply) | {"complete": not reply.missing} for reply in replies]
    body = {"type": "Replies", "replies": shown} if isinstance(answer, api.Replies) else shown[0]
    if not options.allow_partial and (partial := next((it for it in replies if api.is_short(it.missing)), None)):
        failure = api.Failure(0, Incomplete.code, f"{shortfall(partial)}; allow_partial=1 accepts what arrived")
        return await stream_json(request, text.fields(failure) | {"reply": body}, 503, {"Retry-After": "1"})
    return await with_arrays(request, body)


async def _command(request: web.Request) -> web.StreamResponse:
    """Logs a command."""
    options, args = await read_call(request, CommandOptions, _params(request, "commands"))
    check_unshared(request, _params(request, "commands"), args)
    in_url = args.keys() & request.query.keys() - set(CommandOptions.__struct_fields__)
    untyped = {name: _untyped(request.query[name]) for name in in_url}
    target, name = request.match_info["object"], request.match_info["name"]
    return await _submit(request, options, target, name, args, untyped)


def _untyped(value: str) -> Any:
    """As `read_call` reads it once the object has been deleted, and `text.check_args` orders it."""
    try:
        arguments.encoded({"": (read := arguments.from_text(value))})
    except BadRequest:  # such as a label of thirty digits
        return value
    return msgspec.to_builtins(read, order="sorted")


async def _command_all(request: web.Request) -> web.StreamResponse:
    """Logs a list of `{object, command, args}` as one group."""
    options = read_options(dict(request.query), CommandOptions)
    calls = await read_body(request, list[Any], "a JSON list of objects with object, command and args")
    example = '[{"object": "breach", "command": "set", "args": {"inflow": 900}}]'
    return await _submit(request, options, "", GROUP, {"commands": calls or _missing(example)})


async def _define(request: web.Request) -> web.StreamResponse:
    """Names an expression. It takes `name`, `expression` and `unit`."""
    options, args = await read_call(
        request, CommandOptions, dict.fromkeys(api.Define.__struct_fields__, Param(type="str"))
    )
    return await _submit(request, options, "", DEFINE, _with_path(request, args))


async def _schedule(request: web.Request) -> web.StreamResponse:
    """Schedules `{object, command, args}`, or a list of `commands`, for `at_step` or `at_time`."""
    options, args = await read_call(request, CommandOptions, {})
    action = {name: args.pop(name) for name in api.Call.__struct_fields__ if name in args}
    if "commands" in args and not action:
        action = {"object": "", "command": GROUP, "args": {"commands": args.pop("commands")}}
    return await _submit(request, options, "", SCHEDULE, {"action": action} | args)


async def _schedules(request: web.Request) -> web.StreamResponse:
    """Lists the schedules that are still to run. Read a long list in pages, from `after=0`."""
    options = read_options({"limit": str(SCHEDULES_MAX)} | dict(request.query), HistoryOptions)
    return await json_response(
        request, await ask(request, api.History(0, options.after, options.limit, True, options.timeout), options)
    )


async def _cancel(request: web.Request) -> web.StreamResponse:
    """Cancels a schedule, or a series that a parameter follows."""
    options = read_options(dict(request.query), CommandOptions)
    return await _submit(request, options, "", CANCEL, {"index": int(request.match_info["index"])})


async def _kept_view(request: web.Request) -> web.StreamResponse:
    """Starts a record or an alarm. It takes the arguments of `Run.record` or `Run.alarm`."""
    options, args = await read_call(request, CommandOptions, {})
    return await _submit(request, options, "", request.match_info["kind"], args)


async def _recorded(request: web.Request) -> web.StreamResponse:
    """Gives one reply of a record."""
    it = read_options(dict(request.query), RecordedOptions)
    name = request.match_info["name"]
    answer = await ask(request, api.ReadRecorded(0, name, it.at_step, it.at_time, it.timeout, it.order), it)
    return (
        failure_response(answer)
        if isinstance(answer, api.Failure)
        else await _replies(request, answer.reply, ViewOptions())
    )


async def _series(request: web.Request) -> web.StreamResponse:
    """Gives a record's values over time. If the answer has `more_from`, ask again from that step."""
    it, name = read_options(dict(request.query), SeriesOptions), request.match_info["name"]
    asked = api.ReadSeries(0, name, it.since_step, it.until_step, it.values, it.timeout, it.order, it.attempt)
    answer = await ask(request, asked, it)
    if isinstance(answer, api.Failure):
        return failure_response(answer)
    return await with_arrays(request, {key: item for key, item in text.fields(answer).items() if key != "newest"})


async def _alarms(request: web.Request) -> web.StreamResponse:
    """Lists the alarms."""
    options = read_options(dict(request.query), SeenOptions)
    seen = conversation_of(request).added_to(options.newest_seen)
    return await json_response(request, await ask(request, api.ListAlarms(0, options.timeout, seen), options))


async def _track(request: web.Request) -> web.StreamResponse:
    """Starts a track. It takes the arguments of `Object.track`."""
    options, args = await read_call(request, CommandOptions, {"field": FIELD, "region": REGION})
    return await _submit(request, options, "", TRACK, _with_path(request, args))


async def _tracked(request: web.Request) -> web.StreamResponse:
    """Gives the `rows` of a track that fit. For more, ask this gateway within 10 s with `at_step`, `first_row`."""
    options, args = await read_call(request, ViewOptions, {})
    query = api.Query(0, "", api.TRACKED, _with_path(request, args), *_freshness(options))
    return await _replies(request, await ask(request, query, options), options)


async def _monitors(request: web.Request) -> web.StreamResponse:
    """Lists the definitions, tracks, records and alarms that are in force."""
    options = read_options(dict(request.query), OrdersOptions)
    seen = conversation_of(request).added_to(options.newest_seen)
    asked = api.ListOrders(0, options.timeout, seen, options.forgotten)
    return await json_response(request, await ask(request, asked, options))


async def _forget(request: web.Request) -> web.StreamResponse:
    """Ends a definition, track, record or alarm."""
    options = read_options(dict(request.query), CommandOptions)
    return await _submit(request, options, "", FORGET, dict(request.match_info))


async def _follow(request: web.Request) -> web.StreamResponse:
    """Has a parameter follow a series. It takes `object`, `parameter`, `times` and `values`."""
    options, args = await read_call(request, CommandOptions, {})
    return await _submit(request, options, "", FOLLOW, args)


async def _pausing(request: web.Request) -> web.StreamResponse:
    """Pauses the run for `at_most_s`, advances it by `steps`, or lets it go on."""
    options, args = await read_call(request, CommandOptions, {})
    return await _submit(request, options, "", request.match_info["kind"], args)


async def _save(request: web.Request) -> web.StreamResponse:
    """Asks the solver for a checkpoint. With `wait`, the answer comes once that is listed."""
    return await _submit(request, read_options(dict(request.query), CommandOptions), "", SAVE, {})


async def _checkpoints(request: web.Request) -> web.StreamResponse:
    """Lists the solver's checkpoints."""
    options = read_options(dict(request.query), Options)
    return await json_response(request, await ask(request, api.ListCheckpoints(0, options.timeout), options))


async def _submit(
    request: web.Request,
    options: CommandOptions,
    target: str,
    name: str,
    args: dict[str, Any],
    untyped: dict[str, Any] | None = None,
) -> web.StreamResponse:
    """Once the command is logged there is no error, since that would invite a second one."""
    log = connection_of(request).all.gateway.log
    named = _name_of(request, options)
    if named is None:
        key = str(uuid.uuid4())
        failure = api.Failure(0, BadRequest.code, NAMELESS.format(key), final=True)
        return failure_response(failure, idempotency_key=key, born=log.birth)
    client, seq = named
    submit = api.Submit(
        0, client, options.born, seq, target, name, args, options.incarnation, void=options.void, untyped=untyped or {}
    )
    submit.seen = options.newest_seen
    submit.note, submit.override = options.note, options.override
    if options.based_on is not None:
        submit.based_on, submit.based_on_step, submit.based_on_attempt = read_basis(options.based_on)
    if caller_of(request).can_steer:
        await large_arrays.store(connection_of(request).all.gateway, submit)
    again = {"client": client, "seq": seq, "born": options.born} if options.client else {}
    head_before = log.head
    ack = await ask(request, submit, options)
    if isinstance(ack, api.Failure):
        return failure_response(ack, **again)
    body = text.fields(ack) | again
    status = 200
    if options.wait:
        awaited = api.Await(0, ack.index, options.timeout, checkpoint=(target, name) == ("", SAVE))
        done = await ask(request, awaited, options)
        if isinstance(done, api.Failure):
            body["outcome"] = None
            status = 202
        else:
            body |= {"attempt": done.attempt, "outcome": done.outcome}
    headers = {"Idempotent-Replayed": "true"} if ack.index <= head_before else {}
    if status == 202:
        headers["Location"] = f"/api/commands/{ack.index}?{urlencode({'proof': ack.proof})}"
    return web.Response(body=text.to_json(body) + b"\n", status=status, headers=headers, content_type=JSON)


def _name_of(request: web.Request, options: CommandOptions) -> tuple[str, int] | None:
    """The command's client and number. To the log, a key is a client that sends one command."""
    keys = request.headers.getall(KEY_HEADER, [])
    permit, run_id = connection_of(request).permit, connection_of(request).all.gateway.cluster.run_id
    if permit and permit.first_run not in ("", run_id) and RUN_HEADER not in request.headers:
        raise BadRequest(WHICH_RUN)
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
    return await asyncio.to_thread(_read_static, request.match_info["path"] or "index.html")


def _read_static(name: str) -> web.Response:
    files = {path.relative_to(STATIC).as_posix(): path for path in STATIC.rglob("*") if path.is_file()}
    if (path := files.get(name)) is None:
        raise web.HTTPNotFound
    kind = {".js": "text/javascript"}.get(path.suffix) or mimetypes.guess_type(path)[0] or "application/octet-stream"
    return web.Response(body=path.read_bytes(), content_type=kind, charset="utf-8" if "text/" in kind else None)


def _params(request: web.Request, kind: str) -> dict[str, Param]:
    """Of the view or command that the path names, so that a name such as 100 in the query string stays text."""
    spec = connection_of(request).all.gateway.run_state.specs.get(request.match_info["object"])
    declared = getattr(spec, kind).get(request.match_info["name"]) if spec else None
    return declared.params if declared else {}


def _with_path(request: web.Request, args: dict[str, Any]) -> dict[str, Any]:
    """The arguments, with those that the path gives."""
    for name, given in request.match_info.items():
        if str(args.get(name, given)) != given:
            raise BadRequest(f"the path and the arguments differ in their {name}; give it only in the path")
    return args | dict(request.match_info)


def _missing(example: str) -> Any:
    raise BadRequest(f"the body is empty; send JSON such as {example}")
