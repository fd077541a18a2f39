"""Whether work that is done inside MPI's reduction is hidden: `mpiexec -n 4 python -m experiments.overlap.under_mpi`.

Every rank computes for 5 ms, reduces a ballot, and has `work_us` of answers to make. The forms take turns:

- `bare` has no answers.
- `after` makes them after a blocking reduction, as Livesteer does.
- `drafts` makes them between `Iallreduce` and `Wait`.
- `idle` is `drafts` with no answers, which shows what the request costs.

With `late_us`, one rank arrives so much later than the others. It sets the step, so only its own wait could hide
anything. The figure is the median time from its arrival until the last rank has left.

    python -m experiments.overlap.under_mpi [work_us=150] [late_us=0] [steps=300]
"""

from __future__ import annotations

import os
import sys
from time import monotonic

import numpy as np
from mpi4py import MPI

FORMS = ("bare", "after", "drafts", "idle")
BALLAST = np.zeros(1 << 20)


def spin(until):
    while monotonic() < until:
        pass


def main(work_us="150", late_us="0", steps="300"):
    comm, work_s = MPI.COMM_WORLD, float(work_us) / 1e6
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [cores[comm.rank % len(cores)]])
    ballot, times = np.zeros(32), []
    for step in range(int(steps) * len(FORMS)):
        form, is_late = FORMS[step % len(FORMS)], step // len(FORMS) % comm.size == comm.rank
        began = comm.allreduce(monotonic(), MPI.MAX)
        np.add(BALLAST, 1, out=BALLAST)
        spin(began + 0.005 + (float(late_us) / 1e6 if is_late else 0.0))
        arrived = monotonic()
        if form in ("bare", "after"):
            comm.Allreduce(MPI.IN_PLACE, ballot, MPI.MIN)
            spin(monotonic() + (work_s if form == "after" else 0.0))
        else:
            request = comm.Iallreduce(MPI.IN_PLACE, ballot, MPI.MIN)
            spin(monotonic() + (work_s if form == "drafts" else 0.0))
            request.Wait()
        times.append((arrived, monotonic()))
    latest = np.max(comm.allgather(times), axis=0).reshape(-1, len(FORMS), 2)
    if comm.rank == 0:
        medians = np.median(latest[..., 1] - latest[..., 0], axis=0)
        print(", ".join(f"{form} {1e6 * it:.0f} us" for form, it in zip(FORMS, medians, strict=True)))


if __name__ == "__main__":
    main(**dict(word.split("=") for word in sys.argv[1:]))
