"""The helpers that tests/races/test_schedules.py shares with other tests."""

from __future__ import annotations

import livesteer
from tests.support.races.objects import Gauged


class Gated(Gauged):
    """It notes the gate as each step was published, and gives the model time only to `publish`."""

    def declare(self):
        super().declare()
        self.seen, self.effects = {}, {}
        gate = self.steering.parameters("gate", opening=livesteer.Param(0.0))
        self.steering.parameters("pump", effects=("dt",), rate=livesteer.Param(0.0))
        apply, publish = self.steering.apply, self.steering.publish

        def applying(step, **last):
            self.effects[step] = apply(step, *self.time_of(step), **last)

        def publishing(step, time):
            publish(step, time)
            self.seen[step] = gate["opening"]

        def wide_enough(target, by: float):
            if self.rank == 3 and by < 0:
                raise ValueError("it can only widen")

        @gate.command(check=wide_enough, cost_s=0.01)
        def widen(target, by: float):
            target["opening"] += by

        self.steering.apply, self.steering.publish = applying, publishing

    def time_of(self, step):
        return ()


class Timed(Gated):
    def time_of(self, step):
        return (step / 10,)


def done(user, send):
    async def act(run):
        return await (await send(run)).wait()

    return user.call(act)


def widen_at(user, by=1.0, **moment):
    return done(user, lambda run: run.schedule("gate", "widen", {"by": by}, **moment))


def actions(user):
    records = user.call(lambda run: run.history())
    return [(it.index, it.outcome.status, it.outcome.step) for it in records if it.outcome and it.outcome.action]


def listed(user):
    return [it.index for it in user.call(lambda run: run.schedules())]


def run_to(world, step):
    world.until(lambda: min(rank.step for rank in world.job.ranks) > step + 2, "the step has not come")
    world.run(0.3)
