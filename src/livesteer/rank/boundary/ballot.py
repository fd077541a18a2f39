"""The ballot: a few float64s, combined by minimum, through which the ranks decide what applies at a step.

The frontier is the highest index that every rank is known to hold with the same hash. It moves when all ranks
hold the same last entry. Ranks vote at different moments, though, so under a steady stream they rarely do. The
ballot therefore also compares hashes at the lowest and the highest index of the ballot before, and at a few rungs
above that. A few small entries also ride in the ballot itself (carry.py), so one rank that holds them is enough.
If a rank still lacks entries that another held a ballot ago, its agent is probably silent, and the holder relays them
over the simulation's communicator, with their large arrays (array_relay.py).

The ballot also compares how far the ranks have applied, so that nothing else has to be right for them to stay alike.

Only combined values steer any branch that leads to a collective, so all ranks take the same one.
"""

from __future__ import annotations

import math
from bisect import bisect_right
from collections.abc import Callable, Sequence

import numpy as np

from livesteer.model.entries import Entry
from livesteer.model.errors import UsageError
from livesteer.rank.boundary import carry
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.log.ledger import Ledger
from livesteer.wire import codec

RELAY_BYTES_MAX = 128 * 1024
APPLIED_AT = 2  # This word and the next say how far the ranks have applied.
_RANKS_MAX = 1 << 20
_PATIENCE_MAX = 256
_RUNGS = (0, 1, 2, 3, 4, 5, 6, 8, 12, 32, 256)
_ABSTAIN = [math.inf] * (8 + 2 * len(_RUNGS))
_decode_entries = codec.decoder(list[Entry]).decode


class Ballot:
    WIDTH = len(_ABSTAIN)

    def __init__(self, ledger: Ledger, comm: Communicator) -> None:
        self._ledger = ledger
        self._comm = comm
        self.frontier = self.highest = self._lowest = ledger.have
        self.forked = False
        # These further words of the reduction are infinite, except between `cast` and `count`.
        self.carried = np.zeros(0)
        self._holder = 0
        self._behind = self._relays = 0

    def cast(self) -> list[float]:
        ledger = self._ledger
        have = ledger.have
        applied = ledger.applied
        votes = _ABSTAIN.copy()
        votes[:4] = have, -(have * _RANKS_MAX + self._comm.rank), applied, -applied
        compared = [have]
        at = 4
        if have > self.frontier:
            compared += self._rungs_up_to(have)
            carry.write(self.carried, ledger, self.frontier)
        for index in compared:
            votes[at] = there = ledger.short_hash_at(index)
            votes[at + 1] = -there
            at += 2
        return votes

    def count(self, votes: Sequence[float]) -> bool:
        """Move the frontier. True if all ranks must now call `relay`."""
        if votes[2] != -votes[3]:
            raise UsageError(
                f"some ranks have applied {votes[2]:.0f} commands and others {-votes[3]:.0f}; "
                "call agree, apply and react alike on all of them"
            )
        lowest = int(votes[0])
        highest, self._holder = divmod(int(-votes[1]), _RANKS_MAX)
        entries = carry.take(self.carried, self._ledger, self.frontier, lowest < highest)
        if lowest > self.frontier:
            agreed = lowest
            at = 4
            if lowest < highest:
                rungs = self._rungs_up_to(lowest)
                agreed = rungs[-1]
                at = 4 + 2 * len(rungs)
            if votes[at] != -votes[at + 1]:
                self.forked = True
                self._ledger.forget_after(self.frontier)
                self.highest = self._lowest = self.frontier
                return False
            self.frontier = agreed
        if entries:
            self._ledger.take(entries)
            self.frontier = max(self.frontier, entries[-1].index)
            lowest = max(lowest, entries[-1].index)
        if lowest > self._lowest:
            self._relays = 0
        self._behind = self._behind + 1 if lowest < self.highest else 0
        self._lowest = lowest
        self.highest = highest
        # A relay that didn't help, because a rank lacks a blob or has no room, is tried ever more rarely.
        return lowest < highest and self._behind >= min(1 << self._relays, _PATIENCE_MAX)

    def _rungs_up_to(self, index: int) -> list[int]:
        return [self._lowest, *[self.highest + rung for rung in _RUNGS[: bisect_right(_RUNGS, index - self.highest)]]]

    def relay(self, pass_arrays: Callable[[Entry, int, int], bool]) -> None:
        """`pass_arrays` is `Payloads.pass_on`."""
        data = None
        if self._comm.rank == self._holder:
            data = codec.encode(self._ledger.after(self._lowest, RELAY_BYTES_MAX))
        entries = _decode_entries(self._comm.broadcast(data, self._holder))
        is_moving = entries and pass_arrays(entries[0], self._holder, self._behind)
        if not self._ledger.full:
            self._ledger.take(entries)
        self._behind = 0
        self._relays = 0 if is_moving else min(self._relays + 1, 8)
