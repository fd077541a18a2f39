"""In the boundary lane a node gets one message in a step and sends one, whatever the number of nodes and gateways.

A message is one write to a socket, since that is what wakes the other end.
"""

from __future__ import annotations

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest

from livesteer.agent.ranks import NodeRanks
from livesteer.wire import tree
from tests.simulator.network import End
from tests.simulator.seams import watch
from tests.simulator.traffic import Stream, Team, probe
from tests.simulator.world import Shape, World
from tests.support.simulator.monitors import done

STEP_S = 0.1


def messages_a_step(world: World, steps: int) -> tuple[float, float]:
    """The most that any agent gets, and the most that any sends."""
    down, up = Counter(), Counter()

    def note(end: End, _: object) -> None:
        down[end.peer.host] += 1
        up[end.host] += 1

    last = world.job.step + steps
    with watch(End, "write", before=note):
        world.until(lambda: world.job.ranks[0].step >= last, "the steps have not ended")
    return tuple(max(it[node] for node in world.cluster.nodes) / steps for it in (down, up))


@pytest.mark.parametrize(("nodes", "stations", "gateways", "steps"), [(4, 0, 1, 100), (8, 2, 3, 100), (8, 2, 7, 100)])
def test_a_node_has_one_message_each_way_in_a_step(nodes, stations, gateways, steps):
    never = {"move_every": 10**6, "checkpoint_every": 10**6}
    shape = Shape(gateways, stations, nodes, nodes, STEP_S, 0.05, lane="boundary", splitting=0.0, **never)
    with World(shape) as world:
        world.boot()
        team = Team(world, "team", 3 * gateways)
        queries = Stream(team, probe, 400, burst=2)
        world.run(10 * STEP_S)
        queries.forget()
        down, up = messages_a_step(world, steps)
    assert 0.9 < down < 1.2 and 0.9 < up < 1.2
    assert queries.percentile(0.99) < 1.4 * STEP_S


def test_so_has_each_of_a_thousand():
    """They need 16,000 descriptors, which a process that has run other tests may not have left."""
    with ProcessPoolExecutor(1, get_context("spawn")) as fresh:
        fresh.submit(test_a_node_has_one_message_each_way_in_a_step, 1000, 32, 3, 12).result()


def test_most_entries_and_all_receipts_ride_along():
    with World(Shape(3, 1, 3, 3, STEP_S, 0.05, lane="boundary", splitting=0.0, checkpoint_every=10**6)) as world:
        world.boot()
        Stream(Team(world, "team", 9), probe, 400, burst=2)
        user = world.user("ann").ready()
        world.run(10 * STEP_S)
        for number in range(70):
            world.scheduler.later(1.37 * STEP_S * number, user.send)
        down, up = messages_a_step(world, 100)
        assert world.roles["gateway0"].run_state.applied == 70
    assert down < 1.3 and up < 1.1


@pytest.mark.parametrize("step_s", [STEP_S, 1.0])
def test_the_fast_path_sends_the_answers_beside_a_record_and_after_a_look_between_boundaries(step_s):
    """Python would copy them once more. In a long step the agent's timer has it look at the ranks."""
    by_python = []
    with World(Shape(3, 1, 2, 2, step_s, 0.05, lane="boundary", splitting=0.0, checkpoint_every=10**6)) as world:
        world.boot()
        team = Team(world, "team", 3)
        team.clients[0].call(lambda run: done(run.record("gauge", "row", "probe", {"field": "level", "at": (1, 0.5)})))
        queries = Stream(team, probe, 10 / step_s)
        world.run(10 * step_s)
        with watch(NodeRanks, "take_answers", after=lambda _, taken: by_python.extend([it.serial for it in taken])):
            world.run(40 * step_s)
        assert queries.served == 1 and not team.clients[0].call(lambda run: run.series("gauge")).gaps
    assert by_python.count(tree.TURN) >= 2 * 39 and by_python.count(tree.BOUNDARY) < 2 * 3 * 4
