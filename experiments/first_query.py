"""How old a step the first query of a run gets, and how long it waits. Each sample starts a new run.

python -m experiments.first_query lent|copied WORK [SAMPLES]
"""

import os
import random
import sys
import tempfile
import time
from pathlib import Path

from bench.waits import Steps
from livesteer.launch import LocalCluster
from livesteer.launch.system import ONE_THREAD


def sample(frames, work):
    with tempfile.TemporaryDirectory() as scratch:
        log = Path(scratch) / "steps"
        options = ["--patches", "976", "--frames", frames, "--work", work, "--step-log", str(log)]
        with LocalCluster(Path(scratch) / "run", ranks=2, saltmarsh=options) as cluster, cluster.connect() as run:
            water = run["water"]
            time.sleep(random.uniform(2, 4))
            sent = time.time()
            reply = water.probe("level", at=(100, 100))
            wait_s = time.time() - sent
            time.sleep(1)
            steps = Steps.read(log)
    age_s = max(sent - steps.time[steps.step.searchsorted(reply.step)], 0)
    step_s = (steps.time[-1] - steps.time[-11]) / 10
    stale = " stale" * steps.stale(reply.step, sent)
    return f"step {step_s * 1e3:.0f} ms: waited {wait_s * 1e3:.0f}, age when asked {age_s * 1e3:.0f}{stale}"


if __name__ == "__main__":
    os.environ.update(ONE_THREAD)
    for _ in range(int(sys.argv[3]) if sys.argv[3:] else 5):
        print(sample(*sys.argv[1:3]), flush=True)
