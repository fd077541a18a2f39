"""Which history a log or a checkpoint belongs to.

A restore or a branch begins an epoch, whose name is drawn at random. An epoch's log only grows. So two histories whose
command of some index was logged in the same epoch have the same commands up to there.
"""

from __future__ import annotations

from msgspec import Struct


class Lineage(Struct, frozen=True, array_like=True):
    branch: str = ""  # the run's id, if it is a branch of the one that began the log
    turns: tuple[tuple[int, int], ...] = ()  # After so many commands, that epoch's follow. The first are epoch 0's.

    @property
    def epoch(self) -> int:
        """The newest."""
        return self.turns[-1][1] if self.turns else 0

    def epoch_of(self, index: int) -> int:
        return next((epoch for count, epoch in reversed(self.turns) if count < index), 0)

    def then(self, count: int, epoch: int) -> Lineage:
        return Lineage(self.branch, (*(it for it in self.turns if it[0] < count), (count, epoch)))
