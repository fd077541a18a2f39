"""A solver that binds its array after `apply`, though the manual says to do so before."""

import numpy as np
import pytest

from tests.core.test_last_step import ADD, Run
from tests.core.test_ledger import chained

LOST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 487: it writes to the last step's array")


@pytest.mark.parametrize("late", [False, pytest.param(True, marks=LOST)])
def test_an_applied_command_reaches_a_solver_that_swaps(tmp_path, monkeypatch, late):
    run, level, spare = Run(tmp_path, monkeypatch), np.zeros((4, 4)), np.zeros((4, 4))
    run.water["level"], steering = level, run.steering
    for step in range(1, 30):
        level, spare = np.add(level, 1, out=spare), level
        if step == 20:
            steering._ledger.take(chained([ADD]))
        if not late:
            run.water["level"] = level
        steering.agree(1.0)
        steering.apply(step, 0.0)
        if late:
            run.water["level"] = level
        steering.publish(step, 0.0)
    assert level.max() == step + 5 * (steering._writer.control.receipts.read(0, 1).fate == "applied")


def test_a_solver_that_binds_late_and_redoes_its_step_after_a_command_is_not_refused(tmp_path, monkeypatch):
    """Until `apply` has run the command, it does exactly what the one above does, so a refusal would stop both."""
    run, level, spare = Run(tmp_path, monkeypatch), np.zeros((4, 4)), np.zeros((4, 4))
    run.water["level"], steering = level, run.steering
    for step in range(1, 30):
        level, spare = np.add(level, 1, out=spare), level
        if step == 20:
            steering._ledger.take(chained([ADD]))
        steering.agree(1.0)
        if steering.apply(step, 0.0):
            np.add(spare, 1, out=level)
        run.water["level"] = level
        steering.publish(step, 0.0)
    assert steering._writer.control.receipts.read(0, 1).fate == "applied"
    assert level.max() == step + 5
