"""Whether one client process limits a gather through three gateways, with the budget lifted. It needs 32 cores.

python -m experiments.bulk_clients --gb 4
"""

import multiprocessing
import os
import secrets
import tempfile
import time
from pathlib import Path

import click
import numpy as np

import livesteer
from bench.desk import livesteer_system
from bench.gather import warm_up
from bench.setting import Setting

WINDOW_S = 0.25


def read(connection: Path, streams: int, seconds: float) -> list[tuple[float, int]]:
    """The time and size of each chunk."""
    chunks, until = [], time.time() + seconds
    with livesteer.connect(connection, timeout=60) as run:
        while time.time() < until:
            stream = run["water"].stream("level", streams=streams, progress=False)
            chunks += [(time.time(), chunk.value.nbytes) for chunk in stream]
    return chunks


@click.command(help=__doc__)
@click.option("--gb", default=4.0)
@click.option("--seconds", default=5.0)
@click.option("--rounds", default=3)
@click.option("--nodes", default=4)
@click.option("--ranks-per-node", default=4)
def main(gb: float, seconds: float, rounds: int, **sizes: int) -> None:
    setting = Setting(patches=round(gb * 1e9 / 32768), patch_size=64, gateways=3, **sizes)
    solver = setting.solver(secrets.randbits(31), one_field=True)
    with tempfile.TemporaryDirectory() as folder, livesteer_system(setting, solver, Path(folder, "run")) as served:
        os.sched_setaffinity(0, setting.cores()["load"])
        warm_up(served.connection, budget=1.0)
        with multiprocessing.get_context("spawn").Pool(2) as pool:
            for clients, streams in [(2, 6), (1, 12), (1, 6)] * rounds:
                lists = pool.starmap(read, [(served.connection, streams, seconds)] * clients, chunksize=1)
                at, size = np.concatenate(lists).T
                rates = np.histogram(at, np.arange(at.min(), at.max() + WINDOW_S, WINDOW_S), weights=size / 1e9)[0]
                mean, top = size.sum() / np.ptp(at) / 1e9, np.percentile(rates, 80) / WINDOW_S
                click.echo(f"{clients} x {streams} streams: {mean:.1f} GB/s, and {top:.1f} at p80 of short windows")


if __name__ == "__main__":
    main()
