"""The gateways' copies of a track are made, and used, when two mishaps come together."""

from __future__ import annotations

import pytest

from livesteer import BadRequest
from livesteer.tracks import shares, windows
from tests.past.ponds import end, reach
from tests.simulator.test_tracks import Sea, begin, check, read
from tests.simulator.world import Shape, World


@pytest.mark.xfail(strict=True, raises=BadRequest, reason="a forget waits for final copies only if all ranks are heard")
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
