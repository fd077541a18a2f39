"""A rank's part in persistent questions: which are due at a step, and at which steps any rank has one due.

A solver is told that something is looking on all ranks or on none. So each rank votes with one number, which says at
which of the next few steps its node has a question due. The least vote is the one with the earliest such step, and all
ranks go by that. It looks far enough ahead to serve the steps between two ballots too.
"""

from __future__ import annotations

from livesteer.wire.tree import PersistentSet

_AHEAD = 24  # steps. A vote has a bit for each, which is 0 if the step is due, and above those the first one's ordinal.
_BITS = (1 << _AHEAD) - 1
_ORDINALS = 1 << 28  # so that a float holds a vote exactly
_LEAD = 2  # A vote that is made at one step is counted at the next, and decides about the one after.


class PersistentQuestions:
    __slots__ = ("_due_bits", "_first", "_sets")

    def __init__(self, sets: dict[int, PersistentSet]) -> None:
        self._sets = sets
        self._first = -_AHEAD
        self._due_bits = 0  # for the steps from `_first` on, the earliest highest

    def vote(self, ordinal: int) -> float:
        """For ballots after this step."""
        first, bits = ordinal + _LEAD, self._due_bits
        for later in range(max(self._first + _AHEAD, first), first + _AHEAD):
            bits = bits << 1 | any([it.is_due(later) for it in self._sets.values()])
        self._first, self._due_bits = first, bits & _BITS
        return float(first % _ORDINALS << _AHEAD | ~bits & _BITS)

    def batches(self, ordinal: int) -> list[tuple[int, int, int, bytes]]:
        """What is due at this step, for `answer_staged`. A negative version tells these labels from a batch's."""
        due = [(gateway, -it.version, ordinal, it.questions_at(ordinal)) for gateway, it in self._sets.items()]
        return [it for it in due if it[3]]


def is_due(least_vote: float, ordinal: int) -> bool:
    vote = int(least_vote)
    ahead = (ordinal - (vote >> _AHEAD)) % _ORDINALS
    return ahead < _AHEAD and not vote >> (_AHEAD - 1 - ahead) & 1
