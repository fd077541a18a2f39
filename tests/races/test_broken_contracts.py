"""What an ordinary run shows for a solver that breaks a contract about `looking`, or about its hooks."""

import numpy as np
import pytest

from tests.simulator.toy import Toy
from tests.support import unmet
from tests.support.races.end_step import LEFT, WHOLE, Basin, _done, basin, check_same_states  # noqa: F401
from tests.support.races.schedules import run_to

# ruff: noqa: F811


class HalfRefreshing(Toy):
    """It sets its rows if anything is looking or the step is its last, but fills its array only in the first case."""

    def declare(self):
        super().declare()
        self.clock, self.ticks = self.steering.points("clock", domain=(0, 0, 9, 1), fields={"tick": ""}), np.zeros(1)
        self.clock["tick"] = lambda: self.ticks

    def between_steps(self):
        if (looking := self.steering.looking) or self._is_last():
            self.clock.set_rows([self.rank], [(self.rank, 0.5)])
        if looking:
            self.ticks[...] = self.step


@unmet("bug 2056: its calls are those of a sound solver")
def test_a_last_step_whose_arrays_are_stale_is_not_shown(boot):
    world = boot(toy=HalfRefreshing, lane="boundary", move_every=10**6)
    user = world.user("ann").ready()
    run_to(world, 30)
    world.job.end()
    world.until(lambda: world.job.ended, "the run has not ended")
    world.run(0.5)
    reply = user.call(lambda run: run["clock"].max("tick", last_kept=True))
    assert reply.step < world.job.step or reply.value == reply.step


class Copying(Basin):
    """Its proposal works out the step, which `on_access` copies into a field."""

    proposed = -1

    def declare(self):
        super().declare()
        self.copy = np.zeros((2, self.part))
        self.mud["alias"] = lambda: self.copy

    def _propose(self):
        self.proposed = self.step
        return super()._propose()

    def _lay_out(self):
        super()._lay_out()
        if hasattr(self, "copy"):
            self.copy[...] = self.proposed


@pytest.mark.parametrize("region", [WHOLE, LEFT], ids=["all ranks", "one rank"])
def test_on_access_shows_this_steps_diagnostics_in_a_step_with_a_write(basin, region):
    world, user = basin(toy=Copying, step_s=0.3, unevenness=0.0)
    world.run(3)
    for _ in range(4):
        step = user.call(lambda run: _done(run["mud"].add("depth", 1, region=region))).step
        reply = user.call(lambda run: run["mud"].min("alias"))
        assert reply.value == reply.step == step


class Marking(Copying):
    """Its `on_edit` carries that diagnostic into the state."""

    def _note_edit(self, field, rows):
        self.marks = self.proposed


@unmet("bug 2055: `on_edit` runs before the proposal or after it")
def test_a_replay_is_alike_though_on_edit_uses_a_diagnostic(basin):
    world, user = basin(toy=Marking, step_s=0.3, unevenness=0.0)
    world.run(3)
    step = user.call(lambda run: _done(run["mud"].add("silt", 1))).step
    world.run(2)
    check_same_states(world.job, world.replay(step + 2, ranks=4))
