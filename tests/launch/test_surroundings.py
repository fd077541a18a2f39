"""`livesteer run` among unusual terminals, pipes, Pythons and launchers."""

from __future__ import annotations

import os
import pty
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress

import pytest

import livesteer
from tests.support import SOLVERS
from tests.support.deployment import SOLVER, Deployment, deployment, until

ATTACHING = "import livesteer; livesteer.attach().close(); print('the solver ran')"
LACKING = "vars(fcntl).pop('F_SETPIPE_SZ', None)"


@pytest.mark.parametrize("change", ["pass", LACKING])
def test_livesteer_run_starts_the_solver(tmp_path, change):
    """conda-forge's Python 3.12.3 has no `fcntl.F_SETPIPE_SZ`. Here the launcher's Python is made to lack it too."""
    launcher = f"import fcntl, runpy; {change}; runpy.run_module('livesteer', run_name='__main__')"
    words = [sys.executable, "-c", launcher, "run", "--", sys.executable, "-c", ATTACHING]
    ran = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert "the solver ran" in ran.stdout, ran.stderr


# Makes its standard input the controlling terminal, as a login does.
LOGIN = (
    "import os, signal, sys; os.login_tty(0); signal.signal(1, signal.SIG_DFL); os.execvp(sys.argv[1], sys.argv[1:])"
)


@pytest.mark.parametrize("prefix", ["env", "nohup"])
def test_a_closed_terminal_does_not_stop_the_solver(tmp_path, prefix):
    """docs/how-to/operating.md: "A full disk or a closed terminal loses some of its output, and doesn't stop it." """
    with deployment(tmp_path) as site:
        terminal, inside = pty.openpty()
        command = [prefix, "livesteer", "run", "--dir", site.folder, "--shm-dir", site.shm, "--", *SOLVER]
        job = subprocess.Popen([sys.executable, "-c", LOGIN, *map(str, command)], stdin=inside, cwd=tmp_path)
        site.jobs.append(job)
        os.close(inside)
        until((site.folder / "connection.json").exists, "the run to start")
        with site.connect() as run:
            step = run.status().step
            os.close(terminal)
            until(lambda: job.poll() is not None or has_passed(run, step + 500), "the solver to go on or end")
        assert job.poll() is None


def has_passed(run, step: int) -> bool:
    try:
        return (run.status(timeout=2).step or 0) > step
    except livesteer.Unavailable:
        return False


LINES = 300_000


@pytest.mark.parametrize("blocking", [False, True])
def test_a_slow_reader_gets_all_the_output(tmp_path, blocking):
    """A pipe or terminal is non-blocking for all who share it once one, such as ssh or asyncio, has made it so."""
    reader, writer = os.pipe()
    os.set_blocking(writer, blocking)
    with deployment(tmp_path) as site, open(reader, "rb") as output:
        command = ("sh", "-c", f"seq -f line%.0f {LINES}; touch printed")
        words = ("livesteer", "run", "--dir", site.folder, "--shm-dir", site.shm, "--", *command)
        site.jobs.append(job := subprocess.Popen(words, cwd=tmp_path, stdout=writer))
        os.close(writer)
        until((tmp_path / "printed").exists, "the output")
        time.sleep(1)
        assert (output.read().count(b"line"), job.wait(90)) == (LINES, 0)


# `livesteer run` and MPI. A solver may be started as `livesteer run -- mpiexec -n 2 PROGRAM`.


OPEN_MPI = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
OPEN_MPI["PRTE_MCA_hwloc_default_binding_policy"] = "none"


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
