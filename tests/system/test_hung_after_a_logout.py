"""Shared memory is emptied, as at a logout, while the ranks hang. Then their agent and gateway restart."""

import shutil
import sys

import pytest

import livesteer
from tests.support import wait_until

SOLVER = """
import os, time, numpy as np, livesteer
from mpi4py import MPI
comm, step = MPI.COMM_WORLD, 0
steering = livesteer.attach(comm)
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(64 * comm.size, 64), fields={"step": ""})
water.set_layout(0, (64 * comm.rank, 0), (64 * comm.rank + 64, 64))
while steering.agree(1.0):
    time.sleep(0.02)
    water["step"] = lambda array=np.full((64, 64), float(step := step + 1)): array
    steering.apply(step)
    steering.publish(step, step)
    while os.path.exists(os.environ["LIVESTEER_DIR"] + "/hang"):
        time.sleep(0.02)
"""


@pytest.mark.parametrize("nodes", [1, 2])
def test_the_last_step_can_be_read_and_the_run_goes_on(start_cluster, nodes):
    cluster = start_cluster(nodes=nodes, ranks=2, mpi=True, command=[sys.executable, "-c", SOLVER])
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
