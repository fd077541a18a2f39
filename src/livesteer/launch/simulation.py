"""The command lines of simulations that a local cluster starts."""

from __future__ import annotations

import os
import shutil
import sys
import sysconfig
from collections.abc import Sequence
from contextlib import suppress
from importlib.util import find_spec

import psutil

from livesteer.launch.folder import LaunchError
from livesteer.launch.placement import ranks_of_node

SALTMARSH = (sys.executable, "-P", "-m", "saltmarsh")
_RANK_MARK = "LIVESTEER_LOCAL_RANK"


def under_mpi(argv: Sequence[str], ranks: int, nodes: Sequence[str]) -> list[str]:
    """One block of ranks for each local node, told its name. MPICH and Open MPI both read this form."""
    # The interpreter's own folder comes first: there pip's MPI is, which its mpi4py loads.
    mpiexec = shutil.which("mpiexec", path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
    if mpiexec is None or find_spec("mpi4py") is None:
        raise LaunchError("MPI needs mpiexec and mpi4py; `pip install mpich mpi4py` brings both")
    blocks: list[str] = []
    for index, node in enumerate(nodes):
        if count := len(ranks_of_node(index, ranks, len(nodes))):
            blocks += [":", "-n", str(count), "env", f"LIVESTEER_NODE={node}", f"{_RANK_MARK}=1", *argv]
    return [mpiexec, *blocks[1:]]


def ranks_below(pid: int) -> list[int]:
    """The processes that an `under_mpi` command line has started as ranks, without any children of theirs."""
    found: list[int] = []
    with suppress(psutil.Error):
        for child in psutil.Process(pid).children():
            with suppress(psutil.Error):
                found += [child.pid] if _RANK_MARK in child.environ() else ranks_below(child.pid)
    return found
