"""Only a time that shows a float32's rounding may fall short of a moment by that much."""

import numpy as np
import pytest

from livesteer.model.entries import SCHEDULE, Command
from livesteer.rank.commands.schedules import Moment


def reaches(time: float, step: float, moment: float) -> bool:
    schedule = Command("", SCHEDULE, {"at_time": moment}, after_step=0)
    return Moment.after(Moment(1, time - step), 2, time).reaches(schedule)


@pytest.mark.parametrize(
    ("time", "step", "later"),
    [(86400.0 * 3660, 86400, 1), (3650.125, 1 / 24, 1 / 86400), (1e6 + 0.25, 250, 0.1)],
)
def test_a_round_time_does_not_stand_for_a_later_moment(time, step, later):
    assert reaches(time, step, time) and not reaches(time, step, time + later)


@pytest.mark.parametrize("step", [0.1, 0.01, 0.3, 1 / 24])
def test_a_float32_clock_reaches_each_of_its_moments(step):
    assert all(reaches(float(np.float32(it * step)), step, it * step) for it in range(1, 5000))
