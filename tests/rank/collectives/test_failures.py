"""A rank on which a command's code has raised waits for the others, however long they take."""

import pytest

from livesteer.launch import LaunchError
from tests.examples.support import simulation
from tests.support import unmet, wait_until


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


def stuck_in_a_barrier(start_cluster, tmp_path, command):
    """Returns the cluster once its status names the error, or its job has ended."""
    cluster = start_cluster(command=simulation("deserted", tmp_path / "free", "barrier"), nodes=1, ranks=2, mpi=True)
    with cluster.connect(timeout=60) as run:
        run["knobs"].command(command)
        wait_until(lambda: has_ended(cluster) or any("no dredger" in it for it in run.status().problems))
    return cluster


def has_ended(cluster):
    try:
        cluster.check()
    except LaunchError:
        return True
    return False


@pytest.mark.parametrize("command", ["dredge", "refine"], ids=["handler", "reaction"])
def test_so_are_ranks_that_wait_in_its_collective(start_cluster, tmp_path, command):
    stuck_in_a_barrier(start_cluster, tmp_path, command).check()


@unmet("bug 719: a rank in a collective looks like a slow one")
@pytest.mark.parametrize("command", ["dredge", "refine"], ids=["handler", "reaction"])
def test_ranks_that_failed_code_has_left_in_its_collective_are_ended(start_cluster, tmp_path, command):
    cluster = stuck_in_a_barrier(start_cluster, tmp_path, command)
    wait_until(lambda: has_ended(cluster), 3)  # That is six times the solver's patience.
