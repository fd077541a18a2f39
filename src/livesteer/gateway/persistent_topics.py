"""Chooses the topics that stand on the nodes, so that the gateway need not ask for each of their steps.

That is only ever a saving. A topic whose order lapses or falls silent is asked for step by step, as it was at first.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from livesteer.gateway.caller import Caller
from livesteer.gateway.persistent import Persistent, PersistentQuery
from livesteer.gateway.topics import Cadence, Topic, query_for
from livesteer.wire import api

REVIEW_S = 1.0
_BARRED_S = 10.0  # after a lapse
_GAP_S_MIN, _GAP_S_MAX = 0.015, 60.0  # between two answers
_LATE_STEPS, _LATE_S = 5, 0.3
_LATE_IN_A_ROW = 3
_FIRST_ANSWER_S = 3.0


class PersistentTopics:
    def __init__(
        self, persistent: Persistent, caller_for: Callable[[str], Caller], on_reply: Callable[[Topic, Any], None]
    ) -> None:
        self._persistent = persistent
        self._caller_for = caller_for
        self._on_reply = on_reply
        self._clock = asyncio.get_running_loop().time
        self._monitors: dict[Topic, PersistentQuery] = {}
        self._has_frames = False

    def review(self, topics: Iterable[Topic], step_s: float, has_frames: bool) -> None:
        """A topic stands once it has had two updates, so views that change all the time never do.

        Answers from frames take nothing from the ranks. So with those, it stands only if asking keeps losing steps.
        """
        persistent, now = self._persistent, self._clock()
        had_frames, self._has_frames = self._has_frames, has_frames
        if not persistent.is_possible or (has_frames and not had_frames):
            return self.withdraw_all()
        for topic in topics:
            for cadence in topic.cadences.values():
                _choose_beat(cadence, step_s)
            beats = frozenset([it.beat for it in topic.cadences.values() if it.beat])
            if order := self._monitors.get(topic):
                is_lost = now > order.placed_at + _FIRST_ANSWER_S + (min(order.beats)[0] + _LATE_STEPS) * step_s
                if (
                    beats != order.beats
                    or topic.payer != order.flight.caller.user
                    or (is_lost and not order.is_answered)
                ):
                    self.withdraw(topic)
            elif has_frames and max([it.late_in_a_row for it in topic.cadences.values()]) < _LATE_IN_A_ROW:
                continue
            if beats and topic not in self._monitors and now > topic.barred_until and persistent.is_affordable:
                query = query_for(topic.questions, topic.is_single, topic.timeout_s, api.Seen())
                calls = partial(self._answered, topic), partial(self.lapse, topic)
                if order := persistent.place(self._caller_for(topic.payer), query, beats, *calls):
                    self._monitors[topic] = order
                else:
                    self.lapse(topic)
        persistent.send()

    def lapse(self, topic: Topic) -> None:
        topic.barred_until = self._clock() + _BARRED_S
        self.withdraw(topic)

    def withdraw(self, topic: Topic) -> None:
        if order := self._monitors.pop(topic, None):
            self._persistent.withdraw(order)
            for cadence in topic.cadences.values():
                cadence.patience = 0

    def withdraw_all(self) -> None:
        for topic in list(self._monitors):
            self.withdraw(topic)

    def _answered(self, topic: Topic, response: Any) -> None:
        for cadence in topic.cadences.values():
            cadence.patience = cadence.beat_patience
        self._on_reply(topic, response)


def _choose_beat(cadence: Cadence, step_s: float) -> None:
    """A period that comes from a time is kept while it is nearly right, or the set would follow every slow step."""
    stride = cadence.topic.stride
    timed = max(cadence.interval_s, _GAP_S_MIN) / step_s
    period = math.ceil(max(cadence.every / stride, timed)) if stride else 0
    if not (period and (period == 1 or period * step_s < _GAP_S_MAX) and cadence.is_wanted):
        cadence.beat, cadence.beat_patience = None, 0
        return
    kept = cadence.beat[0] if cadence.beat else 0
    if kept != period and not (cadence.every <= kept * stride and timed <= kept <= 1.25 * timed + 1):
        cadence.beat = (kept := period), cadence.last.ordinal % period
    cadence.beat_patience = math.ceil(stride * (2 * kept + _LATE_STEPS + _LATE_S / step_s)) - cadence.every
