"""Replies should be whole and of a recent step, even around a node that has fallen silent."""

from __future__ import annotations

import pytest

from livesteer.gateway import Gateway
from tests.races.support import answered
from tests.simulator.seams import watch


@pytest.mark.parametrize("hurt", ["freeze", "kill"])
def test_queries_wait_for_a_lost_agent_however_the_gateways_sweeps_fall(boot, hurt):
    world = boot(stations=1)
    user = world.user("ann").ready()
    world.run(3)
    thaw = world.freeze("agent1")
    asked = user.ask()
    with watch(Gateway, "received", after=lambda gateway, _: gateway.queries._flights.sweep(world.now)):
        world.run(0.3)
        if hurt == "kill":
            world.kill("agent1")
        world.run(1)
    assert not asked.finished
    thaw()
    world.start("agent1")
    assert answered(world, asked).reply.complete


def held_up(world, user):
    """A query whose view has been timed, and which has waited over two steps for one node."""
    for _ in range(3):
        answered(world, user.ask())
        world.run(0.3)
    heal = world.cut("node1", one_way=True)
    asked = user.ask()
    world.run(0.4)
    return heal, asked


def test_an_answer_that_the_network_held_up_is_asked_for_again_at_the_newest_step(boot):
    world = boot(step_s=0.15)
    user = world.user("ann").ready()
    heal, asked = held_up(world, user)
    heal()
    assert answered(world, asked).reply.complete
    assert asked.reply.step >= world.job.step - 1


def test_with_an_agent_dead_replies_are_not_a_frame_behind(boot):
    world = boot(step_s=0.005)
    user, behind = world.user("ann").ready(), []
    world.kill("agent1")
    world.run(3)
    gateway, voter = world.roles["gateway0"], world.job.ranks[0].steering._voter
    for _ in range(300):
        user.ask()
        world.run(0.003)
        behind.append(voter.published - gateway.picture.mark.serial)
    assert sum(behind) < len(behind) / 2


def test_an_answer_that_was_held_up_stands_while_queries_are_in_debt(boot):
    world = boot(step_s=0.15)
    user, gateway = world.user("ann").ready(), world.roles["gateway0"]
    heal, asked = held_up(world, user)
    gateway.queries.pace.pause(2.0)
    heal()
    assert answered(world, asked).reply.complete
    assert asked.finished - asked.began < 1 and not gateway.counters["queries_retried"]
