"""Trouble inside one rank: code that raises, and shared memory that is full or was left behind."""

import os
import signal
import sys
from pathlib import Path

import numpy as np
import pytest

from livesteer import BadRequest, Unavailable
from livesteer.launch.folder import LaunchError
from tests.support import wait_until

HERE = Path(__file__).parent
TIMEOUT_S = 60.0


@pytest.fixture
def start(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(HERE), prepend=os.pathsep)
    command = [sys.executable, HERE / "fragile.py", tmp_path / "full", tmp_path / "stop"]
    settings = {"shared_cores": False}
    return lambda **options: start_cluster(nodes=2, ranks=2, mpi=True, command=command, settings=settings, **options)


def counts_at_the_end(cluster, tmp_path):
    (tmp_path / "stop").touch()
    return cluster.wait_simulation()["counts"]


def window(grid, field):
    return grid.window(field, shape=(1, 2), allow_partial=True)


def wait_for(grid, complete):
    """Whole or not, what arrives must come from the reply's step."""

    def look():
        try:
            reply = window(grid, "age")
        except Unavailable:
            return None
        assert (np.ma.compressed(reply.value) == reply.step).all()
        return [reply] if reply.complete == complete else None

    return wait_until(look)[0]


def test_a_view_or_handler_that_raises_on_one_rank_is_reported_and_the_run_goes_on(start, tmp_path):
    cluster = start()
    with cluster.connect(timeout=TIMEOUT_S) as run:
        grid = run["grid"]
        with pytest.raises(BadRequest, match=r"node1.*only on rank 1"):
            grid.total(fail=True)
        rejected = grid.careful(fail=True).wait()
        assert (rejected.status, rejected.ranks) == ("rejected", (1,)) and "refused by rank 1" in rejected.error
        failed = grid.bump(fail=True).wait()
        assert (failed.status, failed.ranks) == ("failed", (1,)) and "only on rank 1" in failed.error
        assert grid.careful().wait().status == "applied"
        assert grid.total().value == 16 * 2 + 16 * 1
    assert counts_at_the_end(cluster, tmp_path) == [2, 1]


def test_a_handler_that_raises_behind_a_dead_agent_is_not_reported_as_applied(start, tmp_path):
    cluster = start()
    with cluster.connect(timeout=TIMEOUT_S) as run:
        grid = run["grid"]
        cluster.hold("agent1")
        sound, failed = grid.bump().wait(), grid.bump(fail=True).wait()
    assert counts_at_the_end(cluster, tmp_path) == [2, 1]
    assert (sound.status, failed.status) == ("applied", "failed")


@pytest.mark.parametrize("from_the_start", [False, True])
def test_full_shared_memory_costs_a_rank_its_visibility_at_most(start, tmp_path, from_the_start):
    full = tmp_path / "full"
    if from_the_start:
        full.touch()
    cluster = start(wait=not from_the_start)
    full.touch()
    with cluster.connect(timeout=TIMEOUT_S) as run:
        grid = run["grid"]
        if from_the_start:
            assert [gap.ranks for gap in wait_for(grid, complete=False).missing] == [[1]]
        else:  # it has an outbox already, so it answers from its live arrays
            status = wait_until(lambda: (it := run.status()).problems and it)
            assert "node1: shared memory has no room" in status.problems[0]
            wait_until(lambda: wait_for(grid, complete=True).step > status.step + 20)
        assert grid.bump().wait().status == "applied"
        assert grid.probe("count", at=(0.5, 0.5)).value == 1
        if not from_the_start:
            full.unlink()
            wait_for(grid, complete=True)
            assert grid.total().value == 32
    assert counts_at_the_end(cluster, tmp_path) == [1, 1]


def test_shared_memory_left_by_killed_ranks_is_removed_when_the_run_resumes(start_cluster):
    cluster = start_cluster(nodes=2, ranks=4, saltmarsh=["--patches", "64", "--patch-size", "8"])

    def files():
        return sorted(path.name for path in Path(cluster.cluster.shm_dir).glob("*/rank-*"))

    cluster.signal_all(signal.SIGKILL, "rank")
    with pytest.raises(LaunchError):
        cluster.wait_simulation()
    assert files() == [f"rank-1-{rank}" for rank in range(4)]
    cluster.start_saltmarsh(cluster.saltmarsh, ranks=1, resume=True)  # which leaves node1 with no rank
    wait_until(lambda: files() == ["rank-2-0"], 30.0, "the first attempt's files to go")
