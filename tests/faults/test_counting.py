"""How many commands the checker expects a reply to show, where some are skipped."""

import pytest

from faults.checks import counted_steps
from livesteer.model.entries import Script


@pytest.mark.parametrize(
    ("saved", "skipped", "counted"),
    [
        ([10, 20, 30, 40], [2, 4], [10, 20, 30, 40]),
        ([10, 90, 95, 30, 40], [2, 3], [10, 30, 30, 30, 40]),
        ([51, 50, 60], [2], [51, 51, 60]),
        ([10, 90, 30], [], [10, 90, 30]),
    ],
)
def test_only_a_skipped_command_that_is_out_of_order_is_counted_at_another_step(saved, skipped, counted):
    assert counted_steps(Script("run", steps=saved, skipped=skipped)) == counted
