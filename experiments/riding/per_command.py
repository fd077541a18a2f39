"""The CPU time that one rank spends on each built-in write of a step, with caches that the step has emptied.

python -m experiments.riding.per_command [--profile]
"""

import cProfile
import sys
import tempfile
import time

import numpy as np

import livesteer
from livesteer.model.entries import FORMAT, Command, Entry, chain
from livesteer.wire import codec
from tests.rank.boundary.test_quiet import Run

SIDE, ACROSS = 36, 22
BOXES = {"elsewhere": [900, 900, 950, 950], "16 patches": [10, 10, 140, 140], "the whole rank": [0, 0, 800, 800]}


def measure(run, box, count, steps, profile=None):
    spent_s, evicting = [], np.zeros(1 << 22)
    for _ in range(steps):
        for _ in range(count):
            args = {"field": "inflow", "value": 0.5, "region": box}
            body = codec.encode(Command("sea#0", "add", args, "ann", "a", run.index, builtin=True, format=FORMAT))
            run.index, run.digest = run.index + 1, chain(run.digest, body)
            run.box.append([Entry(run.index, body, run.digest)])
        evicting += 1
        time.sleep(0.02)
        run.step += 1
        began = time.thread_time()
        profile and profile.enable()
        run.steering.end_step(run.step, 0.0, lambda: 0.5)
        profile and profile.disable()
        spent_s.append(time.thread_time() - began)
    return np.median(spent_s[5:]) * 1e6


with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    (run := Run(folder)).start()
    run.steering.delete("water")
    run.steering._boundary.accounts._lane = "boundary"
    field = livesteer.Field(low=-1e6, high=1e6)
    sea = run.steering.mesh("sea", domain=(0, 0, 1080, 1080), cells=(1080, 1080), fields={"inflow": field})
    lo = SIDE * np.stack(np.divmod(np.arange(ACROSS**2), ACROSS), 1)
    sea.set_layout(np.zeros(len(lo)), lo, lo + SIDE)
    inflow = np.ones((len(lo), SIDE, SIDE))
    sea["inflow"], sea.on_edit = lambda: inflow, lambda field, rows: None
    idle_us = measure(run, None, 0, 80)
    print(f"no command: {idle_us:.0f} us a step")
    for name, box in BOXES.items():
        each = [f"{(measure(run, box, count, 60) - idle_us) / count:.0f} us each of {count}" for count in (1, 12)]
        print(f"{name}: {', '.join(each)}")
    if "--profile" in sys.argv:
        measure(run, BOXES["16 patches"], 12, 50, profile := cProfile.Profile())
        profile.print_stats("cumtime")
