"""In the first start, the last rank exits at the named moment before its first step, and the others hang."""

import os
import sys
import time

import psutil


def reach(moment: str) -> None:
    if moment == sys.argv[1] and os.environ["LIVESTEER_RESTART"] == "0":
        if os.environ["PMI_RANK"] == "1":
            psutil.Process().parents()[1].suspend()  # mpiexec's helper, which might otherwise end the others
            os._exit(7)
        time.sleep(1000)


reach("start")
from mpi4py import MPI  # noqa: E402

import livesteer  # noqa: E402

with livesteer.attach(MPI.COMM_WORLD) as steering:
    reach("attached")
    steering.apply(1)
    steering.publish(1, 1.0)
