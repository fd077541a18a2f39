"""A run saved by release 61162b4, with two attempts and a skip, must open whole, resume, export and replay."""

from __future__ import annotations

import asyncio
import json
import sys
import tarfile
from pathlib import Path

import pytest

from livesteer.log import export_run
from tests.log.released import solver
from tests.support import wait_until


@pytest.fixture
def saved(tmp_path: Path) -> Path:
    with tarfile.open(Path(solver.__file__).with_name("run.tar.gz")) as archive:
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)  # which Python has from 3.11.4
        archive.extractall(tmp_path)
    return tmp_path


def read(path: Path):
    return json.loads(path.read_text())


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
    assert replayed.steering.index == len(read(saved / "history.json"))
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
