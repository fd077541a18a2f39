"""Runs of release 8e7a9b2, which is taken from the repository and compiled."""

from __future__ import annotations

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from tests.support import SOLVERS
from tests.support.deployment import ROOT, SOLVER, Deployment, deployment, free_ports, until


@pytest.fixture(scope="module")
def release(tmp_path_factory) -> dict[str, str]:
    """The environment in which Python imports it."""
    source = tmp_path_factory.mktemp("release")
    archive = subprocess.run(["git", "archive", "8e7a9b2", "src", "native"], cwd=ROOT, capture_output=True, check=False)
    if archive.returncode:
        pytest.skip("the repository lacks release 8e7a9b2")
    subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    subprocess.run([sys.executable, source / "native" / "build.py"], check=True)
    return {"PYTHONPATH": str(source / "src")}


def running(site: Deployment, *words: object) -> tuple[object, ...]:
    return ("livesteer", "run", "--dir", site.folder, "--shm-dir", site.shm, *words)


@pytest.mark.parametrize("size", [100_000, 100])
def test_a_command_with_an_array_replays_as_it_ran(tmp_path: Path, release, size):
    """That release gave a handler a large array read-only, so the command failed and the run went on without it."""
    with deployment(tmp_path) as site:
        np.save(site.home / "rain.npy", np.ones(size))
        job = site.start("solver", *running(site, "--", sys.executable, SOLVERS / "rain_gauge.py"), env=release)
        where = ("--dir", site.folder, "--timeout", 60)
        until(lambda: "running" in site.call("livesteer", "status", *where, env=release)[1], "the run to start")
        _, said = site.call("livesteer", "command", *where, "rain", "fall", "@rain.npy", env=release)
        if "Command 1: " not in said:
            raise RuntimeError(said)
        (site.home / "stop").touch()
        job.wait(90)

        ran = site.summary()
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        replay = site.start("replay", sys.executable, SOLVERS / "rain_gauge.py", "commands.sqlite", ran["step"])
        assert replay.wait(120) or site.summary("replay") == ran


@pytest.mark.parametrize("tried", ["this", "that"])
def test_a_copy_of_the_runs_folder_is_enough_to_go_back(tmp_path: Path, release, tried):
    """That release reads neither this one's log nor its cluster.json."""
    with deployment(tmp_path) as site:
        site.must(*running(site, "--", *SOLVER, "--last", 50, "--save", "checkpoint"), env=release)
        site.must("cp", "-a", site.folder, "backup")
        resume = running(site, "--resume", "--", *SOLVER, "--last", 300, "--resume", "checkpoint")
        site.must(*resume, env=release if tried == "that" else None)

        shutil.rmtree(site.folder)
        (site.home / "backup").rename(site.folder)
        code, said = site.call(*resume, env=release)
        assert code == 0, said


@pytest.mark.parametrize("ran_under", ["that", "this"])
def test_a_replay_that_lacks_an_applied_command_fails(tmp_path: Path, release, ran_under):
    """The gateway ends before it has saved a command's step, as at the time limit of that release's Slurm jobs."""
    env = release if ran_under == "that" else {}
    with deployment(tmp_path) as site:
        site.must("livesteer", "init", "--port", free_ports(20), "--shm-dir", site.shm, env=env)
        gateway, *_ = [site.start(kind, "livesteer", kind, env=env) for kind in ("gateway", "station", "agent")]
        solver = site.solver(**env)
        until(lambda: "running" in site.call("livesteer", "status", env=env)[1], "the run to start")
        solver.send_signal(signal.SIGSTOP)
        site.must("livesteer", "command", "--timeout", 60, "--no-wait", "tally", "note", 1, env=env)
        time.sleep(3)  # for it to reach the node
        site.end(gateway)
        solver.send_signal(signal.SIGCONT)
        time.sleep(3)
        site.end(solver)

        ran = site.summary()
        site.must("livesteer", "history", "--export", "commands.sqlite")
        replay = site.start("replay", *SOLVER, "--replay", "commands.sqlite", "--last", ran["step"])
        assert replay.wait(120) or site.summary("replay") == ran
