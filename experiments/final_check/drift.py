"""`python -m experiments.final_check.drift`: whether questions slow or hang ranks that take turns at being slow.

The ranks never meet by themselves, so any meeting that steering adds shows in the step time. With `changing`, one rank
declares its triangles anew every five steps. It prints the mean step with no client and with one, for each mesh.
"""

from __future__ import annotations

import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

import livesteer

RANKS, QUICK_S, SLOW_S, TURN_STEPS, IDLE_S, ASKED_S = 3, 0.02, 0.08, 2, 8.0, 20.0


def solve(top: Path, changes: bool) -> None:
    from mpi4py import MPI

    rank, steering, depth = MPI.COMM_WORLD.rank, livesteer.attach(MPI.COMM_WORLD), np.zeros(2)
    bay = steering.unstructured("bay", domain=(0, 0, RANKS, 1), fields={"depth": livesteer.Field("m", writable=True)})
    bay["depth"], trace = lambda: depth, (top / f"steps{rank}").open("w", buffering=1)
    for step in range(1, 10**6):
        if step == 1 or (changes and rank == 1 and step % 5 == 0):
            corners = [(rank, 0), (rank + 1, 0), (rank + 1, 1), (rank, 1)]
            bay.set_topology(corners, (np.array([(0, 1, 2), (0, 2, 3)]) + step) % 4, ghost=[False, False])
        depth[:] = step
        time.sleep(SLOW_S if step // TURN_STEPS % RANKS == rank else QUICK_S)
        steering.apply(step, step)
        steering.publish(step, step)
        trace.write(f"{time.time()}\n")


def measure(top: Path, mesh: str) -> None:
    solver = [sys.executable, "-m", "mpi4py", __file__, str(top), mesh]
    argv = [sys.executable, "-m", "livesteer", "run", f"--ranks={RANKS}", f"--dir={top}/run", "--", *solver]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as job:
        try:
            while not (top / "steps0").exists() and job.poll() is None:
                time.sleep(0.1)
            time.sleep(IDLE_S + 2)
            began, answers, steps = time.time(), Counter[str](), set()
            with livesteer.connect(top / "run") as run:
                while time.time() < began + ASKED_S:
                    try:
                        steps.add((reply := run["bay"].sum("depth")).step)
                        answers["right" if reply.value == RANKS * reply.step else "WRONG"] += 1
                    except livesteer.SteeringError as error:
                        answers[error.code] += 1
                    time.sleep(0.02)
                overhead = run.status().overhead
            times = np.loadtxt(top / "steps0")
        finally:
            job.terminate()
    spans = times[(began - IDLE_S < times) & (times < began)], times[times > began]
    idle, asked = (1000 * np.polyfit(np.arange(len(it)), it, 1)[0] for it in spans)
    print(f"{mesh}: {idle:.1f} ms idle, {asked:.1f} asked, status {overhead:.1%}, {len(steps)} steps seen,", answers)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        solve(Path(sys.argv[1]), sys.argv[2] == "changing")
    for mesh in ("fixed", "changing"):
        with tempfile.TemporaryDirectory() as folder:
            measure(Path(folder), mesh)
