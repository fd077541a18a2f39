"""When scheduled actions run, across crashes and resumes of real processes."""

from __future__ import annotations

import shutil
import signal
import sys
from contextlib import suppress

import pytest

import livesteer
from tests.support import SOLVERS, wait_until
from tests.support.deployment import deployment, until
from tests.support.jobs import Job, applied, connect, patiently


@pytest.mark.parametrize("offset", [0.1, 0])
def test_an_action_for_a_minute_past_midnight_does_not_run_at_midnight(start_cluster, tmp_path, offset):
    """A float64 clock in whole seconds, in the tenth year of a run with steps of a day."""
    program = shutil.copy(SOLVERS / "daily_steps.py", tmp_path)
    cluster = start_cluster(command=[sys.executable, program, offset], nodes=1, ranks=1, budget=0.5)
    moment = 86400 * 3660 + 60
    with cluster.connect(timeout=60) as run:
        assert run.schedule("gate", "set", {"opened": True}, at_time=moment).wait().status == "applied"
        (tmp_path / "go").touch()
        wait_until(lambda: run["gate"].values().value["at"])
        assert run["gate"].values().value["at"] >= moment


@pytest.mark.parametrize("later", [-1, 0, 1])
def test_a_second_cancel_is_rejected(start_cluster, tmp_path, later):
    """A schedule is cancelled once, also if the run is resumed from the very step of that."""
    program = SOLVERS / "saving_every_step.py"
    cluster = start_cluster(command=(command := [sys.executable, str(program), str(tmp_path)]), nodes=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 2, "two steps")
        plan = run.schedule("gate", "set", {"opening": 1}, at_step=10**6)
        plan.wait()
        first = run.cancel(plan).wait()
        until((tmp_path / f"saved-{first.step + 1}").exists, "another step")
        (tmp_path / "end").touch()
        cluster.wait_simulation(60)
        cluster.start_command([*command, f"saved-{first.step + later}"], ranks=1)
        until(lambda: (it := run.status()).attempt == 2 and it.state == "running", "the resume")
        second = run.cancel(plan).wait()
        action = next(it.outcome for it in run.history() if it.outcome.action)
    assert (first.status, second.status, action.status, action.step) == ("applied", "rejected", "cancelled", first.step)


def action_of(run, plan):
    outcomes = [it.outcome for it in run.history() if it.index == plan.index and it.outcome and it.outcome.action]
    return outcomes[0].status, outcomes[0].step


def send_past(agent, send):
    """The agent is left frozen, and has not got the command. The gateway takes it until it notices the silence."""
    agent.send_signal(signal.SIGSTOP)
    return send()


@pytest.mark.parametrize("crashes", [True, False])
@pytest.mark.parametrize("late", ["cancel", "add"])
def test_an_action_that_the_history_calls_applied_is_repeated(site, late, crashes):
    """A command that was acked too late for an action must not overtake it in a resume, once the action is saved."""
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


# Once a skip has moved a timed action to an earlier step, new commands must not wait for the step that it had.


def action_steps(run):
    return [it.outcome.step for it in patiently(run.history) if it.outcome and it.outcome.action]


@pytest.mark.parametrize("dt", [0.1, 1.0])
@pytest.mark.usefixtures("roles")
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
        site.kill(*roles, *site.running("gateway"))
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


# Thousands of schedules apply, and their actions run, while no gateway can save what became of them.


def test_a_long_step_takes_hundreds_of_schedules_after_as_many_other_commands(tmp_path):
    with deployment(tmp_path) as site:
        site.init("--budget", "1")
        site.roles()
        site.start("solver", sys.executable, SOLVERS / "leaping.py", env={"LIVESTEER_DIR": str(site.folder)})
        with site.connect(timeout=60) as run:
            for _ in range(10):  # so that both kinds have a price
                run["tally"].set(level=1.0)
                run.schedule("tally", "note", {}, at_step=10**6).wait()
            (tmp_path / "pause").touch()
            until((tmp_path / "paused").exists, "the solver to pause")
            for _ in range(300):
                run["tally"].set(level=1.0)
            last = [run.schedule("tally", "note", {}, at_step=10**6) for _ in range(200)][-1]
            (tmp_path / "pause").unlink()
            assert last.wait().status == "applied"


def test_the_history_shows_that_each_has_run(tmp_path):
    with deployment(tmp_path) as site:
        site.init("--budget", "1")
        gateway, *_ = site.roles()
        site.start("solver", sys.executable, SOLVERS / "leaping.py", env={"LIVESTEER_DIR": str(site.folder)})
        with site.connect(timeout=120) as run:
            [run.schedule("tally", "note", {}, at_step=10**6) for _ in range(1000)][-1].wait()
            (tmp_path / "pause").touch()
            until((tmp_path / "paused").exists, "the solver to pause")
            with suppress(livesteer.Overloaded, livesteer.Unavailable):  # as many as the gateway takes
                for _ in range(700):
                    run.schedule("tally", "note", {}, at_step=2 * 10**7, timeout=5)
            gateway.send_signal(signal.SIGSTOP)
            (tmp_path / "leap").touch()
            (tmp_path / "pause").unlink()
            until((tmp_path / "past").exists, "all actions to run")
            site.kill(gateway)
            site.role("gateway")
            run["tally"].set(level=1.0).wait()
            wait_until(lambda: not run.schedules(), 60, "no schedule to be listed")
