"""Says when gateways should send their batches, so that one message reaches the nodes just before each boundary.

Steps are timed from the first answer of one boundary to the first of the next. A departure is a *lead* before the
shortest of the recent ones would end. The lead covers the way up, the way down and the ballot, none of which can be
seen from here, so it grows whenever a batch misses its boundary and shrinks slowly otherwise.

A step that takes longer gets further departures. Where steps are long, those cost little and so come closer together.
Where they are so long that nodes are woken by beats anyway, departures take their place, and are further apart.
"""

from __future__ import annotations

import math
from collections import deque

from livesteer.budget.allowance import Allowance
from livesteer.wire import tree

_STEPS_KEPT, _STEPS_MIN = 48, 3
_LEAD_STEPS, _LEAD_S = 0.08, 0.002  # The least lead is their sum.
_GROWTH, _SHRINKING = 1.5, 0.999  # At worst, one batch in 400 then misses.
_RAGGED = 0.15  # If most steps are longer than the shortest by this part, a second departure is worth its message.
_OVERDUE, _LONG_STEPS = 0.9, 3
_GAP_S, _GAP_STEPS = 0.04, 0.125  # The greater is the longest gap that saving a message is worth.
_BEAT_S, _BEAT_GAP_S = 0.2, 0.17  # The second is just short enough that no beat comes between two departures.
_EVEN_GAPS_MIN = 3  # That is how gateways know that departures are evenly spaced.
_FRAME_BATCHES, _FRAME_GAP_S_MIN, _FRAME_GAP_S_MAX = 10, 0.004, 0.06
# Once steering takes this part of the budget a step has so few, which still keeps waits within a third of one.
_PRESSED, _PRESSED_BATCHES, _PRESSED_GAP_S_MAX = 0.6, 6, 0.125


def frame_gap_s(vitals: tree.Vitals) -> float:
    """How far apart the batches about frames are to be, for the sake of agents that share the ranks' cores."""
    if not vitals.shared:
        return 0.0
    if vitals.allowance.share > _PRESSED * vitals.allowance.budget:
        return max(min(vitals.step_s / _PRESSED_BATCHES, _PRESSED_GAP_S_MAX), _FRAME_GAP_S_MIN)
    return max(min(vitals.step_s / _FRAME_BATCHES, _FRAME_GAP_S_MAX), _FRAME_GAP_S_MIN)


class Timetable:
    def __init__(self) -> None:
        self._attempt = 0
        self._ordinal = 0
        self._heard_at = 0.0
        self._steps_s: deque[float] = deque(maxlen=_STEPS_KEPT)
        self._leads = 1.5  # times the least
        self._aimed: dict[int, tree.Batch] = {}  # each gateway's oldest that has had no answer

    def note_sent(self, batch: tree.Batch) -> None:
        if batch.aim:
            self._aimed.setdefault(batch.gateway, batch)

    def hear(self, answers: tree.Answers, mark: tree.Mark, now: float) -> tree.Departures | None:
        """Returns what gateways are to be told, if these are the first answers of a boundary."""
        if answers.attempt < self._attempt:
            return None
        if answers.attempt > self._attempt:
            self._attempt = answers.attempt
            self._ordinal = 0
            self._steps_s.clear()
            self._aimed.clear()
        allowance = answers.allowance or Allowance()
        if self._shows_a_miss(answers, mark.ordinal - allowance.lag_steps):
            self._leads = min(self._leads * _GROWTH, 1 / _LEAD_STEPS)
            self._aimed.clear()
        if (steps := mark.ordinal - self._ordinal) <= 0:
            return None
        if self._ordinal:
            self._steps_s.append((now - self._heard_at) / steps)
        self._ordinal = mark.ordinal
        self._heard_at = now
        self._leads = max(self._leads * _SHRINKING, 1.0)
        stride = allowance.answer_steps
        is_steady = steps == stride and len(self._steps_s) >= _STEPS_MIN
        return tree.Departures(self._attempt, mark.ordinal + stride, self._waits_s(stride) if is_steady else [])

    def _shows_a_miss(self, answers: tree.Answers, voted_at: int) -> bool:
        batch = self._aimed.get(answers.gateway)
        if not batch or answers.serial != tree.BOUNDARY or answers.asked[1] < batch.number:
            return False
        del self._aimed[answers.gateway]
        return voted_at > batch.aim or answers.answered[1] < batch.number

    def _waits_s(self, stride: int) -> list[float]:
        steps_s = sorted([stride * it for it in self._steps_s])
        shortest_s, quick_s = steps_s[0], steps_s[len(steps_s) // 4]
        lead_s = self._leads * (_LEAD_STEPS * quick_s + _LEAD_S)
        waits_s = [max(shortest_s - lead_s, 0.0)]
        if quick_s - lead_s - waits_s[0] > _RAGGED * quick_s:
            waits_s.append(quick_s - lead_s)
        waits_s.append(waits_s[-1] + _OVERDUE * quick_s)
        gap_s = max(_GAP_S, _GAP_STEPS * quick_s, min((quick_s - _BEAT_S) / 2, _BEAT_GAP_S))
        if gap_s > quick_s / 3:
            return waits_s
        count = math.ceil((min(steps_s[-1], _LONG_STEPS * quick_s) - waits_s[0]) / gap_s)
        return [waits_s[0] + number * gap_s for number in range(max(count, _EVEN_GAPS_MIN) + 1)]
