"""What the solver's own calls take while nobody is steering, by their number."""

import pytest

from tests.support import unmet
from tests.support.budget.upkeep import calls_in
from tests.support.rank.boundary.quiet import run  # noqa: F401

CALL_S_MIN = 2e-7  # An idle step has 13, and has been timed at 4.7 µs or more.
OF_THE_TEST = ("advance", "minimum", "wall_time", "cpu_time")


@pytest.mark.parametrize("step_s", [1e-3, pytest.param(2.5e-5, marks=unmet("bug 164: they can't be refused"))])
def test_the_calls_of_an_idle_step_fit_the_budget(run, step_s):  # noqa: F811
    calls = min([sum([it not in OF_THE_TEST for it in calls_in(run.advance)]) for _ in range(100)])
    assert calls * CALL_S_MIN < 0.05 * step_s
