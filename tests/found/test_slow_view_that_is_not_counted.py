"""A slow view is held back though the gateway never times its work."""

import time

import pytest

from livesteer import Overloaded
from tests.found.still_solver_support import start_solver
from tests.found.test_slow_view_that_fails import VIEW

MODEL = 'mesh("water", (0, 0, 8, 8), (8, 8), {{"h": "m"}}, levels=2, nested={}).view("fit", "slow_fit:Fit")'
BUG = pytest.mark.xfail(strict=False, reason="bug 476: a slow view of a nested mesh is lent without limit")


@pytest.mark.parametrize("nested", [False, pytest.param(True, marks=BUG)])
def test_a_repeated_slow_view_is_refused(start_cluster, tmp_path, monkeypatch, nested):
    (tmp_path / "slow_fit.py").write_text(VIEW)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with start_solver(start_cluster, tmp_path, MODEL.format(nested), budget=0.005).connect(timeout=60) as run:
        deadline = time.monotonic() + 60
        while run.status().step < 100:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        with pytest.raises(Overloaded):
            for guess in range(12):
                run["water"].query("fit", guess=guess, timeout=5)
