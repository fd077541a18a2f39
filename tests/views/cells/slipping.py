"""A mesh that stays as it is until `every` is set. Rank 1 then forgets its ghosts at each step that is a multiple.

It does so after the ballot and after `apply`, which is the latest that it could.
"""

import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer
from tests.views.cells.meshes import MESHES, fields_of


def main(comm, agrees):
    steering, mesh = livesteer.attach(comm), MESHES[0]
    share = mesh.share(mesh.centres[:, 0] > 6, comm.rank, np.random.default_rng(0))
    depth = fields_of(mesh, share)["depth"]
    bay = steering.unstructured("bay", domain=mesh.domain, fields={"depth": "m"})
    bay.set_topology(**share.described)
    bay["depth"] = lambda: depth
    slips = steering.parameters("slips", every=livesteer.Param(0))
    for step in range(1, 10**6):
        if agrees:
            steering.agree(1.0)
        steering.apply(step, float(step))
        if slips["every"] and comm.rank:
            bay.set_topology(**share.described | ({} if step % slips["every"] else {"ghost": False}))
        steering.publish(step, float(step))
        time.sleep(0.1)


if __name__ == "__main__":
    main(MPI.COMM_WORLD, sys.argv[1] == "agree")
