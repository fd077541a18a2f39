"""Ranks that drift apart, stop, or lose every steering process."""

from __future__ import annotations

import pytest

from tests.races.support import answered, outcome
from tests.simulator.checks import history
from tests.simulator.toy import Knobbed
from tests.simulator.world import Shape, World


@pytest.mark.parametrize("overlaps", [True, False])
def test_ranks_with_no_reduction_drift_and_still_apply_and_answer_at_one_step(boot, overlaps):
    world = boot(reduces=False, overlaps=overlaps, unevenness=0.95, step_s=0.01)
    user, drift = world.user("ann").ready(), 0
    for turn in range(100):
        if turn == 50:
            world.kill("agent1")
        user.send()
        user.ask()
        world.run(0.02)
        drift = max(drift, world.job.step - min(rank.step for rank in world.job.ranks))
    outcome(world, user.sent[-1])
    assert drift >= 2
    assert len(history(world.job)) == 100
    assert all(asked.reply.complete for asked in user.asked[:40])
    assert "relay" in world.marks


def test_a_paused_node_spoils_only_the_queries_that_touch_it(boot):
    world = boot()
    user, job = world.user("ann").ready(), world.job
    world.run(1)
    world.freeze("rank1")
    world.freeze("agent1")
    world.run(0.3)
    census = answered(world, user.ask(timeout_s=1)).reply
    assert [(gap.node, gap.ranks) for gap in census.missing] == [("node1", [1])]
    for patch, owner in enumerate(job.owners(census.step)):
        probe = answered(world, user.ask("probe", patch, patch + 1, timeout_s=1))
        assert probe.reply.complete == (owner != 1)
        assert owner == 1 or probe.finished - probe.began < 0.2
    assert user.call(lambda run: run.status()).holding_up == ["node1"]


def test_steps_take_as_long_with_every_steering_process_frozen_or_dead():
    def steps(hurt):
        with World(Shape(unevenness=0)) as world:
            world.boot()
            world.run(101 - world.now)
            for name in world.names if hurt else ():
                getattr(world, hurt)(name)
            world.run(5)
            return world.job.step

    assert steps("freeze") == steps("kill") == steps(None) > 100


def test_relaying_for_a_dead_agent_stays_within_the_budget(boot):
    # Short steps, a slow network and a steady stream: a broadcast at every other ballot would add an eighth.
    world = boot(step_s=0.005, unevenness=0, collective_s=0.0024, toy=Knobbed)
    user, bare_s = world.user("ann").ready(), 0.0074
    world.kill("agent2")
    step, began = world.job.step, world.now
    for number in range(200):
        ticket = user.call(lambda run, number=number: run["knobs"].set(gain=number))
        world.run(0.01)
    assert (world.now - began) / (world.job.step - step) < bare_s * (1 + world.cluster.budget)
    assert user.call(lambda run: ticket.wait(1)).status == "applied"


@pytest.mark.parametrize("node", [0, 2])  # one from each station, since their order once broke the tie
def test_a_gap_has_the_region_of_the_nodes_last_station_and_not_of_one_that_it_left(boot, node):
    world = boot(unevenness=0)
    user, job, home = world.user("ann").ready(), world.job, f"station{node // 2}"
    world.run(1)
    heal = world.cut(f"node{node}", home)
    world.run(5)
    for rank in job.ranks:
        world.freeze(f"rank{rank.rank}")
    world.run(0.5)
    world.kill(f"agent{node}")
    heal()
    world.run(0.5)
    reply = answered(world, user.ask()).reply
    held = [patch for patch, owner in enumerate(job.owners(reply.step)) if job.nodes[owner] == f"node{node}"]
    (gap,) = reply.missing
    assert gap.region[::2] == pytest.approx((min(held), max(held) + 1), abs=0.2)
