"""A real agent's CPU time for each query, with batches a fixed time apart: `python -m experiments.views.busy`.

One node has four cores, and the tree and the clients one each. The budget is 50%. Options and their defaults:

    rate=2000 rest_ms=12 shared=0 ranks=0 patches=1950 work=4 placement=curve seconds=6 seed=1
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

VARIANTS = Path(__file__).parents[1] / "speed" / "variants"


def share(pid, span_s):
    before = Usage.of(pid).cpu_s
    time.sleep(span_s)
    return (Usage.of(pid).cpu_s - before) / span_s


def main(rate=2000, rest_ms=12, shared=0, ranks=0, patches=1950, work=4, placement="curve", seconds=6, seed=1):
    *node, tree, clients = sorted(os.sched_getaffinity(0))[:6]
    cores = node if shared else node[:-1]
    pinned = [cores[rank % len(cores)] for rank in range(ranks or len(cores))]
    pins = Pins(ranks=pinned, agents="ranks" if shared else node[-1:], stations=[tree], gateways=[tree])
    solver = f"--patches {patches} --work {work} --placement {placement} --seed 1".split()
    options = {"saltmarsh": solver, "pins": pins, "keep_checkpoints": False, "settings": {"shared_cores": False}}
    path = os.pathsep.join([str(VARIANTS), os.environ.get("PYTHONPATH", "")])
    os.environ.update(PYTHONPATH=path, LIVESTEER_VARIANT=f"batched:{rest_ms}")
    with (
        tempfile.TemporaryDirectory() as scratch,
        LocalCluster(Path(scratch, "run"), nodes=1, ranks=len(pinned), budget=0.5, **options) as cluster,
    ):
        pid, shares = cluster.pid(cluster.names("agent")[0]), []

        def watch(header):
            time.sleep(max(0.0, header.measured[0] - time.time()))
            shares.append(share(pid, seconds - 0.2))

        load = Load(seed, duration_s=seconds, rate=rate, clients=rate // 10, command_rate=0, processes=1)
        asked = run_load(cluster.connection, load, Path(scratch, "record"), [clients], watch).asked
        busy, idle, waits = shares[0], share(pid, 2), sorted(it.done - it.due for it in asked if it.status == "ok")
    print(
        f"{busy:.2%} of a core, {idle:.2%} with no queries; {(busy - idle) / rate * 1e6:.0f} us a query;",
        f"{len(waits)} of {len(asked)} served, p99 {waits[len(waits) * 99 // 100] * 1e3:.0f} ms",
    )


if __name__ == "__main__":
    pairs = (word.split("=") for word in sys.argv[1:])
    main(**{name: int(value) if value.isdigit() else value for name, value in pairs})
