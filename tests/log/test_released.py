"""The runs that each release has saved must open whole, resume, export and replay as they ran."""

from __future__ import annotations

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

from livesteer import Steering, UsageError
from livesteer.log import export_run
from tests.log.released import awkward, solver, strided, varied
from tests.support import ROOT, wait_until
from tests.support.log.released import adopted, read, unpack


@pytest.fixture
def saved(tmp_path: Path) -> Path:
    return unpack("run.tar.gz", tmp_path)


@pytest.mark.parametrize("checkpoint", [None, "middle.json"])
@pytest.mark.parametrize("exported", [False, True])
def test_a_replay_ends_in_the_state_that_the_run_ended_in(saved, checkpoint, exported):
    log, last = next(saved.glob("run/runs/*/gateway0/log-*.sqlite")), read(saved / "last.json")
    if exported:
        asyncio.run(export_run(saved / "run", log := saved / "commands.sqlite"))
    replayed = solver.Solver(checkpoint and read(saved / checkpoint), replay=log)
    while replayed.advance() < last["step"]:
        pass
    replayed.steering.close()
    assert replayed.steering._commands.index == len(read(saved / "history.json"))
    assert replayed.state() == {key: last[key] for key in ("level", "gauged", "river")}


def test_the_run_resumes_with_its_whole_history_and_takes_new_commands(saved, start_cluster):
    history, last = read(saved / "history.json"), read(saved / "last.json")
    assert {status for _, _, status, _ in history} == {"applied", "rejected", "failed", "skipped"}
    command = [sys.executable, solver.__file__, saved]
    cluster = start_cluster(saved / "run", nodes=1, ranks=1, command=command, resume=True, budget=1.0)
    with cluster.connect() as run:
        records = run.history(after=0)
        assert [[it.index, it.command.name, it.outcome.status, it.outcome.step] for it in records] == history
        wait_until(lambda: run.status().step > last["step"])
        assert run["river"].values().value == last["river"]
        assert run["river"].set(inflow=7.0).wait().index == len(history) + 1
        (saved / "stop").touch()
        cluster.wait_simulation()

    # What it has stored since, on top of the old records, replays as well.
    ended, replayed = read(saved / "last.json"), solver.Solver(last, replay=cluster.log_path)
    while replayed.advance() < ended["step"]:
        pass
    assert replayed.state() == {key: ended[key] for key in ("level", "gauged", "river")}


@pytest.fixture
def accepting(monkeypatch):
    """In the run of format 2, command 5 has a timed action, and close() applied 14 and 16."""
    monkeypatch.setenv("LIVESTEER_REVISE", "5,14,16")


def take_over(saved: Path) -> None:
    """The branch is then moved to where the run was."""
    subprocess.run(
        ["livesteer", "branch", "new", "--dir", adopted(saved / "run"), "--take-over"], cwd=saved, check=True
    )
    (saved / "run").rename(saved / "parent")
    (saved / "new").rename(saved / "run")


def replay_to(last: dict, log: Path, checkpoint: dict | None = None) -> None:
    replayed = strided.Solver(checkpoint, replay=log)
    while replayed.advance() < last["step"]:
        pass
    replayed.steering.close()
    assert replayed.state() == {key: last[key] for key in ("level", "gauged", "river")}


@pytest.mark.parametrize(
    ("checkpoint", "revise", "refusal"),
    [
        (None, "", "command 14 can't be repeated exactly.*close.*step 2570.*LIVESTEER_REVISE=14,16$"),
        ("closed2.json", "", "command 16 can't be repeated exactly.*LIVESTEER_REVISE=16$"),
        (None, "14,16", "action of command 5 can't be repeated exactly.*LIVESTEER_REVISE=5$"),
    ],
)
def test_what_format_2_cannot_repeat_exactly_is_refused_first(tmp_path, monkeypatch, checkpoint, revise, refusal):
    saved = unpack("format2.tar.gz", tmp_path) / "whole"
    log = next(saved.glob("run/runs/*/gateway0/log-*.sqlite"))
    monkeypatch.setenv("LIVESTEER_REVISE", revise)
    with pytest.raises(UsageError, match=refusal):
        strided.Solver(checkpoint and read(saved / checkpoint), replay=log).advance()


@pytest.mark.usefixtures("accepting")
@pytest.mark.parametrize("checkpoint", [None, "middle1.json", "closed2.json"])
@pytest.mark.parametrize("exported", [False, True])
def test_a_replay_of_format_2_ends_in_the_state_that_the_run_ended_in(tmp_path, checkpoint, exported):
    saved = unpack("format2.tar.gz", tmp_path) / "whole"
    log = next(saved.glob("run/runs/*/gateway0/log-*.sqlite"))
    if exported:
        asyncio.run(export_run(saved / "run", log := saved / "commands.sqlite"))
    replay_to(read(saved / "closed3.json"), log, checkpoint and read(saved / checkpoint))


@pytest.mark.parametrize(
    ("name", "checkpoint"),
    [
        *(("whole", it) for it in ("closed3.json", "published3.json", "middle1.json")),
        *(("spoilt", it) for it in ("published3.json", "middle1.json")),
    ],
)
def test_a_run_of_format_2_resumes_with_its_whole_history(tmp_path, start_cluster, monkeypatch, name, checkpoint):
    saved = unpack("format2.tar.gz", tmp_path) / name
    history, last = read(saved / "history.json"), read(saved / "closed3.json")
    if checkpoint == "middle1.json":  # From the later ones, nothing has to be repeated.
        take_over(saved)
    assert {it[2] for it in history} == {"applied", "rejected", "failed", "skipped", "cancelled", "scheduled"}
    if (name, checkpoint) == ("whole", "published3.json") or name == "spoilt":
        history[-1][3] += strided.STRIDE  # closing applied it
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    command = [sys.executable, "-m", strided.__name__, saved, checkpoint]
    cluster = start_cluster(saved / "run", nodes=1, ranks=1, command=command, resume=True, budget=1.0)
    with cluster.connect() as run:
        wait_until(lambda: (run.status().step or 0) > last["step"])
        assert run["river"].values().value == last["river"]
        assert run["river"].set(inflow=7.0).wait().index == history[-1][0] + 1
        (saved / "stop").touch()
        attempt = run.status().attempt
        wait_until((saved / f"published{attempt}.json").exists)
        (saved / "stop").unlink()
        cluster.wait_simulation()
        records = run.history(after=0)[:-1]
        assert [[it.index, it.command.name, it.outcome.status, it.outcome.step] for it in records] == history
    monkeypatch.setenv("LIVESTEER_REVISE", "5,14,16")
    replay_to(read(saved / f"closed{attempt}.json"), cluster.log_path)


def replay_format_3(last: dict, log: Path, checkpoint: dict | None = None) -> varied.Solver:
    replayed = varied.Solver(checkpoint, replay=log)
    while replayed.steering.step < last["step"]:
        replayed.advance()
    replayed.steering.close()
    assert replayed.state() == {key: last[key] for key in varied.STATE}
    return replayed


@pytest.mark.parametrize("checkpoint", [None, "middle1.json", "published2.json"])
@pytest.mark.parametrize("exported", [False, True])
def test_a_replay_of_format_3_ends_in_the_state_that_the_run_ended_in(tmp_path, checkpoint, exported):
    """So a group is taken back as its words say, a scatter samples, and a clipped sum or unknown id is no fault."""
    saved = unpack("format3.tar.gz", tmp_path) / "whole"
    log = next(saved.glob("run/runs/*/gateway0/log-*.sqlite"))
    if exported:
        asyncio.run(export_run(saved / "run", log := saved / "commands.sqlite"))
    replayed = replay_format_3(read(saved / "closed3.json"), log, checkpoint and read(saved / checkpoint))
    assert replayed.river["number"] != 1  # The action saw the last entry's index, and not its schedule's.


def test_a_timed_action_of_format_3_is_refused_at_the_first_step_once_apply_is_given_the_time(tmp_path, monkeypatch):
    saved, apply = unpack("format3.tar.gz", tmp_path) / "whole", Steering.apply
    monkeypatch.setattr(Steering, "apply", lambda steering, step: apply(steering, step, step / 4))
    replayed = varied.Solver(replay=next(saved.glob("run/runs/*/gateway0/log-*.sqlite")))
    with pytest.raises(UsageError, match=r"action of command 2 can't be repeated exactly.*give it none"):
        replayed.advance()
    assert replayed.steering._ledger.applied == 0


def test_a_timed_action_that_waits_in_a_checkpoint_of_format_3_still_runs_in_publish(tmp_path):
    saved = unpack("format3.tar.gz", tmp_path) / "whole"
    resumed = varied.Solver(last := read(saved / "closed3.json"), unsteered=True)
    while resumed.advance() < 600:
        assert resumed.river["inflow"] == 6
    assert resumed.river["inflow"] == 3 and resumed.drained == last["drained"] + 6 * (600 - last["step"])


@pytest.mark.parametrize("checkpoint", ["closed3.json", "published3.json", "middle1.json"])
def test_a_run_of_format_3_resumes_with_its_whole_history(tmp_path, start_cluster, monkeypatch, checkpoint):
    saved = unpack("format3.tar.gz", tmp_path) / "whole"
    history, last = read(saved / "history.json"), read(saved / "closed3.json")
    assert {it[2] for it in history} == {"applied", "missed", "rejected", "failed", "skipped", "scheduled"}
    if checkpoint == "published3.json":  # It lacks what closing applied, so that moves to the next step.
        history[-1][3:6] = last["step"] + 1, True, True
    if checkpoint == "middle1.json":  # It must pass that closing.
        take_over(saved)
    command = [sys.executable, varied.__file__, saved, checkpoint]
    cluster = start_cluster(adopted(saved / "run"), nodes=1, ranks=1, command=command, resume=True, budget=1.0)
    with cluster.connect() as run:
        wait_until(lambda: (run.status().step or 0) > last["step"] + 1)
        assert run["river"].values().value == last["river"]
        assert run["water"].add("level", 64.0).wait().status == "partial"
        (saved / "stop").touch()
        wait_until((saved / "published4.json").exists)
        (saved / "stop").unlink()
        cluster.wait_simulation()
        ends = [(it.command.name, it.outcome) for it in run.history(after=0)[:-1]]
    assert [[it.index, name, it.status, it.step, it.revised, it.moved, it.error] for name, it in ends] == history
    # No replay can repeat a closing of format 3 exactly if the run went on from it, so that one starts after it.
    replay_format_3(read(saved / "closed4.json"), cluster.log_path, last if checkpoint == "closed3.json" else None)


def replay_format_4(last: dict, log: Path, checkpoint: dict | None = None) -> None:
    replayed = awkward.Solver(checkpoint, replay=log)
    while replayed.steering.step < last["step"]:
        replayed.advance()
    replayed.steering.close()
    assert replayed.state() == {key: last[key] for key in awkward.STATE}


@pytest.mark.parametrize("checkpoint", [None, "middle1.json"])
@pytest.mark.parametrize("exported", [False, True])
def test_a_replay_of_format_4_ends_in_the_state_that_the_run_ended_in(tmp_path, checkpoint, exported):
    """So what was dropped or doubled then is so again, and what a failed handler wrote stays."""
    saved = unpack("format4.tar.gz", tmp_path) / "whole"
    log = next(saved.glob("run/runs/*/gateway0/log-*.sqlite"))
    if exported:
        asyncio.run(export_run(saved / "run", log := saved / "commands.sqlite"))
    replay_format_4(read(saved / "closed1.json"), log, checkpoint and read(saved / checkpoint))


@pytest.mark.parametrize("checkpoint", ["closed1.json", "middle1.json"])
def test_a_run_of_format_4_resumes_with_its_whole_history(tmp_path, start_cluster, checkpoint):
    saved = unpack("format4.tar.gz", tmp_path) / "whole"
    history, last = read(saved / "history.json"), read(saved / "closed1.json")
    command = [sys.executable, awkward.__file__, saved, checkpoint]
    cluster = start_cluster(adopted(saved / "run"), nodes=1, ranks=1, command=command, resume=True, budget=1.0)
    with cluster.connect() as run:
        wait_until(lambda: (run.status().step or 0) > last["step"])
        assert run["gate"].values().value == last["gate"]
        assert run["sound"].add("u", 1.0).wait().index == history[-1][0] + 1
        assert run["land"].command("stumble").wait().status == "failed"
        (saved / "stop").touch()
        cluster.wait_simulation()
        records = run.history(after=0)[:-2]
    assert [[it.index, it.command.name, it.outcome.status, it.outcome.step] for it in records] == history
    replay_format_4(read(saved / "closed2.json"), cluster.log_path)
