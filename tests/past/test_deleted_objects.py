"""Answers that reach a gateway only after their object has been deleted, or declared in another way."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from tests.past.ponds import POND, Pond, reach
from tests.simulator.world import World
from tests.support.past.records import alarms, do, read, start

HIGHEST = "lake", "max", {"field": "level"}


class Lake(Pond):
    """Its level is the step. At each of `changes`, it is declared with that width, or only deleted if that is 0."""

    changes = {}  # noqa: RUF012

    def declare(self):
        super().declare()
        self._declare_lake(8)

    def _declare_lake(self, width):
        lake = self.steering.mesh(
            "lake", domain=(0, 0, width, 1), cells=(len(self.job.nodes), 1), fields={"level": "m"}
        )
        lake.set_layout(0, (self.rank, 0), (self.rank + 1, 1))
        lake["level"] = lambda: np.full((1, 1), float(self.step))

    def between_steps(self):
        super().between_steps()
        if self.step in self.changes:
            self.steering.delete("lake")
            if width := self.changes[self.step]:
                self._declare_lake(width)


@pytest.mark.parametrize("down", [("gateway0",), ("station0", "station1")])
@pytest.mark.parametrize("changes", [{100: 0}, {100: 16}, {70: 16, 80: 8, 85: 24, 100: 0}])
def test_an_outage_loses_no_step_of_an_object_that_is_deleted_meanwhile(down, changes, monkeypatch):
    monkeypatch.setattr(Lake, "changes", changes)
    with World(replace(POND, toy=Lake)) as world:
        user = start(world)
        first = do(user, "record", "quay", *HIGHEST).step
        do(user, "alarm", "high", *HIGHEST, above=89.5, then=[("pond", "set", {"gate": 1.0})])
        reach(world, 60)
        for name in down:
            world.kill(name)
        world.until(lambda: world.job.step > 120, "the run has stopped")
        for name in down:
            world.start(name)
        reach(world, 220)
        series, [alarm] = read(user, until_step=99), alarms(user)
        assert series.steps.tolist() == series.values.tolist() == list(range(first, 100)) and not series.gaps
        assert (alarm.step, alarm.steps_missed, world.job.ranks[0].pond["gate"]) == (90, 0, 1)
