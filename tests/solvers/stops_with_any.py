"""Ranks that all stop once any has had SIGTERM, and would die of a later one."""

import pathlib
import signal
import sys
import time

from mpi4py import MPI

home, told = pathlib.Path(sys.argv[1]), []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
(home / f"ready{MPI.COMM_WORLD.rank}").touch()
while not MPI.COMM_WORLD.allreduce(len(told)):
    time.sleep(0.01)
time.sleep(1.0)
signal.signal(signal.SIGTERM, signal.SIG_DFL)
while not (home / "release").exists():
    time.sleep(0.01)
