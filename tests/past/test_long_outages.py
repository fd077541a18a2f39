"""What no gateway has stored waits on the nodes' disk, however long that takes and whatever their agents do."""

from __future__ import annotations

import shutil
from dataclasses import replace

import pytest

from livesteer.agent import backlog, spool
from livesteer.gateway.past import service
from livesteer.past import peers
from livesteer.past.store import Store
from livesteer.tracks.spill import FOLDER
from tests.past.ponds import end, gateways
from tests.simulator.world import World
from tests.support.past.records import PROBE, SHAPE, THREE, alarms, arm, check_exact, do, outage, read, start, stop


@pytest.fixture(autouse=True)
def _little_memory(monkeypatch):
    monkeypatch.setattr(backlog, "KEPT_S", 0.5)
    monkeypatch.setattr(spool, "FILE_BYTES", 10_000)


def on_disk(world):
    return list(world.folder.glob(f"runs/sim/{FOLDER}/*/turns-*"))


@pytest.mark.parametrize("shape", [SHAPE, replace(SHAPE, stations=0), THREE])
def test_an_outage_far_beyond_the_nodes_memory_leaves_no_gap(shape):
    with World(shape) as world:
        first = do(user := start(world), "record", "quay", *PROBE).step
        arm(user, wet := world.job.step + 300)
        world.run(10)
        assert not on_disk(world), "a sound run has used the disk"
        outage(world, gateways(world), 20)
        world.run(8)
        check_exact(world, series := read(user), first)
        assert not series.gaps and not on_disk(world)
        assert [(it.step, it.steps_missed) for it in alarms(user)] == [(wet, 0)]


@pytest.mark.parametrize("is_killed", [False, True])
def test_an_agent_that_starts_again_in_an_outage_has_the_earlier_rows(is_killed):
    with World(SHAPE) as world:
        first = do(user := start(world), "record", "quay", *PROBE).step
        world.kill("gateway0")
        world.run(10)
        safe = world.job.step
        world.run(7)
        world.kill("agent1") if is_killed else stop(world, "agent1")
        world.start("agent1")
        world.start("gateway0")
        world.run(15)
        check_exact(world, series := read(user), first)
        assert all([low > safe for low, _ in series.gaps]) and series.steps[-1] > safe + 100
        assert is_killed or not series.gaps


def test_the_last_rows_of_a_run_outlast_its_agents():
    with World(SHAPE) as world:
        first = do(user := start(world), "record", "quay", *PROBE).step
        world.kill("gateway0")
        world.run(1)
        end(world)
        agents = [it for it in world.names if it.startswith("agent")]
        for name in agents:
            stop(world, name)
        for name in ("gateway0", *agents):
            world.start(name)
        world.run(10)
        assert read(user).steps.tolist() == list(range(first, world.job.step + 1))


def test_a_resume_stores_the_rows_of_nodes_that_have_lost_their_memory():
    with World(SHAPE) as world:
        first = do(user := start(world), "record", "quay", *PROBE).step
        world.kill("gateway0")
        world.run(5)
        checkpoint = world.job.checkpoints[-1]
        world.job.kill()
        for number, node in enumerate(world.cluster.nodes):
            stop(world, f"agent{number}")
            shutil.rmtree(world.cluster.node_dir(node), ignore_errors=True)
            world.start(f"agent{number}")
        world.start("gateway0")
        world.launch(checkpoint)
        world.run(20)
        check_exact(world, series := read(user), first)
        assert not series.gaps and series.steps[-1] > checkpoint.step and not on_disk(world)


def test_rows_that_a_full_store_let_go_for_an_alarm_are_recalled(monkeypatch):
    monkeypatch.setattr(peers, "UNWRITTEN_BYTES_MAX", 20_000)
    with World(SHAPE) as world:
        first = do(user := start(world), "record", "quay", *PROBE).step
        arm(user, 10**6)
        with monkeypatch.context() as full:
            full.setattr(Store, "_has_room", lambda store, folder, parcel: bool(parcel and not parcel.turns))
            world.run(8)
        world.run(8)
        check_exact(world, series := read(user), first)
        assert not series.gaps


def test_the_status_names_a_backlog_of_rows(monkeypatch):
    monkeypatch.setattr(service, "_BACKLOG_MIN", 50)
    with World(SHAPE) as world:
        do(user := start(world), "record", "quay", *PROBE)
        mend = world.cut("node1")
        world.run(5)
        assert any(["wait on the nodes" in it for it in user.call(lambda run: run.status()).problems])
        mend()
        world.run(10)
        assert not user.call(lambda run: run.status()).problems


def test_a_batch_that_was_cut_short_costs_only_its_own_turns():
    with World(SHAPE) as world:
        first = do(user := start(world), "record", "quay", *PROBE).step
        world.kill("gateway0")
        world.run(20)
        world.kill("agent1")
        newest = max([it for it in on_disk(world) if "node1" in str(it)], key=lambda it: int(it.name.split("-")[2]))
        newest.write_bytes(newest.read_bytes()[:-9])
        for name in ("agent1", "gateway0"):
            world.start(name)
        world.run(15)
        check_exact(world, series := read(user), first)
        assert all([low > first + 200 for low, _ in series.gaps]) and series.steps[-1] > world.job.step - 20
