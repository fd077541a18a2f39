"""What a resume can't know of the attempt before it."""

import pytest

from tests.races.support import acked, outcome, steer
from tests.races.test_fences import running, seen_by
from tests.races.test_history import Plant, resume
from tests.races.test_schedules import run_to
from tests.support import unmet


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
        self.indices[self.step] = self.steering.index


@pytest.mark.parametrize("skips", [False, pytest.param(True, marks=unmet("bug 497: a replay passes a skip sooner"))])
def test_the_index_between_commands_is_the_same_in_a_replay(boot, skips):
    world = boot(toy=Counting)
    run_to(world, 45)
    checkpoint = world.job.checkpoints[-1]
    late = steer(world.user("ann").ready(), "inlet", "set", flow=2)
    job = resume(world, checkpoint, skip=(late.index,) * skips)
    assert world.replay(job.step).ranks[0].indices[20] == world.jobs[0].ranks[0].indices[20]
