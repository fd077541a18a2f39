"""Runs saved by releases 61162b4 and 8e7a9b2, with attempts and skips, must open whole, resume, export and replay."""

from __future__ import annotations

import asyncio
import json
import re
import sys
import tarfile
from collections import defaultdict
from pathlib import Path

import pytest

from livesteer.log import export_run
from tests.log.released import solver, strided
from tests.ports import free_ports
from tests.support import wait_until


def unpack(name: str, folder: Path) -> Path:
    with tarfile.open(Path(solver.__file__).with_name(name)) as archive:
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)  # which Python has from 3.11.4
        archive.extractall(folder)
    ports = defaultdict(lambda: free_ports(1))  # a resumed run takes its old ports, which its other tests would want
    for path in (*folder.rglob("cluster.json"), *folder.rglob("local.json")):
        path.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda found: str(ports[found[0]]), path.read_text()))
    return folder


@pytest.fixture
def saved(tmp_path: Path) -> Path:
    return unpack("run.tar.gz", tmp_path)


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


def replay_to(last: dict, log: Path, checkpoint: dict | None = None) -> None:
    replayed = strided.Solver(checkpoint, replay=log)
    while replayed.advance() < last["step"]:
        pass
    replayed.steering.close()
    assert replayed.state() == {key: last[key] for key in ("level", "gauged", "river")}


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
    assert {it[2] for it in history} == {"applied", "rejected", "failed", "skipped", "cancelled", "scheduled"}
    if (name, checkpoint) == ("whole", "published3.json") or name == "spoilt":
        history[-1][3] += strided.STRIDE  # closing applied it
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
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
    replay_to(read(saved / f"closed{attempt}.json"), cluster.log_path)
