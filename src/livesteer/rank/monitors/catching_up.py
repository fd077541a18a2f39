"""A branch that is heading for its end waits for its gateway, since it has no budget to hold its monitors back.

Every few steps, and at the end, rank 0 asks a gateway to store all rows and maps so far, and to test the alarms. The
ranks cast ballots meanwhile, as in a pause, until all of them hold the firings that it has logged. So no buffer fills,
an action follows its alarm within a few steps, and a branch is not seen to stand until its results are whole.

Like the pause at the end, the wait has no time limit. SIGTERM ends it, and so does a later attempt.
"""

from __future__ import annotations

import logging
from collections.abc import Callable
from math import inf

from livesteer.budget import clock
from livesteer.frames import outbox
from livesteer.model.entries import ALARM, RECORD, TRACK
from livesteer.model.errors import Unavailable, UsageError
from livesteer.model.monitors import Monitors
from livesteer.rank.collectives.comm import anywhere
from livesteer.rank.monitors.monitors import Duties
from livesteer.rank.monitors.recording import Recording
from livesteer.tracks import interim
from livesteer.wire import tree

GIVING_UP, WAITING, DONE = -1.0, 0.0, 1.0  # These are votes, of which the least counts.
_STEPS_MAX = 8  # between two waits
_WARN_S = 10.0
logger = logging.getLogger(__name__)


class CatchingUp:
    """`ask` is None except on rank 0. All else but `_written` is alike on all ranks."""

    def __init__(
        self, attempt: int, monitors: Monitors, duties: Duties, ask: Callable[[tree.CatchUp], int] | None
    ) -> None:
        self._attempt, self._monitors, self._duties, self._ask = attempt, monitors, duties, ask
        self._published = monitors.published  # at the last wait
        self._written = 0  # This rank's outbox had had so many answers then.
        self._has_given_up = False
        self._request: tree.CatchUp | None = None  # until a gateway has granted it
        self._firing = 0  # The ranks must hold the entries up to this one.
        self._warn_at = inf

    def is_due(self, has_arrived: bool) -> bool:
        """Large maps and records bring it sooner, so that a rank always has room for them. Collective."""
        if self._has_given_up or not self._monitors.revision:
            return False
        fitting = interim.WAITING_BYTES_MAX // max(self._duties[TRACK].maps_bytes, 1)
        if has_arrived or self._monitors.published - self._published >= min(max(fitting, 1), _STEPS_MAX):
            return True
        recording = self._duties[Recording.name]
        answered = recording.node.outbox.bytes_since(self._written) if recording.node else 0
        return bool(self._monitors.of(RECORD)) and anywhere(recording.comm, answered > outbox.BYTES_MAX // _STEPS_MAX)

    def begin(self, step: int) -> None:
        monitors = self._monitors
        self._published, self._warn_at = monitors.published, clock.now_s() + _WARN_S
        if node := self._duties[Recording.name].node:
            self._written = node.outbox.ints[outbox.WRITTEN]
        if self._ask:
            alarms = [it.index for it in monitors.of(ALARM) if it.is_served and it.step < step]
            tracks = [it for it in (*monitors.live.values(), *monitors.ended.values()) if it.kind == TRACK]
            has_maps = any([interim.has_maps(it.args) for it in tracks])
            self._request = tree.CatchUp(self._attempt, step, self._duties[Recording.name].turns, alarms, has_maps)

    def vote(self, frontier: float) -> float:
        """All ranks hold the entries up to `frontier`."""
        if self._request and self._ask:
            try:
                self._firing, self._request = self._ask(self._request), None
            except UsageError:
                return GIVING_UP
            except (Unavailable, OSError) as error:
                if clock.now_s() > self._warn_at:
                    self._warn_at = inf
                    logger.warning("the branch waits for a gateway to take its results: %s", error)
        return WAITING if self._request or frontier < self._firing else DONE

    def count(self, least: float) -> bool:
        """True if the wait is over."""
        self._has_given_up = least == GIVING_UP
        return least != WAITING
