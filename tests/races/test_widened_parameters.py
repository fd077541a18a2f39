"""A number that doesn't fit a parameter's type, which the solver assigns once the run is under way."""

from __future__ import annotations

import math

import numpy as np
import pytest

import livesteer
from livesteer import Param
from tests.races.support import steer
from tests.races.test_objects import Gauged, at_next_step


def declared(steering):
    return steering.parameters("job", dt=Param(60), every=Param(3), on=Param(False), most=Param(type="int"))


def test_it_ends_no_run_and_a_resume_computes_alike():
    job = declared(steering := livesteer.attach())
    steering.apply(0)
    job["dt"], job["every"], job["on"], job["most"] = np.array([7.5]), 2.0, 2, math.inf
    assert repr(job.values) == "{'dt': 7.5, 'every': 2, 'on': True, 'most': inf}"
    assert [it.type for it in job.spec.params.values()] == ["float", "int", "bool", "float"]
    job["dt"] = 8
    resumed = declared(livesteer.attach(resume=steering.checkpoint()))
    assert (repr(resumed.values), resumed.spec) == (repr(job.values), job.spec) and type(job["dt"]) is float


class Halving(Gauged):
    def declare(self):
        super().declare()
        self.dials = declared(self.steering)


@pytest.mark.parametrize("name", ["dt", "most"])
@pytest.mark.parametrize("first", [(0,), (2,), (0, 1, 2, 3)])
def test_clients_may_then_set_fractions_though_not_every_rank_has_assigned_one(boot, first, name):
    world = boot(toy=Halving, checkpoint_every=10**6)
    user = world.user("ann").ready()
    assert steer(user, "job", "set", every=4).status == "applied"
    at_next_step(world, lambda rank: rank.rank in first and rank.dials.__setitem__(name, 7.5))
    world.run(1)
    assert steer(user, "job", "set", **{name: 2.5}).status == "applied"
    world.run(1)
    assert [rank.dials[name] for rank in world.job.ranks] == [2.5] * 4
