"""Lossless compression of Saltmarsh's windows, as nodes send them: `python experiments/links/compression.py`.

It needs numcodecs. Sending costs a virtual machine 2.5 to 3.8 CPU s/GB, so the last column is what a node would gain.
"""

import tempfile
import time
from pathlib import Path

import numpy as np
from numcodecs import Blosc, blosc

from livesteer.launch import LocalCluster
from livesteer.wire import api

SEND_S_PER_GB = 3.0
WAYS = {
    "LZ4": Blosc("lz4", 1, Blosc.NOSHUFFLE),
    "Bytes shuffled, LZ4": Blosc("lz4", 1, Blosc.SHUFFLE),
    "Bits shuffled, LZ4": Blosc("lz4", 1, Blosc.BITSHUFFLE),
    "Bytes shuffled, Zstandard": Blosc("zstd", 1, Blosc.SHUFFLE),
}


def windows(run, field):
    random, water = np.random.default_rng(0), run["water"]
    for share in random.choice([1, 0.4, 0.1], 30, p=[0.1, 0.45, 0.45]):
        size = np.array(water.spec.domain[2:]) * share
        low = random.uniform(0, np.array(water.spec.domain[2:]) - size)
        query = api.Query(0, "water", "window", {"field": field, "region": [*low, *low + size], "packed": True})
        for part in run._worker.call(run._inner.session.request, query, 10).result["blocks"]:
            yield np.frombuffer(bytes(part[len(part) % 8 :]))


if __name__ == "__main__":
    blosc.set_nthreads(1)
    options = {"nodes": 2, "ranks": 2, "saltmarsh": ["--patches", "2000"], "budget": 0.5}
    with (
        tempfile.TemporaryDirectory() as home,
        LocalCluster(Path(home), **options) as cluster,
        cluster.connect() as run,
    ):
        time.sleep(8)
        found = {field: list(windows(run, field)) for field in ("level", "speed")}
    print("| Field | Way | Times smaller | To compress, s/GB | To expand | Sender's gain |\n" + "|---" * 6 + "|")
    for field, parts in found.items():
        gigabytes = sum(part.nbytes for part in parts) / 1e9
        for name, way in WAYS.items():
            began, packed, between = time.thread_time(), list(map(way.encode, parts)), time.thread_time()
            list(map(way.decode, packed))
            costs = (between - began) / gigabytes, (time.thread_time() - between) / gigabytes
            ratio = gigabytes * 1e9 / sum(map(len, packed))
            gain = SEND_S_PER_GB * (1 - 1 / ratio) - costs[0]
            print(f"| {field} | {name} | {ratio:.2f} | {costs[0]:.2f} | {costs[1]:.2f} | {gain:+.2f} |")
