"""Ranks with no reduction lose their lead when steering makes them meet. That is charged, and held to the budget."""

from contextlib import contextmanager
from dataclasses import replace
from functools import cache
from unittest.mock import patch

import pytest

import livesteer
from livesteer.budget.batches import GAP_S_MAX
from tests.simulator import cores
from tests.simulator.traffic import Stream, Team, confirmed_churn, measure
from tests.support import unmet
from tests.support.simulator.budget import ACK_S, BUDGET, STATUS_ERROR
from tests.support.simulator.monitors import done


class Tidal(cores.Costly):
    def declare(self):
        super().declare()
        self.steering.parameters("sea", tide=livesteer.Param(0.0))
        self.steering.parameters("bed", depth=livesteer.Param(0.0), effects=("reshape",))
        self.steering.react("reshape", lambda: None)


class Pausing(Tidal):
    """It has a barrier of its own at every fortieth step, where its ranks are level unless steering has held some."""

    def _advance(self):
        while self.step % 40 == 0 and min([it.step for it in self.job.ranks]) < self.step:
            self.process.compute(2e-4)
        super()._advance()


@contextmanager
def uneven(step_s=0.04, toy=Tidal, **costs):
    costs = cores.Costs(step_s=step_s, reduces=False, **costs or {"sway": 0.4})
    with patch.object(cores, "Costly", toy), cores.CoreWorld(costs, "", True, ranks_per_core=1) as world:
        world.boot()
        world.run(5)
        yield world


def wait_for_a_command(world, user):
    began = world.now
    user.call(lambda run: confirmed_churn(run, None))
    return world.now - began


@pytest.mark.parametrize("rate", [4, 20])
def test_a_stream_of_commands_shares_meetings_and_is_all_served(rate):
    with uneven() as world:
        commands = Stream(Team(world, "team", 4), confirmed_churn, rate)
        world.run(10)
        stretch = measure(world, 30)
    assert commands.served == 1 and max(commands.waits) < GAP_S_MAX + 2
    assert stretch.added < BUDGET
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


def test_commands_share_slow_reductions_of_a_solver_that_agrees_and_are_acked_at_once():
    def add(run, _):
        return run["row"].add("level", 1.0, region=(0, 0, 10, 1), timeout=2)

    world = cores.CoreWorld(cores.Costs(step_s=0.2), "", True, ranks_per_core=1)
    world.shape = replace(world.shape, collective_s=0.02)
    with world:
        world.boot()
        world.run(5)
        writes = Stream(Team(world, "team", 4), add, 4)
        world.run(10)
        stretch = measure(world, 40)
    assert writes.served == 1 and writes.percentile(1) < ACK_S
    assert 0.02 < stretch.added < BUDGET
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


@cache
def beside_barriers():
    with uneven(toy=Pausing) as world:
        commands = Stream(Team(world, "team", 4), confirmed_churn, 4)
        world.run(10)
        return measure(world, 60), commands.served


def test_a_loss_that_shows_only_in_the_solvers_own_barriers_is_allowed_for():
    stretch, served = beside_barriers()
    assert stretch.added < BUDGET and served == 1


@unmet("bug 940: no clock of the library's sees a wait in the solver's own barrier")
def test_the_status_shows_that_loss():
    stretch, _ = beside_barriers()
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


def test_commands_are_refused_where_sharing_would_keep_acked_ones_waiting():
    with uneven(step_s=0.4) as world:
        commands = Stream(Team(world, "team", 4), confirmed_churn, 2)
        world.run(60)
        assert measure(world, 120).added < BUDGET
    served = [it for it in commands.waits if it < float("inf")]
    assert commands.refusals and len(served) > 30 and max(served) < 10


def test_ranks_that_are_stopped_in_turn_make_no_command_expensive_and_no_ballot_long():
    with uneven(0.02, sway=0.0) as world:
        commands = Stream(Team(world, "team", 1), lambda run, _: run["row"].churn(timeout=10), 1)
        for turn in range(14):
            world.run(1.7)
            thaw = world.freeze(f"rank{turn % 3}")
            world.run(2)
            thaw()
        world.run(3)
        assert wait_for_a_command(world, world.user("ann").ready()) < 0.3
        world.run(10)
    assert commands.served == 1


class Digging(cores.Costly):
    def declare(self):
        super().declare()

        @self.steering.parameters("site", depth=livesteer.Param(0.0)).command
        def dig(_, on: int = 0):
            self.process.compute(0.25 * (on == self.rank))


def test_a_group_whose_handlers_are_slow_on_different_ranks_is_not_taken_for_a_stop():
    with uneven(toy=Digging, sway=0.0) as world:
        group = [("site", "dig", {"on": it.rank}) for it in world.job.ranks]
        groups = Stream(Team(world, "team", 1), lambda run, _: run.command_all(group, timeout=30), 0.5)
        stretch = measure(world, 120)
    assert stretch.added < BUDGET and groups.served > 0
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


def test_a_few_commands_in_a_row_wait_for_nothing():
    with uneven() as world:
        user = world.user("ann").ready()
        assert max([wait_for_a_command(world, user) for _ in range(4)]) < 0.4


@contextmanager
def following(name, parameter, last=2):
    with uneven() as world:
        user = world.user("ann").ready()
        user.call(lambda run: done(run.follow(name, parameter, [0, 1e6], [1, last])))
        yield world, user


def test_meetings_for_a_series_are_shown_and_do_not_lengthen_the_ballots():
    with following("bed", "depth") as (world, user):
        world.run(20)
        stretch = measure(world, 30)
        assert wait_for_a_command(world, user) < 0.5
    assert stretch.shown == pytest.approx(stretch.added, rel=0.2)


REACTING = unmet("bug 1001: ranks meet after each reaction, to learn whether it has raised")


@pytest.mark.parametrize(
    "place",
    [("sea", "tide"), pytest.param(("bed", "depth"), marks=REACTING), ("sea", "tide", 1)],
)
def test_a_series_fits_the_budget(place):
    with following(*place) as (world, _):
        world.run(3)
        assert measure(world, 10).added < BUDGET


@pytest.mark.parametrize("fetch_s", [0.2, 0.6])
def test_looks_that_take_long_are_spaced_as_far_as_the_budget_needs(fetch_s):
    def ask(run, _):
        return run["row"].sum("level", timeout=10)

    with cores.CoreWorld(cores.Costs(step_s=0.1, fetch_s=fetch_s), "", True, ranks_per_core=1) as world:
        world.boot()
        queries = Stream(Team(world, "team", 2), ask, 0.5)
        assert measure(world, 30).added < 12 * fetch_s / (30 - 12 * fetch_s)  # The first looks are not timed yet.
        assert measure(world, 90).added < BUDGET
    assert queries.served > 0.4


def test_a_stop_in_a_meeting_of_ranks_that_keep_in_step_is_not_charged():
    with cores.CoreWorld(cores.Costs(), "", True, ranks_per_core=1) as world:
        world.boot()
        world.run(3)
        rank, stops_s = world.job.ranks[0], [1.0]
        comm = rank.steering._boundary._untimed
        minimum = comm.minimum

        def stopping(values):
            if rank.steering._commands.applying and stops_s:
                rank.process.sleep(stops_s.pop())
            minimum(values)

        with patch.object(comm, "minimum", stopping):
            wait_for_a_command(world, world.user("ann").ready())
        world.run(3)
        allowance = world.roles["gateway0"].run_state.allowance
        assert allowance.commands_s < 0.1 and allowance.share < 0.01


@cache
def longest_wait_among_handlers(reduces, handlers, seed):
    """From an ack to its outcome, with four commands a second and 20 ms for each collective."""
    waits = []

    async def steer(run, random):
        row = run["row"]
        ticket = await (row.churn() if random.random() < handlers else row.add("level", 1.0, region=(0, 0, 10, 1)))
        acked_at = world.now
        await ticket.wait(60)
        waits.append(world.now - acked_at)

    world = cores.CoreWorld(cores.Costs(step_s=0.2, reduces=reduces), "", True, seed=seed, ranks_per_core=1)
    world.shape = replace(world.shape, collective_s=0.02)
    with world:
        world.boot()
        world.run(5)
        Stream(Team(world, "team", 1), steer, 4)
        world.run(10)
        assert measure(world, 90).added < BUDGET
    assert len(waits) > 100
    return max(waits)


MIXES = [(reduces, part, seed) for reduces, part in [(True, 0.3), (False, 0.1), (False, 0.3)] for seed in range(3)]


@pytest.mark.parametrize("mix", MIXES, ids=str)
def test_no_backlog_of_acked_handlers_grows_between_batches_that_come_seconds_apart(mix):
    """A user may be 625 ms ahead, and commands earn that in 25 s at half of the budget."""
    assert longest_wait_among_handlers(*mix) < 25


@unmet("bug 1540: gateways ack further ahead than two batches may apply")
def test_an_acked_handler_waits_for_two_batches_at_most():
    assert all(longest_wait_among_handlers(*mix) < 2 * GAP_S_MAX + 2 for mix in reversed(MIXES))
