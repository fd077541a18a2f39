"""A record of listed points keeps the others while one is missing."""

from __future__ import annotations

import sys

from tests.console import gauges
from tests.support import wait_until


def test_a_deleted_gauge_takes_no_other_gauges_values_with_it(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, gauges.__file__])
    with cluster.connect(timeout=60) as run:
        run.record("pair", "gauges", "values", {"field": "level", "ids": [3, 8]}).wait()
        wait_until(lambda: len(run.series("pair")))
        gone = run["gauges"].toggle(number=8).wait().step
        wait_until(lambda: run.series("pair").steps[-1] > gone + 5, 20)
        series = run.series("pair")
    assert series.values.tolist() == [[300 + step, 800 + step if step < gone else None] for step in series.steps]
