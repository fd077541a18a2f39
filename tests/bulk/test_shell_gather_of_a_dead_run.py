"""After a crash, the last kept step is all that is left of a run's fields."""

from __future__ import annotations

import os
import signal

import pytest

from tests.support.deployment import until
from tests.support.still_solver import shell, start_file


@pytest.mark.parametrize("verb", ["gather", "query"])
def test_the_shell_reads_a_last_kept_step_that_lacks_a_command(start_cluster, tmp_path, verb):
    """The field is too large to be copied at every step."""
    cluster = start_file(start_cluster, "large_field.py", budget=0.05)
    with cluster.connect(timeout=120) as run:
        pid = run["job"].values().value["pid"]
        run["water"].gather("level", region=(0, 0, 0.1, 0.1))
        run["job"].set(drag=2).wait()
        os.kill(pid, signal.SIGKILL)
        until(lambda: run.status().state == "dead", "the run to be known dead")
    words = ("water", "level", tmp_path / "level.zarr") if verb == "gather" else ("water", "max", "level")
    plain, kept = shell(cluster, verb, *words), shell(cluster, verb, *words, "--last-kept")
    assert kept.returncode == 0, plain.stderr + kept.stderr
