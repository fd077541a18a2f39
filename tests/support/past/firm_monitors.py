"""The helpers that tests/past/test_firm_monitors.py shares with other tests."""

from __future__ import annotations

from contextlib import contextmanager
from dataclasses import replace

import numpy as np

import livesteer
from tests.past.ponds import Depth, Pond
from tests.simulator.cores import CoreWorld, Costs
from tests.support.past.records import do

STEP_S = 0.05


class ExpensiveDepth(Depth):
    params = {"name": livesteer.Param("")}  # noqa: RUF012

    def evaluate(self, pieces, args):
        ExpensivePond.spend(args["name"])
        return super().evaluate(pieces, args)


class ExpensivePond(Pond):
    """`world.expensive` has the share of a step that fetching the sea takes, and that each monitor's view does."""

    @classmethod
    def spend(cls, name):
        cls.world.scheduler.running.compute(STEP_S * cls.world.expensive.get(name, 0.0))

    def declare(self):
        super().declare()
        self.pond.view("expensive", f"{__name__}:ExpensiveDepth")
        flow = self.steering.mesh("flow", domain=(0, 0, 2, 1), cells=(2, 1), fields={"u": "m/s", "v": "m/s"})
        flow.set_layout(0, (self.rank, 0), (self.rank + 1, 1))
        for field in "uv":
            flow[field] = lambda field=field: self.spend(field) or np.zeros((1, 1))

    def _fetch(self):
        self.spend("sea")
        return super()._fetch()


@contextmanager
def day(lane="boundary", reduces=True, unevenness=0.0, **costs):
    world = ExpensivePond.world = CoreWorld(
        Costs(step_s=STEP_S, view_s=1e-5, **costs), lane, True, nodes=2, ranks_per_core=1
    )
    steps = {"step_s": STEP_S, "reduces": reduces, "unevenness": unevenness}
    world.shape, world.expensive = replace(world.shape, toy=ExpensivePond, checkpoint_every=40, **steps), {}
    with world:
        world.boot()
        world.run(2)
        yield world, world.user("ada").ready()


def order(user, kind, name, **more):
    return do(user, kind, name, "pond", "expensive", {"name": name}, **more)
