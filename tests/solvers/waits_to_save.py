"""Each rank saves a checkpoint of its own. The "old" job waits before its last, "closed" or "open"."""

import os
import sys
import time
from pathlib import Path

from mpi4py import MPI

import livesteer

home, job, rank = Path(sys.argv[1]), sys.argv[2], MPI.COMM_WORLD.rank
file = home / f"checkpoint{rank}"
steering = livesteer.attach(MPI.COMM_WORLD, resume=file.read_bytes() if job == "new" else None)
for step in range(max(steering.step, 0) + 1, 30 if job == "new" else 20):
    time.sleep(0.02)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 10:
        file.write_bytes(steering.checkpoint())
if sys.argv[3] == "closed":
    steering.close()
if job == "old":
    (home / f"pid{rank}").write_text(str(os.getpid()))
    while not (home / "go").exists():
        time.sleep(0.01)
try:
    file.write_bytes(steering.checkpoint())
except livesteer.UsageError as error:
    print(error)
steering.close()
