"""What the checker expects of a reply where commands are skipped, or the run stalls."""

import pytest

from faults.checks import counted_steps
from faults.stage import stalls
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


@pytest.mark.parametrize("steps", [(1, 2, 3, 4, 5), (1, 2, 3, 2, 3)], ids=["once", "repeated by a resume"])
def test_only_a_second_with_no_step_is_a_stall(tmp_path, steps):
    times = [0.0, 0.5, 1.5, 3.5, 3.75]
    (log := tmp_path / "steps").write_text(
        "".join(f"{step} {at} 1 1 0\n" for step, at in zip(steps, times, strict=True))
    )
    assert stalls(log) == [(2.5, 3.5)]
