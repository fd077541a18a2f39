"""What clients were told, the history, the solver's state and a replay must agree, however attempts end."""

from __future__ import annotations

import shutil
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import livesteer
from tests.support import SOLVERS
from tests.support.deployment import Deployment, deployment, earlier_release, until
from tests.support.jobs import Job, applied, connect, patiently, replayed
from tests.support.rank.log.endings import step


@pytest.mark.parametrize("drain_step", [100, 99])
@pytest.mark.parametrize("by", ["replay", "resume"])
@pytest.mark.usefixtures("roles")
def test_closings_commands_are_repeated_after_the_effects_of_the_last_step(
    site: Deployment, drain_step: int, by: str
) -> None:
    first = Job(site, "first", last=100, pauses=[10, 100], checkpoints=[10] if by == "resume" else [])
    first.reach(10)
    with connect(site) as run:
        plan = run.schedule("job", "drain", {}, at_step=drain_step)
        first.leave(10)
        applied(plan)
        first.reach(100)
        ticket = run["water"].add("level", 1000.0)
        first.leave(100)
        applied(ticket)
    state = first.state()
    again = replayed(site, last=100) if by == "replay" else Job(site, "second", last=100, resume="step10").state()
    assert state == again


@pytest.mark.parametrize("pump_step", [100, 99])
@pytest.mark.usefixtures("roles")
def test_closings_command_for_an_object_of_the_last_step_can_be_repeated(site: Deployment, pump_step: int) -> None:
    first = Job(site, "first", last=100, pauses=[10, 100], checkpoints=[10])
    first.reach(10)
    with connect(site) as run:
        plan = run.schedule("job", "open_pump", {}, at_step=pump_step)
        first.leave(10)
        applied(plan)
        first.reach(100)
        ticket = patiently(lambda: run["pump"]).set(rate=3.0)
        first.leave(100)
        applied(ticket)
    state = first.state()
    assert [replayed(site, last=100), Job(site, "second", last=100, resume="step10").result()] == [state, state]


@pytest.mark.parametrize("with_block", [True, False])
@pytest.mark.usefixtures("roles")
def test_a_replay_gives_the_effects_of_a_last_command_when_the_run_did(site: Deployment, with_block: bool) -> None:
    first = Job(site, "first", last=30, pauses=[30], with_block=with_block, names_last=True)
    first.reach(30)
    with connect(site) as run:
        ticket = run["tide"].set(dt=0.25)
        first.leave(30)
        applied(ticket)
    first.state()
    state = Job(site, "second", last=40, resume="first", with_block=with_block).state()
    assert replayed(site, last=40, with_block=with_block) == state


@pytest.mark.parametrize("skip", [[1], []])
@pytest.mark.usefixtures("roles")
def test_a_start_that_lacks_an_object_loses_no_confirmed_command(site: Deployment, skip: list[int]) -> None:
    first = Job(site, "first", last=10, pauses=[10], pump=True, names_last=True)
    first.reach(10)
    with connect(site) as run:
        ticket = run["water"].add("level", 1000.0)
        first.leave(10)
        applied(ticket)
        first.state()
        second = Job(site, "second", last=60, skip=skip, checkpoints=[30], pauses=[60], pump=True, names_last=True)
        second.reach(60)
        patiently(lambda: run.status().attempt == 2)
        ticket = patiently(lambda: run["pump"].set(rate=3.0))
        second.leave(60)
        applied(ticket)
        state = second.state()
        mistaken = Job(site, "mistaken", last=70, resume="step30", pump=False).result()
        mended = Job(site, "mended", last=60, resume="step30", pump=True).state()
        outcome = patiently(run.history)[-1].outcome
    assert (mended, outcome.status, "--take-over" in mistaken) == (state, "applied", True)


@pytest.mark.parametrize("ending", ["before its first step", "while the gateway is down", "plainly"])
@pytest.mark.usefixtures("roles")
def test_the_history_of_a_resume_that_ends_early_says_what_it_lacks(site: Deployment, ending: str) -> None:
    first = Job(site, "first", last=60, pauses=[60], checkpoints=[10])
    first.reach(60)
    with connect(site) as run:
        ticket = run["water"].add("level", 1000.0)
        first.leave(60)
        applied(ticket)
        first.state()
        last, pause = (10, "start") if ending == "before its first step" else (30, 30)
        second = Job(site, "second", last=last, resume="step10", pauses=[pause])
        second.reach(pause)
        if ending == "while the gateway is down":
            site.kill(*[it for it in site.jobs if "gateway" in it.args])
        second.leave(pause)
        level = second.state()["level"]
        if ending == "while the gateway is down":
            site.role("gateway")
        patiently(lambda: run.status().attempt == 2)
        with suppress(TimeoutError):
            until(lambda: patiently(run.history)[-1].outcome.status != "applied", "the history to change", 10)
        assert (level, patiently(run.history)[-1].outcome.status) == (last, "not_applied")


def after_a_change_of_pace(site: Deployment, skip: list[int]) -> tuple[float, list[Any]]:
    """Command 1 quadruples the timestep, 2 schedules an action for time 200, and 3 comes at the last step, 100."""
    first = Job(site, "first", last=100, pauses=[10, 100], checkpoints=[10])
    first.reach(10)
    with connect(site) as run:
        run["tide"].set(dt=4.0)
        run.schedule("water", "add", {"field": "level", "value": 1000.0}, at_time=200.0)
        first.leave(10)
        first.reach(100)
        ticket = run["water"].add("level", 0.0)
        first.leave(100)
        applied(ticket)
        first.state()
        level = Job(site, "second", last=100, resume="step10", skip=skip, revise="2").state()["level"]
        patiently(lambda: (it := run.status()).attempt == 2 and it.state == "ended")
        return level, [it.outcome for it in patiently(run.history)]


@pytest.mark.parametrize("skip", [[1], []])
@pytest.mark.usefixtures("roles")
def test_an_action_that_a_skip_has_put_off_is_not_shown_as_applied(site: Deployment, skip: list[int]) -> None:
    level, outcomes = after_a_change_of_pace(site, skip)
    (action,) = [it for it in outcomes if it.action]
    assert (action.status == "applied") == (level > 1000), (action, level)


@pytest.mark.parametrize("skip", [[1], []])
@pytest.mark.usefixtures("roles")
def test_the_history_has_the_model_times_that_commands_have_after_a_skip(site: Deployment, skip: list[int]) -> None:
    level, outcomes = after_a_change_of_pace(site, skip)
    assert outcomes[-1].time == level % 1000  # which the level follows


@pytest.mark.parametrize("skip", [[1], []])
def test_an_earlier_releases_log_with_a_skip_replays_as_it_ran(tmp_path: Path, skip: list[int]) -> None:
    program, source = earlier_release(tmp_path), tmp_path / "earlier" / "src"
    with deployment(tmp_path) as site:
        site.init(program=program)
        for kind in ("gateway", "station", "agent"):
            site.role(kind, program=program)
        first = Job(site, "first", source, last=30, pauses=[30], checkpoints=[10])
        first.reach(30)
        until(lambda: "water" in site.call(program, "objects", "--dir", site.folder)[1], "its kernels to compile", 400)
        sending = (
            "import livesteer as it; w = it.connect('run', timeout=90)['water']; w.add('level', 1000.0); w.dredge()"
        )
        site.must(sys.executable, "-c", sending, env={"PYTHONPATH": str(source)})
        first.leave(30)
        first.state()
        state = Job(site, "second", source, last=40, resume="step10", skip=skip).state()
        if (then := replayed(site, source=source, last=40)) != state:
            raise RuntimeError(f"the earlier release's own replay gives {then}, and not {state}")
        # That log doesn't say whether the second attempt repeated what closing had applied.
        assert replayed(site, last=40, revise="" if skip else "1-2") == state


@pytest.mark.parametrize("style", ["plain", "atexit", "no_threads"])
def test_a_checkpoint_is_saved_at_exit(start_cluster, tmp_path, style):
    """A solver may save in an `atexit` function, where early releases of Python 3.12 start no thread."""
    program = shutil.copy(SOLVERS / "saving_at_exit.py", tmp_path)
    start_cluster(command=[sys.executable, program, style], nodes=1, ranks=1).wait_simulation()
    assert (tmp_path / "checkpoint").exists()


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_closing_applies_an_array_that_is_stored_elsewhere(tmp_path, monkeypatch, store):
    """With no gateway to ask, closing finds a command's large array wherever --data has put it."""
    with deployment(tmp_path) as site:
        site.init("--budget", 1, *(("--etcd", site.etcd()[1]) if store == "etcd" else ()))
        gateway, *_ = site.role("gateway", "--data", "disk"), site.role("station"), site.role("agent")
        steering = livesteer.attach(folder=site.folder)
        forcing = steering.parameters("forcing", rain=livesteer.Param(np.zeros(1)))
        with patiently(lambda: livesteer.connect(site.folder, timeout=60)) as run:
            until(lambda: step(steering) or (run.status().state == "running" and run.objects()), "the run to answer")
            monkeypatch.setattr("livesteer.frames.mailbox.Mailbox.read", lambda *_: [])  # it has not reached the node
            run["forcing"].set(rain=np.ones(100_000))
        gateway.send_signal(signal.SIGSTOP)
        steering.close()
        assert forcing["rain"].sum() == 100_000
