"""The promises hold for ranks that drift apart, and for a solver that rolls back."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from tests.examples.support import finish, simulation


def steer_and_watch(grid, rounds, meanwhile=lambda turn: None):
    """Adds 1 to `count` each round, and checks that each reply is of one step, with exactly its commands."""
    tickets, counts = [], []
    for turn in range(rounds):
        tickets.append(grid.add("count", 1))
        meanwhile(turn)
        age = grid.window("age", shape=(2, 24))
        assert (age.value == age.step).all()
        counts.append(grid.window("count", shape=(2, 24)))
        if turn % 3 == 0:
            tickets[-1].wait()
    steps = np.array([ticket.wait().step for ticket in tickets])
    assert (np.diff(steps) >= 0).all() and len(set(steps)) > 3
    for reply in [*counts, grid.window("count", shape=(2, 24))]:
        assert (reply.value == (steps <= reply.step).sum()).all()
    return steps


def test_ranks_that_drift_apart_apply_each_command_at_one_step(start_cluster):
    cluster = start_cluster(nodes=3, ranks=3, cell_size=3, mpi=True, command=simulation("drifting"))

    def take_notes(name):
        with cluster.connect(timeout=60) as own:
            tickets = [own["grid"].note(f"{name}{turn}") for turn in range(20)]
            return [[f"{name}{turn}", ticket.wait().step] for turn, ticket in enumerate(tickets)]

    with cluster.connect(timeout=60) as run, ThreadPoolExecutor(2) as threads:
        noted = threads.map(take_notes, "ab")
        victims = {5: "gateway0", 10: "station0", 15: "agent1"}
        steer_and_watch(run["grid"], 21, lambda turn: turn in victims and cluster.kill(victims[turn]))
        noted, result = list(noted), finish(cluster, run)
    assert result["drift_max"] >= 2
    first, *others = result["notes"]
    assert others == [first, first]
    assert [[note for note in first if note[0].startswith(name)] for name in "ab"] == noted


def test_a_solver_that_rolls_back_loses_and_repeats_no_command(start_cluster):
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=simulation("rollback"))
    with cluster.connect(timeout=60) as run:
        steps = steer_and_watch(run["grid"], 60)
        result = finish(cluster, run)
    assert result["counts"] == [[60], [60]]
    # Steps were rejected both just before and just after boundaries that applied commands.
    assert np.isin(steps, result["rejected"]).any() and np.isin(steps + 1, result["rejected"]).any()
