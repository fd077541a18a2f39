"""Bug 434: tests that ran side by side were given the same ports, and a role of one exited as it started."""

from __future__ import annotations

import subprocess
import sys

from tests import ports
from tests.support import ROOT


def test_another_worker_is_not_given_ports_that_are_not_bound_yet():
    first = ports.free_ports(3)
    pick = f"import os, tests.ports as it; os.environ['TEST_PORTS'] = '{first}-{first + 3}'; it.free_ports(2)"
    other = subprocess.run([sys.executable, "-c", pick], cwd=ROOT, capture_output=True, text=True, check=False)
    assert "there are no free ports" in other.stderr
