"""Refuses ranks that were started in a way that would lose their last save, or split the job into separate copies."""

from __future__ import annotations

import os
import sys

from livesteer.model.errors import UsageError
from livesteer.rank.collectives.comm import Communicator, from_first
from livesteer.wire.launcher import announce

_LAUNCHED_SIZES = ("PMI_SIZE", "OMPI_COMM_WORLD_SIZE")  # as MPICH's and Open MPI's mpiexec set them


def check_launch(comm: Communicator) -> None:
    """Collective. Raises UsageError on all ranks if any was started wrongly."""
    refusal = _mixed_mpis() or announce(comm.size)
    if first := from_first(comm, refusal.encode(errors="replace") or None):
        raise UsageError(first[1].decode())


def _mixed_mpis() -> str:
    mpi = sys.modules.get("mpi4py.MPI")
    if not (mpi and mpi.Is_initialized() and not mpi.Is_finalized() and mpi.COMM_WORLD.size == 1):
        return ""
    for name in _LAUNCHED_SIZES:
        if (size := os.environ.get(name, "1")) != "1":
            return (
                f"mpiexec started {size} processes, but each is alone in its MPI_COMM_WORLD. "
                f"mpi4py has loaded {mpi.get_vendor()[0]}, so start them with that MPI's mpiexec"
            )
    return ""
