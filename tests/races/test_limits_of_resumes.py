"""What a resume can't know of the attempt before it."""

import pytest

import livesteer
from livesteer import UsageError
from tests.races.support import acked, outcome, steer
from tests.support import unmet
from tests.support.races.fences import running, seen_by
from tests.support.races.history import Plant, resume
from tests.support.races.schedules import done, run_to


@pytest.mark.parametrize("survey", [7.0, pytest.param(9.0, marks=unmet("bug 1094: only outcomes are compared"))])
def test_a_resume_stops_or_a_handler_writes_what_it_wrote_before(boot, monkeypatch, survey):
    world = boot(toy=Plant)
    steer(world.user("ann").ready(), "pond", "load")
    monkeypatch.setattr(Plant, "survey", survey)
    job = resume(world)
    assert job.refusal or job.ranks[0].silt == world.jobs[0].ranks[0].silt


@pytest.mark.parametrize("forgets", [False, pytest.param(True, marks=unmet("bug 452: nothing living knows the step"))])
def test_a_command_follows_a_step_that_its_sender_saw_on_another_connection(boot, forgets):
    world = running(boot, gateways=3)
    viewer, sender = world.user("ann", (0,)).ready(), world.user("ann's script", (2,)).ready()
    for _ in range(6):
        seen = seen_by(world, viewer)
    world.job.kill()
    lost = [it for it in world.roles if it == "gateway0" or not it.startswith("gateway")] * forgets
    for name in lost:
        world.kill(name)
    sent = acked(world, sender.send())
    job = world.launch(world.jobs[0].checkpoints[0])
    world.until(lambda: job.attempt, "the ranks have not resumed")
    for name in lost:
        world.start(name)
    assert outcome(world, sent).step > seen


class Counting(Plant):
    def declare(self):
        super().declare()
        self.indices = {}

    def between_steps(self):
        try:
            self.indices[self.step] = self.steering.index
        except UsageError as error:
            self.indices[self.step] = str(error)


@pytest.mark.parametrize("skips", [False, True])
def test_the_index_between_commands_is_the_same_in_a_replay_or_is_refused(boot, skips):
    world = boot(toy=Counting)
    run_to(world, 45)
    checkpoint = world.job.checkpoints[-1]
    late = steer(world.user("ann").ready(), "inlet", "set", flow=2)
    job = resume(world, checkpoint, skip=(late.index,) * skips)
    live, replayed = world.jobs[0].ranks[0].indices, world.replay(job.step).ranks[0].indices
    if skips:
        assert all("for handlers, checks and reactions" in it for it in replayed.values()) and replayed
    else:
        assert replayed[20] == live[20]


def test_the_reaction_to_a_series_has_its_index_in_a_replay_with_a_skip(boot):
    class Tidal(Plant):
        def declare(self):
            super().declare()
            self.indices = {}
            self.steering.parameters("sea", effects=("dt",), tide=livesteer.Param(0.0))
            self.steering.react("dt", lambda: self.indices.update({self.steering.step: self.steering.index}))

        def time_of(self, step):
            return (step / 10,)

    world = boot(toy=Tidal)
    plan = done(user := world.user("ann").ready(), lambda run: run.follow("sea", "tide", [0, 1e5], [0, 3]))
    run_to(world, plan.step + 45)
    checkpoint = world.job.checkpoints[-1]
    job = resume(world, checkpoint, skip=(steer(user, "inlet", "set", flow=2).index,))
    assert {it for run in (world.jobs[0], job, world.replay(job.step)) for it in run.ranks[0].indices.values()} == {1}
