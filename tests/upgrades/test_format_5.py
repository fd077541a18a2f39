"""A run that f1502234 stored must open whole: its commands, checkpoints, records, tracks and alarms."""

from __future__ import annotations

import asyncio
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import livesteer
from livesteer.log import export_run
from livesteer.model.cluster import load_cluster, problem_file
from tests.log.released import tidal
from tests.log.released.readings import read_past
from tests.support import wait_until
from tests.support.deployment import deployment
from tests.support.log.released import adopted, go_on, known_to, read, replayed, state_in, unpack

CHECKPOINTS = ["", "plain1.json", "together2.json", "plain2.json"]  # The first two lie before the skipped command.


@pytest.fixture
def saved(tmp_path: Path) -> Path:
    return unpack("format5.tar.gz", tmp_path) / "whole"


def check_past(saved: Path, run) -> None:
    past, found = read(saved / "past.json"), read_past(run, read(saved / "closed2.json")["step"])
    assert found.keys() == past.keys()
    for name, old in past.items():
        assert known_to(old, found[name]) == old, name


@pytest.mark.parametrize("checkpoint", CHECKPOINTS)
@pytest.mark.parametrize("exported", [False, True])
def test_a_replay_ends_in_the_state_that_the_run_ended_in(saved, checkpoint, exported):
    """So thin writes, extremes and a gather that was put back reach the cells that they reached then."""
    log, last = next(saved.glob("run/runs/*/gateway0/log-*.sqlite")), state_in(saved / "closed2.json")
    if exported:
        asyncio.run(export_run(saved / "run", log := saved / "commands.sqlite"))
    assert replayed(log, last["step"], read(saved / checkpoint) if checkpoint else None) == last


def test_its_past_reads_as_the_release_read_it(saved, start_cluster):
    with start_cluster(adopted(saved / "run"), nodes=1, ranks=2, saltmarsh=None, resume=True, wait=False).connect(
        timeout=60
    ) as run:
        check_past(saved, run)
        series = run.series("ages")  # The release could read it only row by row.
    rows = read(saved / "past.json")["record ages"]["recorded"]
    assert series.steps.tolist() == [step for step, _, _ in rows] and sorted(series.ids) == [3, 7, 9]
    for row, (_, values, ids) in zip(series.values, rows, strict=True):
        assert dict(zip(series.ids.tolist(), row.tolist(), strict=True)) == {3: None} | dict(
            zip(ids, values, strict=True)
        )


@pytest.mark.parametrize("made_by", ["the release", "this code"])
def test_a_backup_restores_its_past_and_its_checkpoints_tracks(saved, tmp_path, made_by):
    last, backup = state_in(saved / "closed2.json"), saved / "backup"
    with deployment(tmp_path) as site:
        if made_by == "this code":
            site.must("livesteer", "backup", backup := tmp_path / "backup", "--dir", adopted(saved / "run"))
        (saved / "run").rename(saved / "gone")
        # The unpacked folder is a copy, so nothing shows that the original never went on.
        site.init("--resume", "--from", backup, *["--accept-loss"] * (made_by == "this code"))
        site.roles()
        with livesteer.connect(site.folder, timeout=60) as run:
            check_past(saved, run)
            (saved / "stop").write_text(str(last["step"]))
            solver = "mpiexec", "-n", 2, sys.executable, tidal.__file__, saved, "plain2.json"
            site.must(*solver, env={"LIVESTEER_DIR": str(site.folder)})
            check_past(saved, run)
    assert state_in(saved / "closed3.json") == last


@pytest.mark.parametrize(("checkpoint", "ranks"), list(zip(CHECKPOINTS, (2, 2, 1, 3), strict=True)))
def test_a_resume_repeats_its_past(saved, start_cluster, checkpoint, ranks):
    last = state_in(saved / "closed2.json")
    (saved / "stop").write_text(str(last["step"]))
    cluster = go_on(start_cluster, saved, checkpoint, ranks=ranks)
    cluster.wait_simulation()
    assert state_in(saved / "closed3.json") == last
    with cluster.connect(timeout=60) as run:
        check_past(saved, run)


def test_its_orders_schedule_and_forcing_go_on_beside_new_commands(saved, start_cluster):
    past, cluster = read(saved / "past.json"), go_on(start_cluster, saved, "closed2.json")
    due = past["history"][-2]["command"]["args"]["at_step"]
    with cluster.connect(timeout=60) as run:
        assert run["land"].scatter("bed", np.full((1, 1), 7.0), region=(6, 6, 10, 10), resample="max").wait().pieces
        wait_until(lambda: (run.status().step or 0) > due)
        (saved / "stop").touch()
        cluster.wait_simulation()
        last, quay, crest = state_in(saved / "closed3.json"), run.series("quay"), run.tracked("sea", "crest")
        [action] = [it.outcome for it in run.history(after=0) if it.outcome.action and it.command.name == "add"]
    assert (action.status, action.step) == ("applied", due) and last["gate"]["inflow"] == 1 + last["step"] / 4096
    before = past["record quay"]
    assert quay.steps.tolist() == list(range(before["steps"][0], last["step"] + 1))
    assert quay.values[: len(before["values"])].tolist() == before["values"]
    waves = np.arange(past["track crest"]["since_step"], last["step"] + 1)[:, None] * 37 % (101 + 50 * np.arange(4))
    assert crest.value.tolist() == [waves.max(0).tolist()]
    assert replayed(cluster.log_path, last["step"]) == last


@pytest.mark.parametrize("checkpoint", CHECKPOINTS[:2])
def test_a_branch_differs_only_by_the_command_that_it_skips(saved, start_cluster, checkpoint):
    past, last = read(saved / "past.json"), state_in(saved / "closed2.json")
    [skipped] = [it["index"] for it in past["history"] if it["command"]["args"].get("width") == 3]
    options = ["--dir", "run", "--skip", str(skipped), *["--checkpoint", checkpoint] * bool(checkpoint)]
    subprocess.run(["livesteer", "branch", "what-if", *options], cwd=saved, check=True)
    if not checkpoint:  # That release left no note with which a start from the beginning could be compared.
        problem_file(saved / "what-if", load_cluster(saved / "what-if").run_id).write_text("{}")
    (saved / "stop").write_text(str(last["step"]))
    cluster = go_on(start_cluster, saved, checkpoint, "what-if")
    cluster.wait_simulation()
    with cluster.connect(timeout=60) as run:
        found, ended = read_past(run, last["step"]), state_in(saved / f"closed{run.status().attempt}.json")
    log = next(saved.glob("run/runs/*/gateway0/log-*.sqlite"))
    assert last != ended == replayed(log, last["step"], skip=[skipped])
    for name in ("alarms", "record quay", "record map", "record more ages", "track wet", "track crest", "track rough"):
        assert known_to(past[name], found[name]) == past[name], name
