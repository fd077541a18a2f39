"""Parts that are slow but alive: each is named alone within 5 s, and left if there is a better one."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from livesteer.rank.boundary.accounts import Accounts
from tests.simulator.world import Shape, World
from tests.support import unmet
from tests.support.simulator.slow_parts import CALM, Site, running, status

Undo = Callable[[], Any]


def pauses(world: World, name: str, stopped_s: float = 0.45, running_s: float = 0.05) -> Undo:
    process, over = world.processes[name.replace("node", "agent")], []

    def stop() -> None:
        if not over:
            process.frozen = True
            world.scheduler.later(stopped_s, process.thaw)
            world.scheduler.later(stopped_s + running_s, stop)

    stop()
    return lambda: over.append(True)


def distance(world: World, host: str, one_way_s: float = 0.05) -> Undo:
    world.network.slow[host] = one_way_s
    return lambda: world.network.slow.pop(host)


@pytest.mark.parametrize("lane", ["", "boundary"])
@pytest.mark.parametrize("fault", [pauses, distance])
@pytest.mark.parametrize(("part", "load"), [("station1", Site.cells), ("gateway1", Site.crowds)])
def test_a_slow_part_is_named_left_and_returned_to(part, load, fault, lane):
    with running(lane=lane) as site:
        calm_s, before = site.p99_s(5), load(site)
        assert before[part] and not any(site.named())
        undo = fault(site.world, part)
        site.p99_s(4.5)
        assert site.named() == [{part}] * 3
        site.p99_s(3.5)
        assert site.p99_s(15) <= 3 * calm_s
        assert not load(site)[part] and site.named() == [{part}] * 3
        assert not site.status().needs_person
        undo()
        site.world.run(25)
        assert load(site) == before and not any(site.named())
        assert max(site.moves.values(), default=0) <= 2
        assert site.client_moves() <= (10 if fault is pauses else 2) * (part == "gateway1")
        for path in site.paths.values() if fault is distance else ():
            assert path == sorted(set(path), reverse=True)  # It leaves once, and then only goes up its own order.


@pytest.mark.parametrize(("part", "load"), [("station1", Site.cells), ("gateway1", Site.crowds)])
def test_a_throttled_link_stays_named_and_unused_though_it_is_quick_once_idle(part, load):
    """These replies are tiny, so a short cut stands in for the large ones that fill the link at first.

    A client times its gateway only while its requests wait, as these do for the boundary.
    """
    with running(lane="boundary") as site:
        calm_s, before, rates = site.p99_s(5), load(site), site.world.network.rates
        ways = [way for other in site.world.names for way in ((part, other), (other, part))]
        rates |= dict.fromkeys(ways, 500e3)
        site.world.scheduler.later(1.0, site.world.cut(part))
        site.p99_s(5)
        assert site.named() == [{part}] * 3
        site.p99_s(3)
        for _ in range(30):
            assert site.p99_s(1) <= 3 * calm_s
            assert not load(site)[part] and site.named() == [{part}] * 3
        rates.clear()
        site.world.run(25)
        assert load(site) == before and not any(site.named())


@pytest.mark.parametrize("fault", [pauses, distance])
def test_a_node_with_a_slow_agent_or_link_is_named_and_moves_nobody_else(fault):
    with running(20) as site:
        fault(site.world, "node2")
        site.p99_s(5)
        assert site.named() == [{"node2"}] * 3
        site.world.run(30)
        assert site.moves.pop("agent2", 0) <= 6 * (fault is pauses)
        assert not site.moves and not site.client_moves()


@pytest.mark.parametrize("is_patient", [False, True])
def test_agents_of_a_patient_cluster_try_no_other_station_for_a_small_lag(is_patient):
    with running(20) as site:
        uplink = site.world.roles["agent2"]._uplink
        uplink._cluster = replace(uplink._cluster, heartbeat_s=2.0, silence_s=7.0) if is_patient else uplink._cluster
        dials = uplink.dials
        distance(site.world, "node2")
        site.world.run(8)
        assert uplink.lag_s > 0.05 and (uplink.dials == dials) == is_patient


@pytest.mark.parametrize(
    ("role", "first_moves", "seed"),
    [
        *[(role, 0, 0) for role in ("station", "gateway", "client")],
        ("station", 0, 5),
        ("gateway", 0, 1),
        ("station", 0, 7),
        ("station", 0, 13),
    ],
)
def test_nobody_moves_when_all_ways_are_equally_slow(role, first_moves, seed):
    with running(40, seed) as site:
        for number in range(12):
            distance(site.world, f"{role}{number}")
        site.p99_s(10)
        assert site.client_moves() <= first_moves
        site.paths.clear()
        site.p99_s(20)
        assert not site.moves and not site.paths
        assert bool(site.status().slow) == (role != "client")


@unmet("bug 911: a query's tries take a third of its timeout, which sends its client away")
def test_nobody_moves_when_all_stations_are_very_slow():
    with running(40) as site:
        for number in range(3):
            distance(site.world, f"station{number}", 0.13)
        site.p99_s(10)
        assert not site.client_moves()


def test_a_station_that_is_slow_only_while_it_is_used_is_tried_ever_more_rarely():
    with running(1, gateways=1, stations=2, nodes=2, ranks=2, step_s=0.2) as site:
        world = site.world
        for _ in range(300):
            world.network.slow["station1"] = 0.05 * bool(world.roles["station1"]._children.current)
            world.run(0.5)
        assert 3 <= site.moves["agent1"] <= 6


def test_a_slow_stations_nodes_spread_over_the_others():
    with running(10, gateways=1, stations=4, nodes=48, ranks=48, step_s=0.25) as site:
        distance(site.world, "station1")
        site.world.run(6)
        assert not site.cells()["station1"] and max(site.cells().values()) <= 19


def test_one_stall_or_a_heavy_load_names_and_moves_nothing():
    with running(1500, unevenness=0.6) as site:
        for name in ("station1", "agent0", "rank3"):
            site.world.scheduler.later(0.4, site.world.freeze(name))
            for _ in range(6):
                site.world.run(0.5)
                assert not any(site.named())
        assert not site.moves and not site.client_moves()


@pytest.mark.parametrize("shape", [{}, {"reduces": False}, {"stations": 0, "gateways": 1}, {"step_s": 0.3}], ids=str)
def test_a_node_whose_ranks_are_slow_stands_out(shape):
    with running(10, **shape) as site:
        world, step_s = site.world, site.world.shape.step_s
        process = world.job.ranks[4].process
        sleep = process.sleep
        with patch.object(process, "sleep", lambda seconds: sleep(seconds * (2 if seconds > step_s / 2 else 1))):
            world.run(5)
            seen = site.status()
        assert set(seen.slow) == {"node4"}
        assert [it.work_s / step_s for it in seen.nodes] == pytest.approx([0.9, 0.9, 0.9, 0.9, 1.8, 0.9], rel=0.25)


@pytest.mark.parametrize("wait_s", [0, 1, 2])
def test_a_slow_node_is_named_as_soon_where_periods_are_long(wait_s):
    with patch.object(Accounts, "_plan_period", lambda *_: 3.0), running(10, step_s=0.3) as site:
        site.world.run(wait_s)
        process = site.world.job.ranks[4].process
        with patch.object(
            process, "sleep", lambda seconds, sleep=process.sleep: sleep(seconds * (1 + (seconds > 0.15)))
        ):
            site.world.run(5)
            assert set(site.status().slow) == {"node4"}


@pytest.mark.parametrize(
    ("victim", "reason"),
    [("gateway2", "gateway2 is lost"), ("station2", "station2 is lost"), ("agent2", "1 of the ranks can't be reached")],
)
def test_a_dead_process_needs_a_person_until_it_is_back(victim, reason):
    with running(1e-9) as site:
        assert not site.status().needs_person
        site.world.kill(victim, quietly=True)
        site.world.run(5)
        assert site.status().needs_person == [reason] and not site.status().slow
        site.world.start(victim)
        site.world.run(5)
        assert not site.status().needs_person


@pytest.mark.parametrize("shape", [{}, {"stations": 0, "gateways": 1}], ids=str)
def test_an_agent_with_no_ranks_is_timed_while_it_lives(shape):
    """That is how `livesteer tend` knows that a spare can take ranks."""
    with World(Shape(**CALM | shape)) as world:
        for name in world.names:
            world.start(name)
        world.kill("agent2")
        world.run(3)
        assert [it.name for it in status(world).nodes if it.link_s is None] == ["node2"]


def test_only_a_long_stall_needs_a_person():
    with running(1e-9) as site:
        thaw = site.world.freeze("rank1")
        site.world.run(55)
        assert site.status().state == "stalled" and not site.status().needs_person
        site.world.run(10)
        assert site.status().needs_person[0].startswith("no step has finished for 6")
        thaw()
