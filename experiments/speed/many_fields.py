"""How often a code with 25 copied fields keeps a step while one is watched, and how long another's first read waits.

python -m experiments.speed.many_fields, with and without the variant `lavish`
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from livesteer.launch import LocalCluster
from tests.system import tracers

WARM_S, WATCH_S = 6, 6


def main():
    with (
        tempfile.TemporaryDirectory() as scratch,
        LocalCluster(Path(scratch), nodes=1, ranks=1, command=[sys.executable, tracers.__file__]) as cluster,
        cluster.connect() as run,
    ):
        air, began, steps, waits_ms = run["air"], time.monotonic(), set(), []
        while (age_s := time.monotonic() - began) < WARM_S + WATCH_S:
            step = air.probe("tracer0", at=(0.5, 0.5)).step
            steps |= {step} if age_s > WARM_S else set()
            time.sleep(0.01)
        for name in tracers.NAMES[1:6]:
            began = time.monotonic()
            air.probe(name, at=(0.5, 0.5))
            waits_ms.append((time.monotonic() - began) * 1e3)
    print(
        f"a frame every {WATCH_S / len(steps) * 1e3:.0f} ms; "
        f"first reads took {statistics.median(waits_ms):.0f} ms, and {max(waits_ms):.0f} at most"
    )


if __name__ == "__main__":
    main()
