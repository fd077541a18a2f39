"""The command line that starts a simulation's ranks on this machine."""

from __future__ import annotations

import os
import re
import shutil
import subprocess
import sysconfig
from collections.abc import Sequence
from contextlib import suppress
from importlib.util import find_spec
from pathlib import Path

from livesteer.launch.family import RANK_SHELL
from livesteer.launch.folder import LaunchError
from livesteer.launch.placement import ranks_of_node

# In a scheduler's job MPICH would start the ranks through the scheduler, on any of the job's machines.
ON_THIS_MACHINE = {"HYDRA_LAUNCHER": "fork", "HYDRA_RMK": "user"}

# mpiexec merges its ranks' statuses, and may abort all ranks at the first that isn't 0. So a rank that ends with 143
# when it was asked to must report 0: it would hide another's failure, or cut another's last checkpoint short.
# If a rank crashes or is killed, its shell dies in the same way, or MPICH may leave the other ranks waiting for ever.
_RANK = """export LIVESTEER_NODE="$1"; shift
trap asked=1 TERM; trap : USR1 USR2 XCPU ALRM
"$@"; code=$?
[ "$code,$asked" != 143,1 ] || exit 0
case $code in 132|13[4-79]|143) trap - TERM; ulimit -c 0; kill -$((code - 128)) $$;; esac
exit $code"""

_OPEN_MPI_LIBRARY = re.compile(r"^\s*libmpi\.so\.[2-9]0 => (/.*) \(", re.MULTILINE)
_OPEN_MPI_VERSION = re.compile("Open MPI|OpenRTE")


def find_mpiexec(argv: Sequence[str] = ()) -> str | None:
    """The interpreter's own folder comes first: there pip's MPI is, which its mpi4py loads.

    That is MPICH's, under which a program that was built with Open MPI would start as separate copies.
    """
    for program in filter(None, map(shutil.which, argv)):
        if library := _OPEN_MPI_LIBRARY.search(_output("ldd", program)):
            for folder in (str(Path(library[1]).parents[1] / "bin"), *os.get_exec_path()):
                for name in ("mpiexec", "mpiexec.openmpi"):
                    if _OPEN_MPI_VERSION.search(_output(mpiexec := os.path.join(folder, name), "--version")):
                        return mpiexec
            raise LaunchError(f"{program} was built with Open MPI, whose mpiexec is not on the PATH")
    path = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
    return shutil.which("mpiexec", path=path) if find_spec("mpi4py") else None


def _output(*argv: str) -> str:
    with suppress(OSError):
        return os.fsdecode(subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, check=False).stdout)
    return ""


def under_mpi(argv: Sequence[str], ranks: int, nodes: Sequence[str]) -> list[str]:
    """One block of ranks for each local node, told its name. MPICH and Open MPI both read this form."""
    if not (mpiexec := find_mpiexec(argv)):
        raise LaunchError("MPI needs mpiexec and mpi4py; `pip install mpich mpi4py` brings both")
    blocks: list[str] = []
    for index, node in enumerate(nodes):
        if count := len(ranks_of_node(index, ranks, len(nodes))):
            blocks += [":", "-n", str(count), "/bin/sh", "-c", _RANK.replace("\n", "; "), RANK_SHELL, node, *argv]
    return [mpiexec, *blocks[1:]]
