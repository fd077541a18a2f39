"""The step time that is lost during some spans of a run, judged step by step against the pauses around them.

A span may be only a few steps long, and steps that regrid are longer than the rest. So each step is compared with quiet
ones at the same place in the regrid cycle, scaled to the pace of the plain steps in the pauses on either side. Every
step that touches a span counts, but what it lost is set against the span alone, so a short span hides nothing.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from bench.overhead import SHARED_TURN_FACTOR, Span, interval
from bench.waits import Steps

PLACES = 6  # steps from the start of a span that are reported one by one


def lost_time(steps: Steps, quiet: list[Span], busy: list[Span], cycle: int) -> dict[str, Any] | None:
    """Busy span n lies between quiet spans n and n + 1. None if the pauses hold too few steps to judge by."""
    timed = np.diff(steps.step) == 1
    begin, end, phase = steps.time[:-1][timed], steps.time[1:][timed], steps.step[1:][timed] % cycle
    took_s = end - begin
    calm = [(begin >= first) & (end <= last) for first, last in quiet]
    samples = [took_s[np.any(calm, axis=0) & (phase == place)] for place in range(cycle)]
    if not all(map(len, samples)):
        return None
    usual_s = np.array([sample.mean() for sample in samples])[phase]
    plain = (phase != 0) | (cycle == 1)
    lost_s, spans_s, ratios, regrids = [], [], [], []
    for (first, last), before, after in zip(busy, calm, calm[1:], strict=False):
        around, inside = (before | after) & plain, (end > first) & (begin < last)
        if around.any() and inside.any():
            expected_s = usual_s[inside] * took_s[around].sum() / usual_s[around].sum()
            lost_s.append((took_s[inside] - expected_s).sum())
            spans_s.append(last - first)
            ratios.append(took_s[inside] / expected_s)
            regrids.append(~plain[inside])
    if not ratios:
        return None
    share = sum(lost_s) / sum(spans_s)
    # The interval of a ratio of sums is that of its residuals.
    within = interval(((lost_s - share * np.array(spans_s)) / np.mean(spans_s) * 100).tolist())["within"]
    places = [[it[place] for it in ratios[1:] if place < len(it)] for place in range(PLACES)]
    places.append([ratio for it in ratios[1:] for ratio in it[PLACES:]])
    return {
        "quiet_ms": round(float(np.mean([sample.mean() for sample in samples])) * 1e3, 2),
        "added_percent": _percent(1 / (1 - share)),
        "within": within and round(within * SHARED_TURN_FACTOR / (1 - share) ** 2, 1),
        "plain_steps_percent": _grown([it[~regrid] for it, regrid in zip(ratios, regrids, strict=True)]),
        "regrid_steps_percent": _grown([it[regrid] for it, regrid in zip(ratios, regrids, strict=True)]),
        "quiet_regrid_ms": [round(float(how(samples[0])) * 1e3) for how in (min, np.mean, max)],
        "worst_step_percent": _percent(max(map(max, ratios))),
        "spans_lost_percent": [_percent(1 + lost / span) for lost, span in zip(lost_s, spans_s, strict=True)],
        "first_span_steps_percent": [_percent(ratio) for ratio in ratios[0][: 2 * PLACES]],
        "later_spans_steps_percent": [_percent(np.mean(it)) for it in places if it],
    }


def _grown(ratios: list[np.ndarray]) -> dict[str, float | None] | None:
    percents = [_percent(it.mean()) for it in ratios if len(it)]
    return interval(percents) if percents else None


def _percent(ratio: float) -> float:
    return round(float(ratio - 1) * 100, 1)
