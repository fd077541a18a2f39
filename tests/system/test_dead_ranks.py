"""MPICH may end a job only if it sees that a rank died of a signal, so the keeper around each must die of it too."""

import signal
import subprocess
import sys

import pytest

from livesteer.launch.mpi import under_mpi


def status_of_the_keeper(script):
    words = under_mpi(["/bin/sh", "-c", script], 1, ["node0"])
    return subprocess.run(words[words.index(sys.executable) :], capture_output=True, check=False).returncode


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT, signal.SIGFPE, signal.SIGTERM])
def test_a_ranks_keeper_dies_of_the_signal_that_ended_the_rank(number):
    assert status_of_the_keeper(f"ulimit -c 0; kill -{number:d} $$") == -number


@pytest.mark.parametrize("code", [0, 1, 130, 147, 255])
def test_any_other_status_is_passed_on(code):
    assert status_of_the_keeper(f"exit {code}") == code
