"""Chooses where a query is answered: by the agents from a frame, by the ranks at their next boundary, or not yet."""

from __future__ import annotations

import math

from livesteer.gateway.flight import Flight
from livesteer.gateway.picture import Picture
from livesteer.wire import tree

NEXT_BOUNDARY = tree.Mark(tree.BOUNDARY, -1, 0.0, 0)
_LOSSES_MAX = 2  # of frames, after which the ranks answer, or keep one for the query
_WANT_AGAIN_S, _RECENT_S = 0.25, 0.1


class Lanes:
    def __init__(self, picture: Picture) -> None:
        self.gone_serial = 0  # a frame that was read in place, until the solver wrote to it
        self._picture = picture
        self._wanted = (0, -math.inf)  # the lasting frame that was not good enough, and when a newer was asked for

    def is_known(self, flight: Flight) -> bool:
        """Whether this gateway has heard of all that the client has, so that its list of objects will do."""
        picture, seen = self._picture, flight.request.seen
        if not picture.published:
            return False
        if picture.attempt < seen.attempt:
            return False
        return picture.applied >= seen.index or (flight.request.last_kept and picture.stuck)

    def choose(self, flight: Flight, now: float) -> tree.Mark | None:
        """A frame, NEXT_BOUNDARY, or None if the query has to wait."""
        picture = self._picture
        mark = picture.mark
        if flight.losses and flight.needs_frame:
            self._want(now)
        if picture.vitals.ended or picture.stuck:
            if flight.path or (mark and mark.serial in (flight.lost_serial, self.gone_serial)):
                mark = picture.lasting
            if mark and flight.request.last_kept and picture.stuck:
                return mark
        elif picture.regular and flight.losses < _LOSSES_MAX and not flight.path:
            if mark and (mark.serial <= flight.lost_serial or mark.serial == self.gone_serial):
                return None
        elif flight.needs_frame:
            mark = self._lasting(flight, now)
        else:
            return NEXT_BOUNDARY if self._is_near(flight, now) else None
        return mark if mark and flight.accepts(picture.attempt, mark, picture.ends_with(mark)) else None

    def _is_near(self, flight: Flight, now: float) -> bool:
        """Whether the step that it waits for may be the next."""
        picture, request = self._picture, flight.request
        if request.step_min <= picture.step + 1 or picture.attempt > request.seen.attempt > 0:
            return True
        return (request.step_min - picture.step - 1) * picture.vitals.step_s <= now - picture.stepped_at

    def _lasting(self, flight: Flight, now: float) -> tree.Mark | None:
        """A frame that is fresh and won't vanish under the query. If there is none, the ranks are asked to keep one."""
        picture = self._picture
        mark = picture.lasting
        if mark and mark.serial > flight.lost_serial and flight.accepts(picture.attempt, mark, False):
            newest = picture.regular and mark is picture.mark
            if newest or picture.lasting_at > flight.arrived_at - max(_RECENT_S, picture.vitals.step_s / 2):
                return mark
        if self._is_near(flight, now):
            self._want(now)
        return None

    def _want(self, now: float) -> None:
        picture, (before, wanted_at) = self._picture, self._wanted
        serial = picture.lasting.serial if picture.lasting else 0
        if serial != before or now > wanted_at + _WANT_AGAIN_S:
            self._wanted = (serial, now)
            picture.want_frame()
