"""A code with no reduction. Each rank's steps vary in length, and it may be `lag` steps ahead of its neighbours.

`age` equals the step, and `count` is changed only by commands. A step's work is a known stretch of time, the same
with and without steering, so the difference between two runs is what the library costs and makes ranks wait.
"""

import argparse
import json
import time

import numpy as np
from mpi4py import MPI

import livesteer

comm = MPI.COMM_WORLD


def work(seconds, spin):
    end = time.monotonic() + seconds
    if not spin:
        time.sleep(seconds)
    while time.monotonic() < end:
        pass


def main(options):
    age, count = np.zeros((2, options.side, options.side))
    notes, ended_at, control = [], [], {"stop": False}
    if not options.bare:
        steering, side = livesteer.attach(comm), options.side
        fields = {"age": livesteer.Field("steps", writable=True), "count": livesteer.Field("1", writable=True)}
        grid = steering.mesh("grid", domain=(0, 0, comm.size, 1), cells=(side * comm.size, side), fields=fields)
        grid.set_layout(0, (side * comm.rank, 0), (side * (comm.rank + 1), side))
        grid["age"] = lambda: age
        grid["count"] = lambda: count
        control = steering.parameters("control", stop=livesteer.Param(False))

        @grid.command
        def note(target, text: str):
            notes.append((text, steering.step))

    neighbours = [rank for rank in (comm.rank - 1, comm.rank + 1) if 0 <= rank < comm.size]
    random, token, step = np.random.default_rng(comm.rank), np.zeros(1), 0
    comm.Barrier()
    while not control["stop"] and step != options.steps:
        step += 1
        for rank in neighbours if step > options.lag else ():
            comm.Recv(token, rank)
        age[...] = step
        work(options.step_ms / 1e3 * random.gamma(options.spread**-2, options.spread**2), options.spin)
        for rank in neighbours:
            comm.Send(token, rank)  # one number: MPI sends it without waiting for the receiver
        if not options.bare:
            steering.apply(step)
            steering.publish(step, float(step))
        ended_at.append(time.monotonic())
    for rank in neighbours * min(step, options.lag):
        comm.Recv(token, rank)
    if not options.bare:
        steering.close()
    if everyone := comm.gather((notes, ended_at)):
        notes, times = zip(*everyone, strict=True)
        last = np.max(times, axis=0)
        drift = np.searchsorted(np.min(times, axis=0), last, "right") - np.arange(1, step + 1)
        step_ms = 1e3 * (last[-1] - last[step // 10]) / (step - 1 - step // 10)
        print(json.dumps({"notes": notes, "step_ms": step_ms, "drift": drift.mean(), "drift_max": int(drift.max())}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    for name, default in {"steps": -1, "lag": 3, "side": 16, "step-ms": 10.0, "spread": 0.8}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in ("bare", "spin"):
        parser.add_argument(f"--{name}", action="store_true")
    main(parser.parse_args())
