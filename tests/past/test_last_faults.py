"""Records, tracks and lists of monitors, at a resume or at the run's end."""

from __future__ import annotations

import asyncio
from dataclasses import replace
from unittest.mock import patch

import pytest

from livesteer import Unavailable
from livesteer.gateway.past.service import Past
from tests.past.ponds import DEPTH, POND, SHUT, Failing, Pond, end, leave_only_gateways, pour, reach, resume
from tests.simulator.toy import Job
from tests.simulator.world import World
from tests.support.past.records import alarms, do, read, start
from tests.support.simulator import tracks


@pytest.mark.parametrize("late_s", [0, 10])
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


@pytest.mark.parametrize("late_s", [0, 10])
def test_a_middle_attempt_on_nodes_that_the_next_leaves_out_loses_no_step_and_no_firing(late_s):
    with World(POND) as world:
        user = start(world)
        first = do(user, "record", "quay", *DEPTH).step
        do(user, "alarm", "high", *DEPTH, above=100, then=SHUT)
        opened = pour(user, inflow=1)
        for name in (stations := ("station0", "station1")):
            world.kill(name)
        world.run(0.5)
        for nodes in (world.cluster.nodes[2:], world.cluster.nodes[:2]):
            world.job.kill()
            saved = world.job.checkpoints[-1]
            world.jobs.append(job := Job(world, nodes, saved, ()))
            world.until(lambda job=job, saved=saved: job.step > saved.step + 150, "no resume", 60)
        assert world.jobs[0].step < opened.step + 101 < saved.step
        thaws = [world.freeze("agent2")] if late_s else []
        for name in stations:
            world.start(name)
        world.run(late_s)
        for thaw in thaws:
            thaw()
        reach(world, (last := job.step) + 200)
        series, [alarm] = read(user, until_step=last), alarms(user)
        assert series.steps.tolist() == list(range(first, last + 1)) and not series.gaps
        assert alarm.fired and job.ranks[0].pond["inflow"] == 0
        assert late_s or (alarm.step, alarm.steps_missed) == (opened.step + 101, 0)


def test_an_alarm_acts_on_a_step_that_only_a_late_node_holds():
    with World(POND) as world:
        do(user := start(world), "alarm", "high", *DEPTH, above=0.5, then=[("pond", "set", {"gate": 7.0})])
        step = world.job.step + 60
        for water, at in ((1, step), (0, step + 5)):
            user.call(lambda run, water=water, at=at: run.schedule("pond", "set", {"water": water}, at_step=at))
        world.run(0.3)
        for name in (stations := ("station0", "station1")):
            world.kill(name)
        world.until(lambda: world.job.step > step + 50, "the run has stopped")
        world.job.kill()
        job = world.launch(world.job.checkpoints[-1], 2)
        world.until(lambda: job.checkpoints, "no resume", 60)
        thaw = world.freeze("agent2")
        for name in stations:
            world.start(name)
        world.run(10)
        assert not (alarm := alarms(user)[0]).fired and alarm.steps_missed
        thaw()
        world.run(5)
        assert ((alarm := alarms(user)[0]).step, alarm.steps_missed, job.ranks[0].pond["gate"]) == (step, 0, 7)


class Closing(Pond):
    names_last = False

    def before_closing(self):
        self.process.sleep(2)


def check_lacks(user, index):
    with pytest.raises(Unavailable, match=f"lacks the confirmed command {index}; ask with last_kept"):
        tracks.read(user, "peak")
    reply = tracks.read(user, "peak", last_kept=True)
    assert not reply.complete and f"confirmed command {index}" in reply.problem
    assert [it.reason for it in reply.missing][-1] == f"the confirmed command {index}"


def test_a_final_map_that_lacks_a_command_which_close_applied_is_not_given_as_whole():
    with World(replace(POND, toy=Closing)) as world:
        user = tracks.begin(world, ["peak"])
        world.job.end()
        world.until(lambda: world.job.ranks[0].phase == "closing", "no closing")
        done = pour(user, gate=1)
        end(world)
        check_lacks(user, done.index)
        world.run(2)
        leave_only_gateways(world)
        check_lacks(user, done.index)


def test_a_final_map_is_whole_though_close_has_applied_an_order():
    with World(replace(POND, toy=Closing)) as world:
        user = tracks.begin(world, ["peak", "low"])
        world.job.end()
        world.until(lambda: world.job.ranks[0].phase == "closing", "no closing")
        do(user, "forget", "low")
        end(world)
        tracks.check(tracks.read(user, "peak"))


def test_a_skip_of_what_close_applied_keeps_the_row_of_that_step():
    with World(replace(POND, toy=Closing)) as world:
        do(user := start(world), "record", "quay", *DEPTH)
        world.job.end()
        world.until(lambda: world.job.ranks[0].phase == "closing", "no closing")
        done = pour(user, gate=1)
        end(world)
        user = resume(world, world.job.around_closing[0], skip=(done.index,))
        reach(world, done.step + 50)
        assert done.step in (series := read(user)).steps and not series.gaps


@pytest.mark.parametrize("is_scheduled", [False, True])
@pytest.mark.parametrize("afterwards", ["restart", "false start"])
def test_the_map_of_a_resume_that_ends_before_a_confirmed_command_is_not_given_as_whole(afterwards, is_scheduled):
    with World(POND) as world:
        user = tracks.begin(world, ["peak"])
        step = world.job.step + 200
        if is_scheduled:
            done = user.call(lambda run: run.schedule("pond", "set", {"gate": 1.0}, at_step=step))
        reach(world, step + 5)
        done = done if is_scheduled else pour(user, gate=1)
        world.run(1)
        world.job.kill()
        resume(world, saved := next(it for it in world.job.checkpoints if it.step > step - 150))
        end(world)
        world.run(2)
        assert world.job.step < step
        if afterwards == "restart":
            leave_only_gateways(world)
        else:
            world.shape = replace(POND, toy=Failing)
            world.launch(saved)
            world.run(2)
            world.job.kill()
            world.run(3)
        check_lacks(user, done.index)


def test_orders_has_a_confirmed_track_though_a_resume_is_heard_during_the_call():
    with World(POND) as world:
        user, read_book = start(world), Past.read_book
        reach(world, 200)
        user.call(lambda run: tracks.define(run, ["peak"]))
        world.job.kill()
        leave_only_gateways(world)

        async def slowly(self):
            await asyncio.sleep(4)
            return await read_book(self)

        with patch.object(Past, "read_book", slowly):
            listing = user.process.create_task(user.run.orders(timeout=60))
            world.run(1)
            for name in world.names:
                world.start(name)
            world.launch()
            world.until(listing.done, "no list", 70)
        assert [it.name for it in listing.result()] == ["peak"]


def test_alarms_does_not_list_one_whose_forget_was_confirmed_while_a_resume_catches_up():
    with World(POND) as world:
        do(user := start(world), "alarm", "high", *DEPTH, above=30)
        reach(world, 200)
        do(user, "forget", "high")
        world.job.kill()
        resume(world, None)
        reach(world, 60)
        assert not alarms(user)


@pytest.mark.parametrize("case", ["set again", "forget skipped"])
def test_alarms_hides_no_live_one_while_a_resume_catches_up(case):
    with World(POND) as world:
        do(user := start(world), "alarm", "high", *DEPTH, above=30)
        reach(world, 200)
        forgotten = do(user, "forget", "high")
        if case == "set again":
            do(user, "alarm", "high", *DEPTH, above=40)
        world.job.kill()
        newcomer = resume(world, None, skip=(forgotten.index,) * (case == "forget skipped"))
        reach(world, 60)
        assert [it.above for it in alarms(user)] == [40 if case == "set again" else 30]
        assert [it.above for it in alarms(newcomer)] == [30] and world.job.step < 200
