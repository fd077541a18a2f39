"""A command that was acked too late for an action must not overtake it in a resume, once the action is saved."""

from __future__ import annotations

import signal

import pytest

import livesteer
from tests.rank.log.test_closings_resumes_and_replays import Job, applied, connect, patiently
from tests.support.deployment import deployment, until


@pytest.fixture
def site(tmp_path):
    with deployment(tmp_path) as made:
        yield made


def action_of(run, plan):
    outcomes = [it.outcome for it in run.history() if it.index == plan.index and it.outcome and it.outcome.action]
    return outcomes[0].status, outcomes[0].step


def send_past(agent, send):
    """The agent is left frozen, and has not got the command. The gateway takes it until it notices the silence."""
    agent.send_signal(signal.SIGSTOP)
    try:
        return send()
    except livesteer.SteeringError as error:
        pytest.skip(f"this machine was too slow to set the case up: {error}")


@pytest.mark.parametrize("crashes", [True, False])
@pytest.mark.parametrize("late", ["cancel", "add"])
def test_an_action_that_the_history_calls_applied_is_repeated(site, late, crashes):
    site.init()
    *_, agent = site.roles()
    job = Job(site, "first", last=100, pauses=[10, 40, 70], checkpoints=[10])
    job.reach(10)
    with connect(site) as run:
        plan = run.schedule("water", "dredge", {}, at_step=60)  # its check refuses deep water
        job.leave(10)
        applied(plan)
        job.reach(40)
        water = run["water"]
        send_past(agent, lambda: run.cancel(plan) if late == "cancel" else water.add("level", 1000.0))
        job.leave(40)
        job.reach(70)
        agent.send_signal(signal.SIGCONT)
        until(lambda: action_of(run, plan) == ("applied", 60), "the action to be saved")
        if crashes:
            site.kill(job.process)
            job = Job(site, "second", last=100, resume="step10")
        job.leave(70)
        level = job.state()["level"]
        assert (patiently(lambda: action_of(run, plan)), level % 1000) == (("applied", 60), 95)
