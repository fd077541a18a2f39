"""The rests of a cadence end for an entry that can't wait, and when steps grow longer."""

from __future__ import annotations

from dataclasses import replace

import pytest

from livesteer import Param
from livesteer.budget.rhythm import Rhythm
from tests.races.support import answered
from tests.simulator.toy import MODULUS, Toy
from tests.simulator.world import Shape, World
from tests.support import unmet
from tests.support.past.records import PROBE, do

CADENCE = 30
SET = ("knobs", "set", {"gain": 2.0})


class Resting(Toy):
    """It notes the step at which each value of its parameter first shows."""

    def declare(self):
        super().declare()
        self.knobs, self.shown_at = self.steering.parameters("knobs", gain=Param(1.0)), {}

    def _advance(self):
        self.process.sleep(getattr(self.job, "step_s", self.shape.step_s))
        self._show()
        propose = float if self.shape.reduces else None
        self.phase = "ending" if self._is_last() else self.phase
        self.steering.end_step(self.step, self.step / 10, propose, last=self._is_last())
        self.shown_at.setdefault(self.knobs["gain"], self.step)


@pytest.fixture
def resting(monkeypatch, request):
    """Starts a world whose ranks steer only at every `CADENCE` steps."""
    settle = Rhythm.settle

    def start(span_steps=0, command_steps=1, cadence=CADENCE, fetch_gap_s=0.0, **shape):
        def settle_slowly(rhythm, *arguments):
            settle(rhythm, *arguments)
            rhythm.regular, rhythm.span_steps, rhythm.skipped_steps = False, span_steps, 0
            rhythm.cadence = cadence if rhythm.step_s < 0.1 else 1
            rhythm.fetch_steps = int(fetch_gap_s / (rhythm.step_s or 1)) + 1
            rhythm.command_steps = min(rhythm.cadence, command_steps)

        monkeypatch.setattr(Rhythm, "settle", settle_slowly)
        world = World(replace(Shape(toy=Resting, step_s=0.02, move_every=10**6, lane="boundary"), **shape)).__enter__()
        request.addfinalizer(world.close)
        world.boot()
        world.run(4)
        return world, world.user("ann").ready()

    return start


@pytest.mark.parametrize("reduces", [True, False])
def test_an_alarms_action_does_not_wait_for_the_cadence(resting, reduces):
    world, user = resting(command_steps=CADENCE, reduces=reduces)
    for number in range(3):
        fires_at, then = world.job.step + 150 + 7 * number, [("knobs", "set", {"gain": 2.0 + number})]
        do(user, "alarm", f"a{number}", *PROBE, above=fires_at * MODULUS - 0.5, then=then)
        world.run(4)
        assert 0 < world.job.ranks[0].shown_at[2.0 + number] - fires_at <= 10


@pytest.mark.parametrize("moment", ["at_step", "at_time"])
def test_a_near_schedule_and_its_cancel_do_not_wait_for_it(resting, moment):
    world, user = resting()
    world.until(lambda: world.job.ranks[0].steering._boundary._skips == CADENCE - 2, "no rests have begun")
    step = world.job.step + 2 * CADENCE
    when = {"at_step": step} if moment == "at_step" else {"at_time": step / 10}
    ticket = user.call(lambda run: run.schedule([SET], **when))
    world.run(0.2)
    assert world.job.ranks[0].steering.index == ticket.index
    cancel = user.call(lambda run: run.cancel(ticket.index))
    world.run(0.2)
    assert world.job.ranks[0].steering.index == cancel.index


@pytest.mark.parametrize(
    ("ranks", "span_steps"),
    [(1, 0), (4, 0), pytest.param(4, 2, marks=unmet("bug 1713: such ranks can't meet at rests"))],
)
def test_rests_end_when_the_steps_of_a_solver_with_no_reduction_grow_longer(resting, ranks, span_steps):
    world, user = resting(span_steps, reduces=False, ranks=ranks, nodes=1)
    world.until(lambda: world.job.ranks[0].steering._boundary._skips > CADENCE - 6, "no rests have begun")
    world.job.step_s, first = 1.5, world.job.step
    user.call(lambda run: run["knobs"].set(gain=2.0, timeout=60))
    world.run(15)
    assert world.job.ranks[0].shown_at.get(2.0, first + 100) - first <= 7


@pytest.mark.parametrize("reduces", [True, False])
def test_a_query_does_not_wait_for_a_count_of_steps_that_have_grown_longer(resting, reduces):
    world, user = resting(cadence=1, fetch_gap_s=0.6, reduces=reduces)
    answered(world, user.ask("sum"))
    world.job.step_s = 1.0
    asked = answered(world, user.ask("sum", timeout_s=20))
    assert asked.reply and asked.finished - asked.began < 2.5
