"""What a request with no `seen` pays for asking the other gateways, on real processes.

    python -m experiments.new_connections PACE_MS

One client opens a connection for each probe, and takes the gateways in turn. A request that states a `seen` asks no
other gateway, so one that states the run's first step stands for the behaviour before. The two kinds alternate.
"""

import json
import sys
import tempfile
import time
from collections import defaultdict
from itertools import cycle, pairwise
from pathlib import Path

import numpy as np

from livesteer.launch import LocalCluster
from tests.views.fronts import fetch

COMMAND = [sys.executable, "-m", "saltmarsh", "--patches", "200", "--steps", "0", "--pace-ms", sys.argv[1]]
KINDS = {"stated": "&seen=1,0,0", "asks": ""}


def main():
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), nodes=2, ranks=2, gateways=3, command=COMMAND) as cluster,
    ):
        headers, waits, back = {"Authorization": f"Bearer {cluster.token}"}, defaultdict(list), defaultdict(int)
        for turn in range(6):
            for kind, option in KINDS.items():
                steps = []
                for _, url in zip(range(60), cycle(cluster.urls)):
                    began = time.perf_counter()
                    path = f"/api/objects/water/views/probe?field=depth&at=3000,3000{option}"
                    steps.append(json.load(fetch(url + path, headers=headers))["step"])
                    waits[kind] += [time.perf_counter() - began] if turn else []
                back[kind] += sum(after < before for before, after in pairwise(steps))
        with cluster.connect() as run:
            print("lane:", run.status().lane)
        for kind, found in waits.items():
            p50, p99 = np.percentile(found, [50, 99]) * 1e3
            print(f"{kind}: p50 {p50:.2f} ms, p99 {p99:.2f} ms, {back[kind]} older steps in {len(found)}")


if __name__ == "__main__":
    main()
