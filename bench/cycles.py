"""Added step time from the step log of a run that is steered and bare by turns (`saltmarsh --turn`).

Only whole regrid cycles count. The start of each turn is dropped, since it holds the switch, credit that the budget
saved up, and work left over from the turn before. Cycles are chosen by when they begin: choosing by when they end
would favour short ones. Each steered turn is compared with the mean of its bare neighbours, so steady drift cancels.
"""

from __future__ import annotations

import math
import statistics
from dataclasses import dataclass
from typing import Any

import numpy as np

from bench.desk import interval
from bench.waits import Steps

# Neighbouring differences share a bare turn. With turns equally noisy, that adds a third to the variance of their mean.
SHARED_TURN_FACTOR = math.sqrt(4 / 3)


@dataclass(frozen=True)
class Kept:
    """The part of a turn that counts, in Unix time."""

    begin: float
    end: float
    steps: int

    @property
    def step_ms(self) -> float:
        return (self.end - self.begin) / self.steps * 1e3


def kept_cycles(steps: Steps, cycle: int, begin: float, end: float, settle_s: float) -> Kept | None:
    """Of the turn that is due at `begin`, and whose load stops at `end`. None if it has no cycle to keep."""
    edges = steps.time[steps.step % cycle == 0]
    inside = edges[(edges >= begin) & (edges < end)]  # the first of these is the switch
    if len(inside) >= 2:
        starts = inside[(inside >= inside[0] + settle_s) & (inside <= end - np.median(np.diff(inside)))]
        if len(starts) and starts[-1] < edges[-1]:
            return Kept(float(starts[0]), float(edges[edges > starts[-1]][0]), len(starts) * cycle)
    return None


def check_turns(steps: Steps, turns: list[Kept | None], steered: bool) -> None:
    """A run that failed to switch would otherwise seem to have no overhead."""
    assert steps.steered is not None
    for turn in filter(None, turns):
        if (steps.steered[(steps.time > turn.begin) & (steps.time <= turn.end)] != steered).any():
            kind = "steered" if steered else "bare"
            raise ValueError(f"the run was not {kind} at {turn.begin:.1f}; were earlier commands still waiting?")


def added_time(turns: list[Kept | None]) -> dict[str, Any]:
    """From bare and steered turns in order, the first and the last bare. None is a turn with nothing to time."""
    trios = [trio for trio in zip(turns[::2], turns[1::2], turns[2::2], strict=False) if None not in trio]
    if len(trios) < 2:
        raise ValueError("too few turns hold a whole regrid cycle to time; make --turn longer")
    times = np.array([[turn.step_ms for turn in trio if turn] for trio in trios])
    bare = times[:, ::2].mean(axis=1)
    percents = ((times[:, 1] - bare) / bare.mean() * 100).tolist()
    figure = interval(percents)
    return {
        "bare_ms": round(float(bare.mean()), 2),
        "steered_ms": round(float(times[:, 1].mean()), 2),
        "added": figure["mean"],
        "within": round((figure["within"] or 0.0) * SHARED_TURN_FACTOR, 2),
        "turns_lost": len(turns) // 2 - len(trios),
        "median": round(statistics.median(percents), 2),
        "turns_percent": [round(percent, 2) for percent in percents],
    }
