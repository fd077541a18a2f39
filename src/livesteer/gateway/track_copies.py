"""Keeps a copy of each track in the gateways' store, for backups, for dead runs, and for when the ranks let it go.

One is made when a track is forgotten, when the run ends, and otherwise about once a minute. A gateway that finds a
recent enough copy from another makes none.
"""

from __future__ import annotations

import asyncio
import contextlib

from livesteer.gateway.caller import Caller
from livesteer.gateway.past.service import Past
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tracks import Tracks
from livesteer.model.errors import SteeringError
from livesteer.model.orders import Order
from livesteer.tracks import windows
from livesteer.tracks.sheet import Sheet
from livesteer.tracks.tiles import bytes_of
from livesteer.wire import api

PERIOD_S = 60.0
COPIES_MAX = 64

_BYTES_MAX = 31 << 20  # A note in the store holds a little more.
_LOOK_S = 0.25
_FETCH_S = 30.0
_RETRY_S = 5.0
_CLOSING_S = 3.0


class TrackCopies:
    def __init__(self, gateway: int, run_state: RunState, tracks: Tracks, past: Past) -> None:
        self._gateway = gateway
        self._run_state = run_state
        self._tracks = tracks
        self._past = past
        self._caller = Caller("", False)
        self._clock = asyncio.get_running_loop().time
        self._task: asyncio.Task[None] | None = None
        self._due_at: dict[tuple[int, int, bool], float] = {}  # By attempt, track, and whether that has ended.
        tracks.stored = self.read

    def follow(self) -> None:
        """Call it when the orders may have changed."""
        if (not self._task or self._task.done()) and windows.kept_by_ranks(self._run_state.orders):
            self._task = asyncio.ensure_future(self._keep_up())

    async def close(self) -> None:
        """A gateway that is stopped at the run's end may be the last that can make the final copies."""
        if self._task:
            self._task.cancel()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._copy_due(), _CLOSING_S * self._run_state.vitals.ended)

    async def _copy_due(self) -> None:
        run_state, now = self._run_state, self._clock()
        orders = {
            (run_state.attempt, it.index, it.ended_step is not None or run_state.vitals.ended): it
            for it in windows.kept_by_ranks(run_state.orders)
            if bytes_of(it.args["shape"]) <= _BYTES_MAX
        }
        first_at = now + PERIOD_S / 10 * (1 + self._gateway)
        self._due_at = {key: self._due_at.get(key, now if key[2] else first_at) for key in orders}
        for key, order in orders.items():
            if self._due_at[key] <= now and run_state.is_whole and not run_state.dead:
                wait_s = _RETRY_S
                with contextlib.suppress(SteeringError):
                    await self._copy(order, is_final=key[2])
                    wait_s = float("inf") if key[2] else PERIOD_S
                self._due_at[key] = self._clock() + wait_s

    async def read(self, name: str) -> Sheet | None:
        note = await self._past.get(_note_of(name))
        sheet = await self._past.copies.here(lambda _: Sheet.unpack(note.data)) if note and note.data else None
        return sheet if sheet and self._past.has_happened(sheet.attempt, sheet.account.step) else None

    async def _keep_up(self) -> None:
        while windows.kept_by_ranks(self._run_state.orders):
            await asyncio.sleep(_LOOK_S * (1 + self._gateway))
            await self._copy_due()

    async def _copy(self, order: Order, is_final: bool) -> None:
        run_state = self._run_state
        step = run_state.step if order.ended_step is None else order.ended_step
        step -= 0 if is_final else int(PERIOD_S / (run_state.vitals.step_s or 1.0))
        note = await self._past.get(_note_of(order.name))
        if note and note.version >= (run_state.attempt, max(step, order.step + (not is_final))):
            return
        sheet = await self._tracks.fetch(self._caller, order, api.Seen(), self._clock() + _FETCH_S)
        if sheet.missing:
            raise SteeringError("a node is missing")
        version = sheet.attempt, sheet.account.step if order.ended_step is None else order.ended_step
        await self._past.put(_note_of(order.name), version, await self._past.copies.here(lambda _: sheet.pack()))
        await self._drop_oldest()

    async def _drop_oldest(self) -> None:
        notes = [
            (version, name)
            for name, version in self._past.copies.holdings.notes.items()
            if name.startswith(_note_of(""))
        ]
        for (attempt, step), name in sorted(notes, reverse=True)[COPIES_MAX : COPIES_MAX + 4]:
            if (note := await self._past.get(name)) and note.data:
                await self._past.put(name, (attempt, step + 1), b"")


def _note_of(name: str) -> str:
    return f"track/{name}"
