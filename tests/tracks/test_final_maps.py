"""`livesteer run` keeps the final maps of a run that nobody watches, or says that it couldn't."""

from __future__ import annotations

import subprocess
import sys
from contextlib import contextmanager

import pytest

import livesteer
from tests.support import wait_until

SOLVER = """
import os, sys, time
import numpy as np
import livesteer
steering = livesteer.attach()
mesh = steering.mesh("water", domain=(0, 0, 1, 1), cells=(4, 4), fields={"h": "m"}, time_unit="hours since 2024-01-01")
mesh.set_layout(0, (0, 0), (4, 4))
mesh["h"] = lambda: np.full((4, 4), float(step))
step, is_last = 0, False
while not is_last:
    step, is_last = step + 1, os.path.exists("end")
    time.sleep(0.2)
    steering.apply(step, float(step), last=is_last and sys.argv[1] != "dies")
    steering.publish(step, float(step))
print(step, flush=True)
steering.close() if sys.argv[1] == "closes" else os._exit(0)
"""


@contextmanager
def running(home, *words):
    argv = [sys.executable, "-m", "livesteer", "run", "--dir", "run", "--budget", "1", *words]
    (home / "run/connection.json").unlink(missing_ok=True)
    with subprocess.Popen(argv, cwd=home, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as job:
        try:
            wait_until((home / "run/connection.json").exists)
            with livesteer.connect(home / "run", timeout=60) as run:
                yield job, run
        finally:
            job.terminate()


@pytest.mark.parametrize("ending", ["closes", "exits", "dies"])
def test_a_run_exits_with_0_only_if_its_final_maps_are_saved(tmp_path, ending):
    (tmp_path / "solver.py").write_text(SOLVER)
    with running(tmp_path, "--", sys.executable, "solver.py", ending) as (job, run):
        wait_until(lambda: run.status().step_s)
        run["water"].track("wet", "h > 0", how="duration", shape=(4, 4)).wait()
        run["water"].track("peak", "h", shape=(1500, 1500)).wait()
        (tmp_path / "end").touch()
        last, said = job.communicate(timeout=120)
    if ending == "dies":
        assert job.returncode == 1 and "the track 'peak' could not be saved" in said
        return
    assert job.returncode == 0, said
    if ending == "exits":  # It has named its last step, so the ranks have left their snapshots.
        with livesteer.open(tmp_path / "run") as ended:
            peak = ended["water"].kept("peak")
            assert peak.step == peak.min().value == peak.max().value == int(last)
        return
    with running(tmp_path, "--resume", "--stay", "--", "true") as (_, run):
        peak, wet = (run.tracked("water", it) for it in ("peak", "wet"))
    assert peak.step == peak.value.min() == peak.value.max() == int(last)
    assert (wet.value.max(), wet.unit) == (wet.step - wet.since_step, "hours")
