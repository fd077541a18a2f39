"""What clients went through after each fault."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from bench.answers import Patches, patch_boxes
from bench.record import Asked, Ordered, Record
from bench.stage.script import FREEZE_S
from bench.waits import Steps, percentile
from bench.workload import sample_points

SLOW_FACTOR, SLOW_MARGIN_S = 2.0, 0.05  # over the p99 before the first fault
EPISODE_S = 5.0
UNEXPLAINED = "no fault of the script's"


def episodes(
    record: Record, steps: Steps, caused: list[tuple[float, str]], calm_s: float, cut_off: Mapping[str, Sequence[int]]
) -> list[dict[str, Any]]:
    """A row for each fault, and for each other spell of slow or failed queries. The first `calm_s` had no fault.

    Service is back when the last slow or failed query has ended. `cut_off` has the ranks that a fault leaves with no
    way to them. Queries that need those meanwhile are counted apart. A request is booked to the last fault that began
    before it ended or became slow, since a fault also hits those that are under way.
    """
    begin, end = record.header.measured
    asked = sorted((it for it in record.asked if it.due >= begin), key=lambda it: it.due)

    def wait_s(it: Asked) -> float:
        return it.done - it.due if it.status == "ok" and not steps.stale(it.step, it.done) else math.inf

    calm = [wait for it in asked if it.due < begin + calm_s and (wait := wait_s(it)) < math.inf]
    slow_s = SLOW_FACTOR * percentile(calm or [0.0], 0.99) + SLOW_MARGIN_S
    bad = [it for it in asked if wait_s(it) > slow_s]

    def booked_at(it: Asked | Ordered) -> float:
        return min(it.due + slow_s, it.done if isinstance(it, Asked) else it.confirmed or math.inf)

    starts = [(at, at, cause) for at, cause in caused]  # Requests are booked to each from its first time on.
    for it in bad:
        if not any(since <= booked_at(it) and it.due < at + EPISODE_S for since, at, _ in starts):
            starts.append((booked_at(it), it.due, UNEXPLAINED))
    starts.sort()
    rows = []
    for (since, at, cause), (until, *_) in zip(starts, [*starts[1:], (math.inf,)], strict=False):
        inside, hit, orders = (
            [it for it in some if since <= booked_at(it) < until and it.due < end]
            for some in (asked, bad, record.ordered)
        )
        own = []
        if cause in cut_off:
            boxes = _held_by(record, cut_off[cause], at)
            own = [it for it in hit if it.due < at + FREEZE_S and _needs(it, boxes)]
            hit = [it for it in hit if it not in own]
        failed = [it for it in hit if wait_s(it) == math.inf]
        errors = Counter(it.status.replace("ok", "stale") for it in failed)
        rows.append(
            {
                "cause": cause,
                "at_s": round(at - begin, 1),
                "back_s": round(max([at, *(it.done for it in hit)]) - at, 2),
                "queries": len(inside),
                "slow": len(hit) - len(failed),
                "failed": len(failed),
                "needed_it": len(own),
                "needed_it_failed": sum(wait_s(it) == math.inf for it in own),
                "all_back_s": round(max([at, *(it.done for it in hit + own)]) - at, 2),
                "needed_it_ms": _longest_ms([it.done - it.due for it in own]),
                "error": " ".join(f"{count} {status}" for status, count in errors.most_common(2)),
                "query_ms": _longest_ms([it.done - it.due for it in inside if it.status == "ok"]),
                "ack_ms": _longest_ms([(it.acked or math.inf) - it.due for it in orders]),
                "confirm_ms": _longest_ms([(it.confirmed or math.inf) - it.due for it in orders]),
            }
        )
    return rows


def _held_by(record: Record, ranks: Sequence[int], at: float) -> np.ndarray:
    """The boxes that layouts from about that time gave to those ranks. Others are unknown, and so excuse no query."""
    layouts = [it.answer for it in record.answered if isinstance(it.answer, Patches) and abs(it.done - at) < EPISODE_S]
    keys = [np.frombuffer(it.keys, np.uint64)[np.isin(np.frombuffer(it.ranks, np.uint16), ranks)] for it in layouts]
    level, lo, hi = patch_boxes(np.unique(np.concatenate([np.empty(0, np.uint64), *keys])))
    low, high = np.reshape(record.header.grid.domain, (2, 2))
    cell = (high - low) / record.header.grid.cells / 2.0 ** level[:, None]
    return np.hstack([low + lo * cell, low + hi * cell])


def _needs(asked: Asked, boxes: np.ndarray) -> bool:
    question = asked.question
    x0, y0, x1, y1 = question.box
    if question.kind in ("line", "probe"):
        x0, y0 = x1, y1 = sample_points(question)
    elif question.whole:
        return True
    left, bottom, right, top = boxes.T[:, :, None]
    return bool(((left <= x1) & (x0 < right) & (bottom <= y1) & (y0 < top)).any())


def _longest_ms(waits: list[float]) -> float | None:
    return round(max(waits) * 1e3, 0) if waits else None
