"""`livesteer run` ends though a wrapper under `timeout` has left a helper behind, beside a solver that has finished."""

from tests.found.test_scripts_and_solvers_take_turns import CLOSES_AND_SAVES, site, start  # noqa: F401


def test_a_monitor_beside_a_timed_rank_is_ended(site):  # noqa: F811
    (site.home / "solver.py").write_text(CLOSES_AND_SAVES.replace("10**6", "61"))
    assert start(site, "bash", "-c", "timeout 1h sh -c 'tail -f events & $SOLVER'; date").wait(25) == 0
