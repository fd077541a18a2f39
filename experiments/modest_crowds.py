"""What a crowd of modest callers waits, alone and beside a runaway, in the model of admission's tests.

python -m experiments.modest_crowds
"""

from __future__ import annotations

import os
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from random import Random

import numpy as np

from tests.overload.test_admission import COST_S, SHARE, Model, callers, of

SECONDS, SEEDS = 20, (11, 12, 13)


def trial(shared: bool, number: int, times: float, runaway_times: float, seed: int) -> tuple[float, ...]:
    """The crowd asks `times` the capacity. Figures are from the last half, but for the longest wait and queue."""
    model, crowd, runaway = Model(shared, saves_s=2.0), callers(number), callers(1)
    model._random = Random(seed)
    cost_s, capacity = (2e-4, SHARE / 2.3e-4) if shared else (COST_S, 1 / COST_S)
    loads = (crowd, times * capacity, cost_s), (runaway, runaway_times * capacity, cost_s)
    model.run(3, loads[1])
    waits: list[float] = []
    refused = ran = queue = 0
    longest_s = 0.0
    for second in range(SECONDS):
        model.run(1, *loads)
        served = [wait for caller, its in model.waits.items() if caller is not runaway[0] for wait in its]
        queue, longest_s = max(queue, len(model.queue)), max(longest_s, *served, 0.0)
        if second >= SECONDS // 2:
            waits += served
            refused += sum(len(its) for caller, its in model.refusals.items() if caller is not runaway[0])
            ran += len(of(model.waits, runaway))
    return *np.percentile(waits, [50, 99]), longest_s, queue, 100 * refused / (refused + len(waits)), len(waits), ran


def main() -> None:
    print("shared clients load runaway | p50 p99 longest queue refused% served runaway's, the most of three seeds")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        cases = product((False, True), (40, 400, 4000), (0.9, 1.3, 3), (0, 3))
        trials = {case: [pool.submit(trial, *case, seed) for seed in SEEDS] for case in cases}
        for (shared, number, times, runaway_times), its in trials.items():
            worst = np.max([it.result() for it in its], axis=0)
            print(f"{shared:6} {number:7} {times:4} {runaway_times:7} |", *(f"{it:8.2f}" for it in worst), flush=True)


if __name__ == "__main__":
    main()
