"""The ballot: a few float64s, combined by minimum, through which the ranks decide what applies at a step.

The frontier is the highest index that every rank is known to hold with the same hash. It moves when all ranks
hold the same last entry, or else to the lowest index of the ballot before, whose hash this ballot compares; so
it advances under a steady stream too. If a rank still lacks entries that another held a ballot ago, its agent is
probably silent, and the holder relays them over the simulation's communicator.

Only combined values steer any branch that leads to a collective, so all ranks take the same one.
"""

from __future__ import annotations

from livesteer.model.entries import Entry
from livesteer.rank.comm import Communicator
from livesteer.rank.ledger import Ledger
from livesteer.wire import codec

RELAY_BYTES_MAX = 128 * 1024
_RANKS_MAX = 1 << 20
_PATIENCE_MAX = 256
_decode_entries = codec.decoder(list[Entry]).decode


class Ballot:
    WIDTH = 6

    def __init__(self, ledger: Ledger, comm: Communicator) -> None:
        self._ledger, self._comm = ledger, comm
        self.frontier = self.highest = self._lowest = ledger.have
        self.forked = False
        self._holder = 0
        self._behind = self._relays = 0

    def cast(self) -> tuple[float, ...]:
        ledger = self._ledger
        newest, earlier = ledger.have_short, ledger.short_hash_at(self._lowest)
        return ledger.have, -(ledger.have * _RANKS_MAX + self._comm.rank), newest, -newest, earlier, -earlier

    def count(self, votes: list[float]) -> bool:
        """Move the frontier. True if all ranks must now call `relay`."""
        lowest = int(votes[0])
        highest, self._holder = divmod(int(-votes[1]), _RANKS_MAX)
        if votes[4] != -votes[5] or (lowest == highest and votes[2] != -votes[3]):
            self.forked = True
            self._ledger.forget_after(self.frontier)
            self.highest = self._lowest = self.frontier
            return False
        self.frontier = lowest if lowest == highest else self._lowest
        if lowest > self._lowest:
            self._relays = 0
        self._behind = self._behind + 1 if lowest < self.highest else 0
        self._lowest, self.highest = lowest, highest
        # A relay that didn't help, because a rank lacks a blob or has no room, is tried ever more rarely.
        return lowest < highest and self._behind >= min(1 << self._relays, _PATIENCE_MAX)

    def relay(self) -> None:
        data = None
        if self._comm.rank == self._holder:
            data = codec.encode(self._ledger.after(self._lowest, RELAY_BYTES_MAX))
        entries = _decode_entries(self._comm.broadcast(data, self._holder))
        if not self._ledger.full:
            self._ledger.take(entries)
        self._behind = 0
        self._relays = min(self._relays + 1, 8)
