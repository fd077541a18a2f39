"""More attempts than MPICH has communicators. Each is "closed", "raising" or "refused"."""

import contextlib
import sys

from mpi4py import MPI

import livesteer

how = sys.argv[1]
resume = b"?" if how == "refused" else None
for _ in range(2100):
    with (
        contextlib.suppress(KeyError, livesteer.UsageError),
        livesteer.attach(MPI.COMM_WORLD, resume=resume) as steering,
    ):
        steering.agree(1.0)
        steering.apply(1, 1.0)
        if how == "raising":
            raise KeyError
assert how == "refused" or steering.agree(MPI.COMM_WORLD.rank + 5.0) == 5.0
