"""What a step's calls cost one rank, with cold caches and warm: `python -m experiments.speed.boundary`.

The rank is Saltmarsh's in outline: three lent fields, two static ones, a point set and parameters. Steps take 10 ms, so
every fourth is kept. "Cold" passes over 32 MB between the calls, as a stencil would.
"""

from __future__ import annotations

import tempfile
import time
from collections import defaultdict
from collections.abc import Callable

import numpy as np

import livesteer
from livesteer.frames import mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource

SIDE, CELLS, STEP_S = 8, 32, 0.0101
MOVING, STATIC = ("level", "u", "v"), ("bed", "inflow")


def measure(folder: str, other: np.ndarray) -> dict[str, list[float]]:
    cluster = Cluster("run", "", [], [], [], shm_dir=folder)
    steering = livesteer.Steering(Alone(), AttemptStart(Script("run"), None, 1, cluster), LogSource(None, None), "n")
    Mailbox(cluster.node_dir("n")).floats[mailbox.WATCHED_UNTIL] = float("inf")
    fields = dict.fromkeys(MOVING, "m") | dict.fromkeys(STATIC, livesteer.Field("m", static=True))
    water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(SIDE * CELLS, SIDE * CELLS), fields=fields)
    lo, shape = np.indices((SIDE, SIDE)).reshape(2, -1).T * CELLS, (SIDE * SIDE, CELLS, CELLS)
    water.set_layout(np.zeros(len(lo)), lo, lo + CELLS)
    for name in fields:
        water[name] = lambda array=steering.empty(shape): array
    gauges = steering.points("gauges", domain=(0, 0, 1, 1), fields=dict.fromkeys("abcde", "m"))
    gauges.set_rows([1], [(0.5, 0.5)])
    for name in "abcde":
        gauges[name] = lambda array=np.zeros(1): array
    steering.parameters("breach", inflow=livesteer.Param(1.0))
    times, bounds = defaultdict(list), np.zeros(len(lo))

    def timed(call: Callable[[], None]) -> float:
        other.sum()
        started = time.perf_counter()
        call()
        return (time.perf_counter() - started) * 1e6

    def swap() -> None:
        for name in MOVING:
            old = water[name]
            water[name] = lambda array=steering.empty(shape): array
            steering.release(old)

    def boundary() -> None:
        steering.agree(1.0)
        steering.apply(steering.step + 1)
        water.set_bounds("level", high=bounds)
        steering.publish(steering.step, 0.0)

    for _ in range(400):
        until, kept = time.perf_counter() + STEP_S, steering._voter.published
        times["lend, bind and release three arrays"].append(timed(swap))
        while time.perf_counter() < until - 0.002:
            pass
        spent_us = timed(boundary)
        times[f"boundary with{'out' * (kept == steering._voter.published)} a frame"].append(spent_us)
    return times


if __name__ == "__main__":
    for label, count in (("cold", 4_000_000), ("warm", 1)):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
            for what, spent in sorted(measure(scratch, np.ones(count)).items()):
                print(f"{label} {what:36} median {np.median(spent[10:]):5.0f} us, mean {np.mean(spent[10:]):5.0f}")
