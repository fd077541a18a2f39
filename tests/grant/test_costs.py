"""What a rank votes for its upkeep."""

from types import SimpleNamespace

import numpy as np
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


def charged_upkeep(size, slow_ranks):
    """The share that is charged when those ranks' clocks have read 100 times what the others' have."""
    ranks = [Costs(0.05, rank, size) for rank in range(size)]
    for rank, costs in enumerate(ranks):
        costs._cast_at, costs.upkeep_s, costs.steps = 0.0, 0.1 if rank in slow_ranks else 0.001, 1
    ranks[0].count(np.min([it.cast(None, 1.0, 0.0) for it in ranks], axis=0).tolist())
    return ranks[0].grant.shares[0]


def test_one_rank_in_thousands_does_not_set_the_upkeep_and_in_a_small_run_each_does():
    usual = charged_upkeep(4096, ())
    assert charged_upkeep(4096, (1234,)) == usual > 0
    assert charged_upkeep(4096, range(2048, 4096)) > 50 * usual
    assert charged_upkeep(16, (11,)) > 50 * usual
