"""While the ranks steer only at every few steps, commands gather for those steps."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer.agent import Agent
from livesteer.budget.controller import Controller
from livesteer.rank.steering import Steering
from tests.simulator.seams import watch
from tests.support import unmet
from tests.support.races.end_step import add, basin, check_every_dt, check_same_states  # noqa: F401
from tests.support.races.gathering import NEAR, cadence_of

# ruff: noqa: F811


def send_at_every_step(basin, cadence, step_s, seed):
    """Gives the world, and each command's steps: of its ack, of the first ballot that it could catch, and its own."""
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
    assert {count for step, count in world.job.ranks[0].taken.items() if step > first} == {1}
    return world, sent_at, [max(arrived_at[it.index].values()) for it in tickets], steps


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("step_s", [0.005, 0.1])
@pytest.mark.parametrize("cadence", [3, 1])
def test_commands_gather_only_between_the_steps_of_a_cadence(basin, cadence, step_s, seed):
    world, sent_at, held_at, steps = send_at_every_step(basin, cadence, step_s, seed)
    gap = np.diff(np.unique(steps)).mean()
    assert (gap > 2.5) if cadence == 3 else (gap < 2)
    assert np.subtract(steps, held_at).max() <= (5 if cadence == 3 else 3)
    assert np.subtract(held_at, sent_at).max() <= 1
    if (cadence, step_s) != (3, 0.005):  # The next test has that case.
        assert np.subtract(steps, sent_at).max() <= (5 if cadence == 3 else 3)
    check_every_dt(world.job)
    check_same_states(world.job, world.replay(steps[-1] + 2, ranks=4))


@unmet("bug 2321: an acked command can miss its step's ballot on its way")
def test_a_command_applies_within_five_short_steps_of_its_ack_at_a_cadence_of_three(basin):
    for seed in range(6):
        world, sent_at, _, steps = send_at_every_step(basin, 3, 0.005, seed)
        assert np.subtract(steps, sent_at).max() <= 5
        world.close()


def test_a_run_that_is_only_near_its_budget_does_not_delay_a_command(basin):
    with watch(Controller, "settle", after=lambda it, _: setattr(it, "recent", NEAR)):
        world, user = basin(step_s=0.1, unevenness=0.0)
        for _ in range(6):
            world.run(1.03)
            ticket, step = user.call(lambda run: run["mud"].add("silt", 1)), world.job.step
            assert user.call(lambda run, ticket=ticket: ticket.wait()).step <= step + 2
