"""What one agent spends, by cause: `python -m experiments.speed.upkeep`.

Two nodes have four ranks each, which share their cores with the agent. The clients send 4 commands a second. With
`rate=0` they send no queries, but frames are kept as if they did. Options and their defaults:

    rate=0 work=2 cores=3 gateways=1 commands=4 budget=0.5 variant= seconds=10 seed=1

`cores` is for each node. `variant=causes` times the agent's handlers, sends included, which adds to its CPU time.
"""

from __future__ import annotations

import os
import re
import subprocess
import sys
import tempfile
import time
from ast import literal_eval
from pathlib import Path

import numpy as np
import psutil

from bench.load import run_load
from bench.usage import Usage
from bench.waits import Steps
from bench.workload import Load
from livesteer.launch import LocalCluster, Pins

VARIANTS = Path(__file__).parent / "variants"


def read(run, pid):
    """Packets include those that only acknowledge."""
    node = run.status(nodes=True).nodes[1].detail
    sockets = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout.splitlines()
    packets = [re.findall(r" segs_(?:in|out):(\d+)", line) for line in sockets if f"pid={pid}," in line]
    wakes = psutil.Process(pid).num_ctx_switches().voluntary
    return node | {"cpu_s": Usage.of(pid).cpu_s, "wakes": wakes, "packets": sum(int(n) for it in packets for n in it)}


def main(rate=0, work=2, cores=3, gateways=1, commands=4, budget=0.5, variant="", seconds=10, seed=1):
    tree, clients, *rest = sorted(os.sched_getaffinity(0))
    pinned = [rest[node * cores + rank % cores] for node in range(2) for rank in range(4)]
    pins = Pins(ranks=pinned, agents="ranks", stations=[tree], gateways=[tree])
    os.environ.update(PYTHONPATH=f"{VARIANTS}:{os.environ.get('PYTHONPATH', '')}", LIVESTEER_VARIANT=variant)
    with tempfile.TemporaryDirectory() as scratch:
        solver = f"--patches 3900 --work {work} --seed 1 --step-log {scratch}/steps".split()
        size = {"nodes": 2, "ranks": 8, "gateways": gateways, "budget": budget, "keep_checkpoints": False}
        with (
            LocalCluster(Path(scratch, "run"), saltmarsh=solver, pins=pins, **size) as cluster,
            cluster.connect() as run,
        ):
            pid, readings = cluster.pid("agent1"), []

            def watch(header):
                for moment in header.measured:
                    time.sleep(max(0.0, moment - time.time()))
                    readings.append(read(run, pid))

            load = Load(seed, duration_s=seconds, rate=rate or 1e-6, command_rate=commands, processes=1)
            record = run_load(cluster.connection, load, Path(scratch, "record"), [clients], watch)
        steps = Steps.read(Path(scratch, "steps"))
    first, last = readings
    each = {name: (last[name] - first.get(name, 0)) / seconds for name in last}
    confirmed = [(it.confirmed - it.due) * 1e3 for it in record.ordered if it.confirmed] or [np.nan]
    print(
        f"{steps.mean_ms(*steps.between(*record.header.measured)):.0f} ms steps: {each['cpu_s']:.2%} of a core;",
        "a second: {wakes:.1f} wakes, {messages_in:.1f} in, {messages_out:.1f} out, {packets:.0f} packets;".format(
            **each
        ),
        "charged {upkeep_share:.2%} upkeep, {frames_share:.2%} frames, {queries_share:.2%} queries;".format(**last),
        f"{sum(it.status == 'ok' for it in record.asked)} of {len(record.asked)} served;",
        "confirmed in {:.0f}/{:.0f} ms".format(*np.percentile(confirmed, [50, 99])),
    )
    for cause in sorted(name[6:] for name in each if name.startswith("times ") and each[name]):
        times, cpu_s = each[f"times {cause}"], each[f"cpu_s {cause}"]
        print(f"  {cause:32}{times:6.1f}/s x {cpu_s / times * 1e6:4.0f} us = {cpu_s:.3%}")


if __name__ == "__main__":
    pairs = (word.split("=") for word in sys.argv[1:])
    main(**{name: value if name == "variant" else literal_eval(value) for name, value in pairs})
