"""A rank's memory over the bare run, in copies of one field: `python -m experiments.speed.memory [PATCHES A RANK]`."""

from __future__ import annotations

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from bench.load import run_load
from bench.workload import Load
from livesteer.launch import LocalCluster

RANKS, SECONDS = 3, 25.0


def sampled_mb(pids: list[int], until: float) -> np.ndarray:
    """Each second's private and shared memory, as means over the ranks."""
    samples = []
    while time.time() < until:
        statuses = [
            dict(line.split(":", 1) for line in Path(f"/proc/{it}/status").read_text().splitlines()) for it in pids
        ]
        samples.append([np.mean([int(it[kind].split()[0]) for it in statuses]) for kind in ("RssAnon", "RssShmem")])
        time.sleep(1)
    return np.array(samples) * 1024 / 1e6


def main(patches: int, folder: Path) -> None:
    options, field_mb = f"--patches {patches * RANKS} --work {13_000 / patches}".split(), patches * 32 * 32 * 8 / 1e6
    command = [sys.executable, "-m", "saltmarsh", "--ranks", str(RANKS), "--no-steering", "--steps", "0", *options]
    with subprocess.Popen([*command, "--pid-file", folder / "pids"], stdout=subprocess.DEVNULL) as process:
        time.sleep(5)
        bare = sampled_mb([it["pid"] for it in json.loads((folder / "pids").read_text())], time.time() + 5)[-1]
        process.terminate()
    print(f"a field is {field_mb:.1f} MB; bare: {bare.sum():.0f} MB, {bare[0]:.0f} of it private")
    for rate in (0, 4):
        with LocalCluster(folder / str(rate), nodes=1, ranks=RANKS, saltmarsh=options, keep_checkpoints=False) as run:
            pids, seen = [run.pid(name) for name in run.names("rank")], []
            load = Load(1, SECONDS, rate=100, command_rate=rate, processes=1)
            watch = lambda header: seen.extend(sampled_mb(pids, header.measured[1]))  # noqa: B023, E731
            run_load(run.connection, load, folder / f"load{rate}", meanwhile=watch)
        (private, shared), copies = np.mean(seen, 0), (np.sum(seen, 1) - bare.sum()) / field_mb
        print(f"{rate} commands a second: {private:.0f} MB private and {shared:.0f} shared;", end=" ")
        print(f"{copies.mean():.1f} copies on average, and {copies.max():.1f} at most")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]) if sys.argv[1:] else 488, Path(scratch))
