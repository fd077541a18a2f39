"""The helpers that tests/races/test_objects.py shares with other tests."""

from __future__ import annotations

import numpy as np

import livesteer
from tests.simulator.toy import Toy


class Gauged(Toy):
    """Ranks 1 and 2 have a gauge each. `at_next_step` has all ranks do something at one boundary."""

    owners = (1, 2)

    def declare(self):
        super().declare()
        self.pokes, self.plans = [], {}
        self.create()

    def between_steps(self):
        for action in self.plans.pop(self.step, ()):
            action(self)

    def unit(self):
        return "m"

    def delete(self):
        self.steering.delete("gauges")

    def create(self):
        if self.rank not in self.owners:
            return
        gauges = self.steering.points(
            "gauges", domain=(0, 0, 9, 9), fields={"level": livesteer.Field(self.unit(), writable=True)}
        )
        gauges.set_rows([self.rank], [(self.rank, 1)])
        gauges["level"] = lambda array=np.array([10.0 * self.rank]): array

        @gauges.command
        def poke(target, fails_on: int = -1) -> int:
            if self.rank == fails_on:
                raise RuntimeError("the gauge is stuck")
            self.pokes.append(self.steering.step)
            return 1


def at_next_step(world, *actions):
    step = world.job.step + 1
    for rank in world.job.ranks:
        rank.plans[step] = actions
