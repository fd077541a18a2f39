"""A simulation's own view that computes for long is held back, whether or not it then raises."""

import time
from contextlib import suppress

import pytest

from livesteer import BadRequest, Overloaded
from tests.support.still_solver import start_solver

VIEW = """
import time

import livesteer


class Fit(livesteer.View):
    params = {"fails": livesteer.Param(False), "guess": livesteer.Param(0)}

    def evaluate(self, pieces, args):
        until = time.thread_time() + 0.3
        while time.thread_time() < until:
            pass
        if args["fails"]:
            raise ValueError("the fit did not converge")
        return 1

    def merge(self, partials, args):
        return sum(partials)
"""
MODEL = 'mesh("water", (0, 0, 8, 8), (8, 8), {"h": "m"}).view("fit", "slow_fit:Fit")'


@pytest.mark.parametrize("fails", [False, True])
def test_a_repeated_slow_view_is_refused(start_cluster, tmp_path, monkeypatch, fails):
    (tmp_path / "slow_fit.py").write_text(VIEW)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with start_solver(start_cluster, tmp_path, MODEL, budget=0.005).connect(timeout=60) as run:
        deadline = time.monotonic() + 60
        while run.status().step < 100:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        with pytest.raises(Overloaded):
            for guess in range(20):
                with suppress(BadRequest):
                    run["water"].query("fit", fails=fails, guess=guess, timeout=3)
