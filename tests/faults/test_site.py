"""Sites have pids of their own, but share /dev/shm, where MPICH names a job's memory by its launcher's pid."""

import subprocess
import sys

import pytest

from faults.site import APART
from tests.support import ROOT

FIRST_PID = """
import pathlib, subprocess, sys
from faults.site import Site
Site(pathlib.Path(sys.argv[1]))
subprocess.run(["sh", "-c", "echo $$"], check=True)
"""


def test_sites_that_start_alike_give_their_jobs_different_pids(tmp_path_factory):
    """All four meet by chance once in 2,000 cubed."""
    if subprocess.run([*APART, "true"]).returncode:
        pytest.skip("this user may not make namespaces")
    argv = [*APART, sys.executable, "-c", FIRST_PID]
    pids = {int(subprocess.check_output([*argv, tmp_path_factory.mktemp("site")], cwd=ROOT)) for _ in range(4)}
    assert len(pids) > 1
