"""What becomes of an alarm's firing in a branch that takes over, and in a resume that undoes a stop."""

from __future__ import annotations

import asyncio
from dataclasses import replace
from unittest.mock import patch

import pytest

from livesteer.gateway.past.alarms import Alarms
from tests.past.ponds import DEPTH, POND, SHUT, Depth, Pond, branch, end, pour, reach, restore, resume, water
from tests.simulator.world import World
from tests.support.past.firm_monitors import day, order
from tests.support.past.records import alarms, do, read, start


def test_a_firing_that_was_skipped_alone_stays_out_when_a_later_resume_skips_an_earlier_command():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        unrelated = pour(user, gate=1)
        reach(world, last := pour(user, inflow=1).step + 100)
        for index in (alarms(user)[0].index, unrelated.index):
            world.job.kill()
            resume(world, None, skip=(index,))
            reach(world, last)
            assert water(world.job) > 90


@pytest.mark.parametrize("names_both", [False, True])
def test_firings_that_are_named_with_nothing_else_stay_out(names_both):
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "damp", *DEPTH, above=5, then=[("pond", "set", {"gate": 7.0})])
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        reach(world, last := pour(user, inflow=1).step + 100)
        first, second = sorted(it.index for it in alarms(user))
        world.job.kill()
        resume(world, None, skip=(first, second) if names_both else (second,))
        reach(world, last)
        assert water(world.job) > 90


@pytest.mark.parametrize("skips", [False, True])
def test_a_rejected_firing_does_not_act_in_a_resume(skips):
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=0.5, then=SHUT)
        unrelated = pour(user, gate=1)
        pour(user, inflow=1)
        world.run(0.044)  # The forget is then logged just ahead of the firing.
        reach(world, last := do(user, "forget", "high").step + 100)
        if user.call(lambda run: run.history())[-1].outcome.status != "rejected":
            pytest.fail("the forget has not overtaken the firing")
        world.job.kill()
        resume(world, None, skip=(unrelated.index,) * skips)
        reach(world, last)
        assert water(world.job) > 90


def test_an_alarm_acts_again_after_an_unrelated_skip():
    with World(POND) as world:
        user = start(world)
        unrelated = pour(user, gate=1)
        do(user, "alarm", "high", *DEPTH, above=50, then=SHUT)
        reach(world, (opened := pour(user, inflow=1)).step + 60)
        forgotten, before = do(user, "forget", "high"), water(world.job)
        do(user, "alarm", "high", *DEPTH, above=9999)
        world.job.kill()
        resume(world, None, skip=(unrelated.index,))
        reach(world, opened.step + 30)
        reach(world, forgotten.step + 350)
        assert water(world.job) < before + 15


@pytest.mark.parametrize(("down", "up"), [(5, 15), (30, 120), (30, 500)], ids=["early", "late", "after the forget"])
def test_an_alarm_that_is_tested_anew_across_an_agents_restart_acts_or_lists_the_steps_that_it_lacks(down, up):
    with World(POND) as world:
        user = start(world)
        unrelated = pour(user, gate=1)
        do(user, "alarm", "high", *DEPTH, above=100, then=SHUT)
        reach(world, (opened := pour(user, inflow=1).step) + 300)
        [fired], forgotten = alarms(user), do(user, "forget", "high").step
        world.job.kill()
        user = resume(world, None, skip=(unrelated.index, fired.index))
        reach(world, opened + down)
        world.kill("agent0")
        world.until(lambda: world.job.step >= opened + up, "the run has stopped", 60)
        world.start("agent0")
        reach(world, forgotten + 350)
        end(world)
        series, actions = read(user, "high"), user.call(lambda run: run.history(after=fired.index + 1))
        lacking = [step for first, last in series.gaps for step in range(first, last + 1)]
        assert (fired.step in lacking) == (up > 100) and all(it > opened + down for it in lacking)
        if opened + up > forgotten:
            assert lacking[-1] == forgotten - 1 and not actions and water(world.job) == world.job.step - opened
        else:
            [action], due = actions, max([fired.step, *[it + 1 for it in lacking]])
            assert action.command.args["step"] == due <= max(fired.step, opened + up + 40)
            assert water(world.job) == action.outcome.step - opened
            assert action.outcome.step <= max(due + 15, opened + up + 60)  # The agent must first link up.


@pytest.mark.parametrize("skips_the_alarm", [False, True])
def test_a_replay_leaves_out_a_firing_in_doubt_and_a_branch_tests_its_alarm_anew(skips_the_alarm):
    with World(POND) as world:
        user = start(world)
        unrelated = pour(user, gate=1)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        reach(world, last := pour(user, inflow=1).step + 100)
        world.job.kill()
        skip = unrelated.index, *[unrelated.index + 1] * skips_the_alarm
        assert water(world.replay(last, skip=skip)) > 90
        resume(world, None, skip=skip)
        reach(world, last)
        assert water(world.job) > 90 if skips_the_alarm else 30 < water(world.job) < 45


@pytest.mark.parametrize("has_later_command", [False, True])
def test_a_stopped_alarm_that_a_resume_brings_back_acts_once_the_logged_commands_allow(has_later_command):
    with day() as (world, user):
        order(user, "alarm", "high", above=30, then=SHUT)
        world.run(3)
        before = world.job.checkpoints[-1]
        world.expensive["high"] = 0.2
        world.run(10)
        if alarms(user)[0].stopped_step is None:
            pytest.fail("the alarm has not been stopped")
        reach(world, last := (opened := pour(user, inflow=1).step) + 150)
        if has_later_command:
            last = pour(user, gate=1).step
        end(world)
        world.expensive.clear()
        resume(world, before)
        reach(world, last + 20)
        assert (
            last - opened < water(world.job) < last - opened + 15 if has_later_command else 30 < water(world.job) < 60
        )


def test_a_firing_that_is_skipped_alone_stays_out_though_its_step_is_missed():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=50, then=SHUT)
        reach(world, pour(user, inflow=1).step + 60)
        [fired] = alarms(user)
        world.job.kill()
        with patch.object(Depth, "merge", lambda _, partials, args: None if 40 < partials[0] < 60 else partials[0]):
            user = resume(world, None, skip=(fired.index,))
            reach(world, fired.step + 50)
        assert water(world.job) > 90 and alarms(user)[0].steps_missed


def test_an_alarm_that_has_fired_anew_since_the_backup_is_listed_as_fired():
    with World(POND) as world:
        user = start(world)
        unrelated = pour(user, gate=1)
        do(user, "alarm", "high", *DEPTH, above=50, then=SHUT)
        reach(world, (opened := pour(user, inflow=1)).step + 60)
        world.job.kill()
        user = resume(world, None, skip=(unrelated.index, alarms(user)[0].index))
        reach(world, opened.step + 20)
        position = len(world.disk.records)
        reach(world, opened.step + 90)
        [fired] = alarms(user)
        restore(world, position)
        user = resume(world, world.job.checkpoints[-1])
        world.run(1)
        assert fired.fired and alarms(user) == [fired]


class Sluice(Pond):
    may_stop = True

    def declare(self):
        super().declare()

        def refuse_if_shut(target):
            if not target["inflow"]:
                raise ValueError("the sluice is shut")

        @self.pond.command(check=refuse_if_shut)
        def flush(target):
            target["gate"] = 5.0


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_a_new_firing_in_a_plain_resume_changes_no_confirmed_outcome(is_scheduled):
    with World(replace(POND, toy=Sluice)) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        with patch.object(Depth, "merge", lambda *_: None):  # Its steps are missed.
            last = pour(user, inflow=1).step + 100
            if is_scheduled:
                do(user, "schedule", "pond", "flush", at_step=last)
            reach(world, last + 5)
            if not is_scheduled:
                last = do(user, "command_all", [("pond", "flush", {})]).step
            world.job.kill()
            world.run(2)
            job = world.launch()
            world.until(world.is_whole, "no resume", 60)
        world.until(lambda: job.refusal or job.step > last + 20, "the run has stopped", 60)
        assert not job.refusal and (job.ranks[0].pond["gate"], job.ranks[0].pond["inflow"]) == (5, 0)


@pytest.mark.parametrize("branches", [False, True])
def test_a_skip_gives_no_action_to_an_alarm_that_was_forgotten_before_it(branches):
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        with patch.object(Depth, "merge", lambda *_: None):  # No gateway tests these steps before the forget.
            reach(world, pour(user, inflow=1).step + 60)
            do(user, "forget", "high")
            reach(world, world.job.step + 20)
        unrelated = pour(user, gate=1)
        branch(world, [unrelated.index]) if branches else world.job.kill()
        resume(world, None, skip=(unrelated.index,) * (not branches))
        reach(world, unrelated.step + 20)
        assert water(world.job) > 90


def slowly(fire):
    """Its gateway has decided to fire, and is held up on the way to the log."""

    async def fire_late(alarms, alarm, watch):
        await asyncio.sleep(1)
        await fire(alarms, alarm, watch)

    return fire_late


@pytest.mark.parametrize("branches", [False, True])
def test_an_alarm_acts_once_the_forget_that_overtook_its_firing_is_skipped(branches):
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=0.5, then=SHUT)
        with patch.object(Alarms, "_fire", slowly(Alarms._fire)):  # The firing is slow to be logged.
            reach(world, pour(user, inflow=1).step + 8)
            reach(world, last := (forgotten := do(user, "forget", "high")).step + 50)
        if user.call(lambda run: run.history())[-1].outcome.status != "rejected":
            pytest.fail("the forget has not overtaken the firing")
        branch(world, [forgotten.index]) if branches else world.job.kill()
        world.launch(skip=(forgotten.index,) * (not branches))
        reach(world, last)
        assert water(world.job) < 30


class Timed(Sluice):
    def declare(self):
        super().declare()
        apply = self.steering.apply
        self.steering.apply = lambda step, **named: apply(step, step / 10, **named)


def test_a_new_firing_in_a_plain_resume_does_not_end_a_series_before_its_logged_cancel():
    with World(replace(POND, toy=Timed)) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        with patch.object(Depth, "merge", lambda *_: None):  # Its steps are missed.
            plan = user.call(lambda run: run["pond"].follow("inflow", times=[0, 999], values=[1, 2]))
            reach(world, world.job.step + 100)
            last = do(user, "cancel", plan).step
            world.job.kill()
            world.run(2)
            job = world.launch()
            world.until(world.is_whole, "no resume", 60)
        world.until(lambda: job.refusal or job.step > last + 20, "the run has stopped", 60)
        assert not job.refusal and job.ranks[0].pond["inflow"] == 0
