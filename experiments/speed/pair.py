"""The CPU time of an agent in two built copies of src/, which run at once so that both meet the same noise.

    python -m experiments.speed.pair OLD NEW [CASE] [LOAD] [SECONDS]

Each has two ranks, three cores and twice the budget. They run twice, and exchange cores in between.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path


def start(tree: str, cores: list[int], out: Path, case: str, load: str, seconds: str) -> subprocess.Popen[bytes]:
    size = "--work 4 --step-ms 25 --nodes 1 --ranks-per-node 2 --patches 976 --turns 0 --no-replay --budget 0.1"
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", "bench", "table", *size.split()]
    command += ["--case", case, "--load", load, "--steady", seconds, "--json", str(out)]
    quiet = subprocess.DEVNULL
    return subprocess.Popen(command, env=os.environ | {"PYTHONPATH": os.path.abspath(tree)}, stdout=quiet, stderr=quiet)


def main(old: str, new: str, case: str = "ordinary", load: str = "standard:150", seconds: str = "15") -> None:
    cores = sorted(os.sched_getaffinity(0))
    for halves in (cores[:3], cores[3:6]), (cores[3:6], cores[:3]):
        with tempfile.TemporaryDirectory() as folder:
            outs = Path(folder, "old"), Path(folder, "new")
            for run in [start(*it, case, load, seconds) for it in zip((old, new), halves, outs, strict=True)]:
                run.wait()
            for out in outs:
                row = json.loads(out.read_text())
                print(out.name, {name: row.get(name) for name in ("step_ms", "p99", "confirm_p99", "cpu_percent")})


if __name__ == "__main__":
    main(*sys.argv[1:])
