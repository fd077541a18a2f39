"""Each rank saves a checkpoint of its own. The "old" job waits at step 40."""

import os
import sys
import time
from pathlib import Path

from mpi4py import MPI

import livesteer

home, job, after_closing, rank = Path(sys.argv[1]), sys.argv[2], sys.argv[3] == "True", MPI.COMM_WORLD.rank
file = home / f"checkpoint{rank}"
steering = livesteer.attach(MPI.COMM_WORLD, resume=file.read_bytes() if job == "new" else None)
steering.parameters("tally", level=livesteer.Param(0.0))


def save():
    try:
        file.write_bytes(steering.checkpoint())
    except livesteer.UsageError as error:
        print(error)


for step in range(max(steering.step, 0) + 1, 100 if job == "new" else 60):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 10:
        save()
    if step == 40 and job == "old":
        (home / f"pid{rank}").write_text(str(os.getpid()))
        while not (home / "go").exists():
            time.sleep(0.01)
if after_closing:
    steering.close()
save()
steering.close()
