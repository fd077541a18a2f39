"""While the ranks steer only at every few steps, commands gather for those steps."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer.agent import Agent
from livesteer.budget.controller import Controller
from livesteer.rank.steering import Steering
from tests.simulator.seams import watch
from tests.support.races.end_step import add, basin, check_every_dt, check_same_states  # noqa: F401
from tests.support.races.gathering import NEAR, cadence_of

# ruff: noqa: F811


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("step_s", [0.005, 0.1])
@pytest.mark.parametrize("cadence", [3, 1])
def test_commands_gather_only_between_the_steps_of_a_cadence(basin, cadence, step_s, seed):
    """An acked command can miss its step's ballot on its way, so the limit counts from the first that it can catch."""
    arrived_at, ended = {}, [0]

    def note_arrival(agent, message):
        for entry in message.entries:
            arrived_at.setdefault(entry.index, {}).setdefault(agent, max(world.job.step, ended[0] + 1))

    with (
        cadence_of(cadence),
        watch(Agent, "_take_entries", before=note_arrival),
        watch(Steering, "end_step", before=lambda _, step, *__, **___: ended.__setitem__(0, max(ended[0], step))),
    ):
        world, user = basin(seed=seed, step_s=step_s, unevenness=0.0)
        world.run(3)
        first, tickets, sent_at = world.job.step, [], []
        for _ in range(30):
            tickets.append(user.call(lambda run: run["mud"].add("silt", 1)))
            sent_at.append(world.job.step)
            world.run(step_s)
        steps = [user.call(lambda run, it=it: it.wait()).step for it in tickets]
        world.run(4 * step_s)
    gap = np.diff(np.unique(steps)).mean()
    assert (gap > 2.5) if cadence == 3 else (gap < 2)
    held_at = [max(arrived_at[it.index].values()) for it in tickets]
    assert np.subtract(steps, held_at).max() <= (5 if cadence == 3 else 3)
    assert np.subtract(held_at, sent_at).max() <= 1
    assert {count for step, count in world.job.ranks[0].taken.items() if step > first} == {1}
    check_every_dt(world.job)
    check_same_states(world.job, world.replay(steps[-1] + 2, ranks=4))


def test_a_run_that_is_only_near_its_budget_does_not_delay_a_command(basin):
    with watch(Controller, "settle", after=lambda it, _: setattr(it, "recent", NEAR)):
        world, user = basin(step_s=0.1, unevenness=0.0)
        for _ in range(6):
            world.run(1.03)
            ticket, step = user.call(lambda run: run["mud"].add("silt", 1)), world.job.step
            assert user.call(lambda run, ticket=ticket: ticket.wait()).step <= step + 2
