"""Added step time, from the step log of a run that is steered and bare by turns (`saltmarsh --turn`).

A machine's speed drifts over seconds, so turns are short, and each steered one is compared with the mean of its two
bare neighbours. The start of a turn is dropped, since it holds the switch. Steps are chosen by when they begin:
choosing by when they end would favour short ones. A turn may hold few regrids or many, so each step counts by how far
it is from the usual time of its kind.
"""

from __future__ import annotations

import math
import statistics
from dataclasses import dataclass
from typing import Any

import numpy as np

from bench.waits import Steps

# Neighbouring differences share a bare turn. With turns equally noisy, that adds a third to the variance of their mean.
SHARED_TURN_FACTOR = math.sqrt(4 / 3)
UPHEAVAL_MOVES = 0.1

Span = tuple[float, float]


@dataclass(frozen=True)
class Turns:
    """Times within a turn, in seconds. Turn 0 is steered and not timed; then bare and steered ones alternate."""

    count: int  # of the steered turns that are timed
    turn_s: float
    lead_s: float  # the load starts here, once the ranks have switched
    settle_s: float  # steps count from here
    rest_s: float  # the load stops this long before the end, so that it is answered within the turn
    step_s: float

    @classmethod
    def fitted(cls, step_s: float, seconds: float, overload: bool = False, slack_s: float = 0.0) -> Turns:
        """About `seconds` of turns. An overload first spends what the budget saved during the bare turn.

        `slack_s` allows for clocks that differ, and for slower links.
        """
        lead_s, rest_s = step_s + 0.03 + slack_s, 1.5 * step_s + 0.04 + slack_s
        settle_s = lead_s + step_s + (1.0 if overload else 0.06)
        turn_s = settle_s + rest_s + max(4.5 * step_s, 1.5 if overload else 0.45)
        return cls(max(2, round(seconds / turn_s / 2)), round(turn_s, 3), lead_s, settle_s, rest_s, step_s)

    @property
    def sending_s(self) -> float:
        return self.turn_s - self.lead_s - self.rest_s

    @property
    def length_s(self) -> float:
        return 2 * (self.count + 1) * self.turn_s

    def seconds_from(self, origin: float) -> float:
        """A length next to `turn_s` at which a steered turn begins at the Unix time `origin`."""
        return origin / (2 * round(origin / (2 * self.turn_s)))

    def spans(self, origin: float) -> list[Span]:
        """When the steps that count begin, for each turn after the first. The first and the last are bare."""
        starts = [origin + turn * self.turn_s for turn in range(1, 2 * self.count + 2)]
        return [(start + self.settle_s, start + self.turn_s - self.rest_s - self.step_s / 2) for start in starts]


def interval(values: list[float]) -> dict[str, float | None]:
    """The mean, and the half-width of its 95% confidence interval by Student's t."""
    freedom = len(values) - 1
    half = None
    if freedom:
        t = {1: 12.71, 2: 4.30, 3: 3.18}.get(freedom, 1.96 + 2.4 / freedom + 3.3 / freedom**2)
        half = round(t * statistics.stdev(values) / math.sqrt(len(values)), 2)
    return {"mean": round(statistics.fmean(values), 2), "within": half}


def turn_means(steps: Steps, cycle: int, spans: list[Span], steered: bool, less_stencil: bool = False) -> np.ndarray:
    """Each turn's mean step in ms, or NaN. `steered` says whether the log must show every other turn as steered.

    `less_stencil` takes out how the stencil's own CPU time varied. That is most of the noise, but it includes whatever
    steering does to the solver's caches, and to a core that it shares with another thread.
    """
    assert steps.steered is not None
    begin, took_ms, flag = steps.time[:-1], np.diff(steps.time) / np.diff(steps.step) * 1e3, steps.steered[1:]
    if less_stencil and steps.stencil_ms is not None:
        took_ms = took_ms - (steps.stencil_ms[1:] - np.nanmean(steps.stencil_ms))
    kind = np.where(steps.moved[1:] > UPHEAVAL_MOVES, cycle, steps.step[1:] % cycle)
    turn = np.full(len(begin), -1)
    for number, (first, last) in enumerate(spans):
        turn[(begin >= first) & (begin < last)] = number
    due = turn >= 0
    switched = (flag == (turn % 2 == 1) * steered) & (flag == steps.steered[:-1])
    if (due & switched).sum() < 0.8 * due.sum():  # such a run would otherwise seem to have no overhead
        raise ValueError("the run did not switch on time; were earlier commands still waiting?")
    kept = due & switched & ~np.isnan(took_ms)
    turn, kind, took_ms = turn[kept], kind[kept], took_ms[kept]
    usual_ms = np.bincount(kind, took_ms) / np.maximum(np.bincount(kind), 1)
    with np.errstate(invalid="ignore"):
        excess_ms = np.bincount(turn, took_ms - usual_ms[kind], len(spans)) / np.bincount(turn, minlength=len(spans))
        return excess_ms + took_ms.sum() / len(took_ms)


def added_time(means_ms: np.ndarray) -> dict[str, Any]:
    """In percent, from the mean steps of bare and steered turns in order, the first and the last bare."""
    steered, bare = means_ms[1::2], (means_ms[:-1:2] + means_ms[2::2]) / 2
    timed = ~np.isnan(steered + bare)
    if timed.sum() < 2:
        raise ValueError("too few turns hold a step to time")
    percents = ((steered - bare)[timed] / bare[timed].mean() * 100).tolist()
    figure = interval(percents)
    return {
        "bare_ms": round(float(bare[timed].mean()), 3),
        "added": figure["mean"],
        "within": round((figure["within"] or 0.0) * SHARED_TURN_FACTOR, 2),
        "turns_lost": int((~timed).sum()),
        "turns_percent": [round(percent, 1) for percent in percents],
    }
