"""Among very many hosts some stall at every step. The status stays true, and nothing that fits is held back."""

from unittest.mock import patch

import pytest

from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.stalls import StallsAtRandom, StallsByTurns, loaded
from tests.simulator.traffic import Stream, Team, churn, measure
from tests.support import unmet
from tests.support.simulator.budget import BUDGET, STATUS_ERROR


@pytest.mark.parametrize(("kind", "lane"), [(StallsByTurns, "boundary"), (StallsByTurns, ""), (StallsAtRandom, "")])
def test_the_status_is_true_and_the_load_is_served(kind, lane):
    with loaded(kind, 12, lane=lane) as (world, queries, commands):
        world.run(10)
        stretch, run_state = measure(world, 40), world.roles["gateway0"].run_state
        assert run_state.allowance.answer_steps == 1 and run_state.regular == (not lane)
        assert not world.roles["gateway0"].queries.admission.scheduler.held_back()
    assert stretch.added < BUDGET and queries.served == commands.served == 1
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR / 2)


@unmet("bug 1637: stalls that are as long as the slack are charged to steering")
def test_the_status_is_true_where_stalls_are_as_long_as_the_slack():
    with patch("tests.simulator.stalls._LATE_S", 0.04), loaded(StallsByTurns, 12, lane="boundary") as (world, *_):
        world.run(10)
        stretch = measure(world, 40)
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


@unmet("bug 943: a rank that sleeps in a collective can't tell a short stop from a slow link")
def test_short_stops_inside_commands_collectives_are_not_charged():
    with CoreWorld(Costs(), ranks_per_core=1) as world:
        world.boot()
        rank = world.job.ranks[0]

        def stopping(values, minimum=rank.comm.minimum):
            rank.process.sleep(0.015)  # The solver's own reductions lose as much.
            minimum(values)

        with patch.object(rank.comm, "minimum", stopping):
            Stream(Team(world, "team", 1), churn, 4)
            assert measure(world, 10).shown < STATUS_ERROR
