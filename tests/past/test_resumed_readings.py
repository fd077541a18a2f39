"""What records and alarms say after a resume, or a gateway's restart."""

from __future__ import annotations

from dataclasses import replace
from unittest.mock import patch

import pytest

from livesteer import BadRequest, Unavailable
from tests.past.ponds import DEPTH, POND, SHUT, Depth, Pond, gateways, pour, reach, resume
from tests.simulator.world import World
from tests.support.past.records import alarms, do, read, start


@pytest.mark.parametrize("fault", ["restart", "resume", "resume from before a second gap"])
def test_an_alarm_still_counts_missed_steps_that_the_store_has_dropped(fault):
    with World(POND) as world:
        world.cluster.store_bytes = 10_000
        user = start(world)
        first = do(user, "alarm", "high", *DEPTH, above=30).step

        def miss_steps():
            with patch.object(Depth, "merge", lambda *_: None):
                world.run(1)
            world.run(3)
            return alarms(user)[0].steps_missed

        missed = miss_steps()
        world.until(lambda: world.job.step > first + 400, "the run has stopped", 60)
        saved = world.job.checkpoints[-1]
        assert missed and read(user, "high").dropped_before > first + 100
        if fault == "restart":
            missed = miss_steps()
            world.kill("gateway0")
            world.start("gateway0")
        else:
            most = miss_steps() if "second" in fault else missed
            world.job.kill()
            user = resume(world, saved)
        world.run(5)
        [alarm] = alarms(user)
        assert alarm.problem and missed <= alarm.steps_missed <= (missed if fault == "restart" else most)


def test_a_reused_name_is_refused_until_a_resume_has_come_to_its_newest_record():
    with World(POND) as world:
        user = start(world)
        first = do(user, "record", "quay", *DEPTH)
        reach(world, first.step + 150)
        do(user, "forget", "quay")
        second = do(user, "record", "quay", *DEPTH)
        world.job.kill()
        user = resume(world, None)
        reach(world, first.step + 20)
        with pytest.raises(Unavailable, match=f"yet to reach step {second.step}"):
            read(user)
        assert read(user, order=first.index).steps[0] == read(user, until_step=first.step + 5).steps[0] == first.step
        reach(world, second.step + 20)
        assert (series := read(user)).order == second.index and series.steps[0] == second.step


def test_a_resume_from_a_replays_checkpoint_has_a_gap_where_a_skip_has_changed_the_past():
    with World(POND) as world:
        user = start(world)
        do(user, "record", "quay", *DEPTH)
        reach(world, last := (cause := pour(user, inflow=1)).step + 50)
        world.job.kill()
        saved = world.replay(last - 10, skip=(cause.index,)).checkpoints[-1]
        user = resume(world, saved, skip=(cause.index,))
        reach(world, last + 20)
        series = read(user)
        assert not series.values.any() and series.gaps == [(cause.step, saved.step)]


@pytest.mark.parametrize("shape", [POND, replace(POND, gateways=3)])
@pytest.mark.parametrize(("down", "resumes"), [("station", 1), ("station", 2), ("station gateway", 1)])
def test_a_resume_in_an_outage_loses_no_step_that_the_nodes_hold(shape, down, resumes):
    with World(shape) as world:
        user = start(world)
        first = do(user, "record", "quay", *DEPTH).step
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        opened = pour(user, inflow=1)
        for name in (names := [it for it in world.names if it.startswith(tuple(down.split()))]):
            world.kill(name)
        for ranks in (5, 3)[:resumes]:
            world.run(3)
            world.job.kill()
            for name in gateways(world):
                world.start(name)
            job = world.launch(world.job.checkpoints[-1], ranks)
            world.until(lambda job=job: job.checkpoints, "no resume", 60)
        for name in names:
            world.start(name)
        reach(world, last := world.job.step + 100)
        series, [alarm] = read(user, until_step=last - 20), alarms(user)
        assert series.steps.tolist() == list(range(first, last - 19)) and not series.gaps
        assert (alarm.step, alarm.steps_missed, world.job.ranks[0].pond["inflow"]) == (opened.step + 31, 0, 0)


class Hasty(Pond):
    """At step 60 it takes a checkpoint between `apply` and `publish`, and then stands still if it `hangs`."""

    hangs = False

    def _show(self):
        super()._show()
        if self.step == 60:
            self._checkpoint(self.job.around_closing)
            self.process.sleep(1000 * self.hangs)


@pytest.mark.parametrize("hangs", [False, True])
@pytest.mark.parametrize("often", [(1,), (2, 7)])
def test_a_step_whose_checkpoint_came_before_its_publish_is_held_or_named(hangs, often):
    with World(replace(POND, toy=Hasty)) as world, patch.object(Hasty, "hangs", hangs):
        user = start(world)
        firsts = {every: do(user, "record", f"every{every}", *DEPTH, every=every).step for every in often}
        do(user, "alarm", "high", *DEPTH, above=30)
        world.until(lambda: world.job.around_closing, "no checkpoint")
        world.run(1)
        world.job.kill()
        user = resume(world, world.job.around_closing[0])
        reach(world, 120)
        for every, first in firsts.items():
            series, due = read(user, f"every{every}", until_step=100), range(first, 101, every)
            assert series.steps.tolist() == [it for it in due if it != 60 or not hangs]
            assert series.gaps == [(60, 60)] * (hangs and 60 in due)
        assert alarms(user)[0].steps_missed == hangs


def test_rows_that_were_shown_are_read_by_their_attempt_and_fill_no_gap_of_a_resume():
    with World(POND) as world:
        user = start(world)
        first = do(user, "record", "quay", *DEPTH).step
        pour(user, inflow=1)
        reach(world, (last := first + 100) + 20)
        shown = read(user, until_step=last)
        world.job.kill()
        with patch.object(Depth, "merge", lambda *_: 1 / 0):
            user = resume(world, None)
            reach(world, last - 50)
        reach(world, last + 40)
        living, earlier = read(user, until_step=last), read(user, until_step=last, attempt=1)
        [(low, high)] = living.gaps
        assert low == first and living.attempt == 2 and living.steps.tolist() == list(range(high + 1, last + 1))
        assert earlier.attempt == 1 and earlier.steps.tolist() == list(range(first, last + 1)) and not earlier.gaps
        assert earlier.values.tolist() == shown.values.tolist()
        with pytest.raises(BadRequest, match="attempts 1 to 2, not 3"):
            read(user, attempt=3)


@pytest.mark.parametrize("option", ["attempt", "order"])
def test_an_attempt_or_order_below_one_is_refused_as_a_bad_request(option):
    """A gateway hangs up on such a message, so the client used to try again until its timeout."""
    with World(POND) as world:
        do(user := start(world), "record", "quay", *DEPTH)
        for number in (0, -1):
            with pytest.raises(BadRequest, match=f"{option} counts from 1"):
                read(user, **{option: number})


class Uneven(Pond):
    """It publishes at gaps of 3 and 4 steps, and saves at every tenth step."""

    def declare(self):
        super().declare()
        publish = self.steering.publish
        self.steering.publish = lambda step, time: step % 7 in (0, 3) and publish(step, time)


def test_a_checkpoint_at_a_step_that_the_solver_never_publishes_leaves_no_gap():
    with World(replace(POND, toy=Uneven)) as world:
        user = start(world)
        do(user, "record", "quay", *DEPTH)
        reach(world, 125)
        world.job.kill()
        user = resume(world, next(it for it in world.job.checkpoints if it.step == 90))
        reach(world, 200)
        assert not read(user, until_step=150).gaps


def test_steps_that_a_resume_has_tested_after_all_are_not_recalled_as_missed():
    with World(POND) as world:
        world.cluster.store_bytes = 10_000
        user = start(world)
        first = do(user, "alarm", "high", *DEPTH, above=30).step
        reach(world, first + 20)
        saved = world.job.checkpoints[-1]
        with patch.object(Depth, "merge", lambda *_: None):
            world.run(1)
        world.run(3)
        world.job.kill()
        user = resume(world, saved)
        reach(world, first + 400)
        world.kill("gateway0")
        world.start("gateway0")
        world.run(5)
        assert read(user, "high").dropped_before > first + 100 and not alarms(user)[0].steps_missed


def test_a_second_resume_from_a_replays_checkpoint_shows_no_skipped_effect_either():
    with World(POND) as world:
        user = start(world)
        do(user, "record", "quay", *DEPTH)
        reach(world, last := (cause := pour(user, inflow=1)).step + 50)
        world.job.kill()
        saved = world.replay(last - 10, skip=(cause.index,)).checkpoints[-1]
        for _ in range(2):
            user = resume(world, saved, skip=(cause.index,))
            reach(world, last + 20)
            series = read(user)
            world.job.kill()
        assert not series.values.any() and series.gaps == [(cause.step, saved.step)]
