"""Two ranks with a still mesh, a nested one and some wells. Each rank holds a different half of each."""

import itertools
import time

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field, Param

rank = MPI.COMM_WORLD.rank
steering = livesteer.attach(MPI.COMM_WORLD)
fields = {
    "inflow": Field("mm/h", writable=True),
    "depth": Field("m", high=10),
    "lake": Field("m", dtype="float32", writable=True),
}
values = {"inflow": np.zeros((10, 5)), "depth": np.full((10, 5), 8.0), "lake": np.full((10, 5), 1500, np.float32)}
water = steering.mesh("water", domain=(0, 0, 1000, 1000), cells=(10, 10), unit="m", fields=fields)
water.set_layout(0, (5 * rank, 0), (5 * rank + 5, 10))
for name in fields:
    water[name] = lambda name=name: values[name]

bed = np.zeros((8, 8))
land = steering.mesh(
    "land", domain=(0, 0, 800, 800), cells=(8, 8), levels=2, nested=True, fields={"bed": Field("m", writable=True)}
)
land.set_layout(rank, (4 * rank, 4 * rank), (8 + 4 * rank, 8 + 4 * rank))
land["bed"] = lambda: bed

flow = np.zeros(2)
wells = steering.points("wells", domain=(0, 0, 1, 1), fields={"flow": Field("m3/s", writable=True)})
wells.set_rows([2 * rank, 2 * rank + 1], [(rank, 0), (rank, 1)])
wells["flow"] = lambda: flow

pump = steering.parameters("pump", power=Param(1.0), is_uneven=Param(False))
for step in itertools.count(1):
    time.sleep(0.02)
    pump["power"] = 1.0 + rank * pump["is_uneven"]
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
