"""Chooses where a query is answered: by the agents from a frame, by the ranks at their next boundary, or not yet."""

from __future__ import annotations

import math

from livesteer.gateway.flight import Flight
from livesteer.gateway.run_state import RunState
from livesteer.wire import tree

NEXT_BOUNDARY = tree.Mark(tree.BOUNDARY, -1, 0.0, 0)
_LOSSES_MAX = 2  # After a query has lost so many frames, the ranks answer it, or keep a frame for it.
_WANT_AGAIN_S = 0.25
_RECENT_S = 0.1


class Lanes:
    def __init__(self, run_state: RunState) -> None:
        self.gone_serial = 0  # This frame was read in place, until the solver wrote to it.
        self.trip_s = 0.0  # The latest quick query to the agents that no silent node held up took so long.
        self._run_state = run_state
        # This says which lasting frame was not good enough, and when a newer was asked for.
        self._wanted = (0, -math.inf)
        self._followed_at = -math.inf

    def is_known(self, flight: Flight) -> bool:
        """Whether this gateway has heard of all that the client has, so that its list of objects will do."""
        run_state = self._run_state
        seen = flight.request.seen
        if not run_state.is_current or run_state.attempt < seen.attempt:
            return False
        return run_state.applied >= seen.index or (flight.request.last_kept and run_state.stops_at(run_state.mark))

    def choose(self, flight: Flight, now: float) -> tree.Mark | None:
        """A frame, NEXT_BOUNDARY, or None if the query has to wait."""
        run_state = self._run_state
        mark = run_state.mark
        ended = run_state.vitals.ended
        run_state.note_read(flight.fields, now)
        if flight.losses and flight.needs_frame:
            self._want(now)
        if flight.request.step_min >= 0 and now > self._followed_at + tree.FOLLOWED_S / 5:
            self._followed_at = now
            run_state.want_frame(each_step=True)
        if ended or run_state.stuck:
            mark = self._last_kept(flight)
            if mark and flight.request.last_kept and run_state.stops_at(mark):
                return mark
        elif run_state.vitals.paused:
            return self._while_paused(flight)
        elif run_state.regular and flight.losses < _LOSSES_MAX and not flight.path and self._has_fields(flight):
            if mark and (mark.serial <= flight.lost_serial or mark.serial == self.gone_serial):
                return None
        elif flight.needs_frame:
            mark = self._lasting(flight, now)
        else:
            return NEXT_BOUNDARY if self._is_near(flight, now) else None
        return mark if mark and flight.accepts(run_state.attempt, mark, ended and run_state.ends_with(mark)) else None

    def _has_fields(self, flight: Flight) -> bool:
        """Of the newest frame. This only saves a trip, since an agent refuses a batch that reads any other field."""
        return self._run_state.lacking.isdisjoint(flight.fields)

    def _while_paused(self, flight: Flight) -> tree.Mark | None:
        """The ranks keep a frame after each batch of commands. They answer what it can't, as if it found no room."""
        run_state = self._run_state
        mark = run_state.mark
        if flight.request.step_min > run_state.step:
            return None
        is_usable = mark and mark.step == run_state.step and flight.accepts(run_state.attempt, mark, False)
        if (
            mark
            and is_usable
            and (flight.needs_frame or (mark.serial > flight.lost_serial and self._has_fields(flight)))
        ):
            return mark
        return None if flight.needs_frame else NEXT_BOUNDARY

    def _last_kept(self, flight: Flight) -> tree.Mark | None:
        """The newest frame that the query has not found gone. No other will come."""
        run_state = self._run_state
        lost = flight.lost_serial
        newest = run_state.mark if self._has_fields(flight) and not flight.path else None
        marks = [it for it in (newest, run_state.lasting, run_state.safe) if it]
        below = lost if lost in [it.serial for it in marks] else math.inf
        return next(
            (it for it in marks if it.serial < below and it.serial != self.gone_serial), marks[-1] if marks else None
        )

    def _is_near(self, flight: Flight, now: float) -> bool:
        """Whether the step that it waits for may be the next."""
        run_state = self._run_state
        request = flight.request
        if request.step_min <= run_state.step + 1:
            return True
        return (request.step_min - run_state.step - 1) * run_state.vitals.step_s <= now - run_state.stepped_at

    def _lasting(self, flight: Flight, now: float) -> tree.Mark | None:
        """A frame that is fresh and won't vanish under the query. If there is none, the ranks are asked to keep one."""
        run_state = self._run_state
        mark = run_state.lasting
        if mark and mark.serial > flight.lost_serial and flight.accepts(run_state.attempt, mark, False):
            newest = run_state.regular and mark is run_state.mark
            asked_at = min(flight.arrived_at, flight.first_asked_at)
            if newest or run_state.lasting_at > asked_at - max(_RECENT_S, run_state.vitals.step_s / 2):
                return mark
        if self._is_near(flight, now):
            self._want(now)
        return None

    def _want(self, now: float) -> None:
        run_state = self._run_state
        before, wanted_at = self._wanted
        serial = run_state.lasting.serial if run_state.lasting else 0
        if serial != before or now > wanted_at + _WANT_AGAIN_S:
            self._wanted = (serial, now)
            run_state.want_frame()
