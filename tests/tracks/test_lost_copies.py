"""The gateways' copies of a track are made, and used, when two mishaps come together."""

from __future__ import annotations

from unittest.mock import patch

import pytest

from livesteer import BadRequest
from livesteer.gateway.past.bearings import Bearings
from livesteer.tracks import shares, windows
from tests.past.ponds import end, reach
from tests.simulator.test_tracks import Sea, begin, check, define, read
from tests.simulator.world import Shape, World


def test_a_forget_that_would_lose_a_final_map_is_refused_while_an_agent_stays_down(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak", "low"])
        world.kill("agent1")
        user.call(lambda run: run.forget("peak"))
        with pytest.raises(BadRequest, match=r"final map of the track 'peak'.*not every rank is heard"):
            user.call(lambda run: run.forget("low", timeout=10))
        assert user.call(lambda run: run["row"].add("level", 0.0)).index == 4


def test_a_gateway_that_has_yet_to_hear_the_ranks_does_not_give_an_earlier_track_of_that_name():
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak"])
        user.call(lambda run: run.forget("peak"))
        world.run(2)
        with patch.object(Bearings, "note"):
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
