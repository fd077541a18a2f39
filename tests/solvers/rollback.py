"""An adaptive solver. Any rank may reject a trial step; then all restore the state they saved, and try again."""

import json
import time

import numpy as np
from mpi4py.MPI import COMM_WORLD as comm

import livesteer

steering = livesteer.attach(comm)
state = np.zeros((2, 4, 4))
grid = steering.mesh(
    "grid",
    domain=(0, 0, comm.size, 1),
    cells=(4 * comm.size, 4),
    fields={"age": livesteer.Field(writable=True), "count": livesteer.Field(writable=True)},
)
grid.set_layout(0, (4 * comm.rank, 0), (4 * comm.rank + 4, 4))
grid["age"] = lambda: state[0]
grid["count"] = lambda: state[1]
control = steering.parameters("control", stop=livesteer.Param(False))

random, step, rejected = np.random.default_rng(comm.rank), 0, []
while not control["stop"]:
    saved = state.copy()
    state[0] += 1
    time.sleep(0.003)
    if failed := random.random() < 0.3:
        state[...] = np.nan
    if not steering.agree(float(not failed)):
        state[...] = saved
        rejected.append(step + 1)
        continue
    step += 1
    steering.apply(step)
    steering.publish(step, float(step))

steering.close()
if counts := comm.gather(np.unique(state[1]).tolist()):
    print(json.dumps({"counts": counts, "rejected": rejected}))
