"""MPICH may end a job only if it sees that a rank died of a signal, so the shell around each must die of it too."""

import signal
import subprocess

import pytest

from livesteer.launch.mpi import under_mpi


def status_of_the_shell(script):
    words = under_mpi(["/bin/sh", "-c", script], 1, ["node0"])
    return subprocess.run(words[words.index("/bin/sh") :], capture_output=True, check=False).returncode


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT, signal.SIGFPE, signal.SIGTERM])
def test_a_ranks_shell_dies_of_the_signal_that_ended_the_rank(number):
    assert status_of_the_shell(f"ulimit -c 0; kill -{number:d} $$") == -number


@pytest.mark.parametrize("code", [0, 1, 130, 147, 255])
def test_any_other_status_is_passed_on(code):
    assert status_of_the_shell(f"exit {code}") == code
