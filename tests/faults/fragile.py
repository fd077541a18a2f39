"""A small MPI simulation whose view and handlers raise on rank 1, and whose shared memory can run out there.

Each rank has one patch. `age` equals the step, and `count` is changed only by commands. Rank 1 can allocate no shared
memory while the file named by the first argument exists.
"""

import errno
import json
import os
import sys
import time
from pathlib import Path

import numpy as np

import livesteer


class Total(livesteer.View):
    params = {"fail": livesteer.Param(False)}  # noqa: RUF012

    def evaluate(self, pieces, args):
        stacks = list(pieces.stacks(None))
        if args["fail"] and any(1 in np.atleast_1d(stack.rank) for stack in stacks):
            raise ZeroDivisionError("only on rank 1")
        return sum(float(stack["count"].sum()) for stack in stacks)

    def merge(self, partials, args):
        return sum(partials)


def run_out_of_memory_while(marker: Path) -> None:
    allocate = os.posix_fallocate

    def allocate_unless_full(*args):
        if marker.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        allocate(*args)

    os.posix_fallocate = allocate_unless_full


def main(full: Path, stop: Path) -> None:
    from mpi4py.MPI import COMM_WORLD as comm

    if comm.rank == 1:
        run_out_of_memory_while(full)
    steering = livesteer.attach(comm)
    fields = {"age": livesteer.Field("steps", writable=True), "count": livesteer.Field("1", writable=True)}
    grid = steering.mesh("grid", domain=(0, 0, comm.size, 1), cells=(4 * comm.size, 4), fields=fields)
    grid.set_layout([0], [[4 * comm.rank, 0]], [[4 * comm.rank + 4, 4]])
    grid.view("total", "fragile:Total")
    count = np.zeros((1, 4, 4))

    def check(target, fail: bool = False) -> None:
        if fail and comm.rank == 1:
            raise ValueError("refused by rank 1")

    @grid.command
    def bump(target, fail: bool = False) -> int:
        if fail and comm.rank == 1:
            raise ZeroDivisionError("only on rank 1")
        count[...] += 1
        return 1

    @grid.command(check=check)
    def careful(target, fail: bool = False) -> int:
        return bump(target)

    step, going = 0, True
    while going:
        time.sleep(0.01)
        # While memory is short the solver asks for more, so that the buffers it already has can't hide the shortage.
        age = steering.empty((20_000 if full.exists() else 1, 4, 4))
        age[...] = step
        grid["age"] = lambda age=age: age
        grid["count"] = lambda array=(count if len(age) == 1 else np.broadcast_to(count, age.shape)): array
        going = bool(steering.agree(float(not stop.exists())))
        steering.apply(step)
        steering.publish(step, float(step))
        steering.release(age)
        step += 1
    steering.close()
    counts = comm.gather(float(count.mean()))
    if comm.rank == 0:
        print(json.dumps({"counts": counts}))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
