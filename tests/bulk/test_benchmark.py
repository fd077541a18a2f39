"""The gather benchmark, against a run that it did not start."""

import json
import subprocess
import sys

from tests.bulk.helpers import CHURN
from tests.support import ROOT


def test_the_benchmark_checks_gathers_through_a_connection_file(start_cluster):
    cluster = start_cluster(saltmarsh=["--patches", "100", "--patch-size", "8", *CHURN])
    argv = [sys.executable, "-m", "bench.gather", "--connection", cluster.connection, "--witness"]
    argv += ["--rounds", "1", "--span", "0.5", "--rate", "20"]
    done = subprocess.run(argv, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    result = json.loads(done.stdout)
    assert result["gathers"] >= 1 and result["faults"] == []
