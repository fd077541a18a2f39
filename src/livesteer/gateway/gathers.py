"""A gateway's part in gathers: it pins a step on every node, and knows the way to each node's bulk port.

The pin goes through the tree like any view, which proves that the nodes who answered hold all of the step. The client
then reads numbered chunks from those nodes, many at once, through any gateways. These keep no state, so another can
take over in the middle. A pin is a lease that the client renews while it makes progress.

Nodes keep only a few steps for gathers. If one has no room for the newest, the gather joins a step that is already
pinned, unless its client has seen a later one. Then it has to wait. It also waits, for as long as they make progress,
while nodes allocate the buffers that their ranks will use in place of the pinned ones.

A solver whose arrays have to be copied keeps a step only on request, and only once the budget has paid for the last
copy. A gather waits for that too, for as long as the run keeps stepping, unless the queue has no room for it.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import secrets
import socket
from collections import Counter
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any

import msgspec

from livesteer.gateway.caller import Caller
from livesteer.gateway.confirmed import Confirmed
from livesteer.gateway.queries import Queries
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies
from livesteer.model.catalogue import check_key, query_key
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Overloaded, Unavailable
from livesteer.model.expressions import declared_columns, resolve
from livesteer.model.params import check
from livesteer.views.gather import KEEP, LATE_STEPS, PIN, Offer, PinView, coarse_level
from livesteer.wire import api, bulk, secure, tree

_CHUNK_BYTES_MIN = 1 << 12
_KEEP_S, _DIAL_S, _DIALS_MAX = 1.0, 2.0, 64
_AGAIN_S_MIN, _AGAIN_S_MAX, _AGAIN_SHARE = 0.01, 1.0, 0.2  # between asks; the last is of the wait so far
_COPY_WAIT_S_MAX = 900.0
_REFUSALS_MAX = 2  # by the queue; one may only mean that the copy came just before the timeout
_STUCK_S_MIN = 3.0  # an agent that is short of budget still allocates something every second


class _Teller(asyncio.Protocol):
    """Sends one request, and says whether anything came back."""

    def __init__(self, data: bytes, answered: asyncio.Future[bool]) -> None:
        self._data, self._answered = data, answered

    def connection_made(self, transport: Any) -> None:
        self.transport = transport
        transport.write(self._data)

    def data_received(self, data: bytes) -> None:
        if not self._answered.done():
            self._answered.set_result(bool(data))

    def connection_lost(self, exc: Exception | None) -> None:
        self.data_received(b"")


class Gathers:
    """Starts, renews and ends gathers. It keeps the nodes' addresses, and none of a gather's data."""

    def __init__(
        self,
        cluster: Cluster,
        run_state: RunState,
        queries: Queries,
        tallies: Tallies,
        confirmed: Confirmed,
        counters: Counter[str],
    ) -> None:
        self._cluster, self._run_state, self._queries, self._tallies = cluster, run_state, queries, tallies
        self._confirmed, self._counters = confirmed, counters
        self._dials = asyncio.Semaphore(_DIALS_MAX)
        self._members: object = None
        self._addresses: dict[str, str] = {}

    def address_of(self, node: str) -> str:
        """A node's address outlasts its station, so that a gather does."""
        members = self._run_state.members
        if members is not self._members:
            self._members = members
            self._addresses |= {member.node: member.bulk for member in members if member.bulk}
        if node not in self._addresses:
            raise Unavailable(f"this gateway has not heard from {node[:100]!r}")
        return self._addresses[node]

    def dial_node(self, address: str, request: bulk.Read | bulk.Ping) -> socket.socket:
        """Blocks."""
        with contextlib.ExitStack() as stack:
            try:
                stream = stack.enter_context(secure.connect_blocking(secure.run_keys(self._cluster), address, _DIAL_S))
                bulk.greet(stream, "", request)
            except OSError as error:
                raise Unavailable(f"its agent can't be reached: {error}") from error
            stack.pop_all()
        return stream

    async def pin(self, caller: Caller, request: bulk.Pin) -> bulk.Manifest:
        if not 0 < request.timeout_s <= api.TIMEOUT_S_MAX:
            raise BadRequest(f"the timeout must be above 0 and at most {api.TIMEOUT_S_MAX:g} seconds")
        if not bulk.LEASE_S_MIN <= request.lease_s <= bulk.LEASE_S_MAX:
            raise BadRequest(f"a lease lasts from {bulk.LEASE_S_MIN:g} to {bulk.LEASE_S_MAX:g} seconds")
        if not _CHUNK_BYTES_MIN <= request.chunk_bytes <= bulk.CHUNK_BYTES:
            raise BadRequest(f"chunk_bytes must be from {_CHUNK_BYTES_MIN} to {bulk.CHUNK_BYTES}")
        if request.box_bytes_max and request.box_bytes_max < bulk.CHUNK_BYTES:
            raise BadRequest(f"box_bytes_max must be {bulk.CHUNK_BYTES} at least")
        if request.run_id not in ("", run_id := self._cluster.run_id):
            raise BadRequest(
                f"the gateway serves run {run_id}, not {request.run_id[:100]}; connect again to follow that run"
            )
        if request.store:
            bulk.names_within(self._cluster.gather_dir, Path(request.store))
        gather, request = (
            secrets.token_hex(16),
            msgspec.structs.replace(request, seen=self._confirmed.added_to(request.seen)),
        )
        reply, offers = await self._ask_until_ready(caller, request, gather)
        seen = api.Seen() if request.last_kept and (reply.ended or self._run_state.stuck) else request.seen
        if full := [offer for offer in offers if offer.portion is None]:
            step_min = seen.step if seen.attempt == reply.attempt else -1
            usable = [mark for mark in full[0].pinned if mark.step >= step_min and mark.index >= seen.index]
            if usable:
                reply, offers = await self._ask(caller, request, gather, max(mark.serial for mark in usable))
            if not usable or not all(offer.portion for offer in offers):
                await self.keep(bulk.Keep(gather, reply.attempt, 0, end=True))
                raise Overloaded(
                    "the nodes keep as many steps for other gathers as they can; one has to finish first", 0.5
                )
        mark = offers[0].pinned[0] if offers else tree.Mark(0, reply.step, reply.time, reply.index)
        spec = self._run_state.spec(request.object)
        check_key(request.key, query_key(spec))
        region = check(spec, PinView.params, {"region": request.region})["region"]
        portions = sorted(
            (offer.portion for offer in offers if offer.portion and offer.portion.items),
            key=lambda portion: portion.node,
        )
        if any(portion.columns != portions[0].columns for portion in portions):
            await self.keep(bulk.Keep(gather, reply.attempt, 0, end=True))
            raise BadRequest(f"the ranks give a field of {spec.name} different numbers of columns")
        shared = self._run_state.vitals.shared
        self._counters["gathers_joined" if full else "gathers"] += 1
        columns = max((offer.portion.columns for offer in offers if offer.portion), default=None)
        if spec.kind == "points" and not portions:
            declared = [declared_columns(spec, it) for it in request.fields]
            columns = list(map(max, columns or declared, declared))
        fields = spec.fields | {text: resolve(spec, text).field for text in request.fields}
        spec = msgspec.structs.replace(spec, fields=fields, defined={})
        facts = request.fields, region, portions, reply.missing, shared, columns, self._cluster.run_id
        return bulk.Manifest(gather, reply.attempt, mark, spec, *facts, coarse_level(spec, request.max_level))

    async def keep(self, request: bulk.Keep) -> None:
        """A node that the tree doesn't reach has its lease renewed at its bulk port, where its chunks are read."""
        run_state = self._run_state
        unheard = [] if request.end else [it.bulk for it in run_state.members if it.state != "ok" and it.bulk]
        timeout_s = _KEEP_S + LATE_STEPS * run_state.vitals.step_s
        asked = self._tallies.ask_nodes(request.attempt, KEEP, msgspec.structs.asdict(request), timeout_s)
        _, *renewed = await asyncio.gather(asked, *[self._renew_directly(address, request) for address in unheard])
        if not (run_state.heard or any(renewed)):
            raise Unavailable("this gateway can reach none of the run's nodes")

    async def _renew_directly(self, address: str, request: bulk.Keep) -> bool:
        answered: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        teller = partial(_Teller, bulk.opening("", request), answered)
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_DIAL_S), self._dials:
                with contextlib.closing(
                    (await secure.connect(secure.run_keys(self._cluster), address, teller)).transport
                ):
                    return await answered
        return False

    async def _ask_until_ready(self, caller: Caller, request: bulk.Pin, gather: str) -> tuple[api.Reply, list[Offer]]:
        """Each try may use the frame that was kept for the first, since the budget can make another wait minutes."""
        began = moved_at = monotonic()
        lacked, first_asked_at = 0, asyncio.get_running_loop().time()
        while True:
            reply, offers = await self._ask(caller, request, gather, 0, first_asked_at)
            if not (lacking := sum(offer.lacking_bytes for offer in offers)):
                return reply, offers
            if any(offer.portion for offer in offers):
                await self.keep(bulk.Keep(gather, reply.attempt, 0, end=True))
            if lacking != lacked:
                lacked, moved_at = lacking, monotonic()
            elif monotonic() > moved_at + max(request.timeout_s, _STUCK_S_MIN):
                raise Unavailable("a node has stopped allocating the memory that the gather needs")
            await asyncio.sleep(min(max(_AGAIN_SHARE * (monotonic() - began), _AGAIN_S_MIN), _AGAIN_S_MAX))

    @property
    def _keeps_every_step(self) -> bool:
        return self._run_state.regular and self._run_state.lasting == self._run_state.mark

    async def _ask(
        self, caller: Caller, request: bulk.Pin, gather: str, join: int, first_asked_at: float = math.inf
    ) -> tuple[api.Reply, list[Offer]]:
        run_state, until, refusals = self._run_state, monotonic() + _COPY_WAIT_S_MAX, 0
        while True:
            step, copied = run_state.step, not self._keeps_every_step
            try:
                return await self._ask_once(caller, request, gather, join, first_asked_at)
            except (Unavailable, Overloaded) as error:
                if (refusals := refusals + isinstance(error, Overloaded)) == _REFUSALS_MAX:
                    raise
                known = run_state.attempt >= request.seen.attempt and run_state.applied >= request.seen.index
                if not (copied and known and run_state.step > step) or run_state.problems() or monotonic() > until:
                    raise

    async def _ask_once(
        self, caller: Caller, request: bulk.Pin, gather: str, join: int, first_asked_at: float
    ) -> tuple[api.Reply, list[Offer]]:
        passed_on = "fields", "region", "lease_s", "chunk_bytes", "max_level", "box_bytes_max"
        args = {name: getattr(request, name) for name in passed_on}
        args |= {"gather": gather, "join": join, "every_step": self._keeps_every_step}
        query = api.Query(0, request.object, "gather", args, request.timeout_s)
        query.seen, query.last_kept, query.key = request.seen, request.last_kept, request.key
        answer: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
        self._queries.submit(
            caller, query, lambda it: None if answer.done() else answer.set_result(it), PIN, first_asked_at
        )
        try:
            reply = await asyncio.wait_for(answer, request.timeout_s + 1)
        except TimeoutError:
            raise Unavailable(f"no step could be pinned in {request.timeout_s:g} s") from None
        if isinstance(reply, api.Failure):
            raise reply.error()
        return reply, msgspec.convert(reply.result["value"] or [], list[Offer])
