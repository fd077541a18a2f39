"""Builds the AMReX solvers of tests/embed/amrex."""

from __future__ import annotations

import fcntl
import os
import re
import shutil
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.embed.support import HERE, SYSTEM_PATH, config, run
from tests.support import ROOT

GIVEN = os.environ.get("LIVESTEER_TEST_AMREX")
AMREX = Path(GIVEN or ROOT / ".tools/amrex")
QUIET = ("amrex.v=0", "amrex.signal_handling=0")
LEVELS_INPUTS = """
amr.n_cell = {cells}
amr.max_level = 1
amr.ref_ratio = 4
amr.regrid_int = 2
amr.blocking_factor = 4
amr.max_grid_size = 8 16
geometry.prob_hi = 1 1 1
geometry.is_periodic = {periodic}
"""

needs_amrex = pytest.mark.skipif(not GIVEN and not (AMREX / "installed").exists(), reason="AMReX needs conda-forge")


class Programs(NamedTuple):
    dye: list[str]
    levels: list[str]
    habits: list[str]
    levels_dim: int


def built(tmp_path_factory):
    """One build serves all of pytest's workers."""
    base = tmp_path_factory.getbasetemp()
    folder = (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / "amrex"
    folder.mkdir(exist_ok=True)
    cmake = shutil.which("cmake", path=AMREX / "bin") or "cmake"
    options = f"-DCMAKE_PREFIX_PATH={AMREX}", f"-Dlivesteer_DIR={config('--cmake-dir')[0]}"
    options += (f"-DMPI_CXX_COMPILER={shutil.which('mpicxx', path=SYSTEM_PATH)}",)
    options += (f"-DMPI_C_COMPILER={shutil.which('mpicc', path=SYSTEM_PATH)}",)
    package = (AMREX / "lib/cmake/AMReX/AMReXConfig.cmake").read_text()
    has_mpi = re.search(r"set\(AMReX_MPI +ON", package)
    start = [shutil.which("mpiexec", path=SYSTEM_PATH), "-n", "3"] if has_mpi else []
    dim = int(re.search(r"set\(AMReX_SPACEDIM .*(\d)\)", package)[1])
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "built").exists():
            run(cmake, HERE / "amrex", *options, cwd=folder, CXXFLAGS="-Wall -Wextra -Werror")
            run(cmake, "--build", ".", "--parallel", 3, cwd=folder)
            (folder / "inputs").write_text(LEVELS_INPUTS.format(cells="16 " * dim, periodic="1 " * (dim - 1) + "0"))
            (folder / "built").touch()
    levels = [*start, str(folder / "levels"), str(folder / "inputs"), *QUIET]
    habits = [*start, str(folder / "habits"), str(folder / "inputs"), *QUIET, "amr.regrid_int=-1"]
    return Programs([*start, str(folder / "example/dye"), *QUIET], levels, habits, dim)
