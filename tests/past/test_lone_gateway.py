"""Reading the past after the job, with nothing but a gateway up."""

from __future__ import annotations

import asyncio
from unittest.mock import patch

import pytest

import livesteer
from livesteer.gateway.past.run_position import RunPosition
from tests.past.ponds import DEPTH, POND, leave_only_gateways
from tests.simulator.world import World
from tests.support.past.records import do, read, start
from tests.support.simulator import tracks


def test_orders_are_listed_with_no_station():
    with World(POND) as world:
        do(user := start(world), "record", "quay", *DEPTH)
        world.job.kill()
        for name in world.names:
            world.kill(name)
        world.start("gateway0")
        if read(user).name != "quay":
            pytest.fail("the series is not read")
        assert [it.name for it in user.call(lambda run: run.orders(timeout=5))] == ["quay"]


def test_a_forgotten_track_is_read_with_no_station():
    with World(POND) as world:
        do(user := tracks.begin(world, ["peak"]), "forget", "peak")
        world.run(2)
        world.job.kill()
        for name in world.names:
            world.kill(name)
        world.start("gateway0")
        tracks.check(tracks.read(user, "peak", timeout=10))


def test_orders_that_were_confirmed_just_before_everything_died_are_listed():
    with World(POND) as world:
        do(user := start(world), "record", "quay", *DEPTH)
        world.run(1)
        with patch.object(RunPosition, "note", lambda *_: asyncio.sleep(0)):  # It is called four times a second.
            do(user, "forget", "quay")
            do(user, "alarm", "high", *DEPTH, above=1)
            user.call(lambda run: tracks.define(run, ["peak"]))
            world.job.kill()
            leave_only_gateways(world)
        assert [it.name for it in user.call(lambda run: run.orders())] == ["high", "peak"]


@pytest.mark.parametrize("is_reused", [False, True])
def test_a_track_that_was_confirmed_just_before_everything_died_is_listed_and_has_no_other_map(is_reused):
    with World(POND) as world:
        user = tracks.begin(world, ["peak"] * is_reused)
        if is_reused:
            do(user, "forget", "peak")
        world.run(2)
        with patch.object(RunPosition, "note", lambda *_: asyncio.sleep(0)):
            [step] = user.call(lambda run: tracks.define(run, ["peak"]))
            world.job.kill()
            leave_only_gateways(world)
        assert [(it.name, it.step) for it in user.call(lambda run: run.orders())] == [("peak", step)]
        with pytest.raises(livesteer.Unavailable):
            tracks.read(user, "peak")
