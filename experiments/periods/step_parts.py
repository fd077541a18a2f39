"""Where a steered step is longer than a bare one. Each load adds a table to the file that STEP_PARTS names.

    STEP_PARTS=$PWD/parts.txt PYTHONPATH=$PWD/experiments/periods:$PWD python -m bench table --quick --case tuned

Each part has its µs a step in bare turns and then in steered ones: the ranks' mean, and the most of any at each step.
"""

import os
import pickle
import time

import numpy as np

from bench.sweeps import Sweeps
from bench.turns import TurnTaker
from livesteer.budget import clock
from saltmarsh.model import Model
from saltmarsh.steered import Steered

PARTS = "step", "allocating", "queued", "stencil", "boundary", "kernel"
totals_s, rows = dict.fromkeys(PARTS[3:], 0.0), []


def timed(part, plain):
    def call(*given, **named):
        began = time.perf_counter()
        plain(*given, **named)
        totals_s[part] += time.perf_counter() - began
        totals_s["kernel"] += getattr(given[0], "sweeping_s", 0.0)

    return call


def passed(taker, step, params, steering, plain=TurnTaker.passed):
    if step <= taker._last_step:
        allocating_s = steering._boundary._writer.pool.allocating_s
        rows.append((taker.steers, time.perf_counter(), allocating_s, clock.queued_s(), *totals_s.values()))
    plain(taker, step, params, steering)


def end(sweeps, comm, plain=Sweeps.end):
    if gathered := comm.gather(pickle.dumps(rows)):
        table = np.array([pickle.loads(it) for it in gathered])
        steered, took_us = table[0, 1:, 0] > 0, 1e6 * np.diff(table[:, :, 1:], axis=1)
        with open(os.environ["STEP_PARTS"], "a") as file:
            for part, us in zip(PARTS, took_us.T, strict=True):
                print(
                    part, *[f"{us[it].mean():.0f}/{us[it].max(1).mean():.0f}" for it in (~steered, steered)], file=file
                )
    rows.clear()
    return plain(sweeps, comm)


Model._run_stencil = timed("stencil", Model._run_stencil)
Steered.apply_and_publish = timed("boundary", Steered.apply_and_publish)
TurnTaker.passed, Sweeps.end = passed, end
