"""Frames that would take more than their share at every step, where ranks share cores and agents have their own."""

import pytest

from tests.simulator.cores import Costs
from tests.simulator.traffic import Stream, Team, any_command, measure, probe
from tests.support.simulator.budget import BUDGET, STEP_S, started


@pytest.mark.parametrize("binding_s", [6e-4, 1e-3])
def test_agents_go_on_answering_from_frames_at_every_step(binding_s):
    with started("tuned", Costs(query_s=8e-6, binding_s=binding_s)) as world:
        team = Team(world, "team", 40)
        queries, commands = Stream(team, probe, 400, burst=4), Stream(team, any_command, 4, burst=2)
        world.run(3)
        voter = world.job.ranks[0].steering._boundary._voter
        frames, first = voter.published, world.job.step
        stretch = measure(world, 8)
        kept = (voter.published - frames) / (world.job.step - first)
    assert queries.served == commands.served == 1
    assert queries.percentile(0.9) < STEP_S / 4
    assert 0.95 < kept < 1.01
    assert stretch.added < BUDGET
