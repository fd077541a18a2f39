"""A query that is slow, large or fatal is answered or refused, and costs its node no link and others no answer."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import livesteer
from tests.support import wait_until
from tests.system.support import PATIENT


@pytest.fixture
def start(start_cluster, monkeypatch, tmp_path):
    def start(ranks=1, nodes=1, lane=""):
        monkeypatch.setenv("LIVESTEER_LANE", lane)
        monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
        monkeypatch.setenv("HOLD_FILE", str(tmp_path / "hold"))
        command = [sys.executable, str(Path(__file__).with_name("heavy_simulation.py"))]
        return start_cluster(nodes=nodes, ranks=ranks, command=command, mpi=True, budget=1.0, settings=PATIENT)

    return start


def dials(run):
    return [node.detail["dials"] for node in run.status(nodes=True).nodes]


def test_replies_that_cannot_fit_together_are_refused_before_any_work(start):
    with start().connect(timeout=30) as run:
        windows = [("water", "window", {"field": "h", "shape": (1024, 1024 - at)}) for at in range(9)]
        with pytest.raises(livesteer.BadRequest, match="40 MiB"):
            run.query_all(windows)
        assert not [name for name in run.status().counters if name.startswith("batches")]
        assert all((reply.value == 1).all() for reply in run.query_all(windows[:4]))


def test_answers_that_turn_out_too_large_are_merged_or_refused(start):
    with start(ranks=3, nodes=3).connect(timeout=30) as run:
        before = dials(run)
        with pytest.raises(livesteer.BadRequest, match="over the limit"):
            run.query_all([("water", "odd", {"bytes": (20 << 20) + at}) for at in range(4)])
        assert (run["water"].odd(bytes=15 << 20).value == 3).all()
        assert dials(run) == before


def test_a_long_list_from_many_ranks_of_one_node_is_answered(start):
    with start(ranks=5, lane="boundary").connect(timeout=30) as run:
        before = dials(run)
        received = run.status().counters["tree_received_bytes"]
        assert run["drops"].rows(limit=200_000).value["id"].tolist() == list(range(200_000))
        assert dials(run) == before and run.status().counters["tree_received_bytes"] - received < 64 << 20


@pytest.mark.parametrize("thought_quick", [False, True])
def test_others_are_answered_while_a_builtin_view_takes_long(start, tmp_path, thought_quick):
    cluster = start()
    with cluster.connect(timeout=120) as run, cluster.connect(timeout=5) as other, ThreadPoolExecutor(1) as pool:
        wait_until(lambda: run["water"].probe("h", (0.5, 0.5)) and run.status().lane == "frames")
        if thought_quick:
            assert run["water"].sum("p", region=(0, 0, 0.5, 1)).value == 1
        (tmp_path / "hold").touch()
        slow = pool.submit(run["water"].sum, "p")
        wait_until((tmp_path / "held").exists)
        assert [other["water"].probe("h", (0.1 * at, 0.5)).value for at in range(5)] == [1] * 5
        assert not slow.done()
        (tmp_path / "hold").unlink()
        assert slow.result().value == 2


def test_a_view_that_raises_what_is_no_exception_fails_alone(start):
    with start().connect(timeout=20) as run:
        with pytest.raises(livesteer.BadRequest, match="CancelledError"):
            run["water"].odd(cancel=True)
        assert run["water"].odd(bytes=2).value.tolist() == [1, 1]
