"""What a gateway's users have been through: how long they waited, and whether they were served."""

from __future__ import annotations

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Hashable

from livesteer.model.errors import Overloaded, Unavailable
from livesteer.wire import api

BOUNDS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, math.inf)
SERVED, INCOMPLETE, REFUSED, FAILED = OUTCOMES = ("served", "incomplete", "refused", "failed")
SPAN_S = 5.0
_FAILURES = {Overloaded.code: REFUSED, Unavailable.code: FAILED}  # Any other error is a true answer.


class Waits:
    """Of one kind of request, from its arrival here to its response."""

    def __init__(self, noun: str) -> None:
        self.counts = {it: [0] * len(BOUNDS_S) for it in OUTCOMES}  # Each outcome has one for each of the bounds.
        self.sums_s = dict.fromkeys(OUTCOMES, 0.0)
        self._noun = noun
        # The present span of time and the last have each user's count of responses, and of those that were refusals.
        self._spans: list[dict[Hashable, list[int]]] = [{}, {}]
        self._ends_at = -math.inf

    def note(self, user: Hashable, response: api.Response, arrived_at: float, now: float) -> None:
        if type(response) is api.Failure:
            outcome = _FAILURES.get(response.code, SERVED)
        else:
            replies = response.replies if type(response) is api.Replies else (response,)
            outcome = INCOMPLETE if any([type(it) is api.Reply and it.missing for it in replies]) else SERVED
        self.counts[outcome][bisect_left(BOUNDS_S, now - arrived_at)] += 1
        self.sums_s[outcome] += now - arrived_at
        if now > self._ends_at:
            self._move_on(now)
        counts = self._spans[0][user]
        counts[0] += 1
        counts[1] += outcome is REFUSED

    def shortage(self, now: float) -> str:
        """A sentence if most users have had over a tenth of their requests refused in each of the last two spans.

        One user who floods is refused so that the others are served, and one burst soon passes. Neither counts.
        """
        if now > self._ends_at:
            self._move_on(now)
        spans = self._spans[1:]
        if len(spans) == 2 and all(_is_short(it.values()) for it in spans):
            return f"most users have had over a tenth of their {self._noun} refused for {2 * SPAN_S:g} s"
        return ""

    def _move_on(self, now: float) -> None:
        earlier = self._spans[:2] if now < self._ends_at + SPAN_S else []
        self._spans = [defaultdict(lambda: [0, 0]), *earlier]
        self._ends_at = (self._ends_at if earlier else now) + SPAN_S


def _is_short(users: Collection[list[int]]) -> bool:
    """A lone user who is served in part may be flooding."""
    return 2 * sum(10 * bad > all_ if len(users) > 1 else bad == all_ for all_, bad in users) > len(users)
