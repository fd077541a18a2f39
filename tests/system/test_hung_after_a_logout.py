"""Shared memory is emptied, as at a logout, while the ranks hang. Then their agent and gateway restart."""

import shutil
import sys

import pytest

import livesteer
from tests.support import SOLVERS, wait_until


@pytest.mark.parametrize("nodes", [1, 2])
def test_the_last_step_can_be_read_and_the_run_goes_on(start_cluster, nodes):
    cluster = start_cluster(nodes=nodes, ranks=2, mpi=True, command=[sys.executable, SOLVERS / "hanging_ranks.py"])
    with cluster.connect(timeout=60) as run:
        water = run["water"]

        def whole(**options):
            try:
                return water.min("step", timeout=2, **options)
            except livesteer.SteeringError:
                return None

        wait_until(lambda: run.status().step > 20)
        (cluster.folder / "hang").touch()
        wait_until(lambda: run.status().state == "stalled")
        cluster.hold("agent0")
        shutil.rmtree(cluster.cluster.node_dir("node0"))
        cluster.kill("gateway0")
        cluster.release("agent0")
        kept = wait_until(lambda: whole(last_kept=True), 30)
        assert kept.value == kept.step
        (cluster.folder / "hang").unlink()
        assert water.add("step", 0).wait().step > kept.step
        wait_until(whole)
    assert "Traceback" not in cluster.output("agent0")
