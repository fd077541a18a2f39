import numpy as np

from livesteer.rank.costs import Costs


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
