"""The helpers that tests/races/test_end_step.py shares with other tests."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer import Field, Param, Region
from tests.simulator.toy import Toy

WIDTH = 8
WHOLE, LEFT, RIGHT = (0, 0, WIDTH, 2), (0, 0, 2, 2), (4, 0, WIDTH, 2)
STILL = {"move_every": 10**6, "checkpoint_every": 20}


class Basin(Toy):
    """Each step changes the depth by its dt, which is made of the depth. So one stale dt changes all later steps.

    `trace` has each step's dt and state, and `taken` how many collectives it took.
    """

    may_stop = True
    busy_rank = -1  # Its `on_edit` raises at the steps of `is_busy`.

    def is_busy(self):
        return self.rank == self.busy_rank

    def has_one_call(self):
        return True

    def time(self):
        return self.step / 10

    def declare(self):
        super().declare()
        steering, self.part = self.steering, WIDTH // len(self.job.ranks)
        self.depth, self.silt, self.marks = np.zeros((2, self.part)), np.zeros((2, self.part)), 0
        self.trace, self.taken, self.asked, self.updated = {}, {}, {}, []
        if self.job.resume:
            before = next(it for it in self.job.world.jobs if self.job.resume in it.checkpoints)
            self.dt, self.depth[...], self.marks, _, self.silt[...] = before.ranks[self.rank].trace[self.step]
        else:
            self.dt = 0.0
        fields = {"depth": Field(low=-50, high=50, effects=("dt",)), "bed": Field(effects=("ground",))}
        fields |= {name: Field(writable=True) for name in ("silt", "alias")}  # The second is the depth, undeclared.
        self.mud = mud = steering.mesh("mud", domain=WHOLE, cells=(WIDTH, 2), fields=fields)
        bed = np.zeros((2, self.part))
        mud["depth"], mud["bed"], mud.on_edit = lambda: self.depth, lambda: bed, self._note_edit
        mud["silt"], mud["alias"] = lambda: self.silt, lambda: self.depth[...]
        self.knobs = steering.parameters("knobs", gain=Param(1.0))
        self.queue = mud.request(self._check_mark, name="mark")
        mud.command(self._dig, name="dig", cost_s=0.0)
        mud.command(self._dig, name="dig_checked", check=self._check_mark, cost_s=0.0)
        steering.react("ground", self._follow_bed)
        steering.on_access(self._lay_out)

    def _lay_out(self):
        self.updated.append(self.step)
        self.mud.set_layout(0, (self.part * self.rank, 0), (self.part * (self.rank + 1), 2))

    def _note_edit(self, field, rows):
        if self.is_busy():
            raise RuntimeError("the device is busy")

    def _check_mark(self, target, region: Region, bad_rank: int = -1, now: bool = False):
        if self.rank == bad_rank or (bad_rank == -2 and self.depth.any()):
            raise ValueError("no")
        return (lambda: self._dig(target, region)) if now else int(self.rank * self.part < region.bounds[2] - 1)

    def _dig(self, target, region: Region, bad_rank: int = -1, now: bool = False):
        self._take_marks()
        target.edit("depth")[...] -= 1 + self.marks % 3
        if self.rank == bad_rank:
            raise ValueError("a rock")
        return 1

    def _follow_bed(self):
        self.depth += 0.5

    def _take_marks(self):
        while self.queue:
            self.marks = (31 * self.marks + int(self.queue.popleft()["region"].bounds[2])) % 1009

    def own_dt(self):
        return 1 / (2 + self.knobs["gain"] + float(np.abs(self.depth).max()))

    def _propose(self):
        self.asked[self.step] = self.asked.get(self.step, 0) + 1
        self._show()
        self.seen = self.silt.sum()
        return self.own_dt()

    def _advance(self):
        steering, step, shape = self.steering, self.step, self.shape
        self.process.sleep(shape.step_s * self._random.uniform(1 - shape.unevenness, 1))
        self.depth *= 1 - self.dt / (20 + self.marks % 7)
        calls, last = self.comm.calls, self._is_last()
        if last:
            self.phase, self._ending_at = "ending", self.process.time()
        if self.has_one_call():
            self.dt, effects = steering.end_step(step, self.time(), self._propose, last=last and self.rank == 1)
            assert ("last" in effects) == last
        else:
            self.dt = steering.agree(self._propose())
            if steering.apply(step, self.time(), last=last):
                self.comm.minimum(least := np.array([self._propose()]))
                self.dt = least.item()
            steering.publish(step, self.time())
        self._take_marks()
        self.taken[step] = self.comm.calls - calls
        self.trace[step] = self.dt, self.depth.copy(), self.marks, self.own_dt(), self.silt.copy()
        assert self.seen == self.silt.sum()  # The last proposal has seen the state that stands.
        if step and not step % shape.checkpoint_every:
            self._checkpoint(self.job.checkpoints)


def check_every_dt(job):
    """Each is the least over the ranks of what their final state at that step allows."""
    traces = [it.trace for it in job.ranks]
    steps = set.intersection(*map(set, traces))
    assert steps and not job.refusal
    for step in steps:
        assert {it[step][0] for it in traces} == {min([it[step][3] for it in traces])}, step


def check_same_states(job, other):
    for rank, twin in zip(job.ranks, other.ranks, strict=True):
        steps = rank.trace.keys() & twin.trace.keys()
        assert steps
        for step in sorted(steps):
            np.testing.assert_equal(twin.trace[step], rank.trace[step], f"at step {step}")


def add(value, region=WHOLE, field="depth"):
    return "mud", "add", {"field": field, "value": value, "region": region}


def own(name, region=WHOLE, **args):
    return "mud", name, {"region": region, **args}


def together(world, user, *calls):
    """Has one ballot find all of these. Returns their outcomes, and the collectives that they added."""
    first, thaw = world.job.step, world.freeze("rank0")
    tickets = [user.call(lambda run, it=it: run[it[0]].command(it[1], **it[2])) for it in calls]
    world.run(0.2)
    thaw()
    outcomes = [user.call(lambda run, it=it: it.wait()) for it in tickets]
    world.run(0.2)
    check_every_dt(world.job)
    return outcomes, sum([count - 1 for step, count in world.job.ranks[0].taken.items() if step > first])


@pytest.fixture
def basin(boot):
    def start(**shape):
        world = boot(**{"toy": Basin} | STILL | shape)
        world.run(1)
        return world, world.user("ann").ready()

    return start


async def _done(sending):
    return await (await sending).wait()


def _draw_call(random):
    left = random.randrange(WIDTH)
    region, bad_rank = (left, 0, random.randint(left + 1, WIDTH), 2), random.choice([-1] * 12 + [0, 1, 2, 3])
    return random.choice(
        [add(random.uniform(-30, 30), region)] * 6
        + [("mud", "set", {"field": "depth", "value": random.uniform(-9, 9), "region": region})] * 2
        + [("knobs", "set", {"gain": random.uniform(0, 9)}), add(1, region, "bed")]
        + [add(random.uniform(-9, 9), region, name) for name in ("silt", "silt", "silt", "alias")]
        + [own("mark", region, bad_rank=bad_rank, now=random.random() < 0.2)] * 2
        + [own("dig", region, bad_rank=bad_rank), own("dig_checked", region, bad_rank=bad_rank)]
    )
