"""The product's policy and its two rivals, as patches to the product.

staged  Every node is staged. Ranks relay only what some of them have lacked for a whole ballot. This is the product.
always  Only the first node is staged. Every ballot that shows news is followed by a broadcast, and the news applies
        at that same step.
eager   Every node is staged, as in the product, but any difference between ranks is relayed at once, as in `always`.

The rivals assume that every rank can take what is broadcast. To ship, they would need a further reduction for
entries with large arrays and for full ledgers, and `always` a way to stage another node when the first is lost.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from unittest.mock import patch

from livesteer.agent import Agent
from livesteer.model.entries import Entry
from livesteer.rank.boundary.ballot import RELAY_BYTES_MAX, Ballot
from livesteer.wire import codec

POLICIES = ("staged", "always", "eager")


class RelayAtOnce(Ballot):
    def count(self, votes: list[float]) -> bool:
        super().count(votes)
        return self._lowest < self.highest

    def relay(self) -> None:
        mine = self._comm.rank == self._holder
        data = codec.encode(self._ledger.after(self._lowest, RELAY_BYTES_MAX)) if mine else None
        entries = codec.decoder(list[Entry]).decode(self._comm.broadcast(data, self._holder))
        assert self._ledger.take(entries)
        self.frontier = self._lowest = entries[-1].index


@contextlib.contextmanager
def policy(name: str) -> Iterator[None]:
    want = Agent._want
    with contextlib.ExitStack() as stack:
        if name != "staged":
            stack.enter_context(patch("livesteer.rank.boundary.voter.Ballot", RelayAtOnce))
        if name == "always":
            stack.enter_context(patch.object(Agent, "_want", lambda it: it.node == it.cluster.nodes[0] and want(it)))
        yield
