"""A solver that forks or changes its folder, and a start with the wrong options."""

from __future__ import annotations

import json
import subprocess
import sys
import textwrap
from contextlib import suppress

import numpy as np
import pytest

from livesteer.launch.folder import LaunchError
from tests.support import wait_until

HEAD = """
import itertools
import json
import os
import pathlib
import sys
import time

import numpy as np

import livesteer
from livesteer import Param

here = pathlib.Path(__file__).absolute().parent


def steps(steering, last):
    '''Up to that one, or with none until it is told to stop.'''
    for step in itertools.count(1):
        time.sleep(0 if last else 0.02)
        steering.agree(1.0)
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        yield step
        if step == last or (not last and (here / "stop").exists()):
            return

"""


@pytest.fixture
def start_solver(start_cluster, tmp_path):
    def start(body):
        (program := tmp_path / "solver.py").write_text(HEAD + textwrap.dedent(body))
        return start_cluster(command=[sys.executable, program], nodes=1, ranks=1, budget=0.5)

    return start


FORKING = """
    with livesteer.attach() as steering:
        breach = steering.parameters("breach", inflow=Param(1.0))
        for step in steps(steering, 0):
            if (here / "plot").exists() and not (here / "plotted").exists():
                if not (child := os.fork()):
                    (here / "output").write_text(str(step))
                    {leave}(0)
                os.waitpid(child, 0)
                (here / "plotted").touch()
"""


@pytest.mark.parametrize("leave", ["os._exit", "sys.exit"])
def test_a_child_that_has_written_output_does_not_end_the_run(start_solver, tmp_path, leave):
    with start_solver(FORKING.format(leave=leave)).connect(timeout=60) as run:
        (tmp_path / "plot").touch()
        wait_until((tmp_path / "plotted").exists)
        assert run["breach"].set(inflow=5).wait().status == "applied"
        assert run.status().state == "running"


STEPPING_CHILD = """
    with livesteer.attach() as steering:
        steering.parameters("breach", inflow=Param(1.0))
        if not (child := os.fork()):
            try:
                steering.apply(1, 1.0)
            except livesteer.UsageError as error:
                (here / "error").write_text(str(error))
            os._exit(0)
        os.waitpid(child, 0)
        *_, step = steps(steering, 3)
    print(json.dumps({"step": step}))
"""


def test_a_child_cannot_step_a_run_that_only_its_parent_can_close(start_solver, tmp_path):
    assert start_solver(STEPPING_CHILD).wait_simulation() == {"step": 3}
    assert "attach after the fork" in (tmp_path / "error").read_text()


OPTIONAL = """
    last, lacking = (int(sys.argv[1]), sys.argv[2]) if sys.argv[1:] else (0, "")
    steering = livesteer.attach()
    arrays = {name: np.zeros((8, 8)) for name in ("level", "salt") if name != lacking}
    if lacking != "water":
        water = steering.mesh("water", domain=(0, 0, 8, 8), cells=(8, 8), fields=dict.fromkeys(arrays, ""))
        water.set_layout(0, (0, 0), (8, 8))
        for name in arrays:
            water[name] = lambda array=arrays[name]: array
        if lacking != "flood":
            water.command(lambda target: target.edit("level").fill(2), name="flood")
    *_, step = steps(steering, last)
    steering.close()
    print(json.dumps({"step": step, **{name: it.max() for name, it in arrays.items()}}))
"""


@pytest.mark.parametrize("lacking", ["water", "flood", "salt"])
def test_a_start_with_the_wrong_options_loses_no_confirmed_command(start_solver, tmp_path, lacking):
    cluster = start_solver(OPTIONAL)
    with cluster.connect(timeout=60) as run:
        assert run["water"].flood().wait().status == run["water"].set("salt", 3).wait().status == "applied"
    (tmp_path / "stop").touch()
    ran = cluster.wait_simulation()
    cluster.start_command([*cluster.command, ran["step"], lacking])
    with suppress(LaunchError):
        cluster.wait_simulation()
    cluster.start_command([*cluster.command, ran["step"], "nothing"])
    assert cluster.wait_simulation() == ran == {"step": ran["step"], "level": 2, "salt": 3}


MOVING = """
    steering = livesteer.attach(replay=sys.argv[2] if sys.argv[1:] else None)
    (here / "results").mkdir(exist_ok=True)
    os.chdir(here / "results")
    model = steering.parameters("model", rain=Param(type="array"))
    *_, step = steps(steering, int(sys.argv[1]) if sys.argv[1:] else 0)
    steering.close()
    print(json.dumps({"step": step, "rain": model["rain"].sum()}))
"""


@pytest.mark.parametrize("absolute", [True, False])
def test_a_replay_may_change_its_folder(start_solver, tmp_path, absolute):
    cluster = start_solver(MOVING)
    with cluster.connect(timeout=60) as run:
        assert run["model"].set(rain=np.ones(100_000)).wait().status == "applied"
    (tmp_path / "stop").touch()
    ran, log = cluster.wait_simulation(), tmp_path / "commands.sqlite"
    subprocess.run([sys.executable, "-m", "livesteer", "history", "--dir", cluster.folder, "--export", log], check=True)
    words = [*cluster.command, str(ran["step"]), log if absolute else log.name]
    replay = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert not replay.returncode, replay.stderr.splitlines()[-1]
    assert json.loads(replay.stdout) == ran
