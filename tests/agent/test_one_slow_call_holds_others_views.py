"""One call of a slow view keeps nobody else from their answers, and a view that is held keeps no stock query back."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from livesteer import Overloaded, SteeringError
from tests.agent.test_slow_view_that_is_not_counted import warm_up
from tests.support import SOLVERS


@pytest.fixture
def start(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(SOLVERS), prepend=":")

    def start(*words):
        command = [sys.executable, SOLVERS / "uneven_patches.py", *words]
        cluster = start_cluster(
            command=command, nodes=2, ranks=2, mpi=True, budget=0.05, settings={"shared_cores": True}
        )
        with cluster.connect(timeout=60) as run:
            warm_up(run)
            for _ in range(3):
                run["water"].query("count")
                run["water"].max("h")
        return cluster

    return start


def test_a_cheap_view_is_served_after_one_slow_call(start):
    with start("nested").connect(timeout=60) as run:
        run["water"].query("fit", each_s=0.5)
        time.sleep(2)
        assert run["water"].query("count", timeout=5).complete


def test_a_cheap_view_is_served_during_and_after_one_slow_call(start):
    cluster = start()
    with cluster.connect(timeout=60) as ada, cluster.connect(timeout=60) as bob, ThreadPoolExecutor(1) as pool:
        fit = pool.submit(ada["water"].query, "fit", each_s=1.5)
        while not fit.done():
            bob["water"].query("count", timeout=15)
            time.sleep(0.5)
        time.sleep(2)
        assert bob["water"].query("count", timeout=5).complete


def test_stock_queries_pass_a_held_view_on_their_connection(start):
    def poll(until):
        while time.monotonic() < until:
            with suppress(Overloaded):
                run["water"].query("count", timeout=5)

    with start("nested").connect(timeout=60) as run, ThreadPoolExecutor(2) as pool:
        with suppress(Overloaded):
            for _ in range(5):
                run["water"].query("fit", each_s=0.3, timeout=5)
        until = time.monotonic() + 8
        pool.submit(poll, until)
        while time.monotonic() < until:
            time.sleep(0.3)
            assert run["water"].max("h", timeout=1.5).complete


def test_a_cheap_view_is_served_after_it_has_timed_out_behind_one_slow_call(start):
    cluster = start()
    with cluster.connect(timeout=60) as ada, cluster.connect(timeout=60) as bob, ThreadPoolExecutor(1) as pool:
        fit = pool.submit(ada["water"].query, "fit", each_s=2.5)
        while not fit.done():
            with suppress(SteeringError):
                bob["water"].query("count", timeout=1)
            time.sleep(0.5)
        time.sleep(2)
        assert bob["water"].query("count", timeout=5).complete
