"""Decides whether the ranks' ballot waits for this node's batches.

A boundary answers the newest batch that any node had when it voted, since the others nearly always have it by the time
that they answer. So a node that finishes its step early closes no boundary. But one behind a slow link would lack every
batch. It becomes *wary*: boundaries then answer only what it had too.

That is expensive, since one early node then closes every boundary for all. A node that lacks only a step's last batches
has lost a race that some node of hundreds always does. Their queries are asked again, and are answered as soon as if
the ballot had left them out. So that counts as a miss only if it keeps happening.
"""

from __future__ import annotations

from collections.abc import Callable

from livesteer.wire import tree

_AGAIN = 3  # A second miss within so many answering boundaries is no accident.
_RACES_MAX = 2  # that may be lost in a row
_SPELL_MIN, _SPELL_MAX = 32, 4096  # Each spell of wariness that proves too short is followed by a longer one.
_FIRST_SPELL_S_MAX = 2.0  # Most are caused by a fault that is already over.


class Wariness:
    def __init__(self, step_s: Callable[[], float] = float) -> None:
        self._step_s = step_s
        self._boundaries = 0
        self._missed_at = 0  # A node that has yet to show that it keeps up is wary at its first miss.
        self._wary_until = -_SPELL_MAX
        self._spell = _SPELL_MIN
        self._races_lost = 0  # in a row

    def hear(self, answers: list[tree.Answers], usual: int) -> bool:
        """Take what the ranks have just left, after so many `usual` boundaries, and say whether the node is wary."""
        batches = [it for it in answers if it.serial == tree.BOUNDARY]  # Persistent questions can't be missed.
        self._boundaries = now = self._boundaries + usual + bool(batches)
        spans = [it.answered for it in batches if it.answered[1] < it.asked[1]]
        if usual or (batches and not spans):
            self._races_lost = 0
        self._races_lost += bool(spans)
        missed = any([last < first or self._races_lost > _RACES_MAX for first, last in spans])
        if missed and now >= self._wary_until:
            if now - self._wary_until <= _AGAIN:
                self._spell = min(4 * self._spell, _SPELL_MAX)
                self._wary_until = now + self._spell
            elif now - self._missed_at <= _AGAIN:
                self._spell = min(int(_FIRST_SPELL_S_MAX / max(self._step_s(), 1e-3)) + 1, _SPELL_MIN)
                self._wary_until = now + self._spell
            self._missed_at = now
        return now < self._wary_until
