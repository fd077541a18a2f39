"""A reading whose track the ranks no longer have, by the time that they are asked for it."""

from __future__ import annotations

import asyncio
from contextlib import contextmanager
from dataclasses import replace
from unittest.mock import patch

from livesteer.gateway.tracks import Tracks
from livesteer.tracks.windows import FORGOTTEN_MAX
from tests.past.ponds import POND, reach, resume
from tests.past.test_records import do, start
from tests.simulator import test_tracks as tracks
from tests.simulator.world import World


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
