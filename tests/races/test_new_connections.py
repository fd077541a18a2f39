"""A user who opens a new HTTP connection for each request, at any gateway, is never shown an older step."""

from random import Random

import pytest

from livesteer.front import tokens
from livesteer.gateway.tallies import Tallies
from tests.simulator.seams import watch
from tests.support import unmet
from tests.support.races.plain_http import Curl

PROBE = "/api/objects/row/views/probe?field=level&at=0.5,0.5"


def with_a_lagging_gateway(boot, seed=0):
    """Agents answer from frames, and gateway 2 hears of each a fifth of a step late."""
    world = boot(seed, gateways=3, step_s=0.5)
    viewer = world.user("viewer", (0,)).ready()
    viewer.watch("probe")
    for _ in range(100):
        viewer.ask("sum")
        world.run(0.05)
    assert world.roles["gateway0"].run_state.regular
    usual = world.network.delay
    world.network.delay = lambda source, target: (
        usual(source, target) + 0.1 * (source.startswith("station") and target == "gateway2")
    )
    return world, Curl(world)


def until_it_is_behind(world):
    ahead, behind = (world.roles[it].run_state for it in ("gateway0", "gateway2"))
    world.until(lambda: ahead.mark.step == behind.mark.step, "the gateways are never level")
    world.until(lambda: ahead.mark.step > behind.mark.step, "gateway 2 is never behind")


@pytest.mark.parametrize("seed", range(3))
def test_steps_never_go_back_across_gateways(boot, seed):
    world, curl = with_a_lagging_gateway(boot, seed)
    for _ in range(3):
        until_it_is_behind(world)
        steps = [curl.get(gateway, PROBE)["step"] for gateway in (0, 2, *Random(seed).choices(range(3), k=4))]
        assert steps == sorted(steps)


def test_nor_when_the_gateway_that_showed_the_step_is_lost(boot):
    world, curl = with_a_lagging_gateway(boot)
    curl.get(2, PROBE)
    until_it_is_behind(world)
    shown = curl.get(0, PROBE)["step"]
    world.kill("gateway0")
    assert curl.get(2, PROBE)["step"] >= shown


@unmet("bug 955: a gateway that another can't reach goes on showing steps")
def test_nor_while_the_gateways_are_cut_off_from_each_other(boot):
    world, curl = with_a_lagging_gateway(boot)
    world.cut("gateway0", "gateway2")
    curl.get(2, PROBE), curl.get(0, PROBE)
    until_it_is_behind(world)
    assert curl.get(0, PROBE)["step"] <= curl.get(2, PROBE)["step"]


def test_a_user_does_not_wait_for_what_another_was_shown(boot):
    world, curl = with_a_lagging_gateway(boot)
    colleague = Curl(world, tokens.issue(world.folder, "bob", can_steer=False))
    world.run(2)
    until_it_is_behind(world)
    assert curl.get(0, PROBE)["step"] > colleague.get(2, PROBE)["step"]


@pytest.mark.parametrize(("fault", "fan_outs"), [("", 0), ("kill", 1), ("freeze", 1)])
def test_a_lost_gateway_costs_one_wait_and_one_question_to_the_nodes(boot, fault, fan_outs):
    world, asked = boot(gateways=3), []
    curl = Curl(world)
    curl.get(1, PROBE)
    if fault:
        getattr(world, fault)("gateway0")
    with watch(Tallies, "ask_nodes", before=lambda *args: asked.append(args)):
        curl.get(1, PROBE)
        for _ in range(20):
            began = world.now
            assert "step" in curl.get(1, PROBE) and world.now - began < world.cluster.silence_s / 2
            world.run(0.3)
    assert len(asked) == fan_outs


@pytest.mark.parametrize(
    "is_lost", [False, pytest.param(True, marks=unmet("bug 2304: nobody knows whom a lost gateway has served"))]
)
def test_a_dead_run_shows_its_last_kept_step_to_a_user_who_has_seen_nothing(boot, is_lost):
    world = boot(gateways=3, lane="boundary")
    world.run(1)
    for rank in world.job.ranks:  # No step is kept from now on.
        rank.steering._publisher.publish = lambda *_: False
    world.run(1)
    world.job.kill()
    world.run(3)
    if is_lost:
        world.kill("gateway0")
    assert "step" in Curl(world).get(1, PROBE)
