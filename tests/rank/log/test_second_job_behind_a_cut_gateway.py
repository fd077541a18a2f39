"""A second job must be refused while the first one runs and is being steered, whichever gateway it asks."""

from __future__ import annotations

import shutil
from contextlib import closing, nullcontext

import pytest

from faults.network import Network
from livesteer.launch import LocalCluster
from tests.support.deployment import SOLVER, until


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
@pytest.mark.parametrize("cut", [True, False])
def test_a_second_job_is_refused_while_most_gateways_hear_the_first(tmp_path, cut):
    with (
        closing(Network()) as network,
        LocalCluster(tmp_path / "run", nodes=2, ranks=1, gateways=3, command=SOLVER, route=network.route) as cluster,
        network.cut(("gateway0", "station"), ("station", "gateway0")) if cut else nullcontext(),
        cluster.connect(timeout=60) as run,
    ):
        if run["tally"].note(number=1).wait().status != "applied":
            raise RuntimeError("the first job is not being steered")
        cluster.start_command([*SOLVER, "--last", "20"], name="second", node="node1")
        until(lambda: not cluster.simulation_running("second"), "the second job to end")
        assert "is still running" in cluster.output("second")
