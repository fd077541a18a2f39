"""Real agents on their ranks' cores, with a budget that never binds: `python -m experiments.views.live`.

The Desk size, with its 16 ranks on all but two of the usable cores. Prints each agent's CPU time, idle and at the
standard load, as a percentage of a core.
"""

from __future__ import annotations

import os
import sys
import tempfile
import time
from pathlib import Path

from bench.load import run_load
from bench.usage import Usage
from bench.workload import Load
from livesteer.launch import LocalCluster, Pins

SPAN_S = 6.0


def shares(pids, span_s):
    before = [Usage.of(pid).cpu_s for pid in pids]
    time.sleep(span_s)
    percents = [(Usage.of(pid).cpu_s - cpu_s) / span_s * 100 for pid, cpu_s in zip(pids, before, strict=True)]
    return " ".join(f"{percent:.2f}" for percent in percents) + f", mean {sum(percents) / len(pids):.2f}"


def main(rate=400.0):
    *cores, tree, clients = sorted(os.sched_getaffinity(0))
    ranks = [cores[rank // 4 % len(cores)] for rank in range(16)]
    pins = Pins(ranks=ranks, agents="ranks", stations=[tree], gateways=[tree])
    options = {"saltmarsh": ["--patches", "7800"], "pins": pins, "keep_checkpoints": False, "budget": 0.5}
    with (
        tempfile.TemporaryDirectory() as scratch,
        LocalCluster(Path(scratch, "run"), nodes=4, ranks=16, settings={"shared_cores": False}, **options) as cluster,
    ):
        pids = [cluster.pid(name) for name in cluster.names("agent")]
        print("agents", *pids, flush=True)

        def watch(header):
            time.sleep(max(0.0, header.measured[0] - time.time()))
            print("loaded:", shares(pids, SPAN_S), flush=True)

        load = Load(1, duration_s=SPAN_S, rate=rate, command_rate=0, processes=1)
        run_load(cluster.connection, load, Path(scratch, "record"), [clients], watch)
        print("idle:  ", shares(pids, SPAN_S / 2))
        with cluster.connect() as run:
            print(f"step: {run.status().step_s * 1e3:.0f} ms")


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
