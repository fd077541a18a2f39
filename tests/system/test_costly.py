"""One client's slow view, and a state that is too large to copy often, keep nobody else from fresh answers."""

import itertools
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support import wait_until


@pytest.mark.parametrize(("budget", "gap_max"), [(0.2, 10), (0.05, 30)])
def test_a_large_point_set_is_answered_fresh_all_the_while_that_a_slow_view_runs(
    start_cluster, monkeypatch, tmp_path, budget, gap_max
):
    """The view ends only once the other client has been shown twenty later steps, with two new sets of rows.

    Its queries and the solver's rows can take 8% of the time, so the default budget has to delay some.
    """
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
    command = [sys.executable, str(Path(__file__).with_name("costly.py"))]
    cluster = start_cluster(nodes=1, ranks=1, command=command, budget=budget, settings={"shared_cores": False})
    with cluster.connect(timeout=60) as lead, cluster.connect(timeout=60) as student, ThreadPoolExecutor() as pool:
        flag, steps = tmp_path / "enough", [lead["cells"].max("h").step]
        dials = lead.status(nodes=True).nodes[0].detail["dials"]  # the agent may have started before its gateway
        slow = pool.submit(student["cells"].slow, flag=str(flag))
        try:
            wait_until(flag.with_suffix(".begun").exists)
            last = lead.status().step + 20
            while steps[-1] < last or len(set(steps)) < 8:
                known, reply = lead.status().step, lead["cells"].max("h")
                assert reply.value == reply.step >= known - 1 and not slow.done()
                steps.append(reply.step)
                time.sleep(0.2)
        finally:
            flag.touch()
        assert slow.result().value == [slow.result().step] * 2 + [1]  # run once, so its frame has lasted
        gaps = [later - step for step, later in itertools.pairwise(steps[1:])]
        assert statistics.median(gaps) < 10 and max(gaps) < gap_max
        assert lead.status(nodes=True).nodes[0].detail["dials"] == dials
