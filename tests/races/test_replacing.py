"""Hosts are lost for good and replaced under new names, while nothing else restarts."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
import pytest

from livesteer.launch.topology import hosts_by_kind, replace_host, slots_on
from livesteer.model.cluster import FILE_NAME, Layout, load_cluster
from livesteer.model.errors import Unavailable
from tests.races.support import answered, outcome
from tests.simulator import checks
from tests.simulator.world import Shape, World

SPARES = [f"spare{number}" for number in range(8)]
BACK_S = 2.0


@contextmanager
def booted(seed: int = 0, standby: bool = False, **shape: int) -> Iterator[World]:
    with World(Shape(**shape), seed) as world:
        hosts = {kind: [it for it in world.names if it.startswith(kind)] for kind in ("gateway", "station")}
        world.cluster.layout = Layout("first", port=80, hosts=hosts, spares=SPARES)
        if standby:
            world.cluster.standbys = [world.cluster.stations.pop()]
        (world.folder / FILE_NAME).write_bytes(msgspec.json.encode(world.cluster))
        world.boot()
        try:
            yield world
        finally:
            print(*world.story[-100:], sep="\n")
        checks.check(world)


def ask_to_replace(world: World, old: str, new: str):
    return world.new_process(f"replace {old}", "login").create_task(replace_host(world.folder, old, new, True))


def replace(world: World, old: str, is_lost: bool = True) -> None:
    for kind, index in slots_on(world.cluster, old) if is_lost else ():
        world.kill(f"{kind}{index}", quietly=True)
        world.cut(old)
    task = ask_to_replace(world, old, new := world.cluster.layout.spares[0])
    world.until(task.done, "the replacement has not ended")
    world.cluster = load_cluster(world.folder)
    for kind, index in task.result():
        world.processes.pop(f"{kind}{index}")
        world.start(f"{kind}{index}", new)


def assert_served(world: World, user) -> None:
    since, asked, sent = world.now, user.ask(), user.send()
    assert answered(world, asked).reply.complete
    assert outcome(world, sent).status == "applied"
    assert world.now - since < BACK_S


@pytest.mark.parametrize(("gateways", "stations"), [(1, 1), (1, 2), (3, 1), (3, 2)])
@pytest.mark.parametrize("seed", range(3))
def test_every_steering_host_is_replaced_in_turn_and_the_ranks_still_close_the_log(gateways, stations, seed):
    with booted(seed, gateways=gateways, stations=stations) as world:
        user = world.user("ann").ready()
        hosts = hosts_by_kind(world.cluster)
        for old in world.random.sample(hosts["gateway"] + hosts["station"], gateways + stations):
            world.run(2 + world.random.random())
            in_flight = user.send(timeout_s=30)
            world.run(world.random.random() * 0.004)
            replace(world, old)
            assert_served(world, user)
            assert outcome(world, in_flight).status == "applied"
        world.job.last_step = 0
        world.until(lambda: world.job.ended, "the ranks have not closed")
        log = world.roles["gateway0"].log
        world.until(lambda: log.sealed, "the ranks closed without the log")
        assert log.topology == world.cluster.topology


def test_a_standby_serves_while_the_lone_station_is_away_and_then_gives_its_nodes_back():
    with booted(standby=True) as world:
        user = world.user("ann").ready()
        world.kill("station0", quietly=True)
        assert_served(world, user)
        world.start("station0")
        world.run(12)
        assert {node.station for node in user.call(lambda run: run.status()).nodes} == {"station0"}


def test_two_replacements_at_once_both_stand():
    with booted(gateways=3) as world:
        tasks = [ask_to_replace(world, old, new) for old, new in (("station0", "spare0"), ("station1", "spare1"))]
        world.until(lambda: all(task.done() for task in tasks), "the replacements have not ended")
        assert [task.result() for task in tasks] == [[("station", 0)], [("station", 1)]]
        world.run(1)
        for cluster in (load_cluster(world.folder), world.roles["agent0"].cluster, world.roles["gateway2"].cluster):
            assert cluster.stations == ["spare0:81", "spare1:81"]


def test_nothing_moves_unless_it_is_logged():
    with booted(gateways=3) as world:
        for number in range(3):
            world.cut(f"gateway{number}", "log")
        task = ask_to_replace(world, "station0", "spare0")
        world.until(task.done, "the replacement has not ended", 40)
        with pytest.raises(Unavailable, match="no gateway has logged"):
            task.result()
        assert load_cluster(world.folder) == world.roles["agent0"].cluster == world.cluster


@pytest.mark.parametrize("name", ["station0", "agent0"])
def test_a_role_that_starts_from_an_old_copy_of_the_folder_is_told_of_the_move(name):
    with booted(gateways=1, stations=1) as world:
        user, old = world.user("ann").ready(), world.cluster
        world.kill(name)
        replace(world, "gateway0" if name == "station0" else "station0")
        world.cluster, new = old, world.cluster
        world.start(name)
        world.run(BACK_S)
        assert_served(world, user)
        assert world.roles["agent0"].cluster == new


def test_a_client_that_was_given_one_gateway_follows_only_that():
    with booted(gateways=3) as world:
        user = world.user("ann", gateways=(1,)).ready()
        replace(world, "gateway0")
        assert_served(world, user)
        assert [peer.place.address for peer in user.run.session.gateways.peers] == ["gateway1:80"]


def test_replacing_a_node_lets_the_next_attempt_fence_ranks_that_still_run():
    # Bug 408: with no such statement, nothing tells hung survivors from a long step.
    with booted() as world:
        user, old = world.user("ann").ready(), world.job
        before = outcome(world, user.send())
        world.cut("node2")
        refused = world.launch()
        world.until(lambda: refused.refusal, "the second job was not refused", 60)
        replace(world, "node2", is_lost=False)
        job = world.launch()
        world.until(lambda: job.attempt, "the ranks have not started")
        assert job.attempt == old.attempt + 1 and not old.ended
        world.until(world.is_whole, "the spare is not heard")
        world.until(lambda: checks.history(job), "the logged command has not applied again")
        assert checks.history(job)[0].step == before.step
