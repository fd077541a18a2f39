"""The helpers that tests/simulator/test_budget.py shares with other tests."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager

from tests.simulator.cores import CoreWorld, Costs

BUDGET, STATUS_ERROR = 0.05, 0.01
STEP_S, ACK_S = 0.1, 0.02
LAYOUTS = {
    "ordinary": {"lane": "boundary"},
    "frames on shared cores, three gateways": {"lane": "", "gateways": 3},
    "tuned": {"lane": "", "spare": True},
}

# A user may start a burst ahead of the budget, which a run of a few seconds would show.
ONSET_S, LASTING_S = 5, 25


@contextmanager
def started(layout: str, costs: Costs) -> Iterator[CoreWorld]:
    with CoreWorld(costs, **LAYOUTS[layout]) as world:
        world.boot()
        world.run(2)
        yield world
