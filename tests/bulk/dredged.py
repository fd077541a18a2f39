"""A solver whose large lent static field is edited and regridded in place, and a slow view of it.

Before each `publish`, a rank appends the sum of each of its patches to a file. A rank that finds a file named
`die-RANK` kills itself in the middle of its next regrid.
"""

import os
import signal
import sys
import time
from itertools import count
from pathlib import Path

import numpy as np

import livesteer

PATCHES, SIDE, MOVED = 512, 32, 24


class Sums(livesteer.View):
    """Of each patch's bed."""

    params = {"takes": livesteer.Param(0.0, "s")}  # noqa: RUF012

    def evaluate(self, pieces, args):
        sums, stacks = np.zeros(PATCHES), list(pieces.stacks(None))
        for stack in stacks:
            sums[stack.lo[:, 0] // SIDE] = stack["bed"].sum((1, 2))
            time.sleep(args["takes"] / len(stacks))
        return sums

    def merge(self, partials, args):
        return sum(partials)


def solvers_sums(folder: Path, step: int) -> np.ndarray:
    return sum(np.fromfile(path, count=PATCHES, offset=8 * PATCHES * (step - 1)) for path in folder.glob("sums-*"))


def solve(comm, steering, folder: Path, regrid_every: int, step_s: float, regrid_s: float) -> None:
    fields = {"bed": livesteer.Field("m", static=True, writable=True), "age": ""}
    sea = steering.mesh("sea", domain=(0, 0, PATCHES, 1), cells=(PATCHES * SIDE, SIDE), fields=fields)
    sea.view("sums", "tests.bulk.dredged:Sums")
    random, owner = np.random.default_rng(0), np.arange(PATCHES) % comm.size
    row, shape = np.arange(PATCHES), (PATCHES, SIDE, SIDE)
    bed, age = steering.empty(shape, float), steering.empty(shape, float)
    bed[...] = row[:, None, None]

    def lay_out():
        mine = np.flatnonzero(owner == comm.rank)
        lo = np.column_stack([mine * SIDE, 0 * mine])
        sea.set_layout(0 * mine, lo, lo + SIDE, row[mine])

    def regrid(step):
        moved = random.choice(PATCHES, MOVED, replace=False)
        owner[moved], row[moved] = random.integers(comm.size, size=MOVED), random.permutation(row[moved])
        for some in np.split(moved, 2):
            sea.edit("bed", row[some])[row[some]] = (step * PATCHES + some)[:, None, None]
            time.sleep(regrid_s / 2)
        if (folder / f"die-{comm.rank}").exists():
            os.kill(os.getpid(), signal.SIGKILL)
        lay_out()

    lay_out()
    sea["bed"], sea["age"] = bed, lambda: age
    with open(folder / f"sums-{comm.rank}", "wb", buffering=0) as sums:
        for step in count(1):
            old, age = age, steering.empty(shape, float)
            age[...] = step
            steering.release(old)
            time.sleep(step_s)
            steering.agree(1.0)
            if not step % regrid_every:
                regrid(step)
            steering.apply(step, step)
            sums.write(np.where(owner == comm.rank, bed.sum((1, 2))[row], 0).tobytes())
            steering.publish(step, step)


if __name__ == "__main__":
    from mpi4py import MPI

    with livesteer.attach(MPI.COMM_WORLD) as attached:
        solve(MPI.COMM_WORLD, attached, Path(sys.argv[1]), int(sys.argv[2]), *map(float, sys.argv[3:]))
