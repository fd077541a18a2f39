"""A write by id that is repeated reaches the same points, on any number of ranks, or the attempt stops."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer import Field
from tests.races.support import restart_ranks, steer
from tests.simulator.toy import Toy
from tests.support.races.agreement import group
from tests.support.races.repeats_by_id import WRITE, flowing
from tests.support.races.schedules import done, run_to


class Wells(Toy):
    """Twelve still points, which are dealt out to the ranks in turn."""

    may_stop = True

    def declare(self):
        super().declare()
        wells = self.steering.points(
            "wells", domain=(0, 0, 12 + self.comm.size, 1), fields={"flow": Field("m3/s", writable=True)}
        )
        self.places = np.arange(self.rank, 12, self.comm.size)
        wells.set_rows(self.ids(), [(it + 0.5 + 1e-15 * self.comm.size, 1e-17 * self.comm.size) for it in self.places])
        self.flow = np.zeros(len(self.places))
        wells["flow"] = lambda: self.flow

    def ids(self):
        return self.places


class Renumbered(Wells):
    def ids(self):
        return self.rank * len(self.places) + np.arange(len(self.places))


@pytest.mark.parametrize("how", ["alone", "group", "scheduled"])
@pytest.mark.parametrize(("toy", "ranks", "stops"), [(Wells, 3, False), (Renumbered, 4, False), (Renumbered, 3, True)])
def test_a_repeat_reaches_the_same_points_or_says_why_not(boot, toy, ranks, stops, how):
    world = boot(toy=toy)
    user = world.user("ann").ready()
    if how == "scheduled":
        done(user, lambda run: run.schedule(*WRITE, at_step=world.job.step + 20))
    else:
        group(user, WRITE, WRITE) if how == "group" else steer(user, *WRITE[:2], **WRITE[2])
    run_to(world, last := world.job.step + 40)
    first = world.job
    restart_ranks(world, None, ranks)
    world.until(lambda: world.job.ended or world.job.step > last, "the attempt has not caught up")
    for job in (world.job, world.replay(last, ranks=ranks)):
        assert ("its ids at other places" in job.refusal) == stops
        assert stops or flowing(job) == flowing(first)
