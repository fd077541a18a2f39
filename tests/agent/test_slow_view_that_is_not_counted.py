"""A slow view is held back though the gateway never times its work."""

import asyncio
import time

import pytest

from livesteer import Overloaded, aio
from tests.agent.test_slow_view_that_fails import VIEW
from tests.support import wait_until
from tests.support.still_solver import start_solver

MODEL = 'mesh("water", (0, 0, 8, 8), (8, 8), {{"h": "m"}}, levels=2, nested={}).view("fit", "slow_fit:Fit")'
FICKLE_VIEW = """
import time
from pathlib import Path

import livesteer


class Fit(livesteer.View):
    params = {"mark": livesteer.Param("")}

    def evaluate(self, pieces, args):
        if args["mark"]:
            Path(args["mark"]).touch()
            until = time.thread_time() + 0.2
            while time.thread_time() < until:
                pass
            Path(args["mark"]).with_suffix(".ended").touch()
        return 1

    def merge(self, partials, args):
        return sum(partials)
"""


def warm_up(run):
    deadline = time.monotonic() + 60
    while run.status().step < 100:
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("nested", [False, True])
def test_a_repeated_slow_view_is_refused(start_cluster, tmp_path, monkeypatch, nested):
    (tmp_path / "slow_fit.py").write_text(VIEW)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with start_solver(start_cluster, tmp_path, MODEL.format(nested), budget=0.005).connect(timeout=60) as run:
        warm_up(run)
        with pytest.raises(Overloaded):
            for guess in range(12):
                run["water"].query("fit", guess=guess, timeout=5)


def test_slow_calls_of_a_cheap_view_are_refused_though_each_client_leaves(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "slow_fit.py").write_text(FICKLE_VIEW)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    cluster = start_solver(start_cluster, tmp_path, MODEL.format(False), budget=0.05, settings={"shared_cores": True})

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
