"""A rank's work for the monitors in force. All ranks hold the same monitors, so they do it at the same steps."""

from __future__ import annotations

import logging
import os
from collections.abc import Callable
from operator import attrgetter
from typing import Any

import numpy as np

from livesteer.budget.laps import Laps
from livesteer.budget.monitors import MonitorsPace
from livesteer.model.entries import DEFINE, Progress
from livesteer.model.monitors import NOUNS, Monitor, Monitors
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.monitors import early_checkpoints
from livesteer.rank.monitors.duties import Duty, Mark, PiecesOf
from livesteer.rank.monitors.early_checkpoints import Early, Publishing
from livesteer.rank.monitors.recording import Recording
from livesteer.rank.monitors.tracks import Tracks
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.tracks.shares import Shelf
from livesteer.wire import codec

logger = logging.getLogger(__name__)


class Duties:
    """Runs the tracks, records and alarms at each step, and makes the newest yield if they pass the budget."""

    __slots__ = ("__dict__", "__weakref__", "busy")  # native/step.c uses these in place.

    def __init__(
        self,
        orders: Monitors,
        objects: Objects,
        comm: Communicator,
        resumed: Progress,
        shelf: Shelf | None,
        pace: MonitorsPace,
        laps: Laps,
    ) -> None:
        self.busy: list[Duty] = []  # those that have monitors to serve
        self.looking = False  # whether any needs the objects at the next `publish`
        self.has_work = False  # whether that must call `serve`. Otherwise `pass_over` will do, if any is busy.
        self.has_budget: Callable[[], bool] = lambda: True  # While it is false, no monitor yields.
        self._monitors = orders
        self._objects = objects
        self._comm = comm
        self._pace = pace
        self._laps = laps
        self._shelf = shelf
        self._recording = Recording(orders, objects, comm, laps, pace)
        self._tracks = Tracks(orders, objects, comm, laps, shelf)
        self._all = [self._recording, self._tracks]
        self._served: list[Monitor] = []  # the oldest first
        self._revision = 0
        self._saved_early: tuple[int, int] | None = None  # A checkpoint of this step and `published` is incomplete.
        self._last_saved: dict[str, bytes] | None = None  # once the run has ended
        self._restore(resumed)

    def __getitem__(self, name: str) -> Any:
        return next(it for it in self._all if it.name == name)

    def follow(self) -> None:
        """Call it when the monitors may have changed."""
        if self._revision != self._monitors.revision:
            served = [it for it in self._monitors.live.values() if it.is_served and it.kind != DEFINE]
            before, self._served = self._served, sorted(served, key=attrgetter("index"))
            if has_lost_some := bool({it.index for it in before} - {it.index for it in served}):
                self._laps.spent_s.clear()
            self._pace.note_change(self._served, has_lost_some)
            self.busy = [it for it in self._all if it.follow()]
            self._revision = self._monitors.revision
            self._objects.list_orders(self._monitors)
            self._plan()

    def serve(self, mark: Mark, pieces_of: PiecesOf | None, node: Node | None) -> bool:
        """True if the agent has news."""
        if self._pace.is_choice_due and self.has_budget():
            self._choose(mark[0])
        self._laps.start()
        news = [it.serve(mark, pieces_of, node) for it in self.busy]
        self._monitors.published += 1
        self.follow()
        self._plan()
        return any(news)

    def audit_meshes(self, steps: int, is_final: bool) -> None:
        """Call it before a `serve` that looks. An order that needs the meeting is charged for it. Collective."""
        if laps := [lap for it in self.busy for lap in it.laps_asking_about(self._objects.audited)]:
            self._laps.start()
            self._objects.prepare_look(self._comm, steps, is_final)
            self._laps.end(min(laps))

    def pass_over(self, step: int) -> None:
        for it in self.busy:
            it.pass_over(step)
        self._monitors.published += 1
        self._plan()

    def join(self, node: Node) -> None:
        for it in self._all:
            it.join(node)

    def stand(self, mark: Mark, pieces_of: PiecesOf) -> None:
        for it in self._all:
            it.stand(mark, pieces_of)

    def end(self, step: int, publishing: Publishing) -> None:
        """After the last step, and again on closing. A checkpoint then needs no other rank. Collective."""
        if self._last_saved is None or self._revision != self._monitors.revision:
            self.follow()
            for it in self._all:
                it.rest()
            self._last_saved = self._save(step, True, publishing)

    def save(self, step: int, together: bool, publishing: Publishing) -> dict[str, bytes]:
        """It waits for no other rank, unless they are `together` already."""
        return self._save(step, together, publishing) if self._last_saved is None else self._last_saved

    def complete_checkpoint(self, is_published: bool) -> None:
        """Call it once it is known whether the step is published, in case this rank has taken a checkpoint in it."""
        early, self._saved_early = self._saved_early, None
        if self._shelf and early and (is_published or self._comm.rank == 0):
            state = (self._recording.save(early[0], False), self._tracks.share()) if is_published else None
            self._shelf.leave(*early, codec.encode(state), max(self._tracks.grids_bytes, 1), completes=True)

    def _plan(self) -> None:
        if self._laps.is_weighing != self._pace.is_weighing:
            self._laps.is_weighing = self._pace.is_weighing
            self._laps.spent_s.clear()
        self.looking, self.has_work = False, bool(self.busy) and self._pace.is_choice_due
        for it in self.busy:
            self.looking |= it.looks()
            self.has_work = self.has_work or self.looking or not it.is_idle()

    def _choose(self, step: int) -> None:
        """Compare what the monitors have cost the ranks, and have the newest yield. Collective."""
        spent_s = {index: cost_s for it in self.busy for index, cost_s in it.costs_s().items()}
        whole_s = [self._pace.unthinned_s(it, spent_s[it.index]) for it in self._served]
        self._comm.minimum(votes := -np.append(np.cumsum(whole_s), sum(spent_s.values())))
        *totals_s, all_s = (-votes).tolist()
        for it in self._pace.choose(self._served, totals_s, all_s):
            self._monitors.stop(it.name, step)
            if self._comm.rank == 0:
                logger.warning("the %s %r: %s", NOUNS[it.kind], it.name, self._monitors.live[it.name].problem)
        self._laps.spent_s.clear()
        self._recording.follow()
        self.follow()

    def _save(self, step: int, together: bool, publishing: Publishing) -> dict[str, bytes]:
        saved = {it.name: data for it in self._all if (data := it.save(step, together))}
        if self.busy and publishing is not Publishing.DONE:
            self._saved_early = step, self._monitors.published
            early = Early(step)
            if self._shelf:
                early.place, early.ranks = os.fsencode(self._shelf.place(*self._saved_early)), self._shelf.ranks
            saved[early_checkpoints.NAME] = codec.encode(early)
        return saved

    def _restore(self, resumed: Progress) -> None:
        """Collective."""
        saved = resumed.duties
        early = codec.decoder(Early).decode(data) if (data := saved.get(early_checkpoints.NAME)) else None
        is_known, records, shares = early.completion(self._comm, self._shelf) if early else (True, None, None)
        self._recording.restore(saved.get(Recording.name, b"") if records is None else records)
        self._tracks.restore(saved.get(Tracks.name, b""), shares)
        self.follow()
        if early and not is_known:
            self._recording.miss(early.step)
            self._tracks.miss()
            self._monitors.published += 1
        elif records is not None:
            if shares is None:
                self._tracks.miss()
            self._monitors.published += 1
        elif resumed.format < early_checkpoints.FIRST_FORMAT and self._recording.lacks_only(resumed.step):
            self._recording.miss(resumed.step)  # Such a checkpoint's tracks have counted it already.
            self._monitors.published += 1
        self._plan()
