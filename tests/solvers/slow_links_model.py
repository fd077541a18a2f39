"""A small solver for the tests of slow links and of resumes: python slow_links_model.py CELLS STEP_S [lent].

Each rank has CELLS by CELLS cells, in patches of 8 rows, which hold the step's number. SIGTERM closes the run.
"""

from __future__ import annotations

import signal
import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer


def main(cells: int, step_s: float, lent: bool) -> None:
    comm, stopping = MPI.COMM_WORLD, []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
    with livesteer.attach(comm) as steering:
        size = (cells * comm.size, cells)
        water = steering.mesh(
            "water", domain=(0, 0, *size), cells=size, fields={"level": livesteer.Field("m", writable=True)}
        )
        lo = np.array([(cells * comm.rank, y) for y in range(0, cells, 8)])
        water.set_layout(level=[0] * len(lo), lo=lo, hi=lo + np.array([cells, 8]))
        level, step, going = np.zeros((len(lo), 8, cells)), 0, True
        while going:
            step += 1
            time.sleep(step_s)
            old, level = level, steering.empty(level.shape) if lent else level
            level[:] = step
            water["level"] = lambda level=level: level
            if lent and step > 1:
                steering.release(old)
            going = steering.agree(0.0 if stopping else 1.0) > 0
            steering.apply(step, float(step))
            steering.publish(step, float(step))


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]), "lent" in sys.argv[3:])
