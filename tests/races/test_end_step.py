"""Commands run before the solver's reduction, and their vote rides in it."""

from __future__ import annotations

import asyncio
from random import Random

import numpy as np
import pytest

from livesteer import UsageError
from livesteer.model.entries import Cause
from livesteer.rank.phase import PUBLISHED
from tests.races.support import restart_ranks, steer
from tests.support.races.end_step import (
    LEFT,
    RIGHT,
    WIDTH,
    Basin,
    _done,
    _draw_call,
    add,
    basin,  # noqa: F401
    check_every_dt,
    check_same_states,
    own,
    together,
)

# ruff: noqa: F811


@pytest.mark.parametrize("step_s", [0.05, 0.001])
def test_writes_and_sets_take_one_proposal(basin, step_s):
    world, user = basin(step_s=step_s)
    outcomes, added = together(world, user, add(3, RIGHT), ("knobs", "set", {"gain": 2.0}), add(99, LEFT), add(-4))
    assert added == 0 and {it.asked[outcome.step] for it in world.job.ranks for outcome in outcomes} == {1}


@pytest.mark.parametrize("step_s", [0.05, 0.001])
def test_writes_sets_and_requests_take_no_collective(basin, step_s):
    world, user = basin(step_s=step_s)
    calls = [add(3, RIGHT), ("knobs", "set", {"gain": 2.0}), own("mark"), add(99, LEFT), add(1, (0, 0, 0.1, 0.1))]
    outcomes, added = together(world, user, *calls, own("mark", (0, 0, 0.5, 1)), add(-4))
    assert [it.status for it in outcomes] == ["applied"] * 3 + ["partial", "missed", "missed", "applied"]
    # Each request adds a proposal on the ranks that have changed since the last, and only rank 0 has for the second.
    assert added == 0 and [it.asked[outcomes[-1].step] for it in world.job.ranks] == [3, 2, 2, 2]
    assert {it.marks for it in world.job.ranks} == {31 * WIDTH}
    assert [round(it.trace[outcomes[-1].step][1].mean()) for it in world.job.ranks] == [46, -4, -1, -1]


def test_no_kind_of_write_takes_a_collective(basin):
    world, user = basin()
    bend = {"type": "Polygon", "coordinates": [[(0, 0), (8, 0), (8, 2), (6, 2), (6, 1.1), (0, 1.1), (0, 0)]]}
    line = {"type": "LineString", "coordinates": [(0.2, 0.2), (7.7, 1.3)]}
    forms = [{"value": 1, "region": it} for it in (None, LEFT, bend, line)] + [{"value": np.ones((3, 5))}]
    options = [{"how": it, "where": where} for it in ("set", "add", "max", "min") for where in (None, "depth > bed")]
    calls = [("mud", "write", {"field": "depth"} | form | option) for form in forms for option in options]
    outcomes, added = together(world, user, *calls)
    assert {it.status for it in outcomes} == {"applied"} and added == 0


@pytest.mark.parametrize("call", [own("dig"), own("dig_checked"), own("mark", now=True), add(1, field="bed")], ids=str)
def test_a_handler_or_a_reaction_takes_one_collective_which_carries_the_dt(basin, call):
    world, user = basin()
    outcomes, added = together(world, user, add(1), own("mark"), call)
    assert [it.status for it in outcomes] == ["applied"] * 3 and added == 1
    assert {it.asked[outcomes[-1].step] for it in world.job.ranks} == {3 if call[1] == "mark" else 2}


@pytest.mark.parametrize(("field", "steps"), [("silt", 1), ("alias", 2), ("depth", 2)])
def test_a_write_waits_a_second_step_only_if_it_changes_the_dt(basin, field, steps):
    world, user = basin(step_s=0.3, unevenness=0.0)
    world.run(3)
    rank = world.job.ranks[0]
    world.until(lambda: len(rank.trace) == 20, "the run is stuck")
    ended = steer(user, "mud", "add", field=field, value=5, region=RIGHT)
    assert ended.step == 19 + steps and {rank.taken[20], rank.taken[ended.step]} == {1}
    check_every_dt(world.job)


def test_a_write_that_only_some_ranks_had_is_taken_back_and_applies_once_at_the_next_step(basin):
    world, user = basin(step_s=0.3, unevenness=0.0)
    world.run(3)
    late = world.job.ranks[0]
    world.until(lambda: len(late.trace) == 20, "the run is stuck")
    thaw = world.freeze("rank0")
    world.run(0.5)  # The others have voted.
    ticket = user.call(lambda run: run["mud"].add("silt", 5))
    world.run(0.1)
    thaw()
    assert user.call(lambda run: ticket.wait()).step == 21 and late.asked[20] == 3
    assert {(it.trace[20][4].max(), it.trace[21][4].min(), it.taken[20]) for it in world.job.ranks} == {(0, 5, 1)}


def test_ranks_are_not_taken_to_differ_in_a_parameter_that_only_some_have_set_ahead(basin):
    world, user = basin(step_s=0.6, unevenness=0.0)
    world.run(5)
    late = world.job.ranks[0]
    for gain in range(2, 6):
        world.until(lambda seen=len(late.trace): len(late.trace) > seen, "the run is stuck")
        thaw = world.freeze("rank0")
        world.run(0.7)
        user.call(lambda run, gain=gain: run["knobs"].set(gain=float(gain)))
        world.run(0.05)
        thaw()
        world.run(1)
    assert max(late.asked.values()) == 3 and {late.taken[it] for it in late.taken if it > 5} == {1}


@pytest.mark.parametrize("skew", [0.0, 1e-9])
def test_a_series_takes_no_collective_while_the_ranks_have_one_time_and_replays_alike(basin, skew):
    class Skewed(Basin):
        may_track = True  # The ranks' checkpoints differ, as their times do.

        def time(self):
            return self.step / 10 + skew * self.rank

        def has_one_call(self):
            return not self.job.replays

    world, user = basin(toy=Skewed)
    begun = user.call(lambda run: _done(run["knobs"].follow("gain", [0, 100], [1, 99]))).step
    _, added = together(world, user, add(3), add(1, LEFT, "silt"), own("mark"))
    assert (added == 0) == (skew == 0) and world.job.ranks[1].knobs["gain"] > 1 + begun / 11
    ended = steer(user, "knobs", "set", gain=2.0).step
    world.run(1)
    assert {it.knobs["gain"] for it in world.job.ranks} == {2}
    check_every_dt(world.job)
    check_same_states(world.job, world.replay(ended + 5, ranks=4))


def test_writes_after_a_handler_ride_in_the_next_step(basin):
    world, user = basin()
    (dug, added), collectives = together(world, user, own("dig_checked"), add(1))
    assert collectives == 1 and added.step == dug.step + 1


def test_a_write_that_one_rank_refuses_is_on_none_and_its_neighbours_apply_once(basin, monkeypatch):
    world, user = basin()
    monkeypatch.setattr(Basin, "busy_rank", 1)
    gain = ("knobs", "set", {"gain": 3.0})
    outcomes, _ = together(world, user, add(1, LEFT), add(2), gain, add(4, LEFT), add(8, RIGHT), add(16))
    assert [it.status == "rejected" for it in outcomes] == [False, True, False, False, False, True]
    assert [round(it.trace[outcomes[-1].step][1].mean()) for it in world.job.ranks] == [5, 0, 8, 8]


def test_a_request_that_one_rank_rejects_reaches_no_queue(basin):
    world, user = basin()
    (bad, good), _ = together(world, user, own("mark", bad_rank=2), own("mark", LEFT))
    assert (bad.status, bad.cause, bad.ranks, good.status) == ("rejected", Cause.CHECK, (2,), "applied")
    assert {it.marks for it in world.job.ranks} == {2}


def test_a_request_whose_group_has_passed_its_checks_reaches_every_queue(basin):
    world, user = basin()
    assert user.call(lambda run: _done(run.command_all([add(1, LEFT), own("mark", bad_rank=-2)]))).status == "applied"
    assert {it.marks for it in world.job.ranks} == {WIDTH}


def test_the_dt_after_a_failed_handler_is_that_of_what_was_put_back(basin):
    world, user = basin()
    (_, dug), _ = together(world, user, add(5), own("dig", bad_rank=3))
    assert dug.status == "failed" and {it.trace[dug.step][1].mean() for it in world.job.ranks} == {5}


def test_a_reactions_error_comes_once_its_step_is_shown_and_its_effects_come_later(basin):
    class Surviving(Basin):
        def _follow_bed(self):
            return 1 / self.rank

        def _advance(self):
            self.process.sleep(self.shape.step_s)
            try:
                self.trace[self.step] = self.steering.end_step(self.step, 0.0, self._propose)[1]
            except (ZeroDivisionError, UsageError):
                self.trace[self.step] = self.steering._commands.phase

    world, user = basin(toy=Surviving)
    ended = steer(user, "mud", "add", field="bed", value=1)
    world.run(0.2)
    assert (ended.status, ended.cause) == ("failed", Cause.REACTION)
    for rank in world.job.ranks:
        assert rank.trace[ended.step] is PUBLISHED and rank.trace[ended.step + 1] == {"applied", "ground"}


def test_an_action_comes_before_the_entries_of_its_step(basin):
    world, user = basin(step_s=0.2, unevenness=0.0)
    for moment in ("at_step", "at_time"):
        step = world.job.step + 8
        action = "mud", "set", {"field": "depth", "value": 7}
        user.call(lambda run: run.schedule(*action, **{moment: step if moment == "at_step" else step / 10}))  # noqa: B023
        world.until(lambda: step - 2 in world.job.ranks[0].trace, "the run is stuck")  # noqa: B023
        assert steer(user, "mud", "add", field="depth", value=1).step == step
        assert {it.trace[step][1].mean() for it in world.job.ranks} == {8}
    check_every_dt(world.job)


def test_the_last_step_applies_every_acked_command_before_its_dt(basin):
    world, user = basin()
    thaw = world.freeze("rank0")
    tickets = [user.call(lambda run: run["mud"].add("depth", 1)) for _ in range(3)]
    world.job.end()
    thaw()
    assert {user.call(lambda run, it=it: it.wait()).step for it in tickets} == {world.job.last_step}
    world.until(lambda: world.job.ended, "the run has not ended")
    check_every_dt(world.job)
    assert user.call(lambda run: run["mud"].max("depth")).value == 3


def test_a_paused_step_ends_with_a_dt_that_has_seen_its_writes(basin):
    world, user = basin()
    paused = user.call(lambda run: _done(run.pause()))
    assert steer(user, "mud", "add", field="depth", value=9).step == paused.step
    assert user.call(lambda run: run["mud"].max("depth")).value == 9
    user.call(lambda run: _done(run.proceed()))
    world.run(0.5)
    check_every_dt(world.job)


def test_the_layout_is_asked_for_only_at_steps_that_use_it(basin):
    world, user = basin(lane="boundary")
    world.run(2)
    rank, first = world.job.ranks[0], world.job.step
    world.run(2)
    answered = user.call(lambda run: run["mud"].max("depth"))
    updated = [it for it in rank.updated if it > first]
    assert answered.step in updated and len(set(updated)) == len(updated) < (world.job.step - first) / 4


@pytest.mark.parametrize("shape", [{}, {"step_s": 0.001}], ids=str)
def test_a_rank_that_closes_alone_is_refused_while_commands_ride(basin, shape):
    class ClosingAlone(Basin):
        def _advance(self):
            if self.rank == 0 and self.steering._boundary._count_waiting():
                self.steering.close()
            super()._advance()

    world, user = basin(toy=ClosingAlone, **shape)
    user.call(lambda run: run["mud"].add("depth", 1))
    world.until(lambda: world.job.ended, "some rank has not been refused")
    assert "called close()" in world.job.refusal and not any([it.depth.any() for it in world.job.ranks])


@pytest.mark.parametrize("seed", range(12))
def test_a_storm_ends_alike_in_either_form_through_faults_resumes_and_replays(basin, seed):
    random = Random(seed)

    class Moody(Basin):
        def is_busy(self):
            return Random(4 * self.step + self.rank + 1000 * seed).random() < 0.05

        def has_one_call(self):
            form = self.job.form if hasattr(self.job, "form") else replayed_as if self.job.replays else "one"
            return form == "one" or (form == "mixed" and Random(self.step).random() < 0.5)

    replayed_as = "one"
    world, user = basin(seed=seed, toy=Moody, like_mpi=seed % 2 == 0, step_s=random.choice([0.02, 0.2]))

    async def send(run):
        tickets = []
        for _ in range(40):
            name, command, args = _draw_call(random)
            if random.random() < 0.07:
                times = world.job.step / 10 + np.array([0, random.uniform(0.5, 3)])
                tickets.append(await run["knobs"].follow("gain", times, [random.uniform(0, 9), 4]))
            elif random.random() < 0.1:
                tickets.append(await run.schedule(name, command, args, at_step=world.job.step + random.randint(3, 9)))
            else:
                tickets.append(await run[name].command(command, **args))
            await asyncio.sleep(random.expovariate(2 / world.shape.step_s))
        return {(await it.wait(60)).status for it in tickets}

    statuses = set()
    for form in ("one", "three", "mixed"):
        if form != "one":
            restart_ranks(world, random.choice([None, *world.job.checkpoints]))
            world.job.form = form
        world.kill(silent := f"agent{random.randrange(3)}")
        statuses |= user.call(send)
        world.start(silent)
        world.run(12 * world.shape.step_s)
        check_every_dt(world.job)
    assert {"applied", "rejected"} <= statuses
    for replayed_as in ("one", "three"):  # noqa: B007
        check_same_states(world.job, replayed := world.replay(world.job.step - 2, ranks=4))
        check_every_dt(replayed)
