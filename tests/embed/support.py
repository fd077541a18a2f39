"""Building programs as their users do, with the flags that `livesteer config` prints."""

from __future__ import annotations

import os
import shlex
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[1] / "examples"
STRICT = ["-O2", "-Wall", "-Werror"]
# PyPI's MPICH has no Fortran, so that example uses the system's MPI: not the one that mpi4py would load.
SYSTEM_PATH = os.pathsep.join(it for it in os.get_exec_path() if not it.startswith(sys.prefix))


def run(*words: object, cwd: Path, **env: str) -> str:
    done = subprocess.run(list(map(str, words)), cwd=cwd, env=os.environ | env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def config(*options: str) -> list[str]:
    return shlex.split(run("livesteer", "config", *options, cwd=HERE))
