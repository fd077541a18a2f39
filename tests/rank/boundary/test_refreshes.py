"""After a false `looking`, the last step is kept only if the solver has been seen to bring its objects up to date."""

from __future__ import annotations

import numpy as np
import pytest

from tests.races.support import answered
from tests.simulator.toy import Toy
from tests.simulator.world import Shape, World
from tests.support.races.schedules import run_to


class TwoParts(Toy):
    """It sets its mesh, and its gauges, whenever the rule for each says so. Rules are given `looking` and `last`."""

    rules: tuple
    may_track = True

    def declare(self):
        super().declare()
        self.gauges = self.steering.points("gauges", domain=(0, 0, 1, 1), fields={"depth": "m"})
        self.gauges.set_rows([self.rank], [(0.5, 0.5)])
        self.gauges["depth"] = lambda: np.zeros(1)

    def between_steps(self):
        self.told = self.steering.looking
        sets_mesh, sets_gauges = (rule(self, self.told, self._is_last()) for rule in self.rules)
        if sets_mesh:
            self._laid_out = None
            super()._show()
        if sets_gauges:
            self.gauges.set_rows([self.rank], [(0.5, 0.5)])

    def _show(self):
        pass


class FillsOnly(TwoParts):
    """It makes no call for its mesh, unless patches have moved."""

    def between_steps(self):
        self.told = self.steering.looking
        if self.told:
            Toy._show(self)
        self.gauges.set_rows([self.rank], [(0.5, 0.5)])


class Reopening(TwoParts):
    """Its last step repeats `agree`, until one finds that something is looking after all."""

    def between_steps(self):
        super().between_steps()
        if self._is_last():
            self.job.waiting = True
            while not (self.steering.agree(float(getattr(self.job, "is_acked", False))) and self.steering.looking):
                self.process.sleep(0.01)


RULES = {
    "sound": lambda toy, looking, last: looking or last,
    "careless": lambda toy, looking, last: looking,
    "careless on rank 1": lambda toy, looking, last: looking or (last and toy.rank != 1),
    "on rank 0": lambda toy, looking, last: (looking or last) and toy.rank == 0,
    "always": lambda toy, looking, last: True,
    "at the end": lambda toy, looking, last: last,
    "never": lambda toy, looking, last: False,
}


def is_kept(kind, *rules):
    with World(Shape(toy=type("Solver", (kind,), {"rules": [RULES[it] for it in rules]}), lane="boundary")) as world:
        world.boot()
        user = world.user("ann").ready()
        run_to(world, 30)
        world.job.end()
        world.until(lambda: world.job.ended, "the run has not ended")
        world.run(0.5)
        assert not world.job.ranks[0].told
        kept = answered(world, user.ask()).reply.step == world.job.step  # The world checks the reply's values.
        assert kept != any("if last or steering.looking" in line for line in world.story)
        return kept


@pytest.mark.parametrize("gauges", ["sound", "on rank 0", "always", "at the end", "never"])
def test_a_solver_that_sets_its_objects_again_keeps_its_last_step(gauges):
    assert is_kept(TwoParts, "sound", gauges)


@pytest.mark.parametrize(
    ("mesh", "gauges"),
    [
        *[("careless", it) for it in ("careless", "sound", "always", "at the end", "never")],
        ("careless on rank 1", "sound"),
        ("sound", "careless"),
    ],
)
def test_a_step_is_not_kept_if_any_object_may_be_stale(mesh, gauges):
    assert not is_kept(TwoParts, mesh, gauges)


def test_calls_that_are_made_at_every_step_prove_nothing():
    assert not is_kept(FillsOnly)


def test_a_track_that_starts_in_a_reopened_last_step_takes_that_step():
    with World(Shape(toy=type("Solver", (Reopening,), {"rules": [RULES["sound"]] * 2}), lane="boundary")) as world:
        world.boot()
        user = world.user("ann").ready()
        run_to(world, 30)
        world.job.end()
        world.until(lambda: getattr(world.job, "waiting", False), "the last step has not come")
        user.call(lambda run: run["row"].track("peak", "level"))
        world.job.is_acked = True
        world.until(lambda: world.job.ended, "the run has not ended")
        world.run(0.5)
        track = user.call(lambda run: run["row"].tracked("peak"))
        assert not world.job.ranks[0].told and (track.step, track.steps_missed) == (world.job.step, 0)
