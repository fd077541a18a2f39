"""What a load does to a run that it never touches: `python -m experiments.speed.neighbour [--awake] [RATE] [TURNS]`.

A bare Saltmarsh has all the cores but six. On those, a run of one rank is loaded by turns, with the budget lifted.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from bench.awake import kept_awake
from bench.cycles import Kept, added_time
from bench.setting import flags
from bench.waits import Steps

LOADED = "--nodes 1 --ranks-per-node 1 --patches 1000 --work 2 --turn 1 --settle 0.1 --lead-in 1 --load tenfold"


def cycles_in(steps: Steps, begin: float, end: float) -> Kept | None:
    edges = steps.time[steps.step % 4 == 0]
    edges = edges[(edges > begin - 0.1) & (edges < end + 0.05)]
    return Kept(edges[0], edges[-1], 4 * (len(edges) - 1)) if len(edges) > 1 else None


def measure(folder: Path, rate: str = "2000", turns: str = "30") -> dict:
    cores = sorted(os.sched_getaffinity(0))
    own, others = tuple(cores[:-6]), ",".join(map(str, cores[-6:]))
    options = {"ranks": len(own), "patches": 488 * len(own), "work": 5.6, "pin": own, "steps": 0, "steering": False}
    bare = subprocess.Popen(
        [sys.executable, "-m", "saltmarsh", *flags(options | {"step_log": folder / "steps"})], stdout=subprocess.DEVNULL
    )
    path = os.pathsep.join([str(Path(__file__).parent / "variants"), os.environ.get("PYTHONPATH", "")])
    words = [*LOADED.split(), "--overload-rate", rate, "--turns", turns, "--out", str(folder / "row")]
    try:
        subprocess.run(
            ["taskset", "-c", others, sys.executable, "-m", "bench", "turns", *words],
            env=os.environ | {"PYTHONPATH": path, "LIVESTEER_VARIANT": "price:0.01"},
            stdout=subprocess.DEVNULL,
            check=True,
        )
    finally:
        bare.terminate()
        bare.wait()
    row, steps = json.loads((folder / "row").read_text()), Steps.read(folder / "steps")
    spans = sorted(row["spans"] + row["bare_spans"])
    return {"loaded_run_added": row["added"]} | added_time([cycles_in(steps, *span) for span in spans])


if __name__ == "__main__":
    awake = sorted(os.sched_getaffinity(0))[-6:] if "--awake" in sys.argv else []
    with tempfile.TemporaryDirectory() as scratch, kept_awake(awake):
        print(json.dumps(measure(Path(scratch), *[word for word in sys.argv[1:] if word != "--awake"])))
