"""Ranks with 8 MiB of private fields each, in a job whose memory limit is made up.

The job may take 200 MiB. It uses what the node's folder holds, and as many MiB as the file `used` says.
It waits while there is a file `hold`, and ends once there is a file `end`.
"""

import sys
import time
from pathlib import Path

import numpy as np
from mpi4py.MPI import COMM_WORLD

import livesteer
from livesteer.frames import room
from tests.frames.job import held_bytes

home, rank = Path(sys.argv[1]), COMM_WORLD.rank
steering = livesteer.attach(COMM_WORLD)
folder = steering._writer.folder.path
room.limits = lambda: [((200 - int((home / "used").read_text()) << 20) - held_bytes(folder), 200 << 20)]
size = COMM_WORLD.size
sea = steering.mesh(
    "sea", domain=(0, 0, size, 1), cells=(1024 * size, 1024), fields={"h": livesteer.Field("m", writable=True)}
)
sea.set_layout([0], [[1024 * rank, 0]], [[1024 * rank + 1024, 1024]])
h = np.zeros((1, 1024, 1024))
sea["h"] = lambda: h
for step in range(1, 10**6):
    time.sleep(0.1)
    while (home / "hold").exists():
        time.sleep(0.02)
    last = not steering.agree(float(not (home / "end").exists()))
    steering.apply(step, float(step), last=last)
    steering.publish(step, float(step))
    if last:
        break
steering.close()
