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

from livesteer import BadRequest
from tests.support import PROGRAMS, ROOT, SOLVERS
from tests.support.deployment import SOLVER, Deployment, deployment, free_ports, until
from tests.support.still_solver import start_solver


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


@pytest.mark.parametrize("ran_under", ["that", "this"])
def test_a_replay_gives_no_step_the_effects_of_closing(tmp_path, release, ran_under):
    """What earlier releases made of a command, when this one repeats it."""
    env = release if ran_under == "that" else {}
    with deployment(tmp_path) as site:
        job = site.start("solver", *running(site, "--", sys.executable, SOLVERS / "counted_regrids.py"), env=env)
        where = ("--dir", site.folder, "--timeout", 60)
        until(lambda: "running" in site.call("livesteer", "status", *where, env=env)[1], "the run to start")
        (site.home / "last").touch()
        until((site.home / "output").exists, "the last step")
        site.must("livesteer", "command", *where, "--no-wait", "mesh", "set", "tolerance=2", env=env)
        (site.home / "stop").touch()
        job.wait(90)

        ran = site.summary()
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        replay = site.start("replay", sys.executable, SOLVERS / "counted_regrids.py", "commands.sqlite", ran["step"])
        if ran_under == "that":  # Its log doesn't say what closing applied.
            assert replay.wait(120) and "command 1 can't be repeated exactly" in site.output("replay")
        else:
            assert not replay.wait(120) and site.summary("replay") == ran


# A run begins under release 8e7a9b2 and is resumed under this one. Its replay must end as it did.


@pytest.mark.parametrize("compared", ["bed", "table"])
@pytest.mark.parametrize("upgrades", [False, True])
def test_the_replay_ends_as_the_run_did(tmp_path, release, upgrades, compared):
    with deployment(tmp_path) as site:

        def attempt(client: str, *options: str, env: dict[str, str] | None = None) -> dict[str, object]:
            job = site.start(
                "solver", *running(site, *options, "--", sys.executable, SOLVERS / "leaping_clock.py"), env=env
            )
            status = ("livesteer", "status", "--dir", site.folder)
            until(lambda: "running" in site.call(*status, env=env)[1], "the run to start")
            site.must(sys.executable, PROGRAMS / client, env=env)
            (site.home / "stop").touch()
            job.wait(90)
            (site.home / "stop").unlink()
            return site.summary()

        first = attempt("schedule_survey.py", env=release if upgrades else None)
        (site.home / "leap").write_text(str(first["step"]))
        ran = attempt("set_tide.py", "--resume")
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        replay = (sys.executable, SOLVERS / "leaping_clock.py", "commands.sqlite", ran["step"])
        site.start("replay", *replay, env={"LIVESTEER_REVISE": "1" * upgrades}).wait(120)  # It has a timed action.
        assert ran["bed"] and site.summary("replay")[compared] == ran[compared]
        assert (ran["table"] == [0.1, 0.2]) == upgrades  # that release rounded nothing to the solver's float32


def test_an_old_command_that_first_runs_after_the_upgrade_fails_alike_in_the_replay(tmp_path, release):
    with deployment(tmp_path) as site:
        job = site.start("solver", *running(site, "--", sys.executable, SOLVERS / "full_gauge.py"), env=release)
        status = ("livesteer", "status", "--dir", site.folder)
        until(lambda: "running" in site.call(*status, env=release)[1], "the run to start")
        site.must(sys.executable, PROGRAMS / "send_rain.py", env=release)
        (site.home / "halt").unlink()
        job.wait(90)

        job = site.start("solver", *running(site, "--resume", "--", sys.executable, SOLVERS / "full_gauge.py"))
        until(lambda: "failed" in site.call("livesteer", "history", "--dir", site.folder)[1], "the command to run")
        (site.home / "stop").touch()
        job.wait(90)
        ran = site.summary()
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, SOLVERS / "full_gauge.py", "commands.sqlite", ran["step"]).wait(120)
        assert site.summary("replay") == ran


# Regions and positions that release 8e7a9b2 read as they were meant.


BAY = {"type": "Polygon", "coordinates": [[[-2.95, 51.05], [-2.9, 51.05], [-2.9, 51.1], [-2.95, 51.1], [-2.95, 51.05]]]}


@pytest.mark.parametrize(
    "system",
    [
        "EPSG:4277",
        "EPSG:4326",
        "+proj=longlat +ellps=airy",
        "+proj=longlat +ellps=WGS84",
    ],
)
def test_a_region_that_the_solver_declares_can_be_named(start_cluster, tmp_path, system):
    """The console draws polygons in the same form: GeoJSON in the model's coordinates, with no crs."""
    declarations = f"""
        regions = {{"bay": {BAY!r}}}
        mesh("water", (-3, 51, -2.8, 51.2), (200, 200), {{"h": "m"}}, crs={system!r}, regions=regions)["h"][...] = 1
    """
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        try:
            cells = run["water"].sum("h", region="bay").plain
        except BadRequest as error:
            raise AssertionError(f"the region is refused: {error}") from None
        assert cells == 50**2


@pytest.mark.parametrize("cells", [100, 10])
def test_a_probe_at_a_round_position_reads_the_cell_that_starts_there(start_cluster, tmp_path, cells):
    declarations = f'mesh("water", (0, 0, 10, 10), ({cells}, 1), {{"h": "m"}})["h"][...] = np.arange({cells})'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        edges = [cell * 10 / cells for cell in range(cells)]
        assert [x for cell, x in enumerate(edges) if run["water"].probe("h", (x, 5)).value != cell] == []
