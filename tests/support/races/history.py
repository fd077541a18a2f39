"""The helpers that tests/races/test_history.py shares with other tests."""

from __future__ import annotations

import numpy as np

from livesteer import Field, Param
from tests.races.support import restart_ranks
from tests.support.races.schedules import Timed, done


class Plant(Timed):
    """A test changes these attributes between attempts."""

    may_stop = True
    survey: float | None = 7.0
    flow_unit = silt_unit = "m3/s"
    clock = 10
    has_load = True

    def declare(self):
        super().declare()
        self.inlet = self.steering.parameters("inlet", flow=Param(0.0, self.flow_unit), id=Param(0))
        self.silt, fields = np.full(1, 8.0), {"silt": Field(self.silt_unit, high=20)}
        pond = self.steering.points("pond", domain=(0, 0, 9, 1), fields=fields)
        pond.set_rows([self.rank], [(self.rank, 0.5)])
        pond["silt"] = lambda: self.silt

        def load(target):
            if self.survey is None:
                raise FileNotFoundError("survey")
            target.edit("silt")[...] += self.survey

        if self.has_load:
            pond.command(load)

        @self.inlet.command
        def number(target):
            target["id"] = self.steering.index

        @pond.command
        def dredge(target, failing: int, first: bool):
            target.edit("silt")[...] = 0
            if self.rank == failing and first:
                raise ValueError("the dredger has sunk")
            self.least = self.steering.agree(float(self.rank))
            if self.rank == failing:
                raise ValueError("the dredger has sunk")

    def time_of(self, step):
        return (step / self.clock,) if self.clock else ()


def outcomes(user):
    return [it.outcome for it in user.call(lambda run: run.history())]


def resume(world, checkpoint=None, **options):
    """Returns the job once it has stopped, or is past the first attempt's end."""
    last = world.jobs[0].step
    restart_ranks(world, checkpoint, **options)
    world.until(lambda: world.job.ended or world.job.step > last + 25, "the attempt has not caught up")
    world.run(0.5)
    return world.job


def at_time(user):
    return done(user, lambda run: run.schedule("inlet", "set", {"flow": 5}, at_time=4.0))
