"""From the very step at which ranks assign a parameter differently, no reply has one rank's value."""

import math

import pytest

from livesteer import Param
from tests.simulator.toy import Toy
from tests.support import unmet
from tests.support.races.schedules import run_to

FIRST = 33


class Heating(Toy):
    """It assigns its parameter at every step, before its reduction. Rank 1 has its own value from step FIRST."""

    lacking_rank = -1

    def declare(self):
        super().declare()
        self.taken = {}
        if self.rank != self.lacking_rank:
            self.stove = self.steering.parameters("stove", power=Param(0.0))

    def power(self):
        return float(self.step >= FIRST and self.rank == 1)

    def assign(self):
        if self.rank != self.lacking_rank:
            self.stove["power"] = self.power()

    def _advance(self):
        calls = self.comm.calls
        self.assign()
        super()._advance()
        self.taken[self.step] = self.comm.calls - calls


class Rising(Heating):
    def power(self):
        return self.step + super().power()


class Sound(Heating):
    def power(self):
        return float(self.step)


class Late(Heating):
    """It assigns after its reduction."""

    def assign(self):
        pass

    def between_steps(self):
        super().assign()


def powers(world):
    user, found = world.user("ann").ready(), {}
    run_to(world, 10)
    while world.job.step < FIRST + 5:
        reply = user.call(lambda run: run["stove"].values())
        found[reply.step] = reply.value["power"]
    assert {FIRST - 1, FIRST} <= found.keys()
    return found


@pytest.mark.parametrize("lane", ["", "boundary"], ids=["frames", "boundary"])
@pytest.mark.parametrize(
    "toy", [Heating, Rising, pytest.param(Late, marks=unmet("bug 833: no reduction follows the assignment"))]
)
def test_no_reply_has_one_ranks_value(boot, toy, lane):
    for step, power in powers(boot(toy=toy, lane=lane, step_s=0.3, checkpoint_every=10**6)).items():
        assert math.isnan(power) == (step >= FIRST), step


@pytest.mark.parametrize("lacking_rank", [-1, 2])
def test_a_sound_solver_that_assigns_at_every_step_takes_no_more_collectives(boot, lacking_rank):
    world = boot(toy=type("Solver", (Sound,), {"lacking_rank": lacking_rank}), step_s=0.3, checkpoint_every=10**6)
    assert all(step == power for step, power in powers(world).items())
    assert {count for step, count in world.job.ranks[0].taken.items() if step > 20} == {1}
