"""What a rank votes for its upkeep."""

from types import SimpleNamespace

import pytest

from livesteer.frames import outbox
from livesteer.frames.board import Board
from livesteer.rank.costs import Costs


@pytest.mark.parametrize(("kind", "times"), [("calls_s", 4), ("drift_s", 1)])
def test_ranks_that_share_a_core_compute_in_turn_but_wait_together(tmp_path, kind, times):
    def upkeep(sharers):
        node = SimpleNamespace(board=Board(tmp_path, 1, 1), outbox=outbox.Outbox(tmp_path, 1, sharers, create=True))
        node.outbox.ints[outbox.GROUP], node.outbox.ints[outbox.CORES] = 1, 1
        node.outbox.ints[outbox.SHARERS] = sharers
        costs = Costs(0.05, 0, 4)
        setattr(costs, kind, 0.04)
        costs.count(costs.cast(node, costs._cast_at + 1, 0.0))
        return costs.grant.shares[0]

    assert upkeep(4) == pytest.approx(times * upkeep(1), rel=0.01) and upkeep(2) > 0
