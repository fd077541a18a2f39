"""The command line that starts a simulation's ranks on this machine."""

from __future__ import annotations

import os
import re
import shutil
import subprocess
import sys
import sysconfig
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from livesteer.launch.family import KEEPER
from livesteer.launch.folder import LaunchError
from livesteer.launch.placement import ranks_of_node

_NO_SCHEDULER = "^slurm,pbs,tm,lsf,gridengine"  # Open MPI 4 and 5 leave out the components of these names.
ON_THIS_MACHINE = {
    # In a scheduler's job, an MPI would start the ranks through the scheduler, on any of the job's machines.
    "HYDRA_LAUNCHER": "fork",
    "HYDRA_RMK": "user",
    **{f"{prefix}_MCA_{part}": _NO_SCHEDULER for prefix in ("OMPI", "PRTE") for part in ("ras", "plm")},
    # Open MPI 4 and 5 would bind every run's ranks to the machine's first cores, whichever cores the run was given.
    "OMPI_MCA_hwloc_base_binding_policy": "none",
    "PRTE_MCA_hwloc_default_binding_policy": "none",
}

_LIBRARY = re.compile(r"\s(/.*/libmpi(?:ch)?\.so\.(\d+))[.\d]*(?: \(|$)", re.MULTILINE)  # in ldd's or /proc's list
_OPEN_MPI_SONAME_MIN = 20  # MPICH and those that share its interface have 12
_OPEN_MPI_VERSION = re.compile("Open MPI|OpenRTE")
_LOAD_MPI4PY = "import mpi4py; mpi4py.rc.initialize = False; import mpi4py.MPI; print(open('/proc/self/maps').read())"


def find_mpiexec(argv: Sequence[str] = ()) -> str | None:
    """That of the MPI which the command will load. Under any other, its ranks would start as separate copies."""
    scripts = sysconfig.get_path("scripts")  # where pip's MPI is
    if not (library := _library_of(argv)):
        return shutil.which("mpiexec", path=os.pathsep.join([scripts, *os.get_exec_path()]))
    is_open_mpi = int(library[2]) >= _OPEN_MPI_SONAME_MIN
    for folder in (str(Path(library[1]).parents[1] / "bin"), scripts, *os.get_exec_path()):
        for name in ("mpiexec", "mpiexec.openmpi" if is_open_mpi else "mpiexec.mpich"):
            mpiexec = shutil.which(name, path=folder)
            if mpiexec and bool(_OPEN_MPI_VERSION.search(_output(mpiexec, "--version"))) == is_open_mpi:
                return mpiexec
    built_with = "Open MPI" if is_open_mpi else "MPICH"
    raise LaunchError(f"the command uses {library[1]}, from {built_with}, whose mpiexec is not on the PATH")


def _library_of(argv: Sequence[str]) -> re.Match[str] | None:
    """The MPI that a program of the command is linked with, or else the one that its Python's mpi4py loads."""
    programs = list(filter(None, map(shutil.which, argv)))
    for program in programs:
        if library := _LIBRARY.search(_output("ldd", program)):
            return library
    python = next((it for it in programs if re.fullmatch(r"python[\d.]*t?", Path(it).name)), sys.executable)
    return _LIBRARY.search(_output(python, "-c", _LOAD_MPI4PY))


def _output(*argv: str) -> str:
    with suppress(OSError):
        return os.fsdecode(subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, check=False).stdout)
    return ""


def under_mpi(argv: Sequence[str], ranks: int, nodes: Sequence[str], reports: str = os.devnull) -> list[str]:
    """One block of ranks for each local node, told its name. MPICH and Open MPI both read this form.

    Each rank's status is added to the file `reports`, since mpiexec merges them: to MPICH, 1 and 2 make 3.
    """
    if not (mpiexec := find_mpiexec(argv)):
        raise LaunchError("MPI needs mpiexec and mpi4py; `pip install mpich mpi4py` brings both")
    blocks: list[str] = []
    for index, node in enumerate(nodes):
        if count := len(ranks_of_node(index, ranks, len(nodes))):
            blocks += [":", "-n", str(count), sys.executable, "-I", "-S", KEEPER, node, reports, *argv]
    return [mpiexec, *blocks[1:]]
