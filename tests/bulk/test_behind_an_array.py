"""Commands apply while an agent is down, whatever another user has sent before them."""

import numpy as np
import pytest

import livesteer
from livesteer.front.tokens import issue
from tests.bulk.helpers import TIMEOUT_S
from tests.bulk.test_scatter import OWN_CORES, SMALL
from tests.support import unmet

STUCK = unmet("bug 947: only its agent brings a node the array")


@pytest.mark.parametrize(("shape", "wait_s"), [((4, 6), TIMEOUT_S), pytest.param((400, 600), 5, marks=STUCK)])
def test_a_command_behind_anothers_scatter_applies_while_an_agent_is_down(start_cluster, shape, wait_s):
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=SMALL, settings=OWN_CORES)
    with (
        livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run,
        livesteer.connect(cluster.connection, token=issue(cluster.folder, "other", True), timeout=TIMEOUT_S) as other,
    ):
        cluster.hold("agent1")
        run["water"].scatter("inflow", np.ones(shape), resample="sample")
        ticket = other["water"].add("inflow", 1.0)
        try:
            status = ticket.wait(wait_s).status
        except livesteer.Unavailable as error:
            status = str(error)
    assert status == "applied"
