"""Tracks, for both clients. A large one comes in several replies, all of one step."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from livesteer.client import arguments
from livesteer.client.reply import Reply
from livesteer.model.entries import TRACK
from livesteer.model.errors import BadRequest
from livesteer.model.monitors import Monitor
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api

if TYPE_CHECKING:
    from livesteer.client.kept import Kept

Request = Callable[[api.Query, float], Awaitable[Any]]  # It takes a timeout, and raises a Failure.
_TRIES = 3


def call(spec: ObjectSpec, name: str, args: tuple[Any, ...], named: dict[str, Any]) -> api.Call:
    from livesteer.tracks.windows import params_of  # which loads the kernels

    given = arguments.named(spec, TRACK, params_of(spec), args, named, None)
    return api.Call("", TRACK, {"name": name, "object": spec.name, **given}, spec.incarnation)


async def read(
    request: Request, specs: Mapping[str, ObjectSpec], args: dict[str, Any], timeout_s: float, last_kept: bool
) -> Reply:
    first = await _fetch(request, api.TRACKED, args, timeout_s, last_kept)
    result, space = first.result, first.result.pop("space")
    spec = specs.get(result["object"]) or ObjectSpec(result["object"], "mesh", **space)
    return Reply(first, spec, api.TRACKED, {"field": result["name"], "axis": result.get("axis", "z")})


async def kept(
    request: Request, specs: Mapping[str, ObjectSpec], args: dict[str, Any], timeout_s: float, last_kept: bool
) -> Kept:
    """A map comes with enough of its mesh to be read once that has been deleted."""
    from livesteer.client.kept import Kept  # which loads the views

    answer = await _fetch(request, api.KEPT, args, timeout_s, last_kept)
    name, space = args["object"], answer.result.pop("space")
    return Kept(answer, specs.get(name) or ObjectSpec(name, "mesh", **space))


async def _fetch(request: Request, view: str, args: dict[str, Any], timeout_s: float, last_kept: bool) -> api.Reply:
    """The timeout is for each reply. It starts again if the gateway that held the rest has gone."""
    tries, paging = 1, {name: it for name, it in args.items() if name not in ("at_step", "at_time", "order")}
    while True:
        first = await request(api.Query(0, "", view, args, last_kept=bool(last_kept)), timeout_s)
        if "rows" not in (result := first.result):  # A record's window comes whole.
            return first
        try:
            await _complete(request, first, paging, timeout_s)
            break
        except BadRequest:
            if (tries := tries + 1) > _TRIES:
                raise
    del result["rows"], result["shape"]
    result.setdefault("when", result["value"] if result["how"] == "first" else None)
    return first


async def _complete(request: Request, first: api.Reply, args: dict[str, Any], timeout_s: float) -> None:
    """Put all the rows into the first reply."""
    whole, shape, count = first.result, first.result["shape"], first.result["rows"][1]
    if count == shape[0]:
        return
    starts, page = iter(range(count, shape[0], count)), dict(whole)
    whole |= {name: np.empty(shape) for name in ("value", "when") if name in whole} | {"mask": np.zeros(shape, bool)}

    def take(result: dict[str, Any]) -> None:
        for name in result.keys() & {"value", "when", "mask"}:
            whole[name][slice(*result["rows"])] = result[name]

    async def fetch() -> None:
        for row in starts:
            query = api.Query(
                0, "", api.TRACKED, args | {"at_step": first.step, "first_row": row, "order": page["order"]}
            )
            reply = await request(query, timeout_s)
            if (reply.attempt, reply.index, reply.missing) != (first.attempt, first.index, first.missing):
                raise BadRequest("the run was resumed, or lost a node, while the track was being read")
            take(reply.result)

    take(page)
    for error in filter(None, await asyncio.gather(fetch(), fetch(), return_exceptions=True)):
        raise error
    if not whole["mask"].any():
        del whole["mask"]


def names_track(orders: list[Monitor], object_name: str, text: object) -> bool:
    return any((it.kind, it.object, it.name) == (TRACK, object_name, text) for it in orders)
