"""Checks a record or an alarm, and makes its command.

A plan's guess at its cost can be a hundred times too high. So a view that seems expensive is first timed, as a query.
So is the window of a track that seems expensive.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable
from typing import Any

from msgspec import convert

from livesteer.gateway import track_monitors
from livesteer.gateway.caller import Caller
from livesteer.gateway.flight import Flight
from livesteer.gateway.monitors import name_of, room_us
from livesteer.gateway.past.finishing import LISTINGS, RESULT_BYTES_MAX, check_all_listed
from livesteer.gateway.run_state import RunState
from livesteer.model import cover, params
from livesteer.model.definitions import with_definitions
from livesteer.model.entries import ALARM, DEFINE, ENTRY_BYTES_MAX, RECORD, TRACK, Command
from livesteer.model.errors import BadRequest, Overloaded, SteeringError
from livesteer.model.expressions import names_float32
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import VIEW_ERRORS, View, blame
from livesteer.model.witnesses import witness_of
from livesteer.views import batch as batches
from livesteer.views import unattended
from livesteer.views.common import REGION, SMALL_REPLY_BYTES
from livesteer.wire import api, codec

LOGGED_MAX = 100_000  # records and alarms, with their firings and ends, in the whole of a run
_BYTE_S = 1e-9  # for a node to copy and send
_CHEAP_S, _TRIAL_S, _TIMED_FOR_S = 2e-5, 2.0, 30.0
_TRIALS_MAX = 5
_MARGIN = 4.0  # A busy host can make one trial so many times slower than another.
_SAME_CORE = 0.125  # At least this part of small monitors' work is expected on the busiest core.
_CHEAP_TRACK = 0.25  # of the room that the budget has left
_TABLES = ("layout", "rows", "totals")  # built-in views whose value is no number
_PICKING = ("max", "min", "probe", "line", "window", "values")  # built-in views that give values as a field holds them


def wants_trial(run_state: RunState, request: api.Submit) -> bool:
    if request.object or request.command not in (RECORD, ALARM, TRACK) or request.void or not run_state.is_whole:
        return False
    try:
        asked = _question(request)
        if request.command == TRACK:
            guess_us = track_monitors.make(run_state, api.Call("", TRACK, request.args, request.incarnation)).cost_us
            is_cheap = guess_us < _CHEAP_TRACK * room_us(run_state)
        else:
            spec, _, _, view = run_state.find_view(asked.object, asked.view, None)
            is_plain = view.in_ranks and not view.plans_slowly and asked.view not in LISTINGS
            is_cheap = is_plain and view.plan(spec, asked.args, run_state.everyone.bit_count()).cost_s < _CHEAP_S
    except Overloaded:
        is_cheap = False
    except VIEW_ERRORS:  # It is about to be refused.
        return False
    return not is_cheap and name_of(asked) not in run_state.timed_views


async def time_view(run_state: RunState, submit: Callable[..., Flight], caller: Caller, request: api.Submit) -> None:
    """The quickest of a few counts, since the first may load code. If none is answered, the guess stands."""
    asked, costs_s = _question(request), list[float]()
    while len(costs_s) < 2 or (len(costs_s) < _TRIALS_MAX and _is_marginal(run_state, min(costs_s))):
        answered = asyncio.get_running_loop().create_future()
        query = api.Query(0, asked.object, asked.view, asked.args, _TRIAL_S)
        flight = submit(caller, query, answered.set_result)
        if type(reply := await answered) is not api.Reply:
            break
        if request.command != TRACK:
            check_all_listed(request.command, request.args, reply.result)
        if not flight.bill.costs_s:
            break
        by_agents = run_state.regular or flight.needs_frame  # Each of those does the work of all its ranks.
        share = len(run_state.members) / run_state.everyone.bit_count() if by_agents else 1.0
        costs_s.append(share * sum(flight.bill.costs_s.values()))
    run_state.timed_views[name := name_of(asked)] = min(costs_s, default=0.0)
    asyncio.get_running_loop().call_later(_TIMED_FOR_S, run_state.timed_views.pop, name, None)


def _is_marginal(run_state: RunState, cost_s: float) -> bool:
    return (room := room_us(run_state)) / _MARGIN < 1e6 * cost_s < _MARGIN * room


def _question(request: api.Submit) -> api.Question:
    if request.command == TRACK:
        return track_monitors.window_of(request.args)
    args = request.args
    return convert({name: args[name] for name in ("object", "view", "args") if name in args}, api.Question)


def record(run_state: RunState, asked: api.NewRecord) -> Command:
    if asked.every_time is None:
        return _order(run_state, RECORD, asked, {"every": asked.every or 1}, asked.every or 1)
    if asked.every is not None or not 0 < asked.every_time < math.inf:
        raise BadRequest("a record takes either every, a number of steps, or every_time, a model time above 0")
    steps = asked.every_time / run_state.step_time if run_state.step_time > 0 else 1.0
    return _order(run_state, RECORD, asked, {"every_time": asked.every_time}, max(steps, 1.0))


def alarm(run_state: RunState, asked: api.NewAlarm, then: tuple[Command, ...]) -> Command:
    limit = {side: at for side in ("above", "below") if (at := getattr(asked, side)) is not None}
    if len(limit) != 1 or not all(map(math.isfinite, limit.values())):
        raise BadRequest("an alarm takes either above or below, as a finite number")
    spec, _, _, view = run_state.find_view(asked.object, asked.view, None)
    if view.in_ranks and (asked.view in _TABLES or not spec.traits.spatial):
        raise BadRequest(f"an alarm needs a view whose value is a number, such as max or probe, and not {asked.view}")
    if view.in_ranks and asked.view == "window" and asked.args.get("region"):
        track_monitors.check_off_seam(spec, params.drawn_region(spec, "region", REGION, asked.args["region"]))
    return _order(run_state, ALARM, asked, limit, 1, then)


def _needs_witness(spec: ObjectSpec, view: View, asked: api.NewRecord | api.NewAlarm) -> bool:
    """Whether its value would be the same if its region held no cell."""
    may_be_empty = asked.view in ("sum", "area") or asked.args.get("where")
    has_builtin_area = "area" in spec.views and spec.views["area"].path.startswith("livesteer.views.")
    return bool(view.in_ranks and may_be_empty and asked.args.get("region") and has_builtin_area)


def _order(
    run_state: RunState,
    kind: str,
    asked: api.NewRecord | api.NewAlarm,
    more: dict[str, Any],
    steps_apart: float,
    parts: tuple[Command, ...] = (),
) -> Command:
    spec = with_definitions(run_state.spec(asked.object), run_state.expected_monitors().of(DEFINE))
    _, key, _, view = run_state.find_view(asked.object, asked.view, None)
    ranks = run_state.everyone.bit_count()
    given = {name: it for name, it in asked.args.items() if not (name == "packed" and view.in_ranks)}
    if asked.view == "values" and view.in_ranks and given.get("ids") is not None:
        given.setdefault("allow_unknown", True)  # A point that has gone is masked, and the others are still kept.
    args = {"name": asked.name, "object": spec.name, "view": asked.view, "args": given} | more
    if defined := unattended.definitions_in(spec, given):
        args["defined"] = defined
    if unattended.needs_outline(spec, asked.view):
        args["nested"] = True
    if len(codec.encode(args)) > ENTRY_BYTES_MAX:  # Planning it would hold the gateway up.
        raise BadRequest(f"the arguments of a {kind} may take {ENTRY_BYTES_MAX} bytes; simplify its polygons")
    try:
        _, path, plan = unattended.plan_of(spec, args)
        cost_s = run_state.timed_views.get(name_of(asked)) or view.plan(spec, given, ranks).cost_s
        if kind == ALARM and view.in_ranks and asked.view in _PICKING and names_float32(spec, given.get("field")):
            args["float32"] = True
        if "nested" not in args:
            args |= unattended.ready_made(key, path, plan)
        if kind == ALARM and _needs_witness(spec, view, asked):
            args["witness"] = {}
            if "question" in args and 2 * len(codec.encode(args)) < ENTRY_BYTES_MAX:
                _, area, counting = unattended.plan_of(spec, witness_of(args))
                args["witness"] = unattended.ready_made(key, area, counting)
    except SteeringError:
        raise
    except VIEW_ERRORS as error:
        raise BadRequest(blame("the view raised in the gateway", error)) from None
    if view.plans_slowly and "question" not in args:  # Every rank would have to plan it.
        raise BadRequest(f"these {asked.view} have too many corners, or nested levels; make a {kind} for each region")
    if kind == ALARM and plan.cover == 0:
        raise BadRequest(f"that region has no cell to test; the domain of {spec.name} is {list(spec.domain)}")
    if plan.reply_bytes > RESULT_BYTES_MAX:
        raise BadRequest(batches.too_large(plan.reply_bytes, RESULT_BYTES_MAX))
    cost_s += _BYTE_S * max(plan.reply_bytes - SMALL_REPLY_BYTES, 0) / ranks
    crowding = max(run_state.allowance.crowding, 1)
    cost_us = 1e6 * crowding * cost_s / steps_apart
    if cost_us < room_us(run_state):  # It fits on its own core, and small ones seldom all have the same.
        part = (plan.cover or cover.ALL).bit_count() / cover.SIDE**2
        cost_us *= min(max(part, crowding / ranks, _SAME_CORE), 1.0)
    return Command("", kind, args, parts=parts, cost_us=int(cost_us))
