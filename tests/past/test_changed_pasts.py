"""Alarms through random resumes, skips, branches, restores and outages, against the pond's closed form.

An alarm acts once if the pond passes its limit while it is in force, and otherwise never. The only exception is one
that the user names: a firing that is skipped alone stays out.
`PAST_SEEDS=300` runs more.
"""

from __future__ import annotations

import os
from dataclasses import replace
from random import Random

import pytest

from tests.past import ponds
from tests.past.ponds import DEPTH, POND, branch, pour, reach, restore, resume, water
from tests.simulator.world import World
from tests.support.past.records import alarms, do, start

PROMPT_STEPS = 10  # as the manual has it


class Story:
    def __init__(self, world, random):
        self.world, self.random, self.user = world, random, start(world)
        self.left_out = {}  # for an alarm whose firing was skipped alone, that firing's step
        self.excused = set()  # firings that may be late, since they were logged in an attempt with an outage
        self.backup = None

    def history(self):
        return self.user.call(lambda run: run.history(0, 1000))

    def firings(self):
        return [it for it in self.history() if "alarm" in it.command.args and it.outcome.status == "applied"]

    def live(self):
        random, world = self.random, self.world
        for deed in [
            "alarm",
            "inflow",
            *random.choices(("alarm", "inflow", "inflow", "gate", "forget", "forget"), k=6),
        ]:
            if deed == "alarm":
                limit, then = water(world.job) + random.randint(5, 50), {"inflow": random.choice((0.0, 0.25))}
                do(self.user, "alarm", f"at{world.job.step}", *DEPTH, above=limit, then=[("pond", "set", then)])
            elif deed != "forget":
                pour(self.user, **{deed: random.choice((0, 0.5, 1, 2))})
            elif listed := alarms(self.user):
                do(self.user, "forget", random.choice(listed).name)
            world.run(random.choice((0.1, 0.5, 1.5)))
        pour(self.user, inflow=0)
        self.settle()

    def settle(self):
        """Until no alarm is about to fire, since an action can leave the pond rising."""
        world = self.world
        world.run(2)
        while world.job.ranks[0].pond["inflow"] and any(
            [
                it.above < water(world.job) + 25 if not it.fired else it.step > world.job.step - 20
                for it in alarms(self.user)
            ]
        ):
            world.run(2)

    def resume(self):
        before = self.firings()
        self.world.job.kill()
        self.repeat(self.random.choice([None, *self.world.job.checkpoints]))
        assert steps_of(before) <= steps_of(self.firings())

    def skip(self):
        before, skip = self.firings(), self.noted(self.some_commands())
        first = min([it.outcome.step for it in self.history() if it.index in skip])
        self.world.job.kill()
        self.repeat(None, skip=skip)
        standing = [it for it in before if it.outcome.step < first and it.command.args["order"] not in skip]
        assert steps_of(standing) <= steps_of(self.firings())

    def branch(self):
        branch(self.world, self.noted(self.some_commands()))
        self.repeat(None)

    def some_commands(self):
        ran = [it for it in self.history() if it.outcome.status == "applied"]
        firings, others = [[it.index for it in ran if ("alarm" in it.command.args) == kind] for kind in (True, False)]
        among = firings if firings and self.random.random() < 0.3 else others
        self.is_firings_only = among is firings
        self.logged = {it.index: it.command for it in self.history()}
        return self.random.sample(among, min(len(among), self.random.randint(1, 2)))

    def noted(self, skip):
        for args in [self.logged[it].args for it in skip] if self.is_firings_only else ():
            self.left_out[args["order"]] = args["step"]
        return skip

    def repeat(self, checkpoint, **named):
        world, random, last = self.world, self.random, self.world.job.step
        self.user = resume(world, checkpoint, random.randint(3, 5), **named)
        head = len(self.history())
        reach(world, random.randint(min(world.job.step, last), last))
        self.backup = len(world.disk.records)
        away = random.choice([[], ponds.gateways(world), ponds.gateways(world), ["station0"], ["agent0"]])
        for name in away:
            world.kill(name)
        world.run(random.choice((1, 5)) * bool(away))
        for name in away:
            world.start(name)
        reach(world, last)
        world.run(5 * bool(away))
        self.settle()
        self.excused |= {it.index for it in self.history()[head:] if away}

    def check(self):
        history, listed = self.history(), {it.name: it for it in alarms(self.user)}
        ran = [it for it in history if it.outcome.status == "applied"]
        ran.sort(key=lambda it: (it.outcome.step, not it.command.args.get("ahead"), it.index))
        sets = [(it.outcome.step, it.command.parts[0].args) for it in ran if it.command.name == "all"]
        inflows, depths, inflow = {step: it["inflow"] for step, it in sets if "inflow" in it}, [0.0], 0.0
        for step in range(1, self.world.job.step + 2):
            depths.append(depths[-1] + inflow)
            inflow = inflows.get(step, inflow)
        assert water(self.world.job) in depths[-3:]
        ends = {it.command.args["name"]: it.outcome.step for it in ran if it.command.name == "forget"}
        for alarm in [it for it in ran if it.command.name == "alarm"]:
            name, limit = alarm.command.args["name"], alarm.command.args["above"]
            end = ends.get(name, len(depths))
            due = next((it for it in range(alarm.outcome.step, end) if depths[it] > limit), None)
            own = [it for it in ran if it.command.args.get("order") == alarm.index]
            steps = [it.command.args["step"] for it in own]
            if due is None or due <= self.left_out.get(alarm.index, -1):
                assert not steps, name
            else:
                assert steps == [due] or (not steps and due + PROMPT_STEPS > end), name
                assert all([it.outcome.step <= due + PROMPT_STEPS for it in own if it.index not in self.excused]), name
            assert name in ends or listed[name].step == due

    def check_restore(self):
        """The backup lacks what has fired since, and the checkpoint has it."""
        world, before = self.world, [it for it in alarms(self.user) if it.index in {it.index for it in self.firings()}]
        fired = {it.command.args["order"] for it in self.firings()}
        restore(world, self.backup)
        saved = world.job.checkpoints[-1]
        self.user = resume(world, saved)
        world.run(3)
        assert all([it in alarms(self.user) for it in before])
        assert not [it for it in self.firings() if it.outcome.step > saved.step and it.command.args["order"] in fired]


def steps_of(firings):
    return {(it.index, it.outcome.step) for it in firings}


@pytest.mark.parametrize("seed", range(int(os.environ.get("PAST_SEEDS", "12"))))
def test_an_alarm_acts_once_if_its_limit_is_passed_unless_the_user_has_said_otherwise(seed):
    random = Random(seed)
    with World(replace(POND, gateways=random.choice((1, 1, 3))), seed) as world:
        story = Story(world, random)
        story.live()
        for deed in random.choices([story.resume, story.skip, story.skip, story.branch, story.branch, story.live], k=4):
            print(deed.__name__, world.job.step)
            deed()
            story.check()
        if deed != story.live:
            story.check_restore()
