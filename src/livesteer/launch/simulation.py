"""The command lines of simulations that a local cluster starts."""

from __future__ import annotations

import os
import shutil
import sys
import sysconfig
from collections.abc import Sequence
from importlib.util import find_spec

from livesteer.launch.folder import LaunchError
from livesteer.launch.placement import ranks_of_node

SALTMARSH = (sys.executable, "-P", "-m", "saltmarsh")


def under_mpi(argv: Sequence[str], ranks: int, nodes: Sequence[str]) -> list[str]:
    """One block of ranks for each local node, told its name. MPICH and Open MPI both read this form."""
    # The interpreter's own folder comes first: there pip's MPI is, which its mpi4py loads.
    mpiexec = shutil.which("mpiexec", path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
    if mpiexec is None or find_spec("mpi4py") is None:
        raise LaunchError("MPI needs mpiexec and mpi4py; `pip install mpich mpi4py` brings both")
    blocks: list[str] = []
    for index, node in enumerate(nodes):
        if count := len(ranks_of_node(index, ranks, len(nodes))):
            blocks += [":", "-n", str(count), "env", f"LIVESTEER_NODE={node}", *argv]
    return [mpiexec, *blocks[1:]]
