"""A solver that saves its checkpoint in an `atexit` function, where early releases of Python 3.12 start no thread."""

from __future__ import annotations

import shutil
import sys

import pytest

from tests.support import SOLVERS


@pytest.mark.parametrize("style", ["plain", "atexit", "no_threads"])
def test_it_is_saved(start_cluster, tmp_path, style):
    program = shutil.copy(SOLVERS / "saving_at_exit.py", tmp_path)
    start_cluster(command=[sys.executable, program, style], nodes=1, ranks=1).wait_simulation()
    assert (tmp_path / "checkpoint").exists()
