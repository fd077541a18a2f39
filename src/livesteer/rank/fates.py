"""Lets every rank know of a handler that raised, in case its node can't be asked, or only a checkpoint remembers.

It takes a reduction for each batch with one of the simulation's own commands. That can't be left to the next ballot,
since a rank may take a checkpoint before then, alone. So it is started at once, and where the communicator allows,
it is finished only when it can hold nobody up, or a checkpoint needs it.

Under MPI it blocks. MPI moves a reduction on only inside its own calls, and the other ranks may be outside them,
waiting for that very checkpoint.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from livesteer.model.entries import Fate
from livesteer.rank.comm import Communicator

_WORST_FIRST: tuple[Fate, ...] = ("failed", "applied", "deleted")


class _Comparison(NamedTuple):
    own: list[tuple[int, Fate]]
    worst: np.ndarray
    request: Any


class Fates:
    def __init__(self, comm: Communicator) -> None:
        self.under_way: deque[_Comparison] = deque()
        self._batch: list[tuple[int, Fate]] = []
        self._comm = comm
        self._start = getattr(comm, "start_minimum", None) if getattr(comm, "overlaps", False) else None

    @property
    def overlap(self) -> bool:
        """Whether a comparison may outlast its boundary, so that agents can see a fate before it is known to hold."""
        return self._start is not None

    def note(self, index: int, fate: Fate) -> None:
        self._batch.append((index, fate))

    def compare(self) -> bool:
        """Collective, after a batch. True if the ranks had to meet."""
        own, self._batch = self._batch, []
        if not own:
            return False
        worst = np.array([_WORST_FIRST.index(fate) for _, fate in own], np.float64)
        if not self._start:
            self._comm.minimum(worst)
        self.under_way.append(_Comparison(own, worst, self._start and self._start(worst)))
        return not self._start

    def settled(self, needed: int) -> Iterator[tuple[int, Fate, Fate]]:
        """Each index, with its fate here and its worst anywhere. It waits for those up to `needed`, and no others."""
        while self.under_way:
            own, worst, request = self.under_way[0]
            if request is not None:
                if own[0][0] <= needed:
                    request.Wait()
                elif not request.Test():
                    return
            self.under_way.popleft()
            for (index, fate), place in zip(own, worst.tolist(), strict=True):
                yield index, fate, _WORST_FIRST[int(place)]
