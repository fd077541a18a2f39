"""A program is started by the `mpiexec` of the MPI that it was built with. Any other starts separate copies of it."""

import os
import shutil
import signal
import subprocess
import sys
from types import SimpleNamespace

import pytest

from livesteer.launch import LaunchError
from livesteer.launch.mpi import under_mpi
from livesteer.model.errors import UsageError
from livesteer.rank.collectives.comm import adapt
from livesteer.rank.log.launched import check_launch


def build(home, library):
    (home / "lib").mkdir()
    (home / "mpi.c").write_text("int MPI_Init(void) { return 0; }")
    (home / "model.c").write_text("int MPI_Init(void); int main(void) { return MPI_Init(); }")
    shared = home / "lib" / library
    subprocess.run(["cc", "-shared", "-fPIC", f"-Wl,-soname,{library}", "-o", shared, home / "mpi.c"], check=True)
    subprocess.run(["cc", "-o", home / "model", home / "model.c", shared, f"-Wl,-rpath,{shared.parent}"], check=True)
    return str(home / "model")


def launcher(path, version):
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/bin/sh\necho '{version}'\n")
    path.chmod(0o700)
    return str(path)


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
@pytest.mark.parametrize("before", [[], ["env", "A=1"]])
@pytest.mark.parametrize("place", ["bin/mpiexec", "path/mpiexec", "path/mpiexec.openmpi"])
def test_a_program_built_with_open_mpi_gets_its_launcher(tmp_path, monkeypatch, place, before):
    program, wanted = build(tmp_path, "libmpi.so.40"), launcher(tmp_path / place, "mpiexec (OpenRTE) 4.1.4")
    launcher(tmp_path / "first/mpiexec", "HYDRA build details:")
    monkeypatch.setenv("PATH", os.pathsep.join([str(tmp_path / "first"), str(tmp_path / "path"), os.environ["PATH"]]))
    assert under_mpi([*before, program], 2, ["node0"])[0] == wanted


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
def test_with_no_such_launcher_it_is_refused(tmp_path, monkeypatch):
    program = build(tmp_path, "libmpi.so.40")
    launcher(tmp_path / "path/mpiexec", "HYDRA build details:")
    (tmp_path / "path/ldd").symlink_to(shutil.which("ldd"))
    monkeypatch.setenv("PATH", str(tmp_path / "path"))
    with pytest.raises(LaunchError, match="from Open MPI"):
        under_mpi([program], 2, ["node0"])


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
def test_a_python_whose_mpi4py_loads_open_mpi_gets_its_launcher(tmp_path, monkeypatch):
    build(tmp_path, "libmpi.so.40")
    (tmp_path / "mpi4py").mkdir()
    (tmp_path / "mpi4py/__init__.py").write_text("class rc: pass")
    (tmp_path / "mpi4py/MPI.py").write_text(f"import ctypes; ctypes.CDLL({str(tmp_path / 'lib/libmpi.so.40')!r})")
    wanted = launcher(tmp_path / "bin/mpiexec", "mpiexec (Open MPI) 5.0.11")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    assert under_mpi([sys.executable, "model.py"], 2, ["node0"])[0] == wanted


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
def test_a_rank_that_is_alone_in_a_job_of_several_is_refused(tmp_path, monkeypatch):
    world = SimpleNamespace(size=1)
    mpi = SimpleNamespace(
        COMM_WORLD=world, Is_initialized=lambda: True, Is_finalized=lambda: False, get_vendor=lambda: ("Open MPI", ())
    )
    monkeypatch.setitem(sys.modules, "mpi4py.MPI", mpi)
    monkeypatch.setenv("PMI_SIZE", "2")
    with pytest.raises(UsageError, match=r"started 2 processes.* has loaded Open MPI"):
        check_launch(adapt(None))
    world.size = 2
    check_launch(adapt(None))


# MPICH may end a job only if it sees that a rank died of a signal, so the keeper around each must die of it too.


def status_of_the_keeper(script):
    words = under_mpi(["/bin/sh", "-c", script], 1, ["node0"])
    return subprocess.run(words[words.index(sys.executable) :], capture_output=True, check=False).returncode


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT, signal.SIGFPE, signal.SIGTERM])
def test_a_ranks_keeper_dies_of_the_signal_that_ended_the_rank(number):
    assert status_of_the_keeper(f"ulimit -c 0; kill -{number:d} $$") == -number


@pytest.mark.parametrize("code", [0, 1, 130, 147, 255])
def test_any_other_status_is_passed_on(code):
    assert status_of_the_keeper(f"exit {code}") == code


def test_open_mpi_is_told_to_leave_the_scheduler_alone(tmp_path):
    program, mpiexec = build(tmp_path, "libmpi.so.40"), launcher(tmp_path / "bin/mpiexec", "mpiexec (Open MPI) 5.0.11")
    with open(mpiexec, "a") as script:
        script.write(f"env > {tmp_path}/given\n")
    argv = [sys.executable, "-m", "livesteer", "run", "--ranks", "2", "--", program]
    subprocess.run(argv, cwd=tmp_path, capture_output=True, timeout=120)
    given = dict(it.split("=", 1) for it in (tmp_path / "given").read_text().splitlines() if "_MCA_" in it)
    for name in ("PRTE_MCA_ras", "PRTE_MCA_plm", "OMPI_MCA_ras", "OMPI_MCA_plm"):
        assert given[name].startswith("^") and "slurm" in given[name][1:].split(",")
