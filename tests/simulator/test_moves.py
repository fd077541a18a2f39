"""A fault or a move doesn't restart the work: steps are long here, so a query that loses its boundary often fails."""

from __future__ import annotations

import pytest

from livesteer.gateway.flights import Flights
from tests.simulator.seams import watch
from tests.simulator.toy import PATCHES
from tests.simulator.traffic import Stream
from tests.support.simulator.slow_parts import running

STEP_S = 2.4


def total(world, counter):
    return sum(world.roles[f"gateway{it}"].counters[counter] for it in range(world.shape.gateways))


def whole_row(run, random):
    """It needs every node, and shares no other query's answer."""
    return run["row"].sum("level", region=(random.random() / 100, 0, PATCHES, 1), timeout=5, allow_partial=True)


def until_before_a_boundary(world, before_s):
    step = world.job.step
    world.until(lambda: world.job.step > step, "the step has not ended")
    world.run(STEP_S - before_s)


def steady(site):
    """Replaces the site's load, once the stations have a timetable."""
    site.world.run(6 * STEP_S)
    site.queries.stop()
    site.world.run(2 * STEP_S)
    return Stream(site.queries._team, whole_row, 30)


@pytest.mark.parametrize("before_s", [1.6, 1.2, 0.6, 0.3, 0.05, -0.05])
@pytest.mark.parametrize(("hurt", "victim"), [("freeze", "station1"), ("kill", "station1"), ("freeze", "gateway1")])
def test_a_fault_at_any_moment_of_a_long_step_fails_no_query(hurt, victim, before_s):
    with running(10, lane="boundary", step_s=STEP_S, unevenness=0.0) as site:
        world, queries = site.world, steady(site)
        until_before_a_boundary(world, before_s)
        undo = getattr(world, hurt)(victim)
        world.run(3)
        undo() if undo else world.start(victim)
        world.run(3 * STEP_S)
        assert queries.served == 1


@pytest.mark.parametrize("victim", ["station1", "agent1"])
def test_answers_that_die_with_a_process_are_sent_again_and_not_made_again(victim):
    with running(10, lane="boundary", step_s=STEP_S, unevenness=0.0) as site:
        world, queries = site.world, steady(site)
        until_before_a_boundary(world, 0.01)
        step, retried = world.job.step, total(world, "queries_retried")
        mend = world.cut("node1", one_way=True)
        world.run(0.1)
        world.kill(victim, quietly=True)
        world.network.reset("node1")
        mend()
        world.start(victim)
        queries.forget()
        world.run(STEP_S / 2)
        assert world.job.step == step + 1 and total(world, "queries_retried") == retried
        assert len(queries.waits) > 40 and queries.served == 1


def test_only_a_query_that_has_time_for_one_boundary_but_not_two_leaves_early():
    with running(10, lane="boundary", step_s=6.0, unevenness=0.0) as site:
        world, sent = site.world, []
        world.run(36)
        step = world.job.step
        world.until(lambda: world.job.step > step, "the step has not ended")
        world.run(0.2)
        site.queries.stop()
        with watch(Flights, "launch", before=lambda _, flights, mark: sent.extend(flights)):
            short, _, long = [site.clients[0].ask("sum", it, it + 1, timeout_s=it * 4 - 1) for it in (1, 2, 8)]
            world.run(2)
            assert [round(it.request.timeout_s) for it in sent] == [7]
            world.run(6)
        assert [round(it.request.timeout_s) for it in sent] == [7, 31] and short.error and long.reply.complete
