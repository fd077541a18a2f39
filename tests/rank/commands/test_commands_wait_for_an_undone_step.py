"""Once a skip has moved a timed action to an earlier step, new commands must not wait for the step that it had."""

from __future__ import annotations

import shutil

import pytest

from tests.rank.log.test_closings_resumes_and_replays import Job, applied, connect, patiently
from tests.support.deployment import deployment, until


@pytest.fixture
def site(tmp_path):
    with deployment(tmp_path) as made:
        made.init("--budget", 0.5)
        made.roles()
        yield made


def action_steps(run):
    return [it.outcome.step for it in patiently(run.history) if it.outcome and it.outcome.action]


@pytest.mark.parametrize("dt", [0.1, 1.0])
def test_a_command_applies_once_the_last_saved_action_has_run_again(site, dt):
    job = Job(site, "first", last=300, pauses=[10, 280], checkpoints=[10])
    job.reach(10)
    with connect(site) as run:
        run.schedule("job", "drain", {}, at_time=30.0)
        mistake = run["tide"].set(dt=dt)
        job.leave(10)
        applied(mistake)
        job.reach(280)
        until(lambda: any(action_steps(run)), "the action to be saved")
        site.kill(job.process)
        job = Job(site, "second", last=150, resume="step10", pauses=[60], skip=[mistake.index], revise="1")
        job.reach(60)
        until(lambda: action_steps(run) == [30] and run.status().attempt == 2, "the action to run again")
        patiently(lambda: run["water"].add("level", 1000.0))
        job.leave(60)
        assert job.state()["level"] == 1135


def test_nor_after_a_checkpoint_that_alone_knows_the_actions_new_step(tmp_path):
    with deployment(tmp_path) as site:
        site.init("--budget", 0.5)
        roles = site.roles()
        job = Job(site, "first", last=300, pauses=[10, 280], checkpoints=[10])
        job.reach(10)
        with connect(site) as run:
            run.schedule("job", "drain", {}, at_time=30.0)
            mistake = run["tide"].set(dt=0.1)
            job.leave(10)
            applied(mistake)
            job.reach(280)
            until(lambda: any(action_steps(run)), "the action to be saved")
        site.kill(job.process)
        job = Job(
            site,
            "second",
            last=150,
            resume="step10",
            pauses=[20, 40],
            checkpoints=[40],
            skip=[mistake.index],
            revise="1",
        )
        job.reach(20)
        site.kill(*roles)
        job.leave(20)
        job.reach(40)
        site.kill(job.process)
        shutil.rmtree(next(site.shm.iterdir()))  # with the receipts
        site.roles()
        job = Job(site, "third", last=150, resume="step40", pauses=[60], revise="1")
        job.reach(60)
        with connect(site) as run:
            assert action_steps(run) == [30]
            patiently(lambda: run["water"].add("level", 1000.0))
            job.leave(60)
            assert job.state()["level"] == 1135
