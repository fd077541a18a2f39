"""`livesteer run` ends though a wrapper under `timeout` has left a helper behind, beside a solver that has finished."""

import subprocess

import pytest

from tests.found.test_scripts_and_solvers_take_turns import CLOSES_AND_SAVES, site, start  # noqa: F401
from tests.found.test_scripts_under_the_launcher import SAVED, events


def test_a_monitor_beside_a_timed_rank_is_ended(site):  # noqa: F811
    (site.home / "solver.py").write_text(CLOSES_AND_SAVES.replace("10**6", "61"))
    assert start(site, "bash", "-c", "timeout 1h sh -c 'tail -f events & $SOLVER'; date").wait(25) == 0


@pytest.mark.xfail(strict=False, raises=subprocess.TimeoutExpired, reason="bug 515: the helper is taken for told")
def test_it_is_ended_once_a_rank_that_outlasted_the_wrapper_has_saved(site):  # noqa: F811
    (site.home / "solver.py").write_text(CLOSES_AND_SAVES)
    wrapper = "tail -F events & $SOLVER & until [ -s events ]; do sleep 0.1; done; kill $!"
    assert (start(site, "bash", "-c", f"timeout 1h sh -c '{wrapper}'; date").wait(20), events(site)) == (0, SAVED)
