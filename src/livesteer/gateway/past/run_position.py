"""Where the run has got to, and what it has declared. The store keeps all that, for when no rank is left to ask.

The past follows the newest attempt that is known to have taken a step. One that failed sooner has undone nothing.
"""

from __future__ import annotations

import asyncio
import math
from collections import deque
from typing import TYPE_CHECKING

from msgspec.structs import replace

from livesteer.gateway.run_state import RunState
from livesteer.model.entries import DEFINE
from livesteer.model.monitors import Monitor, Monitors
from livesteer.model.spec import ObjectSpec
from livesteer.past.owed import Reach
from livesteer.past.peers import Copies
from livesteer.past.series import Lineage, lineage_of
from livesteer.past.shelves import attempts_in
from livesteer.past.store import Store
from livesteer.wire import codec
from livesteer.wire.past import Note, Parcel, Version

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_REACHED, _MONITORS, _OBJECTS = "reached", "orders", "objects"
_ON_THE_WAY_S = 2.0  # A step's answers may take so long to follow the news of it, since short steps share a message.
_NOTE_S = 5.0


class RunPosition:
    """The run's furthest step, objects and monitors, as they are saved for readers of its past."""

    def __init__(self, log: CommandLog, run_state: RunState, copies: Copies) -> None:
        self.objects: list[ObjectSpec] = []  # as the store has them
        self._log, self._run_state, self._copies = log, run_state, copies
        self._clock = asyncio.get_running_loop().time
        self._reach, self._monitors = Reach(), Monitors()  # as the store has them
        self._loaded: dict[str, Version] = {}
        self._sightings: deque[tuple[float, Reach]] = deque()  # The first is the newest whose answers have had time.
        self._noted_at = -math.inf
        self._noted_specs: dict[str, ObjectSpec] | None = None

    @property
    def attempt(self) -> int:
        log, held = self._log, self._copies.holdings
        began_at = next((step for attempt, _, step in log.origins[-1:] if attempt == log.attempt), None)
        if began_at is None or (log.last_step is not None and log.last_step > began_at):
            return log.attempt
        known = [self._run_state.attempt * self._has_stepped, *held.turns, *attempts_in(held)]
        return min(max(known), log.attempt) or log.attempt

    @property
    def lineage(self) -> Lineage:
        """The steps that lead to the run as it is now. A branch has its parent's, up to its first change."""
        return self.lineage_of(self.attempt, self._log.attempt + 1)

    def shares_past(self, one: int, other: int, step: int) -> bool:
        """Whether two attempts have the steps up to this one from the same attempts."""
        ours, theirs = dict(self.lineage_of(one, one)), dict(self.lineage_of(other, other))
        return any([min(ours[it], theirs[it]) >= step for it in ours.keys() & theirs.keys()])

    def lineage_of(self, attempt: int, seen_from: int) -> Lineage:
        """With the skips that the attempt `seen_from` has. The ranks know of attempts that an older backup lacks."""
        ends = [it for it in self._log.ends if it[0] < seen_from]
        return lineage_of((*self.monitors.origins, *self._log.origins), attempt, ends)

    @property
    def monitors(self) -> Monitors:
        """The ranks' own list. Its `revision` is 0 if none is known."""
        if self._has_stepped and self._run_state.attempt >= self.attempt:
            return self._run_state.monitors
        return self._monitors if self._loaded.get(_MONITORS, (0, 0))[0] == self.attempt else Monitors()

    async def owed_until(self, index: int) -> int:
        """The step at which that monitor was forgotten, or else the first that the run has not reached."""
        if not self._run_state.is_current:
            await self.load()
        ends = [it.ended_step for it in self.monitors.ended.values() if it.index == index and it.ended_step is not None]
        reached = max([it.step for it in (self._reach, self._now(False)) if it.attempt == self.attempt], default=-1)
        return min(ends, default=min(reached, self.lineage[-1][1]) + 1)

    def stopped(self, index: int) -> Monitor | None:
        """That monitor, if the ranks have found it too expensive."""
        monitors = self.monitors
        listed = *monitors.live.values(), *monitors.ended.values()
        return next((it for it in listed if it.stopped_step is not None and it.index == index), None)

    @property
    def saw_the_end(self) -> bool:
        """Whether the store has the last step of the newest attempt. Otherwise that may have gone on unheard."""
        return self._reach.attempt == self.attempt and self._reach.has_stopped

    @property
    def is_catching_up(self) -> bool:
        """Whether the ranks have yet to repeat logged commands, which may be monitors."""
        run_state = self._run_state
        return run_state.attempt > 1 and run_state.applied < self._log.saved and not run_state.vitals.ended

    def reach(self, is_heard: bool, answered: Reach) -> Reach:
        """`answered` is the step of the newest whole turn."""
        log, attempt, now = self._log, self.attempt, self._now(is_heard)
        is_going = now.attempt == attempt and not now.has_stopped and self._run_state.is_whole
        if is_going:
            known = [answered, *[it for at, it in self._sightings if at < self._clock() - _ON_THE_WAY_S]]
        else:
            known = [self._reach, now, answered, Reach(log.attempt, log.last_step or -1, has_ended=True)]
        furthest = max(
            [it for it in known if it.attempt == attempt],
            key=lambda it: (it.step, it.has_ended),
            default=Reach(attempt),
        )
        if is_going:
            return replace(now, step=furthest.step, time=furthest.time)
        if furthest.step > (last := self.lineage[-1][1]):
            return Reach(attempt, last, is_heard=furthest.is_heard)
        return replace(furthest, has_stopped=True)

    async def load(self) -> None:
        """Bring what is known from the store up to date."""

        def work(store: Store) -> list[Note | None]:
            held = store.holdings().notes
            return [store.note(it) for it in (_REACHED, _MONITORS, _OBJECTS) if held.get(it) != self._loaded.get(it)]

        for note in filter(None, await self._copies.read(work)):
            self._loaded[note.name] = note.version
            if note.name == _REACHED:
                self._reach = codec.decoder(Reach).decode(note.data)
            elif note.name == _MONITORS:
                self._monitors = codec.decoder(Monitors).decode(note.data)
            else:
                self.objects = codec.decoder(list[ObjectSpec]).decode(note.data)

    async def note(self, is_heard: bool, at_once: bool) -> None:
        """Call it a few times a second. It writes to this gateway's store, from which the others copy."""
        run_state, held, now = self._run_state, self._copies.holdings.notes, self._clock()
        if not (reach := self._now(is_heard)).attempt:
            return
        self._sightings.append((now, reach))
        while len(self._sightings) > 1 and self._sightings[1][0] < now - _ON_THE_WAY_S:
            self._sightings.popleft()
        version, specs, monitors = (
            (reach.attempt, 2 * reach.step + reach.has_stopped),
            run_state.specs,
            run_state.monitors,
        )
        is_due = now > self._noted_at + _NOTE_S and any(it.kind != DEFINE for it in monitors.live.values())
        notes = []
        if held.get(_MONITORS, (0, 0)) < (reach.attempt, monitors.revision):
            notes.append(Note(_MONITORS, (reach.attempt, monitors.revision), codec.encode(monitors)))
        if notes or is_due or at_once:
            self._noted_at = now
            notes.append(Note(_REACHED, version, codec.encode(reach)))
            if specs is not self._noted_specs:
                notes.append(Note(_OBJECTS, version, codec.encode(list(specs.values()))))
            await self._copies.here(lambda store: store.take(Parcel(notes=notes)))
            self._noted_specs = specs

    @property
    def _has_stepped(self) -> bool:
        return self._run_state.published and self._run_state.step >= 0

    def _now(self, is_heard: bool) -> Reach:
        """Monitors take a paused step only once the run goes on."""
        run_state, vitals = self._run_state, self._run_state.vitals
        if not self._has_stepped:
            return Reach()
        step, time = (run_state.step - 1, math.nan) if vitals.paused else (run_state.step, run_state.time)
        return Reach(run_state.attempt, step, time, vitals.ended or run_state.dead, vitals.ended, is_heard)
