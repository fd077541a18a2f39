"""Plain uses that add more than the budget, each beside the nearest one that does not."""

import pytest

from livesteer.rank.boundary.presenter import Presenter
from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.seams import watch
from tests.simulator.toy import PATCHES
from tests.simulator.traffic import Stream, Team, measure
from tests.support import unmet
from tests.support.simulator.budget import BUDGET
from tests.support.simulator.monitors import done

SHORT_STEPS = Costs(step_s=0.002, monitors_s=5e-5, upkeep_s=3e-5, binding_s=0)
ORDERED_S = 8e-5  # at every step while a monitor is in force. Upkeep is then 2.6%; real runs had 2.4 to 4.1.


def add(run, _):
    return run["row"].add("level", 1.0, region=(0, 0, PATCHES, 1), timeout=30)


@pytest.mark.parametrize("sway", [0, 0.4])
def test_four_builtin_writes_a_second_fit_the_budget_of_a_solver_with_no_reduction(sway):
    with CoreWorld(Costs(step_s=0.04, reduces=False, sway=sway), "", True, ranks_per_core=1) as world:
        world.boot()
        writes = Stream(Team(world, "team", 4), add, 4)
        world.run(10)
        assert measure(world, 30).added < BUDGET
    assert writes.served > 0


@pytest.mark.parametrize("gauge", [False, True])
def test_short_steps_fit_the_budget(gauge):
    with CoreWorld(SHORT_STEPS, "", True, nodes=1, ranks_per_core=1) as world:
        world.enter_context(watch(Presenter, "_serve", before=lambda *_: world.scheduler.running.compute(ORDERED_S)))
        world.boot()
        if gauge:
            place = {"field": "level", "at": (1, 0.5)}
            world.user("ann").call(lambda run: done(run.record("gauge", "row", "probe", place)))
        world.run(20)  # Monitors may run ahead at first.
        assert measure(world, 10).added < BUDGET


def test_a_gauge_that_is_only_a_little_too_expensive_is_soon_held_to_the_budget():
    with CoreWorld(SHORT_STEPS, "", True, nodes=1, ranks_per_core=1) as world:
        world.enter_context(
            watch(Presenter, "_serve", before=lambda *_: world.scheduler.running.compute(ORDERED_S / 2))
        )
        world.boot()
        place = {"field": "level", "at": (1, 0.5)}
        world.user("ann").call(lambda run: done(run.record("gauge", "row", "probe", place)))
        assert measure(world, 10).added < BUDGET


@unmet("bug 942: a record runs ahead of the budget before it leaves steps out")
def test_a_gauge_fits_the_budget_of_short_steps_from_the_start():
    with CoreWorld(SHORT_STEPS, "", True, nodes=1, ranks_per_core=1) as world:
        world.enter_context(watch(Presenter, "_serve", before=lambda *_: world.scheduler.running.compute(ORDERED_S)))
        world.boot()
        place = {"field": "level", "at": (1, 0.5)}
        world.user("ann").call(lambda run: done(run.record("gauge", "row", "probe", place)))
        assert measure(world, 5).added < BUDGET
