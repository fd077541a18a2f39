"""A million points that keep moving, and a view that goes on until a file appears."""

import itertools
import time
from pathlib import Path
from typing import ClassVar

import numpy as np

import livesteer

POINTS = 1_000_000
CALLS = itertools.count(1)


class Slow(livesteer.View):
    params: ClassVar = {"flag": livesteer.Param("")}

    def evaluate(self, pieces, args):
        flag, greatest = Path(args["flag"]), pieces["h"].max()
        flag.with_suffix(".begun").touch()
        while not flag.exists():
            greatest = pieces["h"].max()
        return [float(greatest), pieces.step, next(CALLS)]

    def merge(self, partials, args):
        return partials[0]


if __name__ == "__main__":
    steering, random = livesteer.attach(), np.random.default_rng(1)
    cells = steering.points("cells", domain=(0, 0, 1, 1), fields={"h": livesteer.Field("m", writable=True)})
    cells.view("slow", "costly:Slow")
    heights = np.zeros(POINTS)
    cells["h"] = lambda: heights
    for step in range(10**6):
        if not step % 10:
            cells.set_rows(random.permutation(POINTS), random.random((POINTS, 2)))
        time.sleep(0.1)
        heights[...] = 0
        heights[random.integers(POINTS)] = step
        steering.agree(1.0)
        steering.apply(step)
        steering.publish(step, step)
