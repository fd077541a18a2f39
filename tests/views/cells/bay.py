"""A bay with an island, whose cells change ranks at every step, and are refined at every other.

`depth` and `heat` are a plane plus the step. The mesh `bed` stays as it is, and commands write to it. Every rank counts
in `strays` the values of `bed`, ghosts included, that differ from their owners'.
"""

import time

import numpy as np
from mpi4py import MPI

import livesteer
from tests.views.cells.meshes import FIELDS, MESHES, fields_of


def main(comm):
    steering, random, domain = livesteer.attach(comm), np.random.default_rng(comm.rank), MESHES[0].domain
    bay = steering.unstructured("bay", domain=domain, fields=FIELDS, unit="m", crs="EPSG:27700")
    turns = []
    for turn in range(6):
        mesh = MESHES[turn % 2]
        owners = (mesh.centres @ [np.cos(turn), np.sin(turn)] // 3).astype(int) * (turn != 4) % comm.size
        share = mesh.share(owners, comm.rank, random)
        turns.append((share.described, fields_of(mesh, share)))
    now = {}
    bed = steering.unstructured("bed", domain=domain, fields=FIELDS | {"strays": livesteer.Field(writable=True)})
    share = MESHES[0].share((MESHES[0].centres[:, 0] > 6) * (comm.size - 1), comm.rank, random)
    bed.set_topology(**share.described)
    fixed = fields_of(MESHES[0], share) | {"strays": np.zeros(len(share.rows))}
    for name in fixed:
        bed[name] = lambda name=name: fixed[name]
    slips = steering.unstructured("slips", domain=domain, fields={"depth": livesteer.Field("m", writable=True)})
    slips.set_topology(**share.described)
    slips["depth"] = lambda: fixed["depth"][:]

    @slips.command()
    def forget_ghosts(target, count: int):
        ghost = share.described["ghost"].copy()
        ghost[ghost.nonzero()[0][: count * comm.rank]] = False
        target.set_topology(**share.described | {"ghost": ghost})

    for name in FIELDS:
        bay[name] = lambda name=name: now[name]

    for step in range(1, 10**6):
        described, fields = turns[step % 6]
        bay.set_topology(**described)
        now.update(fields | {"depth": fields["depth"] + step, "heat": fields["heat"] + step})
        steering.agree(1.0)
        if steering.apply(step, float(step)):
            for name, rows in (("depth", share.rows), ("heat", share.vertex_rows)):
                own = dict(zip(rows.tolist(), fixed[name].tolist(), strict=True))
                for other in comm.allgather(own):
                    fixed["strays"] += sum(other.get(row, value) != value for row, value in own.items())
        steering.publish(step, float(step))
        time.sleep(0.03)


if __name__ == "__main__":
    main(MPI.COMM_WORLD)
