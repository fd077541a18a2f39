"""A checkpoint that rounds the positions of still points leaves their ids sound."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer import Field
from tests.races.support import restart_ranks, steer
from tests.simulator.toy import Toy
from tests.support.races.agreement import group
from tests.support.races.repeats_by_id import WRITE, flowing
from tests.support.races.schedules import run_to

REFUSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 762: only 16 positions are kept")


class Wells(Toy):
    may_stop = True
    decimals = 12

    def declare(self):
        super().declare()
        wells = self.steering.points("wells", domain=(0, 0, 12, 1), fields={"flow": Field("m3/s", writable=True)})
        self.places = np.arange(self.rank, 12, self.comm.size)
        wells.set_rows(self.places, np.round([(it + 1 / 3, 0.5) for it in self.places], self.decimals))
        self.flow = np.zeros(len(self.places))
        wells["flow"] = lambda: self.flow


@pytest.mark.parametrize(("decimals", "writes"), [(12, 1), (12, 9), (3, 1), (1, 8), pytest.param(3, 9, marks=REFUSED)])
def test_a_write_by_id_is_repeated_after_a_text_checkpoint(boot, monkeypatch, decimals, writes):
    world = boot(toy=Wells)
    user = world.user("ann").ready()
    group(user, *[WRITE] * writes) if writes > 1 else steer(user, *WRITE[:2], **WRITE[2])
    run_to(world, last := world.job.step + 40)
    first = world.job
    monkeypatch.setattr(Wells, "decimals", decimals)
    restart_ranks(world, None, len(first.ranks))
    world.until(lambda: world.job.ended or world.job.step > last, "the attempt has not caught up")
    assert not world.job.refusal
    assert flowing(world.job) == flowing(first) == [1, 4]


@pytest.mark.parametrize(
    ("before", "after", "stops"),
    [
        ([5000, 8000], [8000], True),
        ([5400, 5000], [5000], True),
        ([5003.25, 5004.75], [5004.75], True),
        ([5000.5, 9000], [5000, 5001], True),
        ([5000.123456, 5000.2], [5000.12, 5000.2], False),
        ([5000.12, 5000.2], [5000.123456, 5000.2], False),
    ],
)
def test_the_nearest_point_is_the_same_only_if_rounding_explains_its_place(boot, before, after, stops):
    class Listed(Toy):
        may_stop = True

        def declare(self):
            super().declare()
            xs = (before if self.steering.attempt == 1 else after) * (self.rank == 1)
            pumps = self.steering.points("pumps", domain=(0, 0, 10_000, 1), fields={"rate": Field(writable=True)})
            pumps.set_rows(np.arange(len(xs)), np.reshape([(x, 0.5) for x in xs], (-1, 2)))
            pumps["rate"] = lambda rate=np.zeros(len(xs)): rate

    world = boot(toy=Listed)
    last = steer(world.user("ann").ready(), "pumps", "set", field="rate", value=7, ids=[0]).step
    restart_ranks(world, None)
    world.until(lambda: world.job.ended or world.job.step > last, "the attempt has not caught up")
    assert ("its ids at other places" in world.job.refusal) == stops
