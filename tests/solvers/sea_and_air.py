"""Meshes in two and three dimensions, and more points than the console draws."""

import time

import numpy as np

import livesteer

steering = livesteer.attach()
sea = steering.mesh(
    "sea",
    domain=(0, 0, 8, 8),
    cells=(8, 8),
    unit="m",
    fields={"column": livesteer.Field(writable=True), "level": livesteer.Field("m", writable=True)},
)
sea.set_layout(level=0, lo=(0, 0), hi=(8, 8))
sea["column"] = lambda array=np.tile(np.arange(8.0), (8, 1)): array
sea["level"] = lambda array=np.zeros((8, 8)): array
air = steering.mesh("air", domain=(0, 0, 0, 4, 4, 4), cells=(4, 4, 4), fields={"heat": livesteer.Field(writable=True)})
air.set_layout(level=0, lo=(0, 0, 0), hi=(4, 4, 4))
air["heat"] = lambda array=np.zeros((4, 4, 4)): array
steering.parameters("breach", inflow=livesteer.Param(1.0, "m3/s"))
tiles = steering.mesh("tiles", domain=(0, 0, 2, 1), cells=(2, 1), fields={"f": livesteer.Field(writable=True)})
tiles.set_layout(level=[0, 0], lo=[(0, 0), (1, 0)], hi=[(1, 1), (2, 1)])
tiles["f"] = lambda array=[np.zeros((1, 1)), np.zeros((1, 1))]: array
floats = steering.points("floats", domain=(0, 0, 1, 1), fields={"mass": livesteer.Field("kg", writable=True)})
floats.set_rows(np.arange(10_500), np.random.default_rng(0).random((10_500, 2)))
floats["mass"] = lambda array=np.ones(10_500): array
for step in range(1, 10**6):
    time.sleep(0.01)
    steering.apply(step)
    steering.publish(step, float(step))
