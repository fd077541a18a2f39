"""The gateways' copies of a track are made, and used, when two mishaps come together."""

from __future__ import annotations

import asyncio
import shutil
from unittest.mock import patch

import pytest

from livesteer import Unavailable
from livesteer.gateway import track_copies
from livesteer.gateway.past.run_position import RunPosition
from livesteer.gateway.track_store import TrackStore
from livesteer.gateway.tracks import Tracks
from livesteer.rank.monitors import tracks as rank_tracks
from livesteer.tracks import shares, windows
from tests.past.ponds import end, leave_only_gateways, reach
from tests.simulator.world import Shape, World
from tests.support.simulator.tracks import Sea, begin, check, define, read


async def refuse(*_):
    raise Unavailable("the disk is full")


def left_on_nodes(world):
    """In shared memory, or on the disk."""
    return list(world.folder.rglob("final-*"))


@pytest.mark.parametrize("ranks", [None, 3, 7])
def test_a_final_map_waits_on_its_nodes_while_an_agent_stays_down(monkeypatch, ranks):
    """With `ranks`, the job dies meanwhile, and so many resume it from a checkpoint that lacks the track."""
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak", "low"])
        world.run(1)
        world.kill("agent1")
        with patch.object(TrackStore, "write", refuse):
            for name in ("peak", "low"):
                user.call(lambda run, name=name: run.forget(name))
            world.start("agent1")
            world.until(lambda: left_on_nodes(world), "the ranks have not let go")
            world.kill("agent1")
        world.run(5)
        with pytest.raises(Unavailable, match="final map of the track 'peak' is not stored yet"):
            read(user, "peak", timeout=3)
        assert "the track 'peak'" in user.call(lambda run: run.status()).unsaved
        assert "peak" in [it.name for it in user.call(lambda run: run.orders(forgotten=True))]
        if ranks:
            world.job.kill()
            world.launch(world.job.checkpoints[-1], ranks)
            world.run(10)
        world.start("agent1")
        reach(world, world.job.step + 100)
        assert not left_on_nodes(world)
        for name in ("peak", "low"):
            check(read(user, name))


def resume_without_a_node_that_holds_a_final_map(world, is_from_before=False, is_agent_back=False):
    """The ranks let go of "peak" while no gateway can store it, and the resume leaves out node 2."""
    user = begin(world, ["peak", "low"])
    world.run(1)
    early = world.job.checkpoints[-1]
    world.kill("agent2")
    for name in ("peak", "low"):
        user.call(lambda run, name=name: run.forget(name))
    world.until(lambda: left_on_nodes(world), "the ranks have not let go")
    world.run(2)
    world.job.kill()
    if is_agent_back:
        world.start("agent2")
    world.kill("gateway0")
    world.launch(early if is_from_before else world.job.checkpoints[-1], 2)
    world.run(2)
    world.start("gateway0")
    world.until(world.is_whole, "no resume", 60)
    world.run(10)
    return user


def test_the_status_lists_a_final_map_on_a_node_that_a_resume_has_left_out_until_its_agent_is_back(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = resume_without_a_node_that_holds_a_final_map(world)
        unsaved = user.call(lambda run: run.status()).unsaved
        assert list(unsaved) == ["the track 'peak'"] and "its agent is down" in unsaved["the track 'peak'"]
        world.job.end()
        world.until(lambda: world.job.ended, "no end")
        world.run(5)
        assert user.call(lambda run: run.status()).unsaved == unsaved
        world.start("agent2")
        world.run(10)
        assert not user.call(lambda run: run.status()).unsaved
        check(read(user, "peak"))


def test_the_status_does_not_list_an_earlier_final_map_of_a_track_that_the_resume_has_stored_anew(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = resume_without_a_node_that_holds_a_final_map(world, is_from_before=True)
        assert left_on_nodes(world) and not user.call(lambda run: run.status()).unsaved
        check(read(user, "peak"))


@pytest.mark.parametrize("shape", [{}, {"stations": 0}, {"gateways": 3}])
def test_a_final_map_is_read_from_a_node_that_a_resume_has_left_out(monkeypatch, shape):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea, **shape)) as world:
        user = resume_without_a_node_that_holds_a_final_map(world, is_agent_back=True)
        assert not left_on_nodes(world)
        check(read(user, "peak"))


def test_reading_a_final_map_raises_if_a_nodes_share_was_destroyed_before_any_gateway_could_reach_it(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = resume_without_a_node_that_holds_a_final_map(world)
        shutil.rmtree(world.cluster.node_dir(world.cluster.nodes[2]))
        world.start("agent2")
        world.run(5)
        with pytest.raises(Unavailable, match="final map of the track 'peak' is not stored"):
            read(user, "peak", timeout=3)
        assert "the track 'peak'" in user.call(lambda run: run.status()).unsaved


def test_an_earlier_track_of_that_name_does_not_stand_in_for_a_map_that_waits_on_the_nodes(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak", "low"])
        user.call(lambda run: run.forget("peak"))
        world.run(2)
        with patch.object(TrackStore, "write", refuse):
            (since,) = user.call(lambda run: define(run, ["peak"]))
            for name in ("peak", "low"):
                user.call(lambda run, name=name: run.forget(name))
                world.run(0.5)
            with pytest.raises(Unavailable, match="not stored yet"):
                read(user, "peak", timeout=3)
        assert read(user, "peak").since_step == since


def test_a_final_map_is_stored_unasked_though_one_rank_is_late_to_leave_its_share(monkeypatch):
    leave = rank_tracks.Tracks._leave_final

    def leave_late(self, track):
        world.scheduler.later(3.0 * (self.comm.rank == 1), lambda: leave(self, track))

    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    monkeypatch.setattr(rank_tracks.Tracks, "_leave_final", leave_late)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, names := ["peak", "low"])
        user.call(lambda run: asyncio.gather(*[run.forget(it) for it in names]))
        world.run(2)
        assert left_on_nodes(world)
        world.run(5)
        assert not left_on_nodes(world) and not user.call(lambda run: run.status()).unsaved


@pytest.mark.parametrize("trouble", ["slow", "failing"])
def test_an_ended_run_is_not_called_saved_while_a_final_map_is_only_on_its_nodes(monkeypatch, trouble):
    """`livesteer run` stops the roles, and removes the nodes' folders, as soon as the status lists nothing unsaved."""
    store_finals, troubles = Tracks.store_finals, [trouble]

    async def troubled(self, deadline):
        if troubles == ["failing"] and troubles.pop():
            await asyncio.sleep(3)
            raise Unavailable("a node has not said which forgotten tracks it holds")
        await store_finals(self, deadline)
        if troubles and troubles.pop():
            await asyncio.sleep(3)

    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak", "low"])
        world.run(1)
        monkeypatch.setattr(Tracks, "store_finals", troubled)
        user.call(lambda run: define(run, ["wet"]))
        world.run(0.5)
        for name in ("peak", "low"):
            user.call(lambda run, name=name: run.forget(name))
        world.job.end()
        world.until(lambda: world.job.ended and not world.roles["gateway0"].unsaved(), "the maps were not saved")
        leave_only_gateways(world)
        check(read(user, "peak"))


def test_a_final_map_outlasts_the_end_of_its_ranks_while_their_agent_is_stopped(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak", "low"])
        world.processes["agent1"].create_task(world.roles["agent1"].close())
        world.run(1)
        world.kill("agent1")
        for name in ("peak", "low"):
            user.call(lambda run, name=name: run.forget(name))
        world.run(1)
        world.job.end()
        world.until(lambda: world.job.ended, "no end", 60)
        world.start("agent1")
        world.run(5)
        check(read(user, "peak"))


def test_a_final_map_outlasts_the_copies_of_many_starts_that_are_given_up(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    monkeypatch.setattr(track_copies, "PERIOD_S", 2.0)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, names := ["peak", "low"])
        reach(world, 250)
        for name in names:
            user.call(lambda run, name=name: run.forget(name))
        reach(world, 330)
        newest = world.job.checkpoints[-1]
        for checkpoint, step in [*[(None, 200)] * 6, (newest, newest.step + 20)]:
            world.job.kill()
            world.launch(checkpoint)
            world.until(lambda: world.job.attempt, "no start")
            reach(world, step)
        check(reply := read(user, "peak"))
        assert reply.forgotten and reply.attempt == 1


def test_a_gateway_that_has_yet_to_hear_the_ranks_does_not_give_an_earlier_track_of_that_name():
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak"])
        user.call(lambda run: run.forget("peak"))
        world.run(2)
        with patch.object(RunPosition, "note"):
            (since,) = user.call(lambda run: define(run, ["peak"]))
            world.kill("gateway0")
        thaws = [world.freeze(it) for it in world.names if it != "gateway0"]
        world.start("gateway0")
        reading = user.process.create_task(user.run.tracked("sea", "peak"))
        world.run(0.5)
        for thaw in thaws:
            thaw()
        world.until(reading.done, "no reply")
        assert reading.result().since_step == since


def test_tracks_that_are_forgotten_while_an_agent_is_down_keep_their_final_maps(monkeypatch):
    async def forget():
        for name in names:
            await (await user.run.forget(name)).wait(20)

    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, names := ["peak", "low"])
        world.kill("agent1")
        world.run(1)
        forgetting = user.process.create_task(forget())
        world.run(1)
        world.start("agent1")
        world.until(lambda: world.is_whole() and forgetting.done(), "the tracks are not forgotten")
        forgetting.result()
        world.run(3)
        for name in names:
            check(read(user, name))


def test_a_second_resume_from_an_old_checkpoint_gives_whole_extremes(monkeypatch):
    monkeypatch.setattr(shares, "KEPT_MAX", 2)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, names := ["peak", "low", "arrival"])
        since = world.job.step
        world.run(6)
        end(world)
        last, old = world.job.step, next(it for it in world.job.checkpoints if it.step > since)
        world.launch(old)
        reach(world, old.step + 5)
        end(world)
        world.launch(old)
        reach(world, last + 5)
        for name in names:
            check(read(user, name))
