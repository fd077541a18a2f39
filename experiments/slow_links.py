"""Floods over a slow link in the simulator, on many seeds, and with stalls of several lengths.

python -m experiments.slow_links FIRST_SEED SEEDS
"""

from __future__ import annotations

import gc
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from itertools import product
from typing import Any

from tests.overload.test_slow_links import flood_over
from tests.simulator.world import Shape, World


def trial(stall_s: float, seed: int) -> str:
    """Two floods with a calm between them, or one with a stall in it."""
    with ExitStack() as stack:

        def boot(**shape: Any) -> World:
            world = stack.enter_context(World(Shape(**shape), seed))
            world.boot()
            return world

        flood = flood_over(boot, 1, 50e6)
        if stall_s:
            flood.run(seed % 4 * 0.2)
            ends = ("station0", "gateway0") if seed // 4 % 2 else ("gateway0", "station0")
            flood.world.scheduler.later(stall_s, flood.world.cut(*ends, one_way=True))
            flood.run(1.5)
            flood.world.run(5)
        for _ in range(0 if stall_s else 2):
            flood.run(1.0)
            flood.world.run(2.5)
    gc.collect()
    return (
        f"{stall_s:5} {seed:4} | {len(flood.waits):6} {max(flood.waits):7.2f} {max(flood.ages):6} "
        f"{max(flood.refusals, default=0):7.2f} {flood.unsent_bytes / 1e6:9.1f} {len(flood.errors):6}"
    )


def main() -> None:
    first, seeds = map(int, sys.argv[1:3])
    cases = product(map(float, sys.argv[3:] or (0, 0.3, 0.5, 1)), range(first, first + seeds))
    print("stall seed | served longest oldest refusal unsent MB errors")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for line in pool.map(trial, *zip(*cases, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
