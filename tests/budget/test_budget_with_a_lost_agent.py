"""A change of the budget reaches the ranks while one agent is lost, as commands do."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import suppress

import pytest

import livesteer
from livesteer.launch import LocalCluster
from tests.support.slow_links import model, until


@pytest.mark.parametrize("early", [False, True])
def test_a_raised_budget_holds_while_an_agent_is_lost(start_cluster: Callable[..., LocalCluster], early: bool) -> None:
    """The agent is lost before the change, or after it. The low budget pays for about one command a second."""
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(1504, 0.02))
    with cluster.connect() as run:
        run.set_budget(0.001)
        time.sleep(2)
        if early:
            cluster.hold("agent1")
        run.set_budget(1.0)
        until(lambda: run.status().budget == 1.0, "the new budget")
        if not early:
            time.sleep(2)
            cluster.hold("agent1")
        applied, deadline = 0, time.monotonic() + 30
        while applied < 80 and time.monotonic() < deadline:
            with suppress(livesteer.Overloaded, livesteer.Unavailable):
                run["water"].add("level", 1.0).wait()
                applied += 1
        assert applied == 80
