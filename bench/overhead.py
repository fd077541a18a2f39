"""Added step time, from the step log of a run that was steered and bare by turns.

Each step counts by how far it is from the usual time of its kind, since regrids are longer than the rest. A machine's
speed drifts, so each steered turn is compared with the bare ones on either side. The step after a steered turn holds
what was left of its work, such as the last answers on their way out, and so is charged to that turn.
"""

from __future__ import annotations

import math
import statistics
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from bench.turns import Switch
from bench.waits import Steps

# Neighbouring differences share a bare turn. With turns equally noisy, that adds a third to the variance of their mean.
SHARED_TURN_FACTOR = math.sqrt(4 / 3)
UPHEAVAL_MOVES = 0.1

Span = tuple[float, float]


def interval(values: list[float]) -> dict[str, float | None]:
    """The mean, and the half-width of its 95% confidence interval by Student's t."""
    freedom = len(values) - 1
    half = None
    if freedom:
        t = {1: 12.71, 2: 4.30, 3: 3.18}.get(freedom, 1.96 + 2.4 / freedom + 3.3 / freedom**2)
        half = round(t * statistics.stdev(values) / math.sqrt(len(values)), 2)
    return {"mean": round(statistics.fmean(values), 2), "within": half}


def added_time(
    steps: Steps,
    switches: Sequence[Switch],
    cycle: int,
    first: int,
    last: int,
    imbalance_s: Mapping[int, float] | None = None,
) -> dict[str, Any]:
    """In percent, with its 95% interval, over the steered turns that lie wholly between two steps.

    `imbalance_s`, by step, is noise to take out: see sweeps.py.
    """
    starts = [it for it in switches if first <= it.step <= last]
    turns = [
        (before.step, begin.step, end.step, after.step)
        for before, begin, end, after in zip(starts, starts[1:], starts[2:], starts[3:], strict=False)
        if begin.steered
    ]
    if len(turns) < 2:
        raise ValueError("the run took too few turns to time; make the phase longer")
    first, end = turns[0][0], turns[-1][-1]
    rows = np.searchsorted(steps.step, np.arange(first - 1, end))
    took_ms = np.diff(steps.time[rows]) * 1e3
    if imbalance_s:
        noise_ms = 1e3 * np.array([imbalance_s[step] for step in range(first, end)])
        took_ms -= noise_ms - noise_ms.mean()
    kind = np.where(steps.moved[rows[1:]] > UPHEAVAL_MOVES, cycle, np.arange(first, end) % cycle)
    usual_ms = (np.bincount(kind, took_ms) / np.maximum(np.bincount(kind), 1))[kind]
    excess_ms = took_ms - usual_ms
    lost_ms, bare_ms, lengths = [], [], []
    for before, begin, end, after in np.array(turns) - first:
        bare_ms.append(np.concatenate([excess_ms[before + 1 : begin], excess_ms[end + 1 : after]]).mean())
        lost_ms.append((excess_ms[begin : end + 1] - bare_ms[-1]).sum())
        lengths.append(end - begin)
    bare_step_ms = usual_ms.mean() + np.mean(bare_ms)
    percents = np.array(lost_ms) / np.mean(lengths) / bare_step_ms * 100
    figure = interval(percents.tolist())
    return {
        "bare_ms": round(float(bare_step_ms), 3),
        "added": figure["mean"],
        "within": round((figure["within"] or 0.0) * SHARED_TURN_FACTOR, 2),
        "turns": len(turns),
    }
