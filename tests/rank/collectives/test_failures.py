"""A rank on which a command's code has raised waits for the others, however long they take."""

import pytest

from tests.examples.support import simulation
from tests.support import wait_until


@pytest.mark.parametrize("command", ["dredge", "refine"], ids=["handler", "reaction"])
def test_ranks_that_stay_in_failed_code_are_named_in_the_status_and_not_ended(start_cluster, tmp_path, command):
    cluster = start_cluster(command=simulation("deserted", tmp_path / "free"), nodes=1, ranks=2, mpi=True)
    with cluster.connect(timeout=60) as run:

        def is_named():
            cluster.check()
            return any("raised on rank 1" in it and "no dredger" in it for it in run.status().problems)

        ticket = run["knobs"].command(command)
        try:
            wait_until(is_named)
            assert any("--take-over --skip" in it for it in run.status().problems)  # A resume refuses `skip`.
        finally:
            (tmp_path / "free").touch()
        outcome = ticket.wait()
        assert outcome.status == "failed"
        wait_until(lambda: run["knobs"].values().step > outcome.step and not is_named())
