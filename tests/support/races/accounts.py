"""The helpers that tests/races/test_accounts.py shares with other tests."""

from __future__ import annotations

import numpy as np

import livesteer
from tests.simulator.toy import Toy


def allowance_of(rank):
    return rank.steering._boundary.accounts.controller.allowance


class Binding(Toy):
    """Its `set_rows` takes 5 ms. It calls that only if the library is looking, unless it is `eager`."""

    eager = False

    def declare(self):
        super().declare()
        self.steering.parameters("knobs", gain=livesteer.Param(1.0))
        self.steering._commands._reactions.by_effect.clear()
        self.dots, self.bound = self.steering.points("dots", domain=(0, 0, 1, 1), fields={}), 0

    def __array__(self, *_, **__):
        self.process.cpu_s += 0.005
        self.bound += 1
        return np.array([(0.5, 0.5)])

    def between_steps(self):
        if self.eager or self.steering.looking:
            self.dots.set_rows([self.rank], self)


def share_of_binding(world, seconds):
    began, bound = world.now, world.job.ranks[0].bound
    world.run(seconds)
    return 0.005 * (world.job.ranks[0].bound - bound) / (world.now - began)
