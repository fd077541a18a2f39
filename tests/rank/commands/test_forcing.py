"""Parameters that follow series, on real processes."""

from __future__ import annotations

import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livesteer import BadRequest
from livesteer.model.entries import Command, Plan
from livesteer.rank.commands.plans import value_at
from tests.support import SOLVERS, wait_until
from tests.support.basin import basin, cluster_of, http, replayed, shell

TIMES = np.arange(100_000) * 0.7
TIDE = 4 * np.sin(TIMES / 9)
NUMBERS = st.integers(-(10**9), 10**9).map(lambda it: it / 977)


@settings(derandomize=True, deadline=None)
@given(st.dictionaries(NUMBERS, NUMBERS, min_size=1), NUMBERS)
def test_a_plan_interpolates_as_numpy_does_and_stays_within_its_values(points, time):
    times, values = np.array(sorted(points.items())).T
    plan = Plan(Command("", "", {}), times.tobytes(), values.tobytes())
    assert [value_at(plan, it) for it in times] == values.tolist()
    assert values.min() <= value_at(plan, time) <= values.max()
    assert value_at(plan, time) == pytest.approx(np.interp(time, times, values), abs=1e-9)


def tide_after(run, step):
    reply = wait_until(lambda: (it := run["sea"].values()).step > step + 3 and it)
    return reply.value["tide"], reply.step / 8


def test_a_long_tide_is_one_command_that_survives_a_resume_and_replays(tmp_path):
    with cluster_of(tmp_path) as cluster, cluster.connect(timeout=60) as run:
        outcome = run["sea"].follow("tide", times=TIMES, values=TIDE).wait()
        assert (outcome.index, outcome.status) == (1, "applied")
        tide, time = tide_after(run, outcome.step)
        assert tide == pytest.approx(np.interp(time, TIMES, TIDE), abs=1e-14)
        first = cluster.end_simulation()
        cluster.start_command(basin(tmp_path, resume=f"step{first['steps']}", agrees=False), ranks=3)
        cluster.wait_ready()
        tide, time = tide_after(run, first["steps"])
        assert tide == pytest.approx(np.interp(time, TIMES, TIDE), abs=1e-14)

        series = {"object": "sea", "parameter": "tide", "times": TIMES.tolist(), "values": (-TIDE).tolist()}
        assert http(cluster, "plans", series)["outcome"]["index"] == 2
        assert run.cancel(1).wait().status == "rejected"
        step = http(cluster, "plans/2", method="DELETE")["outcome"]["step"]
        assert tide_after(run, step)[0] == pytest.approx(np.interp(step / 8, TIMES, -TIDE), abs=1e-14)
        assert "at most 5" in http(cluster, "plans", series | {"values": (2 + TIDE).tolist()})["message"]
        assert "must increase" in http(cluster, "plans", series | {"times": [1, 1], "values": [0, 0]})["message"]

        (tmp_path / "tide.csv").write_text("time;tide (m)\n-2;0\n-1;1,5\n")
        assert shell(cluster, "follow", "sea", "tide", tmp_path / "tide.csv").returncode == 0
        assert tide_after(run, run.outcome(5).step)[0] == 1.5
        last = cluster.end_simulation()
        assert replayed(cluster, tmp_path, last["steps"]) == last
        assert replayed(cluster, tmp_path, last["steps"], resume=f"step{first['steps']}") == last


def test_what_cannot_be_followed_or_paused_is_refused_before_it_is_logged(tmp_path):
    with cluster_of(tmp_path, allow_pause=False, timed=False) as cluster, cluster.connect(timeout=60) as run:
        for name, parameter, times, values, complaint in (
            ("sea", "tide", [], [], "1 to 1000000 points"),
            ("sea", "tide", np.arange(1e6 + 1), [1], "1 to 1000000 points"),
            ("sea", "tide", [0, 1], [1], "one value for each time"),
            ("sea", "tide", [0, 2, 1], [1, 1, 1], "point 3 has 1 after 2"),
            ("sea", "tide", [0, 1], [0, np.nan], "must be finite"),
            ("sea", "tide", [0, 5e-324], [0, 1], "too steep"),
            ("sea", "tide", [0, 1], [0, 6], "at most 5"),
            ("sea", "tide", ["0"], [0], "list of numbers"),
            ("sea", "tide", np.array([1], "datetime64[s]"), [0], "date or duration"),
            ("sea", "gates", [0], [1], "only a float"),
            ("sea", "wind", [0], [1], "no parameter"),
            ("water", "level", [0], [1], "only a parameter"),
            ("sea", "tide", [0], [1], r"apply\(step, time\)"),
        ):
            with pytest.raises(BadRequest, match=complaint):
                run.follow(name, parameter, times, values)
        for call in (run.pause, run.advance, run.proceed):
            with pytest.raises(BadRequest, match="--allow-pause"):
                call()
        assert run.history() == [] and not run.status().may_pause


def test_a_series_whose_command_has_failed_does_not_run(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, SOLVERS / "refusing_reaction.py"])
    with cluster.connect(timeout=60) as run:
        outcome = run["sea"].follow("tide", [0, 1e6], [1, 1e6]).wait()
        assert outcome.status == "failed"
        first = run["sea"].values()
        later = wait_until(lambda: (it := run["sea"].values()).step > first.step + 3 and it)
        assert later.value == first.value
