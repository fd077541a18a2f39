"""Rows that are large, early or slow to come are stored all the same."""

from __future__ import annotations

import asyncio
import shutil

import pytest

from livesteer.agent.keeper import Keeper
from livesteer.frames import outbox
from livesteer.gateway.run_state import RunState
from livesteer.tracks.spill import FOLDER
from tests.past.ponds import DEPTH, POND, branch, end, reach, resume
from tests.simulator.world import World
from tests.support.past.branches import added, keep, stands
from tests.support.past.records import PROBE, SHAPE, do, read, start, stop


def end_in_an_outage(world):
    """Returns the record's steps. Most of their rows are then only on the nodes' disk, and no agent runs."""
    first = do(start(world), "record", "quay", *PROBE).step
    world.run(1)
    world.kill("gateway0")
    world.run(10)
    end(world)
    for name in agents(world):
        stop(world, name)
    return list(range(first, world.job.step + 1))


def agents(world):
    return [it for it in world.names if it.startswith("agent")]


def test_rows_stay_on_a_slow_disk_and_count_as_unsaved_until_a_gateway_has_them(monkeypatch):
    is_slow, read_at_once = True, Keeper.read

    async def read_slowly(keeper, recall):
        while is_slow:
            await asyncio.sleep(0.1)
        return await read_at_once(keeper, recall)

    monkeypatch.setattr(Keeper, "read", read_slowly)
    with World(SHAPE) as world:
        steps = end_in_an_outage(world)
        for name in ("gateway0", *agents(world)):
            world.start(name)
        world.run(20)
        user = world.user("later")
        unsaved, is_slow = user.call(lambda run: run.status()).unsaved, False
        world.run(20)
        assert read(user).steps.tolist() == steps
        assert list(unsaved) == ["the records"] and not user.call(lambda run: run.status()).unsaved
        assert not list(world.folder.glob(f"runs/sim/{FOLDER}/*/turns-*"))


def test_the_roles_alone_store_the_rows_of_nodes_that_have_lost_their_memory():
    with World(SHAPE) as world:
        steps, user = end_in_an_outage(world), world.users[0]
        for node in world.cluster.nodes:
            shutil.rmtree(world.cluster.node_dir(node), ignore_errors=True)
        for name in ("gateway0", *agents(world)):
            world.start(name)
        world.run(20)
        assert read(user).steps.tolist() == steps


def test_a_row_that_comes_before_the_list_of_objects_waits_for_it(monkeypatch):
    with World(POND) as world:
        first = do(start(world), "record", "quay", *DEPTH).step
        branch(world, until_step=(last := first + 30))
        with monkeypatch.context() as unheard:
            unheard.setattr(RunState, "_take_objects", lambda *_: None)
            unheard.setattr(RunState, "take_reports", lambda *_: None)
            world.launch(None)
            world.until(lambda: world.job.step > first + 1, "the branch has not begun", 60)
            world.run(1)
        world.roles["gateway0"].run_state.take_rosters()
        stands(world)
        assert read(world.user("later")).steps.tolist() == list(range(first, last))


def test_a_branch_waits_before_its_records_fill_a_ranks_outbox(monkeypatch):
    with World(POND) as world:
        user = start(world)
        first = world.job.step
        records = [("pond", "record", {"name": f"quay{it or ''}", "view": "depth"}) for it in range(120)]
        branch(world, additions=added(user, *[(first, it) for it in records]), until_step=(last := first + 50))
        for name in ("BYTES_MAX", "_FIRST_BYTES"):
            monkeypatch.setattr(outbox, name, 20_000)
        user = resume(world, None)
        for step in (first + 10, first + 21, first + 32):
            reach(world, step)
            thaw = world.freeze("agent0")
            world.run(3)
            thaw()
        stands(world)
        assert read(user).steps.tolist() == list(range(first, last))


def test_a_branch_that_waits_for_an_agent_soon_notices_sigterm(monkeypatch):
    with World(POND) as world:
        first = do(start(world), "record", "quay", *DEPTH).step
        branch(world, until_step=first + 300)
        resume(world, None)
        reach(world, first + 20)
        world.kill("agent1")
        world.run(4)
        held_at = world.job.step
        monkeypatch.setattr("livesteer._native.take_sigterm", lambda: True)
        world.run(3)
        assert world.job.step > held_at


@pytest.mark.parametrize("first", ["gateway", "agents"])
def test_the_roles_alone_store_the_maps_of_nodes_that_have_lost_their_memory(first):
    with World(POND) as world:
        keep(start(world), keep_every=10)
        world.run(1)
        world.kill("gateway0")
        world.run(10)
        end(world)
        for name, node in zip(agents(world), world.cluster.nodes, strict=True):
            stop(world, name)
            shutil.rmtree(world.cluster.node_dir(node), ignore_errors=True)
        steps = {
            int(it.name.split("_")[2]) for it in world.folder.glob(f"runs/sim/{FOLDER}/*/maps/*") if any(it.iterdir())
        }
        for name in ("gateway0", *agents(world)) if first == "gateway" else (*agents(world), "gateway0"):
            world.start(name)
            world.run(2)
        world.run(20)
        assert not list(world.folder.glob(f"runs/sim/{FOLDER}/*/maps/*/*")) and len(steps) > 3
        user = world.user("bo")
        for step in steps:
            found = user.call(lambda run, step=step: run["sea"].kept("peak", at_step=step))
            assert (found.step, found.complete) == (step, True)
