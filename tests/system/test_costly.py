"""One client's slow view, and a state that is too large to copy often, keep nobody else from fresh answers."""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def test_a_large_point_set_is_answered_fresh_all_the_while_that_a_slow_view_runs(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
    command = [sys.executable, str(Path(__file__).with_name("costly.py"))]
    cluster = start_cluster(nodes=1, ranks=1, command=command, settings={"shared_cores": False})
    with cluster.connect(timeout=60) as lead, cluster.connect(timeout=60) as student, ThreadPoolExecutor() as pool:
        steps = [lead["cells"].max("h").step]
        dials = lead.status(nodes=True).nodes[0].detail["dials"]  # the agent may have started before its gateway
        slow = pool.submit(student["cells"].slow)
        while not slow.done():
            reply = lead["cells"].max("h")
            assert reply.value == reply.step
            steps.append(reply.step)
            time.sleep(0.2)
        assert slow.result().value == [slow.result().step] * 2 + [1]  # run once, so its frame has lasted
        assert max(later - step for step, later in itertools.pairwise(steps)) < 10
        assert lead.status(nodes=True).nodes[0].detail["dials"] == dials
