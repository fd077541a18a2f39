"""A forecaster's random day, against the pond's closed form. `DAY_SEEDS=300` runs more.

No step is excused unless the reply names it. With every agent alive none may be lacking at all, but for the steps that
records leave out and those after a named stop.
"""

from __future__ import annotations

import os
from dataclasses import replace
from random import Random

import pytest

from tests.past import ponds
from tests.past.ponds import DEPTH, POND, SHUT, branch, pour, reach, resume
from tests.simulator.shortage import keeping_only
from tests.simulator.world import World
from tests.support.past.keeping import collect
from tests.support.past.records import alarms, do, outage, read
from tests.support.simulator import tracks


class Day:
    def __init__(self, world, random):
        self.world, self.random = world, random
        self.user = tracks.begin(world, ["peak", "wet"])
        self.has_lost_an_agent = self.has_had_an_outage = False
        self.has_been_short = False
        self.furthest = 0
        do(self.user, "record", "quay", *DEPTH)

    def history(self):
        return self.user.call(lambda run: run.history(0, 1000))

    def pour(self):
        pour(self.user, inflow=self.random.choice((0.5, 1, 2)))

    def arm(self):
        limit = ponds.water(self.world.job) + self.random.randint(5, 40)
        do(self.user, "alarm", f"high{len(self.history())}", *DEPTH, above=limit, then=SHUT)
        self.pour()

    def reuse_names(self):
        do(self.user, "forget", "quay")
        do(self.user, "record", "quay", *DEPTH, every=self.random.choice((1, 3, 20)))
        do(self.user, "forget", "wet")
        self.user.call(lambda run: tracks.define(run, ["wet"]))

    def lose_a_role(self):
        name = self.random.choice(self.world.names)
        self.has_lost_an_agent |= "agent" in name
        self.has_had_an_outage = True
        outage(self.world, [name], 1.5)

    def run_short(self):
        """Records are thinned for a while, and then some alarms or tracks may be stopped."""
        fitting = self.random.choice((1, 0.9, 0.3))

        self.has_been_short = True
        self._between_periods()
        with keeping_only(fitting, pace=0.3):
            self.world.run(2)
            self._between_periods()

    def _between_periods(self):
        accounts = [it.steering._boundary.accounts for it in self.world.job.ranks]
        self.world.until(lambda: len({it.controller.allowance.period for it in accounts}) == 1, "the ranks differ")

    def skip(self):
        self.world.job.kill()
        self.has_had_an_outage = True
        self.world.run(1.5)
        self._go_on(None, self._some_pouring())

    def resume(self):
        world = self.world
        self.random.choice((world.job.kill, lambda: ponds.end(world)))()
        self.has_had_an_outage = True  # A firing that was on its way waits for the step at which it was logged.
        world.run(1.5)
        self._go_on(self.random.choice([world.job.resume, *world.job.checkpoints]))

    def branch(self):
        branch(self.world, self._some_pouring())
        self.has_lost_an_agent = False
        self._go_on(None)

    def _some_pouring(self):
        poured = [it.index for it in self.history() if it.command.name == "all" and "alarm" not in it.command.args]
        return self.random.sample(poured, min(len(poured), 1))

    def _go_on(self, checkpoint, skip=()):
        self.furthest = max(self.furthest, self.world.job.step)
        self.user = resume(self.world, checkpoint, self.random.randint(3, 5), skip)
        reach(self.world, self.furthest + 3)

    def live(self, deeds):
        for deed in deeds:
            print(deed.__name__, self.world.job.step)
            deed()
            self.world.run(self.random.choice((0.1, 1, 2)))
        ponds.end(self.world)
        self.check()
        collect(self.world, self.user)
        self.check()

    def check(self):
        user, last, history = self.user, self.world.job.step, self.history()
        ran = sorted([it for it in history if it.outcome.status == "applied"], key=self._place)
        inflows = {it.outcome.step: it.command.parts[0].args["inflow"] for it in ran if it.command.name == "all"}
        depths, inflow = [0.0], inflows.get(0, 0.0)
        for step in range(1, last + 1):
            depths.append(depths[-1] + inflow)
            inflow = inflows.get(step, inflow)
        assert depths[-1] == ponds.water(self.world.job)
        orders = [*user.call(lambda run: run.orders(forgotten=True)), *user.call(lambda run: run.orders())]
        assert sorted([it.index for it in orders]) == sorted([it.index for it in ran if "object" in it.command.args])
        for order in orders:
            end = last + 1 if order.ended_step is None else order.ended_step
            if order.kind == "track":
                closed = end if order.stopped_step is None else order.stopped_step
                reply = tracks.read(user, order.name, order=order.index, allow_partial=closed < end)
                tracks.check(reply, range(closed, end))
                assert (reply.since_step, reply.step) == (order.step, closed - 1)
            elif order.kind == "record":
                series, every = read(user, order=order.index), order.args["every"]
                lacking = [step for low, high in series.gaps for step in range(low, high + 1, every)]
                assert sorted([*series.steps.tolist(), *lacking]) == list(range(order.step, end, every))
                assert series.values.tolist() == [depths[it] for it in series.steps]
                assert self.has_lost_an_agent or self.has_been_short or not lacking
        for alarm in alarms(user):
            [armed] = [it.step for it in orders if it.name == alarm.name]
            due = next((it for it in range(armed, last + 1) if depths[it] > alarm.above), last + 1)
            assert due <= (alarm.step if alarm.fired else last + 1) <= due + alarm.steps_missed
            stopped = 0 if alarm.stopped_step is None else last + 1 - alarm.stopped_step
            assert alarm.steps_missed >= stopped if self.has_lost_an_agent else alarm.steps_missed == stopped
            assert not alarm.fired or alarm.value == depths[alarm.step]
            if alarm.index and not self.has_had_an_outage:
                assert history[alarm.index - 1].outcome.step <= alarm.step + 8

    @staticmethod
    def _place(record):
        return record.outcome.step, not record.command.args.get("ahead"), record.index


@pytest.mark.parametrize("is_harder", [False, True])
@pytest.mark.parametrize("seed", range(int(os.environ.get("DAY_SEEDS", "8"))))
def test_every_number_of_a_day_is_right_or_is_marked_as_lacking(seed, is_harder):
    random = Random(seed)
    with World(replace(POND, gateways=random.choice((1, 1, 3)), lane=random.choice(("", "boundary"))), seed) as world:
        day = Day(world, random)
        deeds = [day.pour, day.arm, day.arm, day.reuse_names, day.lose_a_role, day.resume, day.branch]
        deeds += [day.run_short, day.skip] * 2 * is_harder
        day.live([day.arm, *random.choices(deeds, k=7)])


@pytest.mark.parametrize("seed", range(int(os.environ.get("DAY_SEEDS", "8"))))
def test_so_is_every_number_of_a_day_that_skips_after_firings(seed):
    random = Random(seed)
    with World(replace(POND, gateways=random.choice((1, 1, 3)), lane=random.choice(("", "boundary"))), seed) as world:
        day = Day(world, random)
        day.arm()
        world.until(lambda: ponds.water(world.job) and not world.job.ranks[0].pond["inflow"], "no action", 60)
        deeds = [day.pour, day.arm, day.arm, day.lose_a_role, day.resume, day.branch, day.skip, day.skip, day.skip]
        day.live([day.skip, *random.choices(deeds, k=6)])
