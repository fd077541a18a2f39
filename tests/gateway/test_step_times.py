"""A gateway's account of the model time of past steps."""

from __future__ import annotations

from random import Random

from livesteer.gateway.step_times import StepTimes


def test_a_past_time_is_never_too_late_and_is_close_for_its_age():
    random, times, heard = Random(0), StepTimes(), [5]
    for _ in range(50_000):
        times.add(heard[-1], heard[-1] / 2)
        heard.append(heard[-1] + random.randint(1, 9))
    assert times.reached_by(4) is None and len(times._heard) <= 4096
    for step in heard[:-1]:
        assert step - (heard[-2] - step) / 16 <= 2 * times.reached_by(step) <= step
