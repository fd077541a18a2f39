"""The table of where the time goes, on steps and waits that are known."""

import numpy as np
import pytest

from bench.record import Asked
from bench.timeline import breakdown
from bench.timeline.marks import PHASES, ROW, join
from bench.waits import Steps

HOSTS = [f"c{it}" for it in range(20)]


def steps_with_one_slow_host(clocks_ahead_s):
    """Stencils take 50 ms, and 100 on c7. Steering takes 5 after the release, and 10 on c7. A reduction takes 10."""
    rows, released = np.zeros((len(HOSTS), 40), ROW), 1000.0
    slow = 1 + (np.arange(len(HOSTS)) == 7)
    ended = np.full(len(HOSTS), released)
    for step in range(40):
        row, steered = rows[:, step], step // 5 % 2
        arrived = ended + 0.05 * slow
        released = arrived.max() + 0.01
        began, ended = ended, released + 0.005 * slow * steered
        row["at"] = np.column_stack([began, arrived, arrived, arrived, np.full_like(ended, released), ended])
        row["cpu_s"][:, PHASES.index("stencil")], row["cpu_s"][:, -1] = 0.05 * slow, ended - released
        row["steered"], row["first_released"], row["cores"] = steered, released + clocks_ahead_s, 1
    rows["at"] += clocks_ahead_s[:, None, None]
    return rows


@pytest.mark.parametrize("skew_s", [0.0, 0.04])
def test_the_slow_host_and_its_cost_are_found_whatever_the_clocks_say(skew_s):
    rows = steps_with_one_slow_host(np.random.default_rng(1).uniform(-skew_s, skew_s, len(HOSTS)))
    bare, steered = breakdown.of_steps(rows, HOSTS).values()
    assert (bare["step_ms"], steered["step_ms"]) == (110, 120)
    assert (bare["finished_ms"]["before"], steered["finished_ms"]["before"]) == ([50, 50, 100], [55, 55, 110])
    assert steered["last"] == {"c7": 100}
    assert (steered["use"]["first 90%"]["end_step"], steered["use"]["last"]["end_step"]) == (5, 10)


def test_steerings_cpu_time_is_the_median_machines_ranks_and_agent_over_its_solver():
    rows = steps_with_one_slow_host(np.zeros(len(HOSTS)))
    rows["agent_s"], rows["agent_s"][3] = 0.002, 0.5
    timeline = breakdown.of_steps(rows, HOSTS)
    assert timeline["steered"]["cpu"] == {"solver_ms": 50, "end_step_ms": 5, "agent_ms": 2, "percent": 14}
    assert any("steering's CPU time on the median machine: 14%" in it for it in breakdown.lines({"timeline": timeline}))


def test_a_machine_has_its_last_ranks_times_and_all_ranks_cpu_time(tmp_path):
    ranks = steps_with_one_slow_host(np.zeros(len(HOSTS)))[6:8]
    ranks[0].tofile(tmp_path / "0.rows")
    assert not join(tmp_path, 2, 1)
    ranks[1].tofile(tmp_path / "1.rows")
    rows = np.frombuffer(join(tmp_path, 2, 1), ROW)
    assert (rows["at"] == ranks[1]["at"]).all()
    assert rows["cpu_s"][:, PHASES.index("stencil")] == pytest.approx(0.15)


def test_a_wait_is_split_at_the_next_boundary_and_at_the_one_that_answered():
    steps = Steps(np.arange(10), np.arange(10.0), np.zeros(10))
    asked = [Asked(0, None, 1.75, 1.75, 2.125, step=2)] * 99 + [Asked(0, None, 1.5, 1.5, 5.25, step=5)]
    assert breakdown.of_queries(asked, steps) == {
        "typical": {"next boundary": 250, "later boundaries": 0, "return": 125},
        "slowest 1%": {"next boundary": 500, "later boundaries": 3000, "return": 250},
    }
