"""Branches with additions, skips, alarms, ends and crashes, against the pond's closed form. `PAST_SEEDS=300` runs more.

The expected history is worked out here from the parent's, and the pond's depth from that. Only the step at which a new
firing acts is taken from the branch.
"""

from __future__ import annotations

import os
from contextlib import suppress
from dataclasses import replace
from random import Random

import pytest

from livesteer import SteeringError
from livesteer.client import branches
from tests.past.ponds import DEPTH, POND, SHUT, Pond, branch, gateways, pour, reach, resume, water
from tests.simulator.world import World
from tests.support.past.branches import check_no_monitor_yields_to_the_budget_before_the_end, keep, kept, stands
from tests.support.past.records import do, read, start

PROMPT_STEPS = 10  # as the manual has it


class Timed(Pond):
    def declare(self):
        super().declare()
        apply = self.steering.apply
        self.steering.apply = lambda step, **named: apply(step, step / 10, **named)


def history(user):
    return [it for it in user.call(lambda run: run.history(0, 1000)) if not (it.outcome and it.outcome.action)]


def checked(user, add):
    return user.call(lambda run: branches.additions(run, add, None))[0]


def depths(sets, last):
    """By step. `sets` are (step, inflow), in the order in which they apply."""
    inflows, found = dict(sets), [0.0, 0.0]
    inflow = inflows.get(0, 0.0)
    for step in range(1, last):
        inflow = inflows.get(step, inflow)
        found.append(found[-1] + inflow)
    return found


def inflows_of(record):
    return [
        it.args["inflow"] for it in record.command.of_objects if "inflow" in it.args and record.command.name != "alarm"
    ]


class Study:
    """One branch after another, each of the last."""

    ahead = 0  # A branch may end so many steps beyond its parent.

    def __init__(self, world, random):
        self.world, self.random, self.user, self.names = world, random, start(world), iter(range(1000))
        self.first = do(self.user, "record", "quay", *DEPTH).step

    def live(self):
        world, random = self.world, self.random
        for deed in ["inflow", *random.choices(("alarm", "inflow", "inflow", "gate"), k=5)]:
            if deed == "alarm":
                do(self.user, "alarm", self.name(), *DEPTH, above=water(world.job) + random.randint(5, 40), then=SHUT)
            else:
                pour(self.user, **{deed: random.choice((0, 0.5, 1, 2))})
            world.run(random.choice((0.1, 0.5, 1.5)))
        pour(self.user, inflow=0)
        world.run(1)

    def name(self):
        return f"name{next(self.names)}"

    def addition(self, last):
        random = self.random
        step = random.choice([random.randint(1, last), *[it.outcome.step for it in self.before if it.outcome][-3:]])
        alarm = {"name": self.name(), "view": "depth", "above": random.randint(5, 90), "then": SHUT}
        kinds = [("set", {"inflow": float(random.randint(0, 3))})] * 2 + [("alarm", alarm)]
        return min(step, last), ("pond", *random.choice([*kinds, ("record", {"name": self.name(), "view": "depth"})]))

    def branch(self):
        world, random, self.before = self.world, self.random, history(self.user)
        ran = [it for it in self.before if it.outcome and it.outcome.status == "applied"]
        ours = [it for it in ran if it.index > 1 and "alarm" not in it.command.args and it.command.name != "proceed"]
        self.skip = {it.index for it in random.sample(ours, min(len(ours), random.choice((0, 1, 2))))}
        self.parent_step, self.end = world.job.step, random.randint(self.first + 20, world.job.step + self.ahead)
        self.add = [self.addition(self.end) for _ in range(random.choice((0, 1, 4)))]
        first = min([self.end, *[it[0] for it in self.add], *[it.outcome.step for it in ran if it.index in self.skip]])
        start = random.choice([None, *[it for it in self.own_checkpoints() if it.step < first][-2:]])
        end = random.choice(({"until_step": self.end}, {"until_time": self.end / 10 - random.choice((0, 0.05))}))
        branch(world, sorted(self.skip), additions=checked(self.user, self.add), **end)
        self.user = resume(world, start, random.randint(3, 5))
        for _ in range(random.choice((0, 1, 2))):
            reach(world, random.randint(min(world.job.step, self.end), self.end))
            world.job.kill()
            for name in random.choice([[], gateways(world)]):
                world.kill(name)
                world.start(name)
            world.run(2)
            self.user = resume(
                world, random.choice([world.job.resume, *world.job.checkpoints[-1:]]), random.randint(3, 5)
            )
            self.has_crashed = True
        stands(world)

    def own_checkpoints(self):
        return self.world.job.checkpoints

    def check(self):
        world, end, now = self.world, self.end, history(self.user)
        assert world.job.step == end
        ran = [it for it in now if it.outcome and it.outcome.status == "applied"]
        acted = [it for it in ran if "alarm" in it.command.args]
        inherited = [
            it for it in self.before if it.outcome and it.outcome.status == "applied" and it.outcome.step <= end
        ]
        inherited = [it for it in inherited if it.index not in self.skip and it.command.name != "proceed"]
        by_people = [it for it in inherited if "alarm" not in it.command.args]
        added = [it for it in ran if it.command.at_step is not None][
            len([it for it in by_people if it.command.at_step]) :
        ]
        assert [it.outcome.step for it in added] == [step for step, _ in self.add]
        assert [(it.index, it.outcome.step) for it in ran if it not in acted and it not in added] == [
            (it.index, it.outcome.step) for it in by_people
        ]
        sets = [(it.outcome.step, 1, it.index, inflow) for it in by_people for inflow in inflows_of(it)]
        sets += [
            (step, 1, it.index, args["inflow"])
            for it, (step, (*_, args)) in zip(added, self.add, strict=True)
            if "inflow" in args
        ]
        sets += [(it.outcome.step, 0 if it.command.args.get("ahead") else 1, it.index, 0.0) for it in acted]
        exact = depths([(step, inflow) for step, *_, inflow in sorted(sets)], end)
        assert water(world.job) == exact[end] == self.user.call(lambda run: run["pond"].query("depth")).value
        for record in [it for it in ran if it.command.name == "record" and it.outcome.step < end]:
            series = read(self.user, record.command.args["name"])
            assert series.steps.tolist() == list(range(record.outcome.step, end)) and not series.gaps
            assert series.values.tolist() == exact[record.outcome.step : end]
        is_changed = any([it[1][1] != "record" for it in self.add]) or self.skip
        if not is_changed:
            shared = [
                it for it in acted if it.command.args["step"] + PROMPT_STEPS <= self.parent_step or it in inherited
            ]
            assert [(it.index, it.outcome.step) for it in (shared if self.ahead else acted)] == [
                (it.index, it.outcome.step) for it in inherited if it not in by_people
            ]
        for alarm in [it for it in ran if it.command.name == "alarm"]:
            due = next((it for it in range(alarm.outcome.step, end) if exact[it] > alarm.command.args["above"]), None)
            seen = [it.command.args["step"] for it in acted if it.command.args["order"] == alarm.index]
            assert seen == [due] or (not seen and (due is None or due + PROMPT_STEPS > end or self.has_crashed))

    def go_on(self):
        """A command applies at the end itself, and the branch then goes on as any run does, through a crash too."""
        assert pour(self.user, inflow=0).step == self.end
        do(self.user, "proceed")
        self.world.run(1)
        self.live()
        last, depth = self.world.job.step, water(self.world.job)
        self.world.job.kill()
        self.world.run(2)
        self.user = resume(self.world, None)
        reach(self.world, last)
        assert water(self.world.job) == depth == water(self.world.replay(last))


@pytest.mark.parametrize("seed", range(int(os.environ.get("PAST_SEEDS", "12"))))
def test_a_branch_has_the_commands_and_the_numbers_that_were_asked_for(seed):
    random = Random(seed)
    shape = replace(POND, toy=Timed, gateways=random.choice((1, 1, 3)), reduces=random.random() < 0.8)
    with World(shape, seed) as world:
        world.cluster.allow_pause = True
        study = Study(world, random)
        study.has_crashed = False
        study.live()
        for _ in range(2):
            study.branch()
            study.check()
            study.go_on()


class CrampedStudy(Study):
    """Its branches may look ahead, and be branched where they stand. Schedules and maps fill the low caps."""

    ahead = 80

    def __init__(self, world, random):
        super().__init__(world, random)
        self.tracked_from = keep(self.user, keep_every=2)

    def schedule_many(self):
        """They set a gate that nothing reads, and are all due soon."""
        for gate in range(12):
            with suppress(SteeringError):
                due = self.world.job.step + 10
                self.user.call(
                    lambda run, gate=gate, due=due: run.schedule("pond", "set", {"gate": 1.0 * gate}, at_step=due)
                )
        self.world.run(1.5)

    def check(self):
        self.has_crashed = False  # A branch waits for its gateway, so no crash excuses a late alarm.
        super().check()
        if any([it.command.name == "track" and it.outcome.status == "applied" for it in history(self.user)]):
            for step in range(self.end - 1, self.tracked_from + 2, -17):
                assert kept(self.user, at_step=step).step == step // 2 * 2


@pytest.mark.parametrize("seed", range(int(os.environ.get("PAST_SEEDS", "8"))))
def test_branches_of_branches_lose_nothing_to_low_caps(seed, monkeypatch):
    for module in ("state", "history"):
        monkeypatch.setattr(f"livesteer.log.{module}.ACTIONS_MAX", 4)
    random = Random(seed)
    shape = replace(POND, toy=Timed, gateways=random.choice((1, 1, 3)), reduces=random.random() < 0.8)
    with World(shape, seed) as world:
        study = CrampedStudy(world, random)
        study.live()
        for _ in range(3):
            with monkeypatch.context() as cramped:
                cramped.setattr("livesteer.tracks.interim.WAITING_MAX", 6)
                study.branch()
            study.check()
            if random.random() < 0.5:
                study.go_on()
                study.schedule_many()


def test_no_monitor_yields_to_the_budget_before_the_end():
    check_no_monitor_yields_to_the_budget_before_the_end()


def test_an_inherited_addition_beyond_the_end_is_pending_until_the_branch_goes_on():
    with World(replace(POND, toy=Timed), 0) as world:
        world.cluster.allow_pause = True
        user = start(world)
        branch(world, additions=checked(user, [(60, ("pond", "set", {"inflow": 2.0}))]), until_step=70)
        user = resume(world, None)
        stands(world)
        assert [(it.outcome.status, it.outcome.step) for it in history(user)] == [("applied", 60)]
        branch(world, until_time=4.0)
        user = resume(world, None)
        stands(world)
        assert world.job.step == 40 and [it.outcome for it in history(user)] == [None]
        assert user.call(lambda run: run.schedules()) == []
        do(user, "advance", 30)
        reach(world, 70)
        stands(world)
        assert (history(user)[0].outcome.step, water(world.job)) == (60, 20.0)
