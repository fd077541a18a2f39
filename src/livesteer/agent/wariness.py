"""Decides whether the ranks' ballot waits for this node's batches.

A boundary answers the newest batch that any node had when it voted, since the others nearly always have it by the time
that they answer. So a node that finishes its step early closes no boundary. But one behind a slow link would lack every
batch. It becomes *wary*: boundaries then answer only what it had too.
"""

from __future__ import annotations

from livesteer.wire import tree

_AGAIN = 3  # A second miss within so many answering boundaries is no accident.
_SPELL_MIN, _SPELL_MAX = 32, 4096  # Each spell of wariness that proves too short is followed by a longer one.


class Wariness:
    def __init__(self) -> None:
        self._boundaries = 0
        self._missed_at = 0  # A node that has yet to show that it keeps up is wary at its first miss.
        self._wary_until = -_SPELL_MAX
        self._spell = _SPELL_MIN

    def hear(self, answers: list[tree.Answers], usual: int) -> bool:
        """Take what the ranks have just left, after so many `usual` boundaries, and say whether the node is wary."""
        batches = [it for it in answers if it.serial == tree.BOUNDARY]  # Standing questions can't be missed.
        self._boundaries = now = self._boundaries + usual + bool(batches)
        missed = any([it.answered[1] < it.asked[1] for it in batches])
        if missed and now >= self._wary_until:
            if now - self._wary_until <= _AGAIN:
                self._spell = min(4 * self._spell, _SPELL_MAX)
                self._wary_until = now + self._spell
            elif now - self._missed_at <= _AGAIN:
                self._spell = _SPELL_MIN
                self._wary_until = now + self._spell
            self._missed_at = now
        return now < self._wary_until
