"""One call of a slow view keeps nobody else from their answers, and a view that is held keeps no stock query back."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from livesteer import Overloaded, SteeringError
from tests.agent.test_slow_view_that_is_not_counted import warm_up

VIEWS = """
import time

import livesteer


class Count(livesteer.View):
    def evaluate(self, pieces, args):
        return pieces.count

    def merge(self, partials, args):
        return sum(partials)


class Fit(Count):
    params = {"each_s": livesteer.Param(0.0)}

    def evaluate(self, pieces, args):
        until = time.thread_time() + args["each_s"] * pieces.count
        while time.thread_time() < until:
            pass
        return 1
"""
SOLVER = """
import itertools
import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer

steering, rank, size = livesteer.attach(MPI.COMM_WORLD), MPI.COMM_WORLD.rank, MPI.COMM_WORLD.size
cells, nested = (4 * size * (size + 1), 8), "nested" in sys.argv
water = steering.mesh("water", domain=(0, 0, 8, 8), cells=cells, levels=2, nested=nested, fields={"h": "m"})
xs = [4 * rank * (rank + 1) + 8 * it for it in range(rank + 1)]  # each rank has one patch more than the last
water.set_layout(level=[0] * len(xs), lo=[(x, 0) for x in xs], hi=[(x + 8, 8) for x in xs])
water["h"] = lambda array=np.zeros((len(xs), 8, 8)): array
water.view("fit", "uneven_views:Fit")
water.view("count", "uneven_views:Count")
for step in itertools.count(1):
    time.sleep(0.05)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
"""


@pytest.fixture
def start(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "uneven_views.py").write_text(VIEWS)
    (tmp_path / "solver.py").write_text(SOLVER)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")

    def start(*words):
        command = [sys.executable, tmp_path / "solver.py", *words]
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
