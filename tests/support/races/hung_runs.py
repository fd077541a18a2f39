"""The helpers that tests/races/test_hung_runs.py shares with other tests."""

from __future__ import annotations

import numpy as np

from livesteer import Field
from tests.races.support import answered
from tests.simulator.toy import Toy

SIDE = 400  # so large that buffers are reused at once


class Plate(Toy):
    """It also has a plate, each cell of which holds the step. At `hangs_at` it stops, with that half written."""

    hangs_at = -1

    def shares(self):
        return True

    def holds(self):
        return True

    def declare(self):
        super().declare()
        self.plate = self.steering.mesh("plate", domain=(0, 0, 4, 1), cells=(4 * SIDE, SIDE), fields={"step": Field()})
        self.cells = (self.steering.share if self.shares() else np.array)(np.zeros((1, SIDE, SIDE)))
        self.plate["step"] = lambda: self.cells
        self._held = None

    def _advance(self):
        self.steering.writing()
        if self._held != self.holds():
            self._held = self.holds()
            corners = np.array([(self.rank * SIDE, 0)] * self._held, int).reshape(-1, 2)
            self.plate.set_layout([0] * len(corners), corners, corners + SIDE)
        self.cells[0, :100] = self.step
        while self.step == self.hangs_at:
            self.process.sleep(0.05)
        self.cells[...] = self.step
        super()._advance()


class Migrating(Plate):
    def holds(self):
        return self.step // 5 % 2 == self.rank % 2


class Private(Plate):
    def shares(self):
        return False


def start(boot, **shape):
    world = boot(**{"nodes": 2, "ranks": 2, "step_s": 0.1} | shape)
    user = world.user("ann").ready()
    answered(world, user.ask("sum"))
    world.run(2)
    return world, user


def assert_readable(user):
    questions = [("plate", view, {"field": "step"}) for view in ("min", "max")]
    low, high = user.call(lambda run: run.query_all(questions, last_kept=True))
    assert low.value == high.value == low.step
