"""What a run leaves behind in MPI when it ends, in order or not."""

import subprocess
import sys

import pytest

from tests.embed.support import HERE, STRICT, config, run
from tests.support import PROGRAMS, SOLVERS


def under_mpi(program, ranks, *arguments):
    words = ["mpiexec", "-n", str(ranks), sys.executable, "-m", "mpi4py", program, *arguments]
    return subprocess.run(words, capture_output=True, text=True, timeout=600)


@pytest.mark.parametrize("how", ["closed", "raising", "refused"])
def test_a_job_may_attach_more_often_than_mpi_has_communicators(how):
    done = under_mpi(SOLVERS / "many_attempts.py", 1, how)
    assert done.returncode == 0, done.stderr


def test_so_may_one_in_c(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run("mpicc", *STRICT, HERE / "sweep.c", *config(), "-o", "sweep", cwd=tmp_path)
    run("mpiexec", "-n", 1, "./sweep", cwd=tmp_path)


def test_the_array_of_a_vote_that_is_under_way_outlasts_the_interpreter():
    done = under_mpi(PROGRAMS / "unfinished_reduction.py", 1)
    assert (done.returncode, done.stdout) == (0, "finished "), done.stderr
