"""An unstructured mesh that changes while ranks drift: its audits fit the budget, and end when its changes do."""

from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.rank.objects import copies
from tests.simulator import cores
from tests.simulator.loop import Process
from tests.simulator.traffic import Stream, Team, confirmed_churn, measure, probe
from tests.support import unmet
from tests.support.simulator.budget import BUDGET

RANKS = 3
COSTS = cores.Costs(step_s=0.04, reduces=False, sway=0.4)
PROMPT_S = 8 * COSTS.step_s  # With a fixed mesh, a confirmation takes about five steps.
OFTEN = range(0, 10**6, 5)


def is_doubled(step):
    return step // 5 % 4 == 3


@contextmanager
def drifting(lane, changes, begins_doubled=False):
    """Rank 1 declares its cell anew at those steps, and at some of them claims rank 0's too."""

    class Bay(cores.Costly):
        def declare(self):
            super().declare()
            self.bay = self.steering.unstructured("bay", domain=(-1, 0, RANKS, 1), fields={"depth": "m"})
            self.bay["depth"] = lambda: np.full(2, float(self.step))
            self.lay_out(begins_doubled and self.rank == 1)

        def lay_out(self, claims):
            corners = [(self.rank + x, y) for x in (-1, 0, 1) for y in (0, 1)]
            self.bay.set_topology(corners, [(0, 2, 3, 1), (2, 4, 5, 3)], ghost=[not claims, False])

        def _show(self):
            super()._show()
            if self.rank == 1 and self.step in changes:
                self.lay_out(is_doubled(self.step))

    with patch.object(cores, "Costly", Bay), cores.CoreWorld(COSTS, lane, True, nodes=RANKS, ranks_per_core=1) as world:
        world.boot()
        team = Team(world, "team", 4)
        yield world, team


def commanded(world, team):
    """The median wait for a confirmation, with a command every three seconds, and the time that is added."""
    commands = Stream(team, confirmed_churn, 1 / 3)
    added = measure(world, 40).added
    commands.stop()
    return commands.percentile(0.5), added


@pytest.mark.parametrize("lane", ["", "boundary"])
@pytest.mark.parametrize("changes", [OFTEN, [100, 1595, 1800]], ids=["often", "again after the watch"])
def test_sums_are_right_or_refused_within_the_budget(lane, changes):
    sums, refusals = [], []

    async def add_up(run, _):
        try:
            sums.append(await run["bay"].sum("depth", timeout=30))
        except BadRequest as error:
            refusals.append(str(error))

    with drifting(lane, changes) as (world, team):
        Stream(team, add_up, 2)
        stretch = measure(world, 90)
    for reply in sums:
        assert reply.value == RANKS * reply.step
        assert not is_doubled(next((it for it in range(reply.step, 0, -1) if it in changes), 0))
    assert max(it.step for it in sums) > 1800
    assert refusals and all("would count twice" in it for it in refusals)
    assert stretch.added < BUDGET


@pytest.mark.parametrize("lane", ["", "boundary"])
@pytest.mark.parametrize("region", [None, (2.5, 0, 3, 1)])
@pytest.mark.parametrize("changes", [[200], [95, 1600]], ids=["from the start", "for longer than a watch"])
def test_flags_that_one_rank_has_mended_are_blamed_by_no_other(lane, region, changes):
    refused, answered = [], []

    async def add_up(run, number):
        seen = (await probe(run, number)).step
        try:
            answered.append((await run["bay"].sum("depth", region=region, timeout=30)).step)
        except BadRequest:
            refused.append(seen)

    with drifting(lane, changes, begins_doubled=len(changes) == 1) as (world, team):
        Stream(team, add_up, 1)
        while world.job.step < changes[-1] - 100:
            world.run(1)
        Stream(team, add_up, 30)
        world.run(20)
    assert max(refused) < changes[-1] < max(answered)


def test_a_doubled_cell_that_stays_makes_no_ranks_meet_and_stops_no_alarm():
    async def order(run):
        await (await run.alarm("high", "bay", "probe", {"field": "depth", "at": (2.5, 0.5)}, above=500)).wait()

    with drifting("", (), begins_doubled=True) as (world, team):
        team.clients[0].call(order)
        with patch.object(copies, "audit", wraps=copies.audit) as audit:
            world.run(30)
        [alarm] = team.clients[0].call(lambda run: run.alarms())
    assert alarm.step == 501 and not audit.called


@pytest.mark.parametrize("lane", ["", "boundary"])
def test_a_mesh_that_changed_once_long_ago_costs_nothing_more(lane):
    with drifting(lane, [100]) as (world, team):
        Stream(team, probe, 5)
        world.run(100)
        with patch.object(copies, "audit", wraps=copies.audit) as audit:
            wait_s, added = commanded(world, team)
    assert not audit.called
    assert wait_s < PROMPT_S and added < BUDGET


@pytest.mark.parametrize(("kind", "stopped"), [("record", []), ("alarm", ["expensive"])])
def test_a_track_is_not_stopped_for_the_audits_that_another_order_needs(kind, stopped):
    async def order(run):
        await (await run["row"].track("peak", "level", shape=(8, 1))).wait()
        how = {"every": 2} if kind == "record" else {"above": 1e9}
        await (await getattr(run, kind)("expensive", "bay", "sum", {"field": "depth"}, **how)).wait()

    with drifting("", range(0, 10**6, 20)) as (world, team):
        team.clients[0].call(order)
        world.run(60)
        orders = team.clients[0].call(lambda run: run.orders())
    assert [it.name for it in orders if it.stopped_step is not None] == stopped


@pytest.mark.parametrize("after_s", [20, pytest.param(5, marks=unmet("bug 1525: that takes four long periods"))])
def test_a_record_whose_audits_are_too_expensive_is_soon_thinned(after_s):
    with drifting("", OFTEN) as (world, team):
        world.run(8)
        team.clients[0].call(lambda run: run.record("expensive", "bay", "sum", {"field": "depth"}))
        world.run(after_s)
        assert measure(world, 10).added < BUDGET


def test_ranks_that_spin_while_they_wait_for_an_audit_still_keep_frames():
    def spin(process):
        began = process.time()
        Process.block(process)
        process.computed_s += process.time() - began

    with patch.object(cores.Pinned, "block", spin), drifting("", OFTEN) as (world, team):
        queries = Stream(team, probe, 5)
        stretch = measure(world, 60)
    assert queries.percentile(0.5) < COSTS.step_s
    assert stretch.added < BUDGET


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/audits.md: its meetings make ballots long")
def test_commands_wait_for_no_audit():
    with drifting("", OFTEN) as (world, team):
        Stream(team, probe, 5)
        assert commanded(world, team)[0] < PROMPT_S


def test_a_solvers_own_commands_fit_the_budget_while_ranks_drift():
    with drifting("", ()) as (world, team):
        Stream(team, confirmed_churn, 4)
        world.run(10)
        assert measure(world, 30).added < BUDGET
