"""Commands apply while an agent is down, whatever another user has sent before them."""

import numpy as np
import pytest

import livesteer
from livesteer.front.tokens import issue
from tests.bulk.helpers import TIMEOUT_S
from tests.support import wait_until
from tests.support.bulk.scatter import OWN_CORES, SMALL, assert_holds, rain


def status_within(ticket, wait_s):
    try:
        return ticket.wait(wait_s).status
    except livesteer.Unavailable as error:
        return str(error)


@pytest.mark.parametrize(("shape", "wait_s"), [((4, 6), TIMEOUT_S), ((400, 600), 5)])
def test_a_command_behind_anothers_scatter_applies_while_an_agent_is_down(start_cluster, shape, wait_s):
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=SMALL, settings=OWN_CORES)
    with (
        livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run,
        livesteer.connect(cluster.connection, token=issue(cluster.folder, "other", True), timeout=TIMEOUT_S) as other,
    ):
        cluster.hold("agent1")
        run["water"].scatter("inflow", np.ones(shape), resample="sample")
        assert status_within(other["water"].add("inflow", 1.0), wait_s) == "applied"


def test_ranks_whose_agent_is_down_get_the_right_values_and_leave_no_file(start_cluster):
    cluster = start_cluster(nodes=2, ranks=4, saltmarsh=SMALL, settings=OWN_CORES)
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        cluster.hold("agent1")
        tickets = [run["water"].scatter("inflow", rain(seed), resample="sample") for seed in (1, 1, 2)]
        assert [it.wait().status for it in tickets] == ["applied"] * 3
        assert not list(cluster.cluster.node_dir(cluster.cluster.nodes[1]).glob("blob-*"))
        cluster.release("agent1")
        wait_until(lambda: run.status().ranks_reachable == 4)
        assert_holds(run["water"], rain(2))


def test_a_command_behind_an_array_that_a_node_cannot_store_applies(start_cluster):
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=SMALL, settings=OWN_CORES)
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        cluster.hold("agent1")
        (cluster.cluster.node_dir(cluster.cluster.nodes[1]) / "blob-relayed").mkdir()  # as if shared memory were full
        run["water"].scatter("inflow", rain(1), resample="sample")
        assert status_within(run["water"].add("inflow", 1.0), 5) == "applied"
