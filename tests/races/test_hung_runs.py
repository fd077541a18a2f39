"""A hung run has a step that can be read whole, and status names who holds it up."""

from __future__ import annotations

import numpy as np
import pytest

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


class Managed(Plate):
    def shares(self):
        return self.rank > 0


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


def hang(world, after=1):
    world.job.ranks[1].hangs_at = world.job.step + after
    world.run(4 + (after + 70) * world.shape.step_s)  # with no reduction, the other rank goes on until a ballot ends


def assert_readable(user):
    questions = [("plate", view, {"field": "step"}) for view in ("min", "max")]
    low, high = user.call(lambda run: run.query_all(questions, last_kept=True))
    assert low.value == high.value == low.step


@pytest.mark.parametrize("stations", [0, 1])
@pytest.mark.parametrize("toy", [Plate, Managed, Migrating, Private])
@pytest.mark.parametrize("reduces", [True, False])
def test_whatever_the_solvers_arrays_and_whenever_it_hangs(boot, toy, reduces, stations):
    world, user = start(boot, toy=toy, reduces=reduces, stations=stations)
    for after in range(3, 12):
        hang(world, after)
        assert_readable(user)
        assert user.call(lambda run: run.status()).holding_up == ["node1"]
        world.job.ranks[1].hangs_at = -1
        world.run(1)


def test_after_an_agent_has_been_paused(boot):
    world, user = start(boot, toy=Plate)
    for _ in range(3):
        thaw = world.freeze("agent0")
        world.run(8.3)
        hang(world)
        thaw()
        world.run(3)
        assert_readable(user)
        world.job.ranks[1].hangs_at = -1


@pytest.mark.parametrize("toy", [Plate, Private])
@pytest.mark.parametrize("reduces", [True, False])
def test_after_all_of_steering_has_restarted(boot, toy, reduces):
    world, user = start(boot, toy=toy, reduces=reduces)
    hang(world, 7)
    for name in world.names:
        world.kill(name)
    for name in world.names:
        world.start(name)
    world.run(5)
    assert_readable(user)
