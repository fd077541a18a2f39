"""Long periods, while a run is steady and well within its budget."""

from contextlib import contextmanager
from itertools import pairwise

import pytest

from livesteer.budget.calm import Calm
from livesteer.frames.pool import Pool
from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.seams import watch
from tests.simulator.traffic import Stream, Team, churn, measure, probe
from tests.support.simulator.budget import STATUS_ERROR


@contextmanager
def calm_run(step_s, seed=0):
    with CoreWorld(Costs(step_s=step_s, query_s=2e-4), nodes=2, ranks_per_core=1, seed=seed) as world:
        world.boot()
        Stream(Team(world, "team", 4), probe, 40)
        world.run(50 * step_s)
        yield world


def periods(world):
    return world.roles["gateway0"].run_state.allowance.period


@pytest.mark.parametrize("step_s", [0.25, 1.0])
def test_a_load_that_fits_is_settled_rarely_and_served_whole(step_s):
    with calm_run(step_s) as world:
        queries, commands = Stream(Team(world, "more", 4), probe, 60), Stream(Team(world, "writers", 2), churn, 4)
        world.run(20 * step_s)
        before = periods(world)
        stretch = measure(world, 64 * step_s)
        assert 4 <= periods(world) - before <= 6
        assert queries.served == commands.served == 1 and queries.percentile(1) < 1.5 * step_s + 0.1
        assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR / 2)


def test_the_ranks_still_look_at_their_memory_and_show_their_step_every_second():
    with CoreWorld(Costs(step_s=0.5), nodes=1, ranks_per_core=1) as world:
        world.boot()
        world.run(30)
        looks, before, lags = [], periods(world), []
        with watch(Pool, "give_way", before=lambda *_: looks.append(world.now)):
            for _ in range(32):
                world.run(0.5)
                lags.append(world.job.ranks[0].step - world.roles["gateway0"].run_state.step)
        assert periods(world) - before <= 3 and max(lags) <= 5
        assert max(later - it for it, later in pairwise(looks)) < 2


@pytest.mark.parametrize("step_s", [0.25, 1.0])
def test_a_flood_is_met_as_soon_as_in_short_periods(monkeypatch, step_s):
    def added(seed):
        with calm_run(step_s, seed) as world:
            world.run(5 * seed * step_s)
            Stream(Team(world, "flood", 8), probe, 700)
            return measure(world, 24 * step_s).added

    in_calm = sum(map(added, range(2)))
    monkeypatch.setattr(Calm, "next_steps", lambda *_: 0)
    assert in_calm < 1.02 * sum(map(added, range(2)))


@pytest.mark.parametrize("cause", ["costlier answers", "slow meetings"])
def test_a_cost_of_which_no_agent_has_news_ends_the_period(cause):
    with calm_run(1.0) as world:
        writers, before = Team(world, "writers", 1), periods(world)
        world.until(lambda: periods(world) > before, "the period has not ended", 20)
        if cause == "costlier answers":
            world.slowness = 15
        else:
            for it in world.job.ranks:
                it.comm._delay_s = 0.2
            Stream(writers, churn, 4)
        world.run(7)
        assert periods(world) > before + 1
