"""Near the budget, commands that cost every rank a boundary gather for a few steps."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer.budget.controller import Controller
from tests.simulator.seams import watch
from tests.support.races.end_step import add, basin, check_every_dt, check_same_states  # noqa: F401
from tests.support.races.gathering import CHEAP, NEAR, ROOMY

# ruff: noqa: F811


@pytest.mark.parametrize("step_s", [0.005, 0.1])
@pytest.mark.parametrize("recent", [NEAR, ROOMY, CHEAP], ids=["near", "roomy", "cheap"])
def test_commands_gather_only_near_the_budget_and_if_they_are_much_of_it(basin, recent, step_s):
    with watch(Controller, "settle", after=lambda it, _: setattr(it, "recent", recent)):
        world, user = basin(step_s=step_s, unevenness=0.0)
        world.run(3)
        first, tickets, sent_at = world.job.step, [], []
        for _ in range(30):
            tickets.append(user.call(lambda run: run["mud"].add("silt", 1)))
            sent_at.append(world.job.step)
            world.run(step_s)
        steps = [user.call(lambda run, it=it: it.wait()).step for it in tickets]
        world.run(4 * step_s)
    gap = np.diff(np.unique(steps)).mean()
    assert (gap > 2.5) if recent is NEAR else (gap < 2)
    assert np.subtract(steps, sent_at).max() <= (5 if recent is NEAR else 3)
    assert {count for step, count in world.job.ranks[0].taken.items() if step > first} == {1}
    check_every_dt(world.job)
    check_same_states(world.job, world.replay(steps[-1] + 2, ranks=4))


def test_a_command_that_follows_a_quiet_spell_does_not_wait(basin):
    with watch(Controller, "settle", after=lambda it, _: setattr(it, "recent", NEAR)):
        world, user = basin(step_s=0.1, unevenness=0.0)
        for _ in range(6):
            world.run(1.03)
            ticket, step = user.call(lambda run: run["mud"].add("silt", 1)), world.job.step
            assert user.call(lambda run, ticket=ticket: ticket.wait()).step <= step + 2
