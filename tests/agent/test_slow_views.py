"""A simulation's own views that compute for long."""

import asyncio
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from livesteer import BadRequest, Overloaded, SteeringError, aio
from tests.support import SOLVERS, wait_until
from tests.support.still_solver import start_file

# A slow view is held back though the gateway never times its work.


def warm_up(run):
    deadline = time.monotonic() + 60
    while run.status().step < 100:
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("nested", [False, True])
def test_a_repeated_slow_view_is_refused(start_cluster, tmp_path, monkeypatch, nested):
    monkeypatch.setenv("PYTHONPATH", str(SOLVERS), prepend=":")
    with start_file(start_cluster, "fitted.py", "Fit", nested, budget=0.005).connect(timeout=60) as run:
        warm_up(run)
        with pytest.raises(Overloaded):
            for guess in range(12):
                run["water"].query("fit", guess=guess, timeout=5)


def test_slow_calls_of_a_cheap_view_are_refused_though_each_client_leaves(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(SOLVERS), prepend=":")
    cluster = start_file(start_cluster, "fitted.py", "FickleFit", False, budget=0.05, settings={"shared_cores": True})

    async def ask_and_leave(mark):
        async with aio.connect(cluster.folder, timeout=60) as run:
            asked = asyncio.ensure_future(run["water"].query("fit", mark=str(mark), timeout=3))
            while not (mark.exists() or asked.done()):
                await asyncio.sleep(0.01)
            if not asked.cancel():
                asked.result()

    with cluster.connect(timeout=60) as run:
        warm_up(run)
        for _ in range(3):
            run["water"].query("fit")
        with pytest.raises(Overloaded):
            for number in range(20):
                asyncio.run(ask_and_leave(mark := tmp_path / f"began{number}"))
                if mark.exists():
                    wait_until(mark.with_suffix(".ended").exists)
        assert run["water"].max("h").complete


@pytest.mark.parametrize("fails", [False, True])
def test_a_repeated_slow_view_is_refused_though_it_raises(start_cluster, tmp_path, monkeypatch, fails):
    """A simulation's own view that computes for long is held back, whether or not it then raises."""
    monkeypatch.setenv("PYTHONPATH", str(SOLVERS), prepend=":")
    with start_file(start_cluster, "fitted.py", "Fit", budget=0.005).connect(timeout=60) as run:
        warm_up(run)
        with pytest.raises(Overloaded):
            for guess in range(20):
                with suppress(BadRequest):
                    run["water"].query("fit", fails=fails, guess=guess, timeout=3)


# One call of a slow view keeps nobody else from their answers, and a view that is held keeps no built-in query back.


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


def test_builtin_queries_pass_a_held_view_on_their_connection(start):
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
