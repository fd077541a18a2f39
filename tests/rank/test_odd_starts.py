"""A solver that forks or changes its folder, and a start with the wrong options."""

from __future__ import annotations

import json
import shutil
import subprocess
import sys
from contextlib import suppress

import numpy as np
import pytest

from livesteer.launch.folder import LaunchError
from tests.support import SOLVERS, wait_until


@pytest.fixture
def start_solver(start_cluster, tmp_path):
    def start(*words):
        program = shutil.copy(SOLVERS / "odd_starts.py", tmp_path)
        return start_cluster(command=[sys.executable, program, *words], nodes=1, ranks=1, budget=0.5)

    return start


@pytest.mark.parametrize("leave", ["os._exit", "sys.exit"])
def test_a_child_that_has_written_output_does_not_end_the_run(start_solver, tmp_path, leave):
    with start_solver("forking", leave).connect(timeout=60) as run:
        (tmp_path / "plot").touch()
        wait_until((tmp_path / "plotted").exists)
        assert run["breach"].set(inflow=5).wait().status == "applied"
        assert run.status().state == "running"


def test_a_child_cannot_step_a_run_that_only_its_parent_can_close(start_solver, tmp_path):
    assert start_solver("stepping_child").wait_simulation() == {"step": 3}
    assert "attach after the fork" in (tmp_path / "error").read_text()


@pytest.mark.parametrize("lacking", ["water", "flood", "salt"])
def test_a_start_with_the_wrong_options_loses_no_confirmed_command(start_solver, tmp_path, lacking):
    cluster = start_solver("optional")
    with cluster.connect(timeout=60) as run:
        assert run["water"].flood().wait().status == run["water"].set("salt", 3).wait().status == "applied"
    (tmp_path / "stop").touch()
    ran = cluster.wait_simulation()
    cluster.start_command([*cluster.command, ran["step"], lacking])
    with suppress(LaunchError):
        cluster.wait_simulation()
    cluster.start_command([*cluster.command, ran["step"], "nothing"])
    assert cluster.wait_simulation() == ran == {"step": ran["step"], "level": 2, "salt": 3}


@pytest.mark.parametrize("absolute", [True, False])
def test_a_replay_may_change_its_folder(start_solver, tmp_path, absolute):
    cluster = start_solver("moving")
    with cluster.connect(timeout=60) as run:
        assert run["model"].set(rain=np.ones(100_000)).wait().status == "applied"
    (tmp_path / "stop").touch()
    ran, log = cluster.wait_simulation(), tmp_path / "commands.sqlite"
    subprocess.run([sys.executable, "-m", "livesteer", "history", "--dir", cluster.folder, "--export", log], check=True)
    words = [*cluster.command, str(ran["step"]), log if absolute else log.name]
    replay = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert not replay.returncode, replay.stderr.splitlines()[-1]
    assert json.loads(replay.stdout) == ran
