"""Finds the map that `kept` asks for: a track's as of a step or a time, or a record's window."""

from __future__ import annotations

import contextlib
import math

from msgspec.structs import replace

from livesteer.gateway.caller import Caller
from livesteer.gateway.past.book import Placed
from livesteer.gateway.past.service import TIME_MAX, Past
from livesteer.gateway.run_state import RunState
from livesteer.gateway.track_monitors import space_of
from livesteer.gateway.track_store import TrackStore
from livesteer.gateway.tracks import Tracks, arguments_of, deadline_of
from livesteer.model.coordinates import brief
from livesteer.model.entries import RECORD, TRACK, Command
from livesteer.model.errors import BadRequest, Incomplete, SteeringError, Unavailable
from livesteer.model.params import offer
from livesteer.past.owed import Reach
from livesteer.past.store import STEP_MAX
from livesteer.tracks.interim import has_maps, multiple_at, multiple_before
from livesteer.tracks.sheet import Sheet
from livesteer.tracks.snapshot import Account
from livesteer.tracks.windows import samples_in
from livesteer.wire import api

_LOST = "was lost or dropped, or waits on a node that can't be reached"


class _Moment:
    """A step or a model time of one track. With neither, it is after all steps."""

    def __init__(self, track: Placed, step: int | None, time: float | None) -> None:
        self._track, self._args, self._step, self._time = track, track.command.args, step, time

    def __str__(self) -> str:
        return (
            f"time {self._time:g}" if self._time is not None else "now" if self._step is None else f"step {self._step}"
        )

    def is_after(self, reach: Reach) -> bool:
        return not self._time <= reach.time if self._time is not None else self._step is None or self._step > reach.step

    def includes(self, account: Account) -> bool:
        """A map by time counts as of the first multiple that it has reached."""
        if self._time is None:
            return self._step is None or account.step <= self._step
        if "keep_every_time" in self._args and account.after is not None and account.is_due(self._args):
            return account.after < multiple_at(self._args, 0, self._time)
        return account.time is not None and account.time <= self._time

    def lacks_one(self, held: Account | None, reached: float | None) -> bool:
        """Whether a map after the `held` one may have been due by now, given the last multiple that can have been."""
        step, time = (held.step, held.time) if held else (self._track.step, self._track.time)
        last = held.multiple(self._args) if held else multiple_before(self._args, step, time)
        if reached is None or not reached > last:
            return False
        if self._time is not None:
            by_time = "keep_every_time" in self._args
            return multiple_at(self._args, 0, self._time) > last if by_time else time is None or self._time > time
        if self._step is not None:
            return multiple_at(self._args, self._step, 0) > last if "keep_every" in self._args else self._step > step
        return True


class KeptMaps:
    """Chooses and reads the stored map that a client asks for."""

    def __init__(self, run_state: RunState, past: Past, tracks: Tracks, store: TrackStore) -> None:
        self._run_state, self._past, self._tracks, self._store = run_state, past, tracks, store

    async def answer(self, caller: Caller, query: api.Query) -> api.Reply:
        """Answers both of the run's own views."""
        if query.view != api.KEPT:
            return await self._tracks.answer(caller, query)
        asked, run_state, deadline = arguments_of(query, api.Kept), self._run_state, deadline_of(query)
        moments = [it for it in (asked.at_step, asked.at_time) if it is not None]
        if len(moments) > 1 or not all(map(math.isfinite, moments)):
            raise BadRequest("give at_step or at_time, not both, as a finite number")
        placed = await self._find(asked)
        if placed.command.name == RECORD:
            return await self._recorded(query, asked, placed)
        await self._tracks.until(lambda: self._is_up_to(query.seen), deadline)
        if moments:
            sheet = await self._as_of(caller, query, placed, _Moment(placed, asked.at_step, asked.at_time), deadline)
        elif run_state.is_current:
            sheet = await self._tracks.look_up(caller, query, api.Tracked(asked.name, order=placed.index), deadline)
        else:
            sheet = await self._last_stored(query, placed)
        self._tracks.make_room(samples_in(sheet.order))
        reply = self._tracks.show(sheet, query.id, api.Tracked(asked.name))
        if sheet.steps_behind and not query.last_kept:
            reply.missing = [replace(it, is_asked_for=False) for it in reply.missing]
        return reply

    def _is_up_to(self, seen: api.Seen) -> bool:
        """Whether the gateway has heard of all the steps that the client has, or never will."""
        run_state = self._run_state
        is_level = (run_state.attempt, run_state.step) >= (seen.attempt, seen.step)
        return (run_state.is_current and is_level) or run_state.has_no_ranks

    async def _find(self, asked: api.Kept) -> Placed:
        book = await self._past.read_book()
        maps = {name: [it for it in named if _is_map(it.command)] for name, named in book.by_name.items()}
        own = maps.get(asked.name, [])
        coming = [it for it in book.expected() if it.name == asked.name and _is_map(it.command)]
        if coming and coming[0].index not in [it.index for it in own] and not self._run_state.has_no_ranks:
            raise Unavailable(f"the ranks have yet to begin {asked.name!r}")
        if not own:
            names = offer("kept maps", [name for name, named in maps.items() if named])
            raise BadRequest(f"no track, or record of a window, is named {brief(asked.name)}; {names}")
        placed, _ = self._past.choose(own, asked.order, asked.at_step, asked.at_time)
        if (owner := placed.command.args["object"]) != asked.object:
            raise BadRequest(f"{asked.name!r} is a map of {owner}, not of {brief(asked.object)}")
        return placed

    async def _recorded(self, query: api.Query, asked: api.Kept, record: Placed) -> api.Reply:
        request = api.ReadRecorded(query.id, asked.name, asked.at_step, asked.at_time, query.timeout_s, record.index)
        found = await self._past.answer(request)
        assert isinstance(found, api.Recorded)
        window = {it: found.question.args[it] for it in ("field", "axis") if found.question.args.get(it)}
        result = found.reply.result | window | {"name": asked.name, "object": asked.object, "order": record.index}
        result["space"] = space_of(found.spec)
        return replace(found.reply, id=query.id, result=result)

    async def _last_stored(self, query: api.Query, track: Placed) -> Sheet:
        """Of a run that has no ranks. If it died, an interim map may be newer than the last copy."""
        name = track.command.args["name"]
        sheet = await self._store.read(name, track.index)
        if not (sheet and sheet.is_final):
            interim, _ = await self._store.interim_around(track.index, lambda _: True)
            sheet = max(filter(None, (sheet, interim)), key=lambda it: it.account.step, default=None)
        if not sheet:
            raise Incomplete(f"the ranks are gone, and no map of the track {name!r} was stored")
        await self._store.note_lacks(sheet, query.seen, is_last=True)
        if not sheet.is_final and (await self._past.reach()).step > sheet.account.step:
            sheet.steps_behind = max(sheet.steps_behind, 1)
        return sheet

    async def _as_of(self, caller: Caller, query: api.Query, track: Placed, moment: _Moment, deadline: float) -> Sheet:
        """The nodes are asked for their maps only if the store lacks the one that is due, and again a step later."""
        run_state, args = self._run_state, track.command.args
        reach = await self._reach(track, moment, deadline)
        for tries_left in (2, 1, 0):
            sheet, later = await self._store.interim_around(track.index, moment.includes)
            reached = later.after if later else multiple_at(args, reach.step, reach.time)
            if not later and (last := await self._last(caller, query, track, deadline)):
                if (last.is_final or last.account.is_due(args)) and moment.includes(last.account):
                    return last
                reached = last.account.after if last.is_final or last.account.is_paused else reached
            is_lost = moment.lacks_one(sheet.account if sheet else None, reached)
            if not (is_lost and run_state.is_current and run_state.heard):
                break
            with contextlib.suppress(SteeringError):
                if tries_left == 1 and not later:
                    await self._tracks.until(lambda: run_state.step > reach.step or run_state.is_idle, deadline)
                if tries_left:
                    await self._tracks.store_finals(deadline)
        what = f"the map of {args['name']!r} that was due by {moment}"
        if sheet:
            return replace(sheet, missing=[api.Gap(None, [], f"{what}, which {_LOST}")] * is_lost)
        if is_lost:
            raise Incomplete(f"{what} {_LOST}")
        cure = "" if has_maps(args) else "; only a track with keep_every or keep_every_time has any before its end"
        raise BadRequest(f"no map of the track {args['name']!r} is due by {moment}{cure}")

    async def _reach(self, track: Placed, moment: _Moment, deadline: float) -> Reach:
        """The gateway hears of steps up to a heartbeat late, so the nodes are asked if they hold a later one's map."""
        run_state, reach = self._run_state, await self._past.reach()
        if reach.has_ended or run_state.dead or not (run_state.is_current and moment.is_after(reach)):
            return reach
        if not run_state.heard:
            return Reach(reach.attempt, STEP_MAX, TIME_MAX)
        if has_maps(track.command.args):
            due = run_state.attempt, await self._tracks.newest_due(track.index)
            await self._tracks.until(lambda: (run_state.attempt, run_state.step) >= due, deadline)
        return await self._past.reach()

    async def _last(self, caller: Caller, query: api.Query, track: Placed, deadline: float) -> Sheet | None:
        """The track's final map, or that of the step at which the run stands. None while it is being added to."""
        run_state, name = self._run_state, track.command.args["name"]
        live = run_state.monitors.live.get(name) if run_state.is_current else None
        is_served = live and live.index == track.index and live.is_served
        if is_served and not (run_state.vitals.ended or run_state.paused):
            return None
        if run_state.is_current and (is_served or not run_state.stuck):
            with contextlib.suppress(BadRequest):
                accepting = replace(query, last_kept=True)
                return await self._tracks.look_up(caller, accepting, api.Tracked(name, order=track.index), deadline)
        sheet = await self._store.read(name, track.index)
        if sheet and sheet.is_final:
            await self._store.note_lacks(sheet, query.seen, is_last=True)
            return sheet
        if track.ended_step is not None or (await self._past.reach()).has_ended:
            raise Incomplete(f"the final map of the track {name!r} {_LOST}; ask for an earlier step or time")
        return None


def _is_map(monitor: Command) -> bool:
    return monitor.name == TRACK or (monitor.name == RECORD and monitor.args["view"] == "window")
