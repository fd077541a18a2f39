"""Asks the tasks of an `srun` to end. It would itself answer SIGTERM by killing them, before they have saved."""

from __future__ import annotations

import os
import re
import subprocess
from contextlib import suppress

_ANSWER_S = 10.0


def end_step_of(pid: int) -> bool:
    """False if that process is not known to Slurm as an `srun` of this job, or Slurm can't be told."""
    if not (job := os.environ.get("SLURM_JOB_ID")):
        return False
    with suppress(OSError, subprocess.SubprocessError):
        steps = re.findall(rf"StepId=(\S+) .*SrunHost:Pid=\S*:{pid}\b", _ask("scontrol", "-o", "show", "step", job))
        if steps:
            _ask("scancel", "--signal=TERM", steps[-1])
            return True
    return False


def _ask(*words: str) -> str:
    return subprocess.run(words, capture_output=True, text=True, check=True, timeout=_ANSWER_S).stdout
