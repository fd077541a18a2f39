"""A branch with an end waits for its gateway, owes the budget nothing, and ends where its ranks say."""

from __future__ import annotations

from dataclasses import replace
from itertools import accumulate, repeat

import pytest

import livesteer
from livesteer.tracks import interim
from tests.past.ponds import DEPTH, POND, SHUT, Pond, branch, end, pour, reach, resume, water
from tests.simulator.world import World
from tests.support import unmet
from tests.support.past.branches import added, keep, kept, stands
from tests.support.past.firm_monitors import day, order
from tests.support.past.records import alarms, do, read, start
from tests.support.simulator.tracks import SHAPE


class Clocked(Pond):
    """Its clock adds up its steps. Each takes `STEP`, times 1 more than the pond's gate."""

    START, STEP = 0.0, 0.1

    def declare(self):
        super().declare()
        self.time, apply, publish = self.START - self.STEP, self.steering.apply, self.steering.publish
        self.steering.apply = lambda step, **named: apply(step, self.time, **named)
        self.steering.publish = lambda step, _: publish(step, self.time)

    def between_steps(self):
        super().between_steps()
        self.time += self.STEP * (1 + self.pond["gate"])


CLOCKED = replace(POND, toy=Clocked)


def outcome(user, index):
    return user.call(lambda run: run.outcome(index, timeout=1))


@pytest.mark.parametrize("depth", [1, 2])
def test_an_alarm_acts_at_steps_that_the_parent_never_took(depth):
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=60, then=SHUT)
        opened = pour(user, inflow=1).step
        for last in (opened + 20, opened + 120)[-depth:]:
            branch(world, until_step=last)
            user = resume(world, None)
            stands(world)
        [alarm] = alarms(user)
        assert alarm.step == opened + 61 and 61 < water(world.job) <= 71


def test_a_look_back_that_ends_before_an_action_names_the_alarm_and_acts_only_if_it_goes_on():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        opened = pour(user, inflow=1).step
        world.kill("gateway0")
        world.until(lambda: world.job.step > opened + 70, "the run has stopped")
        world.start("gateway0")
        reach(world, opened + 130)
        for last in (opened + 60, opened + 50):
            branch(world, until_step=last)
            user = resume(world, None)
            stands(world)
            [alarm] = alarms(user)
            assert (alarm.fired, alarm.step, alarm.index) == (True, opened + 31, None)
            assert world.job.ranks[0].pond["inflow"] == 1
        do(user, "proceed")
        world.until(lambda: not world.job.ranks[0].pond["inflow"], "the alarm has not acted")


@pytest.mark.parametrize("shape", [POND, replace(POND, reduces=False), replace(POND, stations=0, step_s=0.002)])
@pytest.mark.parametrize("lost", ["gateway0", "agent1"])
def test_a_branch_waits_through_an_outage_so_its_action_is_prompt_and_its_results_are_whole(shape, lost, monkeypatch):
    monkeypatch.setattr(interim, "WAITING_MAX", 10)
    with World(shape) as world:
        user = start(world)
        first = world.job.step
        alarm = {"name": "high", "view": "depth", "above": 40, "then": SHUT}
        track = {"name": "peak", "field": "h", "shape": SHAPE, "keep_every": 1}
        calls = [("pond", "alarm", alarm), ("pond", "record", {"name": "quay", "view": "depth"})]
        calls += [("sea", "track", track), ("pond", "set", {"inflow": 1.0})]
        if shape.step_s < 0.01:  # The parent's budget admits no track.
            del calls[2]
        branch(world, additions=added(user, *[(first, it) for it in calls]), until_step=(last := first + 100))
        user = resume(world, None)
        reach(world, first + 20)
        thaw = world.freeze(lost)
        world.run(12)
        assert world.job.step <= first + 30
        thaw()
        world.until(lambda: world.roles["gateway0"].run_state.paused, "no end", 90)
        for name in ("agent0", "agent1", "agent2"):
            world.kill(name)
        assert 41 < water(world.job) <= 51
        assert read(user).steps.tolist() == list(range(first, last))
        for step in range(first, last - 1, 7) if len(calls) == 4 else ():
            assert kept(user, at_step=step).step == step


def test_monitors_run_up_no_debt_on_the_way_to_the_end():
    with day() as (world, user):
        order(user, "alarm", "high", above=9999)
        first = do(user, "record", "quay", *DEPTH).step
        branch(world, until_step=(last := first + 400))
        world.expensive["high"] = 0.2
        user = resume(world, None)
        stands(world)
        do(user, "advance", 2)
        stands(world)
        assert alarms(user)[0].stopped_step is None and read(user).steps.tolist() == list(range(first, last + 2))


*_, TENTHS = accumulate(repeat(0.1, 233_940))


@pytest.mark.parametrize(("first", "step", "until"), [(TENTHS, 0.1, 23_400), (1.7e9, 0.25, 1.7e9 + 20)])
def test_a_branch_a_schedule_and_a_kept_map_reach_a_time_at_the_same_step(first, step, until):
    toy = type("Late", (Clocked,), {"START": first, "STEP": step})
    with World(replace(POND, toy=toy)) as world:
        user = start(world)
        keep(user, keep_every_time=20)
        action = user.call(lambda run: run.schedule("pond", "set", {"inflow": 1.0}, at_time=until))
        reach(world, (due := round((until - first) / step)) + 10)
        assert world.roles["gateway0"].log.action_of(action.index).step == kept(user, at_time=until).step == due
        branch(world, until_time=until)
        user = resume(world, None)
        stands(world)
        assert world.job.step == kept(user, at_time=until).step == due


def test_a_branch_with_shorter_steps_inherits_every_command_whose_step_it_reaches():
    with World(CLOCKED) as world:
        user = start(world)
        doubling = pour(user, gate=1)
        reach(world, doubling.step + 50)
        until = world.job.ranks[0].time
        reach(world, doubling.step + 55)
        later = [pour(user, inflow=it) for it in (1, 2, 3)]
        reach(world, doubling.step + 120)
        beyond = pour(user, inflow=4)
        branch(world, [doubling.index], until_time=until)
        user = resume(world, None)
        stands(world)
        assert [outcome(user, it.index).step for it in later] == [it.step for it in later]
        assert outcome(user, beyond.index).status == "skipped" and world.job.ranks[0].pond["inflow"] == 3


def what_if_that_has_acted_ahead(world):
    user = start(world)
    do(user, "alarm", "high", *DEPTH, above=20, then=SHUT)
    surge = world.job.step + 10
    reach(world, surge + 120)
    last = pour(user, gate=0).step
    branch(world, additions=added(user, (surge, ("pond", "set", {"inflow": 1.0}))), until_step=last + 5)
    user = resume(world, None)
    stands(world)
    assert 20 < water(world.job) < 32
    return surge


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_look_back_by_time_gives_up_an_action_that_ran_ahead_and_tests_its_alarm_anew(is_resumed):
    with World(CLOCKED) as world:
        surge = what_if_that_has_acted_ahead(world)
        branch(world, until_time=(surge + 5) / 10)
        user = resume(world, None)
        stands(world)
        assert not alarms(user)[0].fired and pour(user, inflow=0.25).step == surge + 5
        do(user, "proceed")
        if is_resumed:
            world.job.kill()
            world.run(2)
            user = resume(world, None)
        reach(world, surge + 100)
        assert alarms(user)[0].step == surge + 66 and 20 < water(world.job) < 23
        end(world)
        assert water(world.replay(world.job.step)) == water(world.job)


def test_a_look_back_at_a_what_if_takes_commands_after_its_end():
    with World(CLOCKED) as world:
        surge = what_if_that_has_acted_ahead(world)
        branch(world, until_step=surge + 5)
        user = resume(world, None)
        stands(world)
        do(user, "proceed")
        reach(world, surge + 8)
        assert pour(user, inflow=0).step < surge + 15


class Renewing(Pond):
    """Its weir is deleted and declared again at step 60."""

    def declare(self):
        super().declare()
        self.weir = self.steering.parameters("weir", crest=livesteer.Param(0.0), gate=livesteer.Param(0.0))

    def between_steps(self):
        super().between_steps()
        if self.step == 60:
            self.steering.delete("weir")
            self.weir = self.steering.parameters("weir", crest=livesteer.Param(0.0), gate=livesteer.Param(0.0))


def test_an_addition_is_for_the_object_that_has_its_name_at_its_step():
    with World(replace(POND, toy=Renewing)) as world:
        world.boot()
        reach(world, 70)
        alarm = {"name": "high", "view": "depth", "above": -1, "then": [("weir", "set", {"gate": 2.0})]}
        add = added(world.user("ada").ready(), (10, ("weir", "set", {"crest": 7.0})), (10, ("pond", "alarm", alarm)))
        branch(world, additions=add, until_step=40)
        resume(world, None)
        stands(world)
        assert world.job.ranks[0].weir.values == {"crest": 7.0, "gate": 2.0}


@pytest.mark.parametrize(("short_by", "status"), [(2, "applied"), (5, "skipped")])
def test_a_branch_has_the_commands_of_the_step_at_which_it_stands_though_that_is_beyond_its_end(short_by, status):
    with World(replace(POND, stride=5)) as world:
        poured = pour(start(world), inflow=1)
        branch(world, until_step=poured.step - short_by)
        user = resume(world, None)
        stands(world)
        is_applied = world.job.step == poured.step
        assert world.job.ranks[0].pond["inflow"] == is_applied == (status == "applied")
        assert outcome(user, poured.index).status == status


@unmet("bug 1867")
def test_a_branch_stands_at_its_time_though_only_publish_is_given_that():
    with World(POND) as world:
        start(world)
        branch(world, until_time=3.0)
        resume(world, None)
        stands(world)
        assert world.job.step == 30


def test_a_branch_goes_on_once_its_gateway_is_back_and_stops_waiting_at_sigterm(monkeypatch):
    with World(POND) as world:
        first = do(start(world), "record", "quay", *DEPTH).step
        branch(world, until_step=first + 300)
        user = resume(world, None)
        for last in (first + 20, first + 100):
            reach(world, last)
            assert read(user).steps[: last - first - 10].tolist() == list(range(first, last - 10))
            world.kill("gateway0")
            held_at = world.job.step + 8
            world.run(20)
            assert world.job.step <= held_at
            if last < first + 100:
                world.start("gateway0")
        with monkeypatch.context() as signalled:
            signalled.setattr("livesteer._native.take_sigterm", lambda: True)
            world.run(3)
        world.until(lambda: world.job.step > first + 310, "the branch still waits, or stands at its end", 30)
