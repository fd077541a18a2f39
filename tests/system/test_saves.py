"""Checkpoints that clients ask for, from each kind of solver and through each interface."""

from __future__ import annotations

import json
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest

import livesteer
from tests.embed.support import HERE, STRICT, config, run
from tests.system.support import PATIENT, PROBLEM, TIMEOUT_S, wait_for_step


def test_saltmarsh_keeps_those_that_were_asked_for_and_a_resume_makes_none_again(start_cluster, tmp_path):
    options = [*PROBLEM, "--pace-ms", "10", "--checkpoints-kept", "1"]
    cluster = start_cluster(tmp_path / "run", nodes=1, ranks=2, saltmarsh=options, settings=PATIENT, budget=0.5)
    with cluster.connect(timeout=TIMEOUT_S) as client:
        first = client.save(note="before the levee").wait()
        assert [(it.step, it.time) for it in client.checkpoints()] == [(first.step, first.time)]
        subprocess.run(["livesteer", "save", "--dir", cluster.folder], check=True)
        headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": "third"}
        urllib.request.urlopen(urllib.request.Request(f"{cluster.urls[0]}/api/save?wait=1&timeout=60", b"", headers))
        listed = json.load(
            urllib.request.urlopen(urllib.request.Request(f"{cluster.urls[0]}/api/checkpoints", None, headers))
        )
        assert [it["step"] for it in listed["checkpoints"]] == [it.outcome.step for it in client.history()]
        last = cluster.end_simulation()["steps"]
        before = client.checkpoints()
        assert [it.step for it in before[3:]] == [last] and all(Path(it.path).is_dir() for it in before)

        shutil.rmtree(cluster.checkpoints)
        cluster.checkpoints.mkdir()
        cluster.start_saltmarsh(options, resume=True)
        cluster.wait_ready()
        wait_for_step(client, before[2].step + 1)
        assert client.checkpoints() == before and not any(cluster.checkpoints.iterdir())


@pytest.mark.parametrize("language", ["C", "Fortran"])
def test_a_compiled_solver_lists_one_for_each_path_and_one_from_after_closing(start_cluster, tmp_path, language):
    if language == "C":
        run("cc", *STRICT, HERE / "saving.c", *config(), "-o", "solver", cwd=tmp_path)
    else:
        run("gfortran", *config("--fortran"), HERE / "saving.f90", *config("--libs"), "-o", "solver", cwd=tmp_path)
    cluster = start_cluster(nodes=1, command=[str(tmp_path / "solver"), str(tmp_path)], budget=1.0)
    with cluster.connect(timeout=TIMEOUT_S) as client:
        steps = [client.save().wait().step for _ in range(2)]
        assert [(it.step, it.path) for it in client.checkpoints()] == [(steps[1], str(tmp_path / "asked"))]
        (tmp_path / "stop").touch()
        cluster.wait_simulation()
        assert [Path(it.path).name for it in client.checkpoints()] == ["asked", "closed"]


def test_waiting_ends_at_its_timeout_if_the_solver_saves_nothing(start_cluster, tmp_path):
    run("cc", *STRICT, HERE / "closing.c", *config(), "-o", "solver", cwd=tmp_path)
    cluster = start_cluster(nodes=1, command=[str(tmp_path / "solver"), str(tmp_path)], budget=1.0)
    with cluster.connect(timeout=TIMEOUT_S) as client:
        ticket = client.save()
        assert client.outcome(ticket.index).status == "applied"
        with pytest.raises(livesteer.Unavailable, match="to have brought a checkpoint"):
            ticket.wait(0.3)


def test_saved_needs_a_checkpoint_and_a_path():
    with livesteer.attach() as steering:
        with pytest.raises(livesteer.UsageError, match="must follow checkpoint"):
            steering.saved("files")
        steering.checkpoint()
        for path in ("", None, b"files", "a\nb", "x" * 2000):
            with pytest.raises(livesteer.UsageError, match="takes the path"):
                steering.saved(path)
