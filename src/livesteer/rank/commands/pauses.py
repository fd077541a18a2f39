"""Whether the run stands, and until when. It is the same on all ranks, and no checkpoint keeps it.

While it stands, the ranks nap and cast a ballot in turn. A rank votes to go on once its own clock has run out or it has
had SIGTERM, so no steering process is needed to end a pause.
"""

from __future__ import annotations

import math
from time import sleep

import numpy as np

from livesteer import _native
from livesteer.budget import clock
from livesteer.model.entries import ADVANCE, PAUSE, Branching, Command
from livesteer.rank.collectives.comm import Communicator, anywhere
from livesteer.rank.commands.schedules import Moment
from livesteer.rank.commands.timeline import Timeline

_NAP_S = 0.01  # between two ballots
_POLL_S, _POLLS = 2e-4, 2000  # After so many looks, each later than the last, a rank has hung.


class Pauses:
    def __init__(self, comm: Communicator, allowed: bool, attempt: int) -> None:
        self.paused = False
        self.next_stop = math.inf  # the step that an `advance` is bound for
        self.heading_for: Branching | None = None  # A branch has no budget until it stands at this end.
        self._comm = comm
        self._allowed = allowed
        self._attempt = attempt
        self._at_most_s = 0.0
        self._until: float | None = None  # by this rank's clock, from its first vote at this stop
        self._last_timed = Moment(-1, None)  # While a branch heads for its end, this has the newest time.
        self._has_had_sigterm = False  # True if no pause has ended for that yet.

    @property
    def pending(self) -> bool:
        """Whether the run may stand at the next boundary."""
        return self.paused or self.next_stop < math.inf or self.heading_for is not None

    def has_budget(self) -> bool:
        return self.heading_for is None

    def head_for(self, end: Branching, start: Moment) -> None:
        self.heading_for, self._allowed, self._last_timed = end, True, start

    def is_terminated(self) -> bool:
        """Whether this rank has had SIGTERM. It then stands at no end that it is heading for."""
        self._has_had_sigterm |= _native.take_sigterm()
        return self._has_had_sigterm

    def objection(self, command: Command, is_ending: bool) -> str:
        if not self._allowed:
            return "this attempt was started without --allow-pause"
        if command.args.get("attempt", self._attempt) != self._attempt:
            return "it was sent to an earlier attempt, and a resume doesn't wait; pause the run again"
        if command.name == ADVANCE and not self.paused:
            return "the run is not paused; pause it first"
        return "the run ends at this step" if is_ending and command.name == PAUSE else ""

    def obey(self, command: Command, step: int) -> None:
        self.paused = command.name == PAUSE
        self.next_stop = step + command.args.get("steps", math.inf)
        self._at_most_s = command.args.get("at_most_s", self._at_most_s)
        self._until = None

    def reach(self, timeline: Timeline, is_ending: bool) -> bool:
        """Call it before a boundary's commands. The first boundary always does, so no SIGTERM goes unseen.

        Returns whether a branch has come to its end. It is collective while that is a model time, and still to come.
        """
        if self._allowed:
            _native.watch_sigterm()
        if is_ending or timeline.step >= self.next_stop:
            self.paused = not is_ending
            self.next_stop = math.inf
        if not (end := self.heading_for):
            return False
        time = timeline.time_before if timeline.time is None else timeline.time
        if time != self._last_timed.time:
            self._last_timed = Moment.after(self._last_timed, timeline.step, time)
        has_arrived = end.has_reached_end(timeline.step, time, self._last_timed.slack)
        if has_arrived := has_arrived if end.until_time is None else anywhere(self._comm, has_arrived):
            self.paused, self.heading_for, self._at_most_s, self._until = not is_ending, None, math.inf, None
        return has_arrived

    def vote(self) -> float:
        """0 to go on."""
        if self._until is None:
            self._until = clock.now_s() + self._at_most_s
        is_terminated, self._has_had_sigterm = self.is_terminated(), False
        return float(not is_terminated and clock.now_s() < self._until)

    def nap(self) -> None:
        sleep(_NAP_S)

    def reduce(self, votes: np.ndarray) -> None:
        """Collective. MPI's own wait would spin, for whole time slices where ranks share a core."""
        if not getattr(self._comm, "independent", False):
            self._comm.minimum(votes)
            return
        request = self._comm.start_minimum(votes)  # type: ignore[attr-defined]
        for polls in range(_POLLS):
            if request.Test() or request.Test():  # The first may only move it on.
                break
            sleep(min(_POLL_S * (1 + polls // 8), _NAP_S))
        request.Wait()
