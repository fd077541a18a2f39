"""Offering twice what fits serves nearly as many as offering just that, and service is soon back afterwards."""

from __future__ import annotations

import pytest

from tests.simulator.cores import Costs
from tests.simulator.traffic import Stream, Team, measure, probe
from tests.support import unmet
from tests.support.simulator.budget import BUDGET, started

FIXED_COST = unmet("bug 2906: a flood is held further under the budget, and all of that comes off the marginal cost")


@pytest.mark.parametrize(
    ("step_s", "fixed", "fitting"), [(0.1, 0.0, 20), (1.0, 0.0, 20), pytest.param(1.0, 0.04, 14, marks=FIXED_COST)]
)
def test_a_flood_has_nine_tenths_as_many_served_as_a_load_that_fits(monkeypatch, step_s, fixed, fitting):
    """At a boundary that has queries, each rank pays the part `fixed` of its step."""
    monkeypatch.setattr("tests.simulator.cores.SLICE_S", step_s / 30)
    with started("ordinary", Costs(step_s=step_s / 4, query_s=5e-4, answering_s=fixed * step_s / 4)) as world:
        team = Team(world, "team", 12)
        flood = Stream(team, probe, 2 * fitting, burst=2)
        world.run(40)
        flood.forget()
        began, stretch = world.now, measure(world, 40)
        served_per_s = flood.served * len(flood.waits) / (world.now - began)
        flood.stop()
        calm = Stream(team, probe, fitting / 2, burst=2)
        world.run(3 * step_s + 2)
        calm.forget()
        world.run(15)
    assert stretch.added < BUDGET and served_per_s > 0.9 * fitting and calm.served == 1
