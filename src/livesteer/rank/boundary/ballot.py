"""The ballot: a few float64s, combined by minimum, through which the ranks decide what applies at a step.

The frontier is the highest index that every rank is known to hold with the same hash. It moves when all ranks
hold the same last entry. Ranks vote at different moments, though, so under a steady stream they rarely do. The
ballot therefore also compares hashes at the lowest and the highest index of the ballot before, and at a few rungs
above that. A few small entries also ride in the ballot itself (native/carry.c), so one rank that holds them is enough.
If a rank still lacks entries that another held a ballot ago, its agent is probably silent, and the holder relays them
over the simulation's communicator, with their large arrays (array_relay.py).

The ballot also compares how far the ranks have applied, so that nothing else has to be right for them to stay alike.

Only combined values steer any branch that leads to a collective, so all ranks take the same one.

`cast` and `count` run at most steps, so they are in native/ledger.c.
"""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from livesteer._native import ENTRY_WORDS, Frontier
from livesteer.model.entries import Entry
from livesteer.model.errors import UsageError
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.log.ledger import Ledger
from livesteer.wire import codec

RELAY_BYTES_MAX = 128 * 1024
CARRIED_WORDS_MAX = 256
_ROOM = ((0.1, CARRIED_WORDS_MAX), (0.01, 64))  # from a step's seconds; a built-in write takes about 30 words
_decode_entries = codec.decoder(list[Entry]).decode


def room_to_carry(step_s: float) -> int:
    """The words that every ballot has for entries. Where steps are short, the next boundary comes soon enough."""
    return next((words for from_s, words in _ROOM if step_s >= from_s), 0)


class Ballot(Frontier):
    def __init__(self, ledger: Ledger, comm: Communicator) -> None:
        self._ledger: Ledger = ledger
        self._comm, self._rank = comm, comm.rank
        self.frontier = self.highest = self._lowest = ledger.have
        self.forked = False
        self.words = np.zeros(ENTRY_WORDS).data  # `cast` writes these, and `count` reads their minima.
        # These further words of the reduction are infinite, except between `cast` and `count`.
        self.carried = np.zeros(0).data
        self._holder = self._behind = self._relays = 0
        self._cast_have = -1  # The first ballot has news.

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

    def _note_fork(self) -> None:
        self.forked = True
        self._ledger.forget_after(self.frontier)
        self.highest = self._lowest = self.frontier

    def _refuse(self, least: float, most: float) -> None:
        raise UsageError(
            f"some ranks have applied {least:.0f} commands and others {most:.0f}; "
            "call agree, apply and react alike on all of them"
        )
