"""`livesteer run` and MPI. A solver may be started as `livesteer run -- mpiexec -n 2 PROGRAM`."""

from __future__ import annotations

import os
import shutil
import signal
import sys
from collections.abc import Iterator
from contextlib import suppress

import pytest

from tests.support import SOLVERS
from tests.support.deployment import Deployment, deployment, until

OPEN_MPI = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
OPEN_MPI["PRTE_MCA_hwloc_default_binding_policy"] = "none"


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        yield site


def count(site: Deployment, what: str) -> int:
    return len(list(site.home.glob(f"{what}-*")))


def start(site: Deployment, *words: object):
    job = site.start(
        "run", "livesteer", "run", "--dir", site.folder, *words, sys.executable, SOLVERS / "slow_saver.py", env=OPEN_MPI
    )
    until(lambda: count(site, "ready") == 2, "the ranks")
    return job


@pytest.mark.parametrize("mpi", ["Open MPI", "MPICH"])
def test_the_ranks_may_take_their_time_to_save_after_ctrl_c(site, mpi):
    """Name Open MPI's launcher in OPEN_MPIEXEC, unless it is Debian's."""
    mpiexec = shutil.which(os.environ.get("OPEN_MPIEXEC", "mpiexec.openmpi") if mpi == "Open MPI" else "mpiexec")
    if not mpiexec:
        pytest.skip(f"{mpi} is not installed")
    job = start(site, "--", mpiexec, "-n", 2)
    job.send_signal(signal.SIGINT)
    job.wait(90)
    assert count(site, "saved") == 2


@pytest.mark.skipif(not shutil.which("mpiexec"), reason="MPICH is not installed")
@pytest.mark.parametrize("by", ["the user", "livesteer"])
def test_a_schedulers_warning_reaches_the_ranks_and_ends_nothing(site, by):
    job = start(site, *(("--", "mpiexec", "-n", 2) if by == "the user" else ("--ranks", 2, "--")))
    job.send_signal(signal.SIGUSR2)
    with suppress(TimeoutError):
        until(lambda: count(site, "warned") == 2 or job.poll() is not None, "the warning")
    assert (count(site, "warned"), job.poll()) == (2, None)
    site.end(job)


@pytest.mark.parametrize("ranks", [2, 1])
def test_the_history_of_a_demo_can_be_read_without_mpi(site, ranks):
    """The demo needs no MPI, and mpi4py is an extra."""
    (site.home / "hidden").mkdir()
    (site.home / "hidden" / "sitecustomize.py").write_text("import sys; sys.modules['mpi4py'] = None")
    env = {"PYTHONPATH": str(site.home / "hidden")}
    demo = ("livesteer", "demo", "--dir", site.folder, "--ranks", ranks, "--nodes", 1, "--duration", 0)
    site.must(*demo, "--", "--patches", 50, env=env)
    job = site.start("stay", "livesteer", "run", "--dir", site.folder, "--resume", "--stay", "--", "true", env=env)
    until(lambda: job.poll() is not None or "is served until" in site.output("stay"), "the roles")
    assert job.poll() is None, site.output("stay")
    site.must("livesteer", "history", "--dir", site.folder)
    site.end(job)
