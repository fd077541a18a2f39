"""Queries that are slow, large or fatal can be asked of this."""

import asyncio
import os
import time
from pathlib import Path
from typing import ClassVar

import numpy as np

import livesteer

SIDE, POINTS = 1024, 200_000


def held(level):
    """It takes a while for each of a reduction's chunks, for as long as a file exists."""
    if (hold := Path(os.environ["HOLD_FILE"])).exists():
        hold.with_name("held").touch()
        time.sleep(0.25)
    return level + 1


class Odd(livesteer.View):
    params: ClassVar = {"bytes": livesteer.Param(0), "cancel": livesteer.Param(False)}

    def evaluate(self, pieces, args):
        if args["cancel"]:
            raise asyncio.CancelledError
        return np.ones(args["bytes"], np.uint8)

    def merge(self, partials, args):
        return sum(partials)


if __name__ == "__main__":
    from mpi4py import MPI

    steering, rank, size = livesteer.attach(MPI.COMM_WORLD), MPI.COMM_WORLD.rank, MPI.COMM_WORLD.size
    fields = {"h": livesteer.Field(static=True), "p": livesteer.Field(derive="heavy_simulation:held", inputs=("h",))}
    water = steering.mesh("water", domain=(0, 0, size, 1), cells=(size * SIDE, SIDE), fields=fields)
    water.set_layout(0, (rank * SIDE, 0), (rank * SIDE + SIDE, SIDE))
    level = np.ones((SIDE, SIDE))
    water["h"] = lambda: level
    water.view("odd", "heavy_simulation:Odd")
    drops = steering.points("drops", domain=(0, 0, 1, 1), fields=dict.fromkeys("abcd", livesteer.Field(static=True)))
    drops.set_rows(np.arange(POINTS) * size + rank, np.full((POINTS, 2), 0.5))
    ones = np.ones(POINTS)
    for name in "abcd":
        drops[name] = ones
    for step in range(1, 20_000):
        time.sleep(0.05)
        steering.agree(1.0)
        steering.apply(step, step)
        steering.publish(step, step)
