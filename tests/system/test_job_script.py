"""What examples/steered.sbatch asks Slurm for. The stand-in for srun only notes its calls, and no role is started."""

import os
import shutil
import subprocess

import pytest

from tests.support import ROOT
from tests.support.system.deployment import in_a_slurm_job

SRUN = 'echo "cpus=${SRUN_CPUS_PER_TASK:-} $*" >> calls'
LIVESTEER = f"""case $1 in
    init) exec {shutil.which("livesteer")} "$@" ;;
    tend) while [ "$1" != -- ]; do shift; done; shift; exec "$@" ;;
esac"""


@pytest.fixture
def submit(tmp_path, hosts):
    def submit(**variables):
        """The script's result, the solver's call of srun, and the others."""
        env = in_a_slurm_job(tmp_path, *hosts) | {"SLURM_JOB_ID": "1", "SLURM_JOB_NODELIST": "node-[1-3]"}
        for name, text in (("srun", SRUN), ("livesteer", LIVESTEER)):
            (tmp_path / "bin" / name).write_text(f"#!/bin/sh\n{text}\n")
            os.chmod(tmp_path / "bin" / name, 0o700)
        (tmp_path / "calls").touch()
        argv, env = ["bash", ROOT / "examples/steered.sbatch", "model"], env | {k: str(v) for k, v in variables.items()}
        done = subprocess.run(argv, env=env, cwd=tmp_path, capture_output=True, text=True)
        calls = [it.split() for it in (tmp_path / "calls").read_text().splitlines()]
        return done, next((it for it in calls if it[-1] == "model"), []), [it for it in calls if "--mpi=none" in it]

    return submit


@pytest.mark.parametrize(
    ("job", "ranks"),
    [
        ({"SLURM_NTASKS": 90, "SLURM_NTASKS_PER_NODE": 31}, 90),
        ({"SLURM_NTASKS": 93, "SLURM_NTASKS_PER_NODE": 31}, 93),
        ({"SLURM_NTASKS": 90}, 90),
        ({"SLURM_NTASKS_PER_NODE": 31}, 93),
        ({"SLURM_NTASKS": 60, "SLURM_NTASKS_PER_NODE": 31, "SPARES": 1}, 60),
        ({"SLURM_NTASKS": 93, "SLURM_NTASKS_PER_NODE": 31, "SPARES": 1}, 62),
    ],
)
def test_a_job_that_may_restart_has_the_ranks_that_were_asked_for(submit, job, ranks):
    done, solver, _ = submit(RESTARTS=1, **job)
    assert done.returncode == 0 and f"--ntasks={ranks}" in solver


def test_ranks_that_would_need_the_spares_are_refused_before_anything_starts(submit, tmp_path):
    done, solver, roles = submit(SLURM_NTASKS=90, SLURM_NTASKS_PER_NODE=31, SPARES=1)
    assert done.returncode == 2 and "90 ranks don't fit on 2 nodes" in done.stderr
    assert not (solver or roles or (tmp_path / "run").exists())


def test_the_solver_gets_its_cpus_on_every_release(submit):
    assert "cpus=4" in submit(SLURM_CPUS_PER_TASK=4)[1]


@pytest.mark.parametrize(
    ("switch", "release", "stays_off"),
    [("hpe_slingshot", "24.11.5", True), ("hpe_slingshot", "22.05.8", False), ("none", "24.11.5", False)],
)
def test_only_the_solver_takes_a_place_on_slingshot(submit, switch, release, stays_off):
    done, solver, roles = submit(CONFIG=f"SLURM_VERSION = {release}\nSwitchType = switch/{switch}")
    assert done.returncode == 0 and solver and "--network=no_vni" not in solver
    assert {"--network=no_vni" in it for it in roles} == {stays_off}
