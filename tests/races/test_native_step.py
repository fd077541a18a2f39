"""Most steps must end within native/step.c, and commands run ahead only while that succeeds."""

from __future__ import annotations

from contextlib import nullcontext

import numpy as np
import pytest

import livesteer
from livesteer import Param
from tests.races.support import restart_ranks, steer
from tests.support.races.end_step import Basin, basin, check_every_dt, check_same_states  # noqa: F401
from tests.support.races.gathering import cadence_of

# ruff: noqa: F811


class WithVectors(Basin):
    def declare(self):
        super().declare()
        end_step = self.steering.end_step

        def with_vector(step, time, propose, last):
            least, effects = end_step(step, time, lambda: np.array([propose(), self.rank, np.nan]), last=last)
            np.testing.assert_equal(least[1:], [0, np.nan])
            return least[0], effects

        self.steering.end_step = with_vector


@pytest.mark.parametrize("toy", [Basin, WithVectors])
@pytest.mark.parametrize("cadence", [1, 4])
def test_steps_end_plainly_in_any_attempt_and_at_rests_with_writes_and_queries(basin, toy, cadence):
    with cadence_of(cadence) if cadence > 1 else nullcontext():
        world, user = basin(toy=toy, step_s=0.1, lane="boundary")
        for attempt in (1, 2):
            world.run(3)
            ranks = world.job.ranks
            before = [len(it.trace) - it.steering._boundary.plain_steps for it in ranks]
            first, checkpoints = world.job.step, len(world.job.checkpoints)
            for count in range(10 * attempt - 9, 10 * attempt + 1):
                user.call(lambda run: run["mud"].add("silt", 1))
                world.run(1)
                assert user.call(lambda run: run["mud"].min("silt")).value == count
            after = [len(it.trace) - it.steering._boundary.plain_steps for it in ranks]
            assert world.job.step - first >= 100 and ranks[0].steering.attempt == attempt
            # Only the step after a checkpoint takes the long way. One may be under way at either count.
            assert max(np.subtract(after, before)) <= len(world.job.checkpoints) - checkpoints + 1
            check_every_dt(world.job)
            if attempt == 1:
                restart_ranks(world, world.job.checkpoints[-1])
    check_same_states(world.job, world.replay(world.job.step, ranks=4))


def test_writes_stop_running_ahead_while_they_reach_some_ranks_too_late_and_start_again(basin):
    world, user = basin(step_s=0.3, unevenness=0.0)
    world.run(3)
    late = world.job.ranks[0]

    def write(is_late):
        """Returns how many steps it has waited, and how often the late rank has proposed at the first of them."""
        world.until(lambda seen=len(late.trace): len(late.trace) > seen, "the run is stuck")
        step = len(late.trace)
        thaw = world.freeze("rank0")
        world.run(0.5 if is_late else 0.0)  # The others have voted by then.
        ticket = user.call(lambda run: run["mud"].add("silt", 5))
        world.run(0.1)
        thaw()
        return user.call(lambda run: ticket.wait()).step - step + 1, late.asked[step]

    in_vain = [write(is_late=True) for _ in range(10)]
    assert set(in_vain[:4]) == {(2, 3)} and set(in_vain[-3:]) == {(2, 1)}
    in_time = [write(is_late=False) for _ in range(8)]
    assert in_time[0][0] == 2 and {waited for waited, _ in in_time[-3:]} == {1}
    assert {it.silt.mean() for it in world.job.ranks} == {90}
    check_every_dt(world.job)


def test_all_ranks_compare_what_one_has_declared_at_the_step_of_a_write(basin):
    class Declaring(Basin):
        def _advance(self):
            if self.rank == 2 and self.steering._boundary._count_waiting():
                self.steering.parameters("late", gain=Param(2.0))
            super()._advance()

    world, user = basin(toy=Declaring, step_s=0.1, checkpoint_every=1000)
    step = steer(user, "mud", "add", field="depth", value=1).step
    world.run(0.5)
    (taken,) = {tuple(it.taken[step + later] for later in range(-1, 3)) for it in world.job.ranks}
    assert taken[0] == taken[2] == taken[3] == 1 < taken[1]
    check_every_dt(world.job)


def test_an_alarm_sees_the_steps_that_would_otherwise_end_plainly(basin):
    class Rising(Basin):
        def _advance(self):
            self.silt[...] = self.step
            super()._advance()

    world, user = basin(toy=Rising, step_s=0.1, checkpoint_every=1000, lane="boundary")
    for step in range(41, 45):
        user.call(lambda run, it=step: run.alarm(f"high{it}", "mud", "max", {"field": "silt"}, above=it - 0.5))
    world.run(6)
    alarms = user.call(lambda run: run.alarms())
    assert sorted((it.step, it.steps_missed) for it in alarms) == [(step, 0) for step in range(41, 45)]


def test_a_plain_end_moves_the_time_on_and_ends_the_bounds():
    steering = livesteer.attach(unsteered=True)
    mesh = steering.mesh("mud", domain=(0, 0, 1, 1), cells=(2, 2), fields={"depth": "m"})
    mesh.set_layout(0, (0, 0), (2, 2))
    mesh["depth"] = lambda: np.zeros((2, 2))
    with steering:
        for step in range(1, 9):
            mesh.set_bounds("depth", high=np.zeros(1))
            plain_steps = steering._boundary.plain_steps
            assert steering.end_step(step, step / 8, lambda: 0.5) == (0.5, frozenset())
            assert steering.step == step and not mesh.bounds
        timeline = steering._commands.timeline
        assert steering._boundary.plain_steps == plain_steps + 1
        assert (timeline.first[:2], timeline.before[:2], timeline.now[:2]) == ((1, 1 / 8), (7, 7 / 8), (8, 1.0))
