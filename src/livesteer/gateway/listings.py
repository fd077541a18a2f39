"""Lists the run's objects and orders: as the ranks have them or, once those are gone, as the store does."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import TYPE_CHECKING

from livesteer.gateway.past.service import Past
from livesteer.gateway.recorder import Recorder
from livesteer.gateway.track_store import TrackStore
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


async def orders(
    log: CommandLog, recorder: Recorder, past: Past, tracks: TrackStore, request: api.ListOrders
) -> api.OrderList:
    run_state = recorder.run_state
    while not (run_state.published or (run_state.has_no_ranks and (log.sealed or log.saved))):
        await asyncio.sleep(_LOOK_S)
    if run_state.published:
        await recorder.until(lambda: run_state.published and run_state.applied >= request.seen.index)
        if not request.forgotten:
            return api.OrderList(request.id, list(run_state.orders.live.values()))
    live, forgotten = await past.orders(request.seen.index)
    if run_state.published and run_state.applied < request.seen.index:  # A resume's ranks have been heard meanwhile.
        return await orders(log, recorder, past, tracks, request)
    copied = [*await tracks.orders(), *await tracks.waiting()] if past.copies.exists else []
    forgotten += [*[it for it in copied if it.ended_step is not None], *windows.kept_by_ranks(run_state.orders)]
    if not past.run_position.orders.revision:  # Format 4 stored no list.
        known = {it.index: it for it in copied if it.ended_step is None} | {it.index: it for it in live}
        live = [known[it] for it in sorted(known)]
    by_index = {it.index: it for it in forgotten if request.forgotten}
    return api.OrderList(request.id, live, [by_index[it] for it in sorted(by_index.keys() - {it.index for it in live})])
