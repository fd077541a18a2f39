"""Lists the run's objects and monitors: as the ranks have them or, once those are gone, as the store and log do."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import TYPE_CHECKING

from livesteer.gateway.past.service import Past
from livesteer.gateway.recorder import Recorder
from livesteer.gateway.run_state import RunState
from livesteer.gateway.track_store import TrackStore
from livesteer.model.entries import ALARM, RECORD
from livesteer.model.errors import Unavailable
from livesteer.model.spec import ObjectSpec
from livesteer.tracks import windows
from livesteer.wire import api

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_LOOK_S = 0.1
_FOR_RANKS = 0.8  # of the timeout. A script that waits for the objects may be about to steer a run that is resuming.


async def objects(recorder: Recorder, past: Past, request: api.Describe) -> api.Catalogue:
    run_state = recorder.run_state
    if not run_state.published and past.copies.exists:
        with suppress(TimeoutError):
            await asyncio.wait_for(recorder.until(lambda: run_state.published), _FOR_RANKS * request.timeout_s)
        if not run_state.published:
            await past.run_position.load()
            if past.run_position.objects:
                return api.Catalogue(request.id, past.run_position.objects)
    await recorder.until(lambda: run_state.published)
    return api.Catalogue(request.id, list(run_state.specs.values()))


async def known_objects(run_state: RunState, past: Past) -> dict[str, ObjectSpec]:
    """It waits for no rank."""
    if run_state.published:
        return run_state.specs
    if past.copies.exists:
        with suppress(Unavailable):
            await past.run_position.load()
    return {it.name: it for it in past.run_position.objects}


async def monitors(
    log: CommandLog, recorder: Recorder, past: Past, tracks: TrackStore, request: api.ListOrders
) -> api.OrderList:
    run_state = recorder.run_state
    while not (run_state.published or (run_state.has_no_ranks and (log.sealed or log.saved))):
        await asyncio.sleep(_LOOK_S)
    if run_state.published:
        await recorder.until(lambda: run_state.published and run_state.applied >= request.seen.index)
        if not request.forgotten:
            return api.OrderList(request.id, list(run_state.monitors.live.values()))
    live, ended = (await past.read_book()).listed(request.seen.index)
    if run_state.published:
        if run_state.applied < request.seen.index:  # A resume's ranks have been heard meanwhile.
            return await monitors(log, recorder, past, tracks, request)
        live = list(past.run_position.monitors.live.values())
    copied = [*await tracks.monitors(), *await tracks.waiting()] if past.copies.exists else []
    forgotten = [it for it in ended if it.kind in (RECORD, ALARM)]
    forgotten += [*[it for it in copied if it.ended_step is not None], *windows.kept_by_ranks(run_state.monitors)]
    by_index = {it.index: it for it in forgotten if request.forgotten}
    return api.OrderList(request.id, live, [by_index[it] for it in sorted(by_index.keys() - {it.index for it in live})])
