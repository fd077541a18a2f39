"""The helpers that tests/system/test_deployment.py shares with other tests."""

import os
import shutil
import sys

from tests.support import ROOT


def in_a_slurm_job(home, port, addresses):
    """The environment of a job that was submitted with --export, on nodes whose names are not their addresses."""
    for folder in ("bin", "shm"):
        (home / folder).mkdir()
    for name in ("srun", "scontrol"):
        stand_in = ROOT / "tests" / "system" / f"fake_{name}.py"
        (home / "bin" / name).write_text(f'#!/bin/sh\nexec "{sys.executable}" "{stand_in}" "$@"\n')
        (home / "bin" / name).chmod(0o700)
    (home / "bin" / "squeue").symlink_to(shutil.which("true"))
    env = os.environ | {"PATH": f"{home / 'bin'}:{os.environ['PATH']}", "SLURM_EXPORT_ENV": "PATH,HOME"}
    env |= {"SHM": str(home / "shm"), "PORT": str(port), "CELL_SIZE": "1", "RUN": "run"}
    return env | {"ADDRESSES": " ".join(addresses)}
