"""Waits and faults in the simulator's model of a large run with ragged steps: python -m experiments.query.ragged"""

from __future__ import annotations

import sys
from collections import Counter
from contextlib import ExitStack
from multiprocessing import Pool

from tests.overload.ragged import Ragged, percentile
from tests.simulator.world import Shape, World

CASES = ["calm:0", "calm:1", "overload:0", "station1:0", "station2:1", "agent5:0", "agent4:1", "rank5:0", "calm:0:long"]
CASES += ["gateway1:0", "gateway0:1", "gateway1:0:kill", "station1:0:kill", "agent5:0:kill"]
SLOW_S = 1.0
LONG = {"step_s": 0.5, "unevenness": 0.85, "collective_s": 0.002, "delay_s": 0.02}  # Batches come unevenly, too.


def trial(case: str) -> str:
    name, seed, *variants = case.split(":")
    long = "long" in variants
    with ExitStack() as stack:

        def boot(**shape):
            world = stack.enter_context(World(Shape(**shape), int(seed)))
            world.boot()
            return world

        rate = 1600 if name == "overload" else 200 if long else 400
        site = Ragged(boot, rate, int(seed), roaming=True, **LONG if long else {})
        world = site.world
        world.run(3 if name == "overload" else 8)
        began = world.now
        if "kill" in variants:
            world.kill(name)
            world.run(1)
            world.start(name)
        elif name in world.processes:
            world.processes[name].frozen = True
            world.run(3)
            world.processes[name].thaw()
        world.run((40 if long else 22) if name == "calm" else 16 if long else 8)
        asked = site.between(began - 0.5, world.now - 2)
    bad = [it for it in asked if it.wait_s > SLOW_S + 0.1 * long or it.fate != "served"]
    served = [it for it in asked if it.fate == "served"]
    waits = "/".join(f"{1e3 * percentile(served, it):.0f}" for it in (0.5, 0.99, 1))
    back_s = max([it.at + it.wait_s - began for it in bad], default=0)
    fates = dict(Counter(it.fate for it in asked))
    return f"{case:16} p50/p99/most {waits:15} {len(bad):4} slow or failed, until {back_s:.1f} s {fates}"


if __name__ == "__main__":
    with Pool(5) as pool:
        print(*pool.map(trial, sys.argv[1:] or CASES, 1), sep="\n")
