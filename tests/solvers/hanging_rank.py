"""Rank 1 hangs at step 100. Arguments: a file for its process id, and whether the ranks exchange messages."""

import os
import sys
import time
from pathlib import Path

from mpi4py import MPI

import livesteer

comm = MPI.COMM_WORLD
steering = livesteer.attach(comm)
steering.parameters("tally", level=livesteer.Param(0.0))
for step in range(1, 10**6):
    time.sleep(0.02)
    if step == 100 and comm.rank == 1:
        Path(sys.argv[1]).write_text(str(os.getpid()))
        time.sleep(600)
    if sys.argv[2] == "True":
        comm.sendrecv(step, 1 - comm.rank)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
