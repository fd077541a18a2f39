"""What a client that only watches is shown when a run ends or resumes. Each test has a control."""

from __future__ import annotations

from collections.abc import Callable

import pytest

from livesteer.launch import LocalCluster
from tests.support.slow_links import model, until

Start = Callable[..., LocalCluster]


@pytest.mark.parametrize("has_looked", [False, True])
def test_a_watcher_is_served_while_a_resumed_run_catches_up(start_cluster: Start, has_looked: bool) -> None:
    """Only a client's own confirmed commands may hold its queries back. The second attempt is much slower."""
    cluster = start_cluster(nodes=1, ranks=1, mpi=True, command=model(8, 0.005))
    with cluster.connect() as steerer, cluster.connect() as watcher:
        until(lambda: steerer.status().step > 600, "step 600")
        steerer["water"].add("level", 1.0).wait()
        if has_looked:
            until(lambda: watcher["water"].max("level").index == 1, "the watcher to see the command")
        cluster.end_simulation()
        cluster.start_command(model(8, 0.5))
        until(lambda: (status := watcher.status()).attempt == 2 and status.state == "running", "the second attempt")
        assert watcher["water"].max("level").attempt == 2


@pytest.mark.parametrize("down", [False, True])
def test_the_last_step_outlasts_an_agents_restart(start_cluster: Start, down: bool) -> None:
    """One agent is down while the run closes, and is started again at once. The other is up throughout."""
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(8, 0.02))
    if down:
        cluster.hold("agent1")
    cluster.end_simulation()
    if down:
        cluster.release("agent1")
    with cluster.connect() as run:
        until(lambda: run.status().state == "ended", "the end")
        until(lambda: cluster.output("agent1").count("is linked") == 1 + down, "the agent to be back")
        assert run["water"].sum("level", allow_partial=True).missing == []
