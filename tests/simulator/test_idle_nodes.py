"""An agent that nobody asks anything speaks rarely, and faults are noticed as soon as if it spoke at every beat.

In each cell one node reports the steps. The others are only knocked on, so the faults are tried on both kinds.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from livesteer.agent.agent import Agent
from livesteer.tree import delays
from livesteer.wire import tree
from tests.simulator.network import End
from tests.simulator.seams import watch
from tests.simulator.traffic import Team
from tests.simulator.world import Shape, World
from tests.support.simulator.monitors import done
from tests.support.simulator.slow_parts import status

PHASES = [0.05 * it for it in range(16)]  # These cover two of the beats that an agent answers.


@contextmanager
def idle(step_s: float = 1.0, **shape: int) -> Iterator[World]:
    sizes = {"gateways": 3, "stations": 2, "nodes": 4, "ranks": 4} | shape
    with World(Shape(step_s=step_s, lane="boundary", splitting=0.0, checkpoint_every=10**6, **sizes)) as world:
        world.boot()
        world.run(2 + 6 * step_s)
        yield world


def cell(world: World) -> list[int]:
    """The numbers of the first station's nodes. The first of them reports the steps."""
    return [int(it.name.removeprefix("node")) for it in world.roles["station0"]._children.current]


def rates(world: World, number: int, seconds: float = 20.0) -> dict[str, float]:
    """How often in a second that node is woken by a write, writes, and ticks."""
    counts, node = Counter(), f"node{number}"

    def note(end: End, data: bytes) -> None:
        counts["wakes"] += end.peer.host == node and data != delays.IDLE
        counts["writes"] += end.host == node

    with watch(End, "write", before=note), watch(Agent, "_survey", before=lambda it: counts.update([it.node])):
        world.run(seconds)
    return {"wakes": counts["wakes"] / seconds, "writes": counts["writes"] / seconds, "ticks": counts[node] / seconds}


def assert_the_step_is_reported(world: World, number: int) -> None:
    """Each step that this node's ranks show reaches a gateway within a tick."""
    for _ in range(8):
        shown = world.roles[f"agent{number}"]._ranks.state().step
        world.run(1.1)
        assert status(world).step >= shown


@pytest.mark.parametrize("step_s", [0.1, 1.0])
def test_an_idle_agent_speaks_at_every_other_beat_and_ticks_rarely_unless_it_reports_the_steps(step_s):
    with idle(step_s) as world:
        first, other = (rates(world, it) for it in cell(world))
        assert_the_step_is_reported(world, cell(world)[1])
    assert first["wakes"] <= 2.6 and other["wakes"] <= 2.6
    assert other["ticks"] < 0.7 < first["ticks"]
    assert other["writes"] < 3.5


def test_word_of_what_the_gateways_have_stored_wakes_no_node():
    with idle() as world:
        client = Team(world, "team", 1).clients[0]
        client.call(lambda run: done(run.record("gauge", "row", "probe", {"field": "level", "at": (1, 0.5)})))
        world.run(5)
        stored = []
        with watch(Agent, "_note_stored", before=lambda _, it: stored.append(it)):
            assert rates(world, cell(world)[1])["wakes"] <= 2.6
        assert len(stored) > 4 * 20 and type(stored[-1]) is tree.Stored


@pytest.mark.parametrize("place", [0, 1])
@pytest.mark.parametrize("phase_s", PHASES[:8])
def test_a_frozen_agent_is_called_silent_in_time_and_the_steps_are_still_reported(phase_s, place):
    with idle(0.1, stations=1, nodes=2, ranks=2) as world:
        number, other = cell(world)[place], cell(world)[1 - place]
        world.run(phase_s)
        world.freeze(f"agent{number}")
        world.until(lambda: world.roles["station0"]._children.by_name[f"node{number}"].silent, "it is not silent", 0.81)
        assert_the_step_is_reported(world, other)


@pytest.mark.parametrize("phase_s", PHASES[:8])
def test_a_frozen_station_is_left_in_half_a_second(phase_s):
    with idle() as world:
        world.run(phase_s)
        world.freeze("station0")
        world.until(lambda: len(world.roles["station1"]._children.current) == 4, "some agent has not left", 0.52)


@pytest.mark.parametrize("place", [0, 1])
@pytest.mark.parametrize(("step_s", "longest_s"), [(0.05, 2.1), (1.0, 4.2)])
@pytest.mark.parametrize("phase_s", PHASES[::3])
def test_a_frozen_rank_is_named_in_time(phase_s, step_s, longest_s, place):
    """The limits are what ticks that are 0.7 s apart would take."""
    with idle(step_s) as world:
        number = cell(world)[place]
        child = world.roles["station0"]._children.by_name[f"node{number}"]
        world.run(phase_s)
        thaw = world.freeze(f"rank{number}")
        world.until(lambda: child.roster.members[0].stall == "stopped", "it is not named", longest_s)
        thaw()
        world.until(lambda: not child.roster.members[0].stall, "it is still named", 2 * step_s + 0.2)


def test_an_idle_node_is_named_if_its_link_or_its_ranks_are_slow():
    with idle(0.1, nodes=6, ranks=6) as world:
        _, far, slow = cell(world)
        world.network.slow[f"node{far}"] = 0.05
        process = world.job.ranks[slow].process
        sleep = process.sleep
        with patch.object(process, "sleep", lambda seconds: sleep(seconds * (2 if seconds > 0.05 else 1))):
            world.run(8)
            assert set(status(world).slow) == {f"node{far}", f"node{slow}"}
