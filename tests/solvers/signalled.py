"""A solver that notes its signals in files, and saves after it closes."""

import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer

caught, saved, rank = [], Path("state"), MPI.COMM_WORLD.rank
for number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM):
    signal.signal(number, lambda number, _: caught.append(number) or Path(f"got-{rank}-{number}").touch())
if rank == 0 and MPI.COMM_WORLD.size > 1:  # as on a remote machine under Open MPI
    del os.environ["LIVESTEER_DIR"]
os.environ["LIVESTEER_NODE"] = os.environ["LIVESTEER_NODE"].upper() + ".cluster.example"
steering = livesteer.attach(MPI.COMM_WORLD, resume=saved.read_bytes() if saved.exists() else None)
mesh = steering.mesh("m", domain=(0, 0, 4, 4), cells=(4, 4), fields={"f": livesteer.Field("m", writable=True)})
mesh.set_layout(0, (0, 2 * rank), (4, 4 if rank == MPI.COMM_WORLD.size - 1 else 2))
mesh["f"] = lambda array=np.ones((4 // MPI.COMM_WORLD.size, 4)): array
step = max(steering.step, 0)
while steering.agree(signal.SIGTERM not in caught) and not (step > steering.attempt * 5 and "brief" in sys.argv):
    time.sleep(0.02)
    steering.apply(step := step + 1)
    steering.publish(step, step)
steering.close()
while Path("busy").exists():
    time.sleep(0.05)
saved.write_bytes(steering.checkpoint())
