"""The real roles on virtual time, with more queries in a failover than the window holds."""

from __future__ import annotations

import pytest

from tests.overload.load import Load
from tests.races.conftest import boot  # noqa: F401
from tests.races.support import answered

FAULTS = {
    "frozen": lambda world: world.freeze("station0"),
    "deaf": lambda world: world.cut("*", "station0", one_way=True),
    "mute": lambda world: world.cut("station0", one_way=True),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_station_that_fails_under_load_delays_its_own_queries_by_under_a_second(boot, fault):  # noqa: F811
    world = boot(nodes=4, move_every=1000)
    load = Load(world, 5000)
    load.run(0.2)
    FAULTS[fault](world)
    load.run(1.1)
    world.run(0.3)
    assert not load.errors
    assert len(load.waits) == 6500
    sooner_s = 0 if fault == "deaf" else world.cluster.heartbeat_s  # A station that says nothing is left a beat early.
    assert 0.6 < max(load.waits) + sooner_s < 0.95
    assert sum(wait > 0.15 for wait in load.waits) < 0.7 * 5000 * 0.8  # the other station's went on being served


def test_a_freeze_of_the_only_station_in_use_does_not_shrink_the_window_for_the_recovery(boot):  # noqa: F811
    world = boot(nodes=2, move_every=1000, delay_s=0.008)
    world.kill("station1")
    world.run(1)
    world.start("station1")
    load = Load(world, 2500)
    load.run(0.6)
    world.freeze("station0")
    load.run(2)
    world.run(0.3)
    assert not load.errors and len(load.waits) == 6500
    assert 0.6 < max(load.waits) < 0.95


@pytest.mark.parametrize("hurt", ["freeze", "kill"])
def test_what_waited_for_a_lost_agent_holds_no_new_query_up_when_it_returns(boot, hurt):  # noqa: F811
    world = boot(nodes=2, move_every=1000, delay_s=0.008)  # a window takes 32 ms, so the tree serves 5,000 a second
    held, new = Load(world, 2500), Load(world, 2500)
    held.run(0.2)
    thaw = getattr(world, hurt)("agent1") or (lambda: world.start("agent1"))
    held.run(1.5)
    thaw()
    held.run(0.15)
    assert len(held.waits) < 3500
    new.run(1.0)
    world.run(0.15)
    assert not held.errors and len(held.waits) == 4625
    assert not new.errors and len(new.waits) == 2500
    assert max(new.waits) < 0.15


def test_what_waited_for_a_lost_agent_is_answered_in_an_overload(boot):  # noqa: F811
    world = boot(nodes=2, move_every=1000, delay_s=0.012)
    held, excess = Load(world, 500), Load(world, 8000)
    held.run(0.6)
    thaw = world.freeze("agent1")
    held.run(0.8)
    world.scheduler.later(0.3, thaw)
    excess.run(1.5)
    assert excess.errors
    assert not held.errors and len(held.waits) == 700


def test_a_gateway_that_is_cut_from_the_tree_does_not_repeat_an_old_answer(boot):  # noqa: F811
    world = boot()
    user, mark = world.user("ann").ready(), world.roles["gateway0"].run_state.mark
    world.until(lambda: world.roles["gateway0"].run_state.mark != mark, "no frame is published")
    first = answered(world, user.ask()).reply
    assert answered(world, user.ask()).reply.step == first.step
    mends = world.cut("station0", "gateway0"), world.cut("station1", "gateway0")
    world.run(0.3)
    step = world.job.step
    world.scheduler.later(0.1, lambda: [mend() for mend in mends])
    assert answered(world, user.ask()).reply.step >= step - 1 > first.step


def test_a_view_so_slow_that_its_node_seems_frozen_is_timed_and_its_overload_held_back(boot):  # noqa: F811
    world = boot(step_s=2.0)
    user, gateway, world.answer_s = world.user("ann").ready(), world.roles["gateway0"], 0.3
    thaws = [world.freeze(name) for name in world.names if name.startswith("agent")]
    for number in range(300):
        user.process.create_task(user.run["row"].query("census", nonce=number))
        world.run(0.001)
    assert gateway.children.asked < 10
    for thaw in thaws:
        thaw()
    world.run(0.1)
    assert gateway.counters["queries_answered"] in range(1, 15)  # as many as half of the savings pay for
