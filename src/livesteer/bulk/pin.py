"""Pinning a step on every node, as the gateway does it. The questions go through the tree like any view.

Nodes keep only a few steps for gathers. If one has no room for the newest, the gather joins a step that is already
pinned, unless its client has seen a later one. Then it has to wait. It also waits, for as long as they make progress,
while nodes allocate the buffers that their ranks will use in place of the pinned ones.
"""

from __future__ import annotations

import asyncio
import secrets
from time import monotonic
from typing import Any

import msgspec

from livesteer.bulk import wire
from livesteer.bulk.offers import KEEP, LATE_STEPS, PIN, Offer, Pin
from livesteer.gateway import Caller, Gateway
from livesteer.gateway.recorder import ask_nodes
from livesteer.model.errors import BadRequest, Overloaded, Unavailable
from livesteer.model.params import check
from livesteer.wire import api, tree

_CHUNK_BYTES_MIN = 1 << 12
_KEEP_S = 1.0
_AGAIN_S_MIN, _AGAIN_S_MAX, _AGAIN_SHARE = 0.01, 1.0, 0.2  # between asks; the last is of the wait so far
_STUCK_S_MIN = 3.0  # an agent that is short of budget still allocates something every second


async def pin(gateway: Gateway, caller: Caller, request: wire.Pin) -> wire.Manifest:
    if not 0 < request.timeout_s <= api.TIMEOUT_S_MAX:
        raise BadRequest(f"the timeout must be above 0 and at most {api.TIMEOUT_S_MAX:g} seconds")
    if not wire.LEASE_S_MIN <= request.lease_s <= wire.LEASE_S_MAX:
        raise BadRequest(f"a lease lasts from {wire.LEASE_S_MIN:g} to {wire.LEASE_S_MAX:g} seconds")
    if not _CHUNK_BYTES_MIN <= request.chunk_bytes <= wire.CHUNK_BYTES:
        raise BadRequest(f"chunk_bytes must be from {_CHUNK_BYTES_MIN} to {wire.CHUNK_BYTES}")
    gather, seen = secrets.token_hex(16), request.seen
    reply, offers = await _ask_until_ready(gateway, caller, request, gather)
    mark = offers[0].pinned[0] if offers else tree.Mark(0, reply.step, reply.time, reply.index)
    if full := [offer for offer in offers if offer.lot is None]:
        step_min = seen.step if seen.attempt == reply.attempt else -1
        usable = [mark for mark in full[0].pinned if mark.step >= step_min and mark.index >= seen.index]
        if usable:
            mark = max(usable, key=lambda mark: mark.serial)
            reply, offers = await _ask(gateway, caller, request, gather, mark.serial)
        if not usable or not all(offer.lot for offer in offers):
            await keep(gateway, wire.Keep(gather, reply.attempt, 0, end=True))
            raise Overloaded("the nodes keep as many steps for other gathers as they can; one has to finish first", 0.5)
    spec = gateway.picture.spec(request.object)
    region = check(spec, Pin.params, {"field": request.field, "region": request.region})["region"]
    lots = sorted((offer.lot for offer in offers if offer.lot and offer.lot.items), key=lambda lot: lot.node)
    shared = gateway.picture.vitals.shared
    gateway.counters["gathers_joined" if full else "gathers"] += 1
    return wire.Manifest(gather, reply.attempt, mark, spec, request.field, region, lots, reply.missing, shared)


async def keep(gateway: Gateway, request: wire.Keep) -> None:
    if not gateway.picture.heard:
        raise Unavailable("this gateway can reach none of the run's nodes")
    timeout_s = _KEEP_S + LATE_STEPS * gateway.picture.vitals.step_s
    await ask_nodes(gateway.fanout, request.attempt, KEEP, msgspec.structs.asdict(request), timeout_s)


async def _ask_until_ready(
    gateway: Gateway, caller: Caller, request: wire.Pin, gather: str
) -> tuple[api.Reply, list[Offer]]:
    began = moved_at = monotonic()
    lacked = 0
    while True:
        reply, offers = await _ask(gateway, caller, request, gather, 0)
        if not (lacking := sum(offer.lacking_bytes for offer in offers)):
            return reply, offers
        if any(offer.lot for offer in offers):
            await keep(gateway, wire.Keep(gather, reply.attempt, 0, end=True))
        if lacking != lacked:
            lacked, moved_at = lacking, monotonic()
        elif monotonic() > moved_at + max(request.timeout_s, _STUCK_S_MIN):
            raise Unavailable("a node has stopped allocating the memory that the gather needs")
        await asyncio.sleep(min(max(_AGAIN_SHARE * (monotonic() - began), _AGAIN_S_MIN), _AGAIN_S_MAX))


async def _ask(
    gateway: Gateway, caller: Caller, request: wire.Pin, gather: str, join: int
) -> tuple[api.Reply, list[Offer]]:
    args = {name: getattr(request, name) for name in ("field", "region", "lease_s", "chunk_bytes")}
    query = api.Query(0, request.object, "gather", args | {"gather": gather, "join": join}, request.timeout_s)
    query.seen = request.seen
    answer: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
    gateway.queries.submit(caller, query, lambda it: None if answer.done() else answer.set_result(it), PIN)
    try:
        reply = await asyncio.wait_for(answer, request.timeout_s + 1)
    except TimeoutError:
        raise Unavailable(f"no step could be pinned in {request.timeout_s:g} s") from None
    if isinstance(reply, api.Failure):
        raise reply.error()
    return reply, msgspec.convert(reply.result["value"] or [], list[Offer])
