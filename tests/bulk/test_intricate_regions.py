"""Matching a gather's polygon to a node's patches can take seconds. The node serves everybody else meanwhile."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

SOLVER = """
import time, numpy as np, livesteer
steering, side, step = livesteer.attach(), 250, 0
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(16 * side,) * 2, fields={"h": livesteer.Field(dtype="int8")})
lo = 16 * np.argwhere(np.ones((side, side)))
water.set_layout([0] * len(lo), lo, lo + 16)
water["h"] = lambda array=np.ones((len(lo), 16, 16), "int8"): array
while steering.agree(1.0):
    time.sleep(0.1)
    steering.apply(step := step + 1)
    steering.publish(step, step)
"""
TEETH = [[tooth / 250 + x, y] for tooth in range(250) for x, y in ((1e-5, 0.001), (2e-5, 0.999))]
COMB = {"type": "Polygon", "coordinates": [[*TEETH, [1, 0.0005], [0, 0.0005], TEETH[0]]]}


def test_queries_are_answered_while_a_polygon_is_matched(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, "-c", SOLVER], budget=1.0)
    with cluster.connect(timeout=60) as run, cluster.connect(timeout=60) as other, ThreadPoolExecutor(1) as thread:
        water, longest_s, began = run["water"], 0.0, time.monotonic()
        gathering = thread.submit(lambda: next(iter(other["water"].stream("h", region=COMB))))
        while not gathering.done():
            asked = time.monotonic()
            assert water.probe("h", (0.5, 0.5)).value == 1
            longest_s = max(longest_s, time.monotonic() - asked)
        gathering.result()
        assert longest_s < (time.monotonic() - began) / 4
