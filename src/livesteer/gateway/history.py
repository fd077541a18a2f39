"""The history of a run's commands, and the list of all that is still acting, as clients see it."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Mapping
from typing import TYPE_CHECKING

from msgspec.structs import replace

from livesteer.gateway.past.service import Past
from livesteer.gateway.placing import searched_boxes
from livesteer.gateway.run_state import RunState
from livesteer.log.acting import Move
from livesteer.log.footprints import Search
from livesteer.model.entries import FOLLOW, LOST, SCHEDULE
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.wire import api, codec

if TYPE_CHECKING:
    from livesteer.log import CommandLog

HISTORY_MAX, HISTORY_BYTES_MAX = 10_000, 8 << 20
_POLL_S = 0.02


async def active(log: CommandLog, run_state: RunState, past: Past) -> list[api.Active]:
    """All that is still acting, oldest first. A command that has no outcome yet is taken to apply."""
    await log.refresh()
    monitors = (await past.read_book()).expected()
    items = [api.Active(it.index, it.kind, it.name, it.command.user, it.object) for it in monitors]
    for it in await _schedules_and_forcings(log, run_state):
        items.append(api.Active(it.index, it.kind, it.parameter[1], it.user, name_in(it.parameter[0])))
    return sorted(items, key=lambda it: it.index)


async def _schedules_and_forcings(log: CommandLog, run_state: RunState) -> list[Move]:
    """A forcing also ends with its series or its object, and the log holds neither the model time nor the deletions."""
    while not (run_state.is_current or run_state.has_no_ranks or run_state.settled):  # The gateway has just started.
        await asyncio.sleep(_POLL_S)
    if run_state.is_current:
        keys = {it.key for it in run_state.specs.values()}
        return [it for it in log.acting(run_state.time) if it.kind != FOLLOW or it.parameter[0] in keys]
    times = [it.time for it in await log.outcomes(log.saved - 1, 1) if it.time is not None]
    return log.acting(max(times, default=-math.inf))


async def read_history(
    log: CommandLog, run_state: RunState, specs: Mapping[str, ObjectSpec], request: api.History
) -> api.Records:
    """`specs` are the run's objects, as far as they are known."""
    if not 1 <= request.limit <= HISTORY_MAX or min(request.after or 0, request.before or 0) < 0:
        raise BadRequest(f"history takes a limit from 1 to {HISTORY_MAX}, after an index of 0 or more")
    searches = _searches_for(request, specs)
    await log.refresh()
    head, after, newest = log.head, request.after or 0, request.after is None
    before = head + 1 if request.before is None else min(request.before, head + 1)
    if request.scheduled:
        return await _still_to_run(log, request)
    if request.forcings:
        indices = [it.index for it in await _schedules_and_forcings(log, run_state) if it.kind == FOLLOW]
    elif searches:
        found = [await log.index.find(it, after, before, request.limit, newest) for it in searches]
        indices = sorted(set().union(*found), reverse=newest)[: request.limit]
    else:
        indices = list(range(after + 1, before)[:: -1 if newest else 1][: request.limit])
    records = await records_of(log, indices)
    return api.Records(request.id, records, head, len({it.index for it in records}) < len(indices))


def _searches_for(request: api.History, specs: Mapping[str, ObjectSpec]) -> list[Search]:
    """One for each coordinate system that the region is converted to."""
    object, field, region = request.object, request.field, request.region
    if object is None and field is None and region is None and request.user is None:
        return []
    if isinstance(region, str) and object is not None and object not in specs:
        raise BadRequest(f"the object {object[:100]!r} is not declared now, so give the region by its coordinates")
    lacking_field = [it.name for it in specs.values() if field and field not in it.fields and field not in it.params]
    if region is None:
        return [Search.for_history(object, field, request.user, None, lacking_field)]
    lacking_space = [it.name for it in specs.values() if not it.traits.spatial]
    boxes = searched_boxes(region, specs.get(object or ""), list(specs.values()))
    return [
        Search.for_history(object, field, request.user, box, lacking_field, lacking_space, others)
        for box, others in boxes
    ]


async def records_of(log: CommandLog, indices: list[int], with_actions: bool = True) -> list[api.Record]:
    """Those of the first entries that fit in an answer, oldest first. A schedule's is followed by its action's."""
    found = sorted(await log.index.fetch(indices, HISTORY_BYTES_MAX), key=lambda it: it[0])
    commands = {index: codec.decode_command(body) for index, body, _ in found}
    scheduled = [index for index, it in commands.items() if with_actions and not it.key and it.name in (SCHEDULE, LOST)]
    actions = await log.actions(scheduled)
    records = []
    for index, _, saved in found:
        by, own = commands[index], log.at_end(saved) if saved else None
        if by.at_step is not None or (not by.key and by.args.get("ahead")):  # It runs out of turn.
            if (ran := log.action_of(index)) and ran.step is not None:
                own = replace(log.at_end(ran), action=False)
            elif by.at_step is not None and own and own.status == "applied":
                own = None
        records.append(api.Record(index, by, None if own and own.is_provisional else own))
        if outcome := actions.get(index):
            action = replace(by.parts[0], user=by.user, client=by.client, seq=by.seq, logged_at=by.logged_at)
            records.append(api.Record(index, replace(action, note=by.note), log.at_end(outcome)))
    return records


async def _still_to_run(log: CommandLog, request: api.History) -> api.Records:
    """Whoever gives no `after` takes the answer for the whole list."""
    indices = sorted(it for it in log.scheduled if it > (request.after or 0))[: request.limit]
    found = await records_of(log, indices, with_actions=False)
    if (cut := len(found) < len(indices)) and request.after is None:
        raise BadRequest(
            f"the schedules take over {HISTORY_BYTES_MAX >> 20} MiB; ask with after=0, then after each answer's last"
        )
    records = [replace(it, outcome=log.action_of(it.index)) for it in found]
    return api.Records(request.id, records, log.head, cut)
