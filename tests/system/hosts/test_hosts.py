"""Scatters, gathers and cut links between hosts that share only a network, so that all of them speak TLS."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from faults.site import APART
from tests.support import ROOT
from tests.system.hosts.trials import TRIALS


def apart(tmp_path: Path, module: str, *words: str) -> None:
    """Everything that the module starts ends with it."""
    if subprocess.run([*APART, "true"]).returncode:
        pytest.skip("this user may not make namespaces")
    env = os.environ | {"PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin", "TMPDIR": str(tmp_path)}
    argv = [*APART, sys.executable, "-m", module, *words]
    assert subprocess.run(argv, cwd=ROOT, env=env, timeout=550).returncode == 0


@pytest.mark.parametrize("trial", TRIALS)
def test_between_hosts(trial, tmp_path):
    apart(tmp_path, "tests.system.hosts.trials", trial)


def test_the_runbooks_commands(tmp_path):
    apart(tmp_path, "tests.system.hosts.runbook")
