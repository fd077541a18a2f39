"""A simulation's own view that computes for long is held back, whether or not it then raises."""

import time
from contextlib import suppress

import pytest

from livesteer import BadRequest, Overloaded
from tests.support import SOLVERS
from tests.support.still_solver import start_file


@pytest.mark.parametrize("fails", [False, True])
def test_a_repeated_slow_view_is_refused(start_cluster, tmp_path, monkeypatch, fails):
    monkeypatch.setenv("PYTHONPATH", str(SOLVERS), prepend=":")
    with start_file(start_cluster, "fitted.py", "Fit", budget=0.005).connect(timeout=60) as run:
        deadline = time.monotonic() + 60
        while run.status().step < 100:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        with pytest.raises(Overloaded):
            for guess in range(20):
                with suppress(BadRequest):
                    run["water"].query("fit", fails=fails, guess=guess, timeout=3)
