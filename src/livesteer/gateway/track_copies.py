"""Keeps a copy of each track in the gateways' store, for backups, for dead runs, and for when the ranks let it go.

One is made when a track is forgotten, when the run ends, and otherwise about once a minute, or less often for a large
one. A gateway that finds a recent enough copy from another makes none. The maps that ranks have let go of
are fetched from their nodes (tracks/finals.py), whenever the ranks' list of tracks or the nodes in reach have changed.
So are interim maps, whenever one has fallen due.
"""

from __future__ import annotations

import asyncio
import contextlib
import math

from livesteer.gateway.caller import Caller
from livesteer.gateway.run_state import RunState
from livesteer.gateway.track_store import TrackStore, version_of
from livesteer.gateway.tracks import Tracks
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.model.monitors import Monitor
from livesteer.tracks import interim, windows
from livesteer.tracks.finals import Offer
from livesteer.tracks.tiles import bytes_of
from livesteer.wire import api

PERIOD_S = 60.0

_PERIOD_BYTES = 32 << 20  # A larger track is copied less often, in proportion.
_LOOK_S = 0.25
_FETCH_S = 30.0
_RETRY_S, _FINAL_RETRY_S = 5.0, 1.0
_CLOSING_S = 3.0
_OUT_OF_REACH = "a node that held a share of its final map is lost, or its agent is down"

_Key = tuple[int, int, bool]  # an attempt, a track's index, and whether that track has had its last step


class TrackCopies:
    """Decides when to copy each track into the store. `_due_at` has those times, and `_troubles` the failures."""

    def __init__(self, gateway: int, run_state: RunState, tracks: Tracks, store: TrackStore) -> None:
        self._gateway = gateway
        self._run_state = run_state
        self._tracks = tracks
        self._store = store
        self._caller = Caller("", False)
        self._clock = asyncio.get_running_loop().time
        self._task: asyncio.Task[None] | None = None
        self._due_at: dict[_Key, float] = {}  # It is infinite once the final copy is stored.
        self._troubles: dict[_Key, str] = {}  # why the last try failed
        self._looked_for: set[_Key] = set()  # Their ranks have died, and the nodes have been asked for a snapshot.
        self._trouble = ""  # It says why the nodes' offers could not be stored.
        self._unstored: list[Offer] = []  # These were left when the nodes were last asked.
        self._searched: object = None  # This is what `_situation` was when the nodes were last asked for their offers.

    def follow(self) -> None:
        """Call it when the monitors may have changed."""
        if (not self._task or self._task.done()) and (self._run_state.monitors.revision or self._tracks.holders):
            self._task = asyncio.ensure_future(self._keep_up())

    async def close(self) -> None:
        """A gateway that is stopped at the run's end may be the last that can make the final copies."""
        if self._task:
            self._task.cancel()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._copy_due(), _CLOSING_S * self._run_state.vitals.ended)

    async def finish(self) -> None:
        """Wait for the final copies of a run that has ended. Raises Unavailable if they take long."""
        deadline = self._clock() + _FETCH_S / 2
        while self._run_state.vitals.ended and not all(self.unsaved().values()):
            if self._clock() > deadline:
                raise Unavailable("the gateway is still saving the last attempt's tracks")
            await asyncio.sleep(_LOOK_S / 5)

    def unsaved(self) -> dict[str, str]:
        """The tracks that have no final copy yet, each with what stands in its way, if anything does."""
        run_state = self._run_state
        general = "the ranks ended without close()" if run_state.dead else ""
        general = general or ("" if run_state.is_whole else "not every rank is heard")
        unsaved = {f"the track {it.name!r}": general or self._trouble for it in self._left()} | {
            f"the track {monitor.name!r}": "" if self._may_be_at_rest(key) else general or self._troubles.get(key, "")
            for key, monitor in self._kept().items()
            if self._due_at.get(key) != math.inf
        }
        if not unsaved and self._kept() and run_state.is_whole and self._searched != self._situation:
            return {"the forgotten tracks": self._trouble}  # The nodes have yet to say whether they hold any.
        return {f"the track {it.name!r}": self._trouble or _OUT_OF_REACH for it in self._left_earlier()} | unsaved

    def _may_be_at_rest(self, key: _Key) -> bool:
        """Whether dead ranks may have left a snapshot of their last step, which has yet to be looked for."""
        run_state = self._run_state
        return run_state.dead and run_state.heard == run_state.everyone and key not in self._looked_for

    def refusal(self) -> str:
        has_waiting = self._left() or any([is_final for _, _, is_final in self._troubles])
        return self._store.refusal if has_waiting else ""

    def _left(self) -> list[Monitor]:
        return [it.order for it in self._store.offered if it.attempt == self._run_state.attempt]

    def _left_earlier(self) -> list[Monitor]:
        """The tracks that only an earlier attempt has left, and that the ranks don't have again."""
        kept = {index for _, index, _ in self._kept()}
        earlier = [it for it in self._unstored if it.attempt < self._run_state.attempt and it in self._store.offered]
        return [it.order for it in earlier if it.order.index not in kept]

    def _kept(self) -> dict[_Key, Monitor]:
        run_state = self._run_state
        return {
            (run_state.attempt, it.index, it.closed_step is not None or run_state.vitals.ended): it
            for it in windows.kept_by_ranks(run_state.monitors)
            if run_state.published
        }

    @property
    def _situation(self) -> object:
        run_state = self._run_state
        nodes = run_state.heard, self._tracks.holders
        kept, step, time = self._kept(), run_state.step, run_state.time
        keeping = [it.args for it in kept.values() if it.closed_step is None and interim.has_maps(it.args)]
        due = [f"{interim.multiple_at(it, step, time)} {run_state.vitals.paused}" for it in keeping]  # NaN != NaN
        return nodes, run_state.dead, set(kept), run_state.published and run_state.attempt, due

    async def _keep_up(self) -> None:
        while windows.kept_by_ranks(self._run_state.monitors) or self._searched != self._situation:
            await asyncio.sleep(_LOOK_S * (1 + self._gateway))
            await self._copy_due()

    async def _copy_due(self) -> None:
        if (situation := self._situation) != self._searched:
            try:
                try:
                    await self._tracks.store_finals(self._clock() + _FETCH_S)
                finally:
                    self._unstored = await self._store.unstored()
                if self._run_state.is_whole and self._left():  # That rank may only be late.
                    raise Unavailable("a rank has not left its share")
                self._searched, self._trouble = situation, ""
            except SteeringError as error:
                self._trouble = str(error)
                await asyncio.sleep(_FINAL_RETRY_S)
        run_state, now, kept = self._run_state, self._clock(), self._kept()
        first_at = now + PERIOD_S / 10 * (1 + self._gateway)
        self._due_at = {key: self._due_at.get(key, now if key[2] else first_at) for key in kept}
        self._troubles = {key: it for key, it in self._troubles.items() if key in kept}
        for key, monitor in kept.items():
            if self._may_be_at_rest(key) and self._due_at[key] < math.inf:
                await self._copy_from_the_dead(key, monitor)
            may_copy = run_state.is_whole and not run_state.dead and (key[2] or not run_state.vitals.paused)
            if self._due_at[key] <= now and may_copy and key[0] == run_state.attempt:
                periods = max(bytes_of(monitor.args["shape"]) / _PERIOD_BYTES, 1.0)
                try:
                    await self._copy(monitor, periods, is_final=key[2])
                    self._troubles.pop(key, None)
                    wait_s = math.inf if key[2] else periods * PERIOD_S
                except SteeringError as error:
                    self._troubles[key] = str(error)
                    wait_s = _FINAL_RETRY_S if key[2] else _RETRY_S
                self._due_at[key] = self._clock() + wait_s

    async def _copy_from_the_dead(self, key: _Key, monitor: Monitor) -> None:
        """A paused step is not stored, since the solver had not finished it."""
        with contextlib.suppress(SteeringError):
            sheet = await self._tracks.left_at_rest(monitor, self._clock() + _FETCH_S)
            if sheet and not sheet.account.is_paused and monitor.closed_step is None:
                await self._store.write(sheet, version_of(sheet.attempt, sheet.account.step, False))
                self._due_at[key] = math.inf
        self._looked_for = {it for it in self._looked_for if it in self._due_at} | {key}

    async def _copy(self, monitor: Monitor, periods: float, is_final: bool) -> None:
        run_state, attempt = self._run_state, self._run_state.attempt
        step = run_state.step if monitor.closed_step is None else monitor.closed_step
        step -= 0 if is_final else int(periods * PERIOD_S / (run_state.vitals.step_s or 1.0))
        wanted = version_of(attempt, max(step, monitor.step + (not is_final)), is_final)
        if await self._store.version(monitor, attempt) >= wanted:
            return
        sheet = await self._tracks.fetch(self._caller, monitor, attempt, api.Seen(), self._clock() + periods * _FETCH_S)
        if sheet.missing:
            raise SteeringError(f"{sheet.missing[0].node or 'a node'} has not sent its share")
        step = sheet.account.step if monitor.closed_step is None else monitor.closed_step
        if sheet.account.is_paused:
            raise SteeringError("its last step is not finished")
        await self._store.write(sheet, version_of(sheet.attempt, step, is_final))
