"""A slow view is held back though the gateway never times its work."""

import asyncio
import time

import pytest

from livesteer import Overloaded, aio
from tests.support import SOLVERS, wait_until
from tests.support.still_solver import start_file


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
