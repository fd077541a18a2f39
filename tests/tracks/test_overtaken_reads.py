"""Readings of tracks that the run has overtaken: by a command, a `forget` or a resume."""

from __future__ import annotations

import asyncio
from contextlib import contextmanager
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest

from livesteer.gateway.track_store import TrackStore
from livesteer.gateway.tracks import Tracks
from livesteer.tracks import windows
from livesteer.tracks.windows import FORGOTTEN_MAX
from tests.past.ponds import POND, leave_only_gateways, pour, reach, resume
from tests.simulator.world import Shape, World
from tests.support.past.records import do, start
from tests.support.simulator import tracks


@contextmanager
def held_up(world, user):
    """The gateway has found the track, and asks the ranks only after the block."""
    fetch, waiting, is_free = Tracks.fetch, [], []

    async def fetch_later(self, caller, *args):
        while caller.user and not is_free:
            waiting.append(caller)
            await asyncio.sleep(0.01)
        return await fetch(self, caller, *args)

    with patch.object(Tracks, "fetch", fetch_later):
        reading = user.process.create_task(user.run["sea"].tracked("peak", timeout=30))
        world.until(lambda: waiting, "the reading has not come")
        yield reading
        is_free.append(True)
        world.until(reading.done, "no reply", 60)


def test_a_reading_is_not_refused_for_good_if_a_resume_goes_back_behind_its_track():
    with World(replace(POND, gateways=3)) as world:
        start(world)
        user, reader = world.user("bob", (0,)).ready(), world.user("eve", (1,)).ready()
        reach(world, 200)
        user.call(lambda run: tracks.define(run, ["peak"]))
        with held_up(world, reader) as reading:
            world.job.kill()
            resume(world, None)
            reach(world, 5)
        tracks.check(reading.result())


def test_a_reading_gets_the_track_that_has_replaced_its_own():
    with World(POND) as world:
        user = tracks.begin(world, ["peak"])
        with held_up(world, world.user("bob").ready()) as reading:
            for _ in range(FORGOTTEN_MAX + 1):
                forgotten = do(user, "forget", "peak")
                user.call(lambda run: tracks.define(run, ["peak"]))
        tracks.check(reply := reading.result())
        assert reply.since_step >= forgotten.step


def test_a_reading_has_its_readers_confirmed_commands_though_the_gateway_holds_a_recent_sheet():
    with World(replace(POND, step_s=0.02, lane="boundary")) as world:
        user, other = tracks.begin(world, ["peak"]), world.user("bob").ready()
        for gate in range(8):
            world.run(0.1)
            tracks.read(other, "peak")
            done = pour(user, gate=gate)
            tracks.check(reply := tracks.read(user, "peak"))
            assert reply.index >= done.index and reply.step >= done.step


def forget_many_at_one_step(world):
    """Returns the last step of each."""
    user, names = start(world), [f"peak{it}" for it in range(11)]
    before = pour(user, gate=1)
    for name in names:
        user.call(lambda run, name=name: run["sea"].track(name, "h", "max", shape=(4, 4)))
    reach(world, 250)  # The next attempt has the time for copies of its own.
    do(user, "pause")
    for name in names:
        last = do(user, "forget", name)
    do(user, "proceed")
    world.run(2)
    return before, last, {name: tracks.read(user, name).value.tolist() for name in names}


HELD = pytest.mark.parametrize("held", [FORGOTTEN_MAX, 8])


@HELD
def test_a_resume_keeps_the_final_maps_of_tracks_that_are_forgotten_together(held, monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", held)
    with World(POND) as world:
        _, last, maps = forget_many_at_one_step(world)
        world.job.kill()
        user = resume(world, None)
        reach(world, 100)
        assert tracks.read(user, "peak0").step < 150
        reach(world, last.step + 60)
        for _ in range(2):
            np.testing.assert_equal({name: tracks.read(user, name).value.tolist() for name in maps}, maps)
            assert {it.name for it in user.call(lambda run: run.orders(forgotten=True))} == maps.keys()
            world.job.kill()
            leave_only_gateways(world)


@HELD
def test_a_start_from_an_old_checkpoint_that_is_given_up_loses_no_final_map(held, monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", held)
    with World(POND) as world:
        *_, maps = forget_many_at_one_step(world)
        newest = world.job.checkpoints[-1]
        for checkpoint, step in ((None, 230), (newest, newest.step + 20)):
            world.job.kill()
            user = resume(world, checkpoint)
            reach(world, step)
        np.testing.assert_equal({name: tracks.read(user, name).value.tolist() for name in maps}, maps)


@HELD
def test_tracks_that_are_forgotten_through_two_gateways_at_once_keep_their_final_maps(held, monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", held)
    with World(replace(POND, gateways=3)) as world:
        user, names = start(world), [f"peak{it}" for it in range(12)]
        for name in names:
            user.call(lambda run, name=name: run["sea"].track(name, "h", "max", shape=(4, 4)))
        others = [world.user(f"user{it}", (it,)).ready() for it in range(2)]
        world.run(1)

        async def forget(run, own):
            await asyncio.gather(*[run.forget(it) for it in own])

        for first, other in enumerate(others):
            other.process.create_task(forget(other.run, names[first::2]))
        world.run(5)
        assert all(tracks.read(user, it).forgotten for it in names)


@HELD
def test_a_what_if_has_the_final_maps_of_tracks_that_are_forgotten_together(held, monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", held)
    with World(POND) as world:
        before, last, maps = forget_many_at_one_step(world)
        world.job.kill()
        user = resume(world, None, skip=(before.index,))
        reach(world, last.step + 60)
        assert {tracks.read(user, name).attempt for name in maps} == {2}


def test_an_abandoned_attempts_final_map_does_not_stand_in_for_a_track_that_went_on():
    with World(POND) as world:
        forgotten = do(user := tracks.begin(world, ["peak"]), "forget", "peak")
        world.run(2)
        world.job.kill()
        user = resume(world, None, skip=(forgotten.index,))
        reach(world, 200)
        with patch.object(TrackStore, "write", lambda *_: asyncio.sleep(0)):  # It dies before a copy is made.
            last = do(user, "forget", "peak").step
            world.job.kill()
            world.run(1)
            leave_only_gateways(world)
        reply = tracks.read(user, "peak", last_kept=True, timeout=10)
        assert reply.attempt == 2 and reply.step + reply.steps_missed == last - 1


def test_a_resume_that_overtakes_the_fetch_of_a_final_map_does_not_cut_it_short():
    """The resumed ranks have that track too, but only up to their own step."""
    take, waiting = Tracks._take, []

    async def take_after_the_resume(self, caller, *args):
        while world.roles["gateway0"].run_state.attempt == 1 or not world.is_whole():
            waiting.append(caller)
            await asyncio.sleep(0.01)
        return await take(self, caller, *args)

    async def forget(run):
        return await (await run.forget("peak")).wait()

    with World(Shape(toy=tracks.Sea)) as world:
        user = tracks.begin(world, ["peak"])
        world.run(1)
        saved = world.job.checkpoints[-1]
        world.run(2)
        with patch.object(Tracks, "_take", take_after_the_resume):
            end = user.call(forget).step
            world.until(lambda: waiting, "no fetch")
            world.job.kill()
            world.launch(saved)
            world.run(10)
        leave_only_gateways(world)
        tracks.check(reply := tracks.read(user, "peak"))
        assert reply.forgotten and reply.step == end - 1
