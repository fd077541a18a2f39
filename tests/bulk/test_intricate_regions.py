"""Matching a gather's polygon to a node's patches can take seconds. The node serves everybody else meanwhile."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.support import SOLVERS

TEETH = [[tooth / 250 + x, y] for tooth in range(250) for x, y in ((1e-5, 0.001), (2e-5, 0.999))]
COMB = {"type": "Polygon", "coordinates": [[*TEETH, [1, 0.0005], [0, 0.0005], TEETH[0]]]}


def test_queries_are_answered_while_a_polygon_is_matched(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, SOLVERS / "many_patches.py"], budget=1.0)
    with cluster.connect(timeout=60) as run, cluster.connect(timeout=60) as other, ThreadPoolExecutor(1) as thread:
        water, longest_s, began = run["water"], 0.0, time.monotonic()
        gathering = thread.submit(lambda: next(iter(other["water"].stream("h", region=COMB))))
        while not gathering.done():
            asked = time.monotonic()
            assert water.probe("h", (0.5, 0.5)).value == 1
            longest_s = max(longest_s, time.monotonic() - asked)
        gathering.result()
        assert longest_s < (time.monotonic() - began) / 4
