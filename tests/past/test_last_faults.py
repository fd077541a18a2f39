"""Records, tracks and lists of orders, at a resume or at the run's end."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from dataclasses import replace
from unittest.mock import patch

import pytest

from livesteer import SteeringError
from livesteer.gateway.past.service import Past
from tests.past.ponds import DEPTH, POND, Pond, end, leave_only_gateways, pour, reach, resume
from tests.past.test_records import alarms, do, read, start
from tests.simulator import test_tracks as tracks
from tests.simulator.world import World


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize("late_s", [0, pytest.param(10, marks=known("bug 1416: a recall doesn't wait for them"))])
def test_a_resume_on_fewer_nodes_in_an_outage_loses_no_step(late_s):
    with World(POND) as world:
        do(user := start(world), "record", "quay", *DEPTH)
        for name in (stations := ("station0", "station1")):
            world.kill(name)
        world.run(3)
        world.job.kill()
        job = world.launch(world.job.checkpoints[-1], 2)
        world.until(lambda: job.checkpoints, "no resume", 60)
        thaws = [world.freeze("agent2")] if late_s else []
        for name in stations:
            world.start(name)
        world.run(late_s)
        for thaw in thaws:
            thaw()
        reach(world, job.step + 100)
        assert not read(user).gaps


class Closing(Pond):
    names_last = False

    def before_closing(self):
        self.process.sleep(2)


@known("bug 1417: a final map is given as whole")
def test_a_final_map_that_lacks_a_command_which_close_applied_is_not_given_as_whole():
    with World(replace(POND, toy=Closing)) as world:
        user = tracks.begin(world, ["peak"])
        world.job.end()
        world.until(lambda: world.job.ranks[0].phase == "closing", "no closing")
        done = pour(user, gate=1)
        end(world)
        with suppress(SteeringError):
            assert tracks.read(user, "peak").index >= done.index


def test_orders_has_a_confirmed_track_though_a_resume_is_heard_during_the_call():
    with World(POND) as world:
        user, orders = start(world), Past.orders
        reach(world, 200)
        user.call(lambda run: tracks.define(run, ["peak"]))
        world.job.kill()
        leave_only_gateways(world)

        async def slowly(self):
            await asyncio.sleep(4)
            return await orders(self)

        with patch.object(Past, "orders", slowly):
            listing = user.process.create_task(user.run.orders(timeout=60))
            world.run(1)
            for name in world.names:
                world.start(name)
            world.launch()
            world.until(listing.done, "no list", 70)
        assert [it.name for it in listing.result()] == ["peak"]


@known("bug 1419: the request doesn't carry what its client has seen")
def test_alarms_does_not_list_one_whose_forget_was_confirmed_while_a_resume_catches_up():
    with World(POND) as world:
        do(user := start(world), "alarm", "high", *DEPTH, above=30)
        reach(world, 200)
        do(user, "forget", "high")
        world.job.kill()
        resume(world, None)
        reach(world, 60)
        assert not alarms(user)
