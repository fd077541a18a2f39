"""Waits, from the scheduled send to the decoded reply. A refused, partial, stale or lost request waits for ever."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from bench.record import Asked, Record

STALE_S = 0.1


@dataclass
class Steps:
    """When each step finished. Steps ascend, and may have gaps."""

    step: np.ndarray
    time: np.ndarray
    moved: np.ndarray  # the fraction of patches that changed rank

    @classmethod
    def read(cls, path: Path) -> Steps:
        """From Saltmarsh's --step-log. Where a resumed run repeats steps, its own times are kept."""
        rows = [line.split() for line in path.read_text("utf-8-sig").splitlines()]
        by_step = {int(row[0]): (float(row[1]), float(row[4])) for row in rows if len(row) >= 5}
        if not by_step:
            raise ValueError(f"{path} lists no steps; it should be what Saltmarsh wrote with --step-log")
        step = sorted(by_step)
        return cls(np.array(step), *np.array([by_step[one] for one in step]).T)

    @classmethod
    def seen(cls, record: Record) -> Steps:
        """With no step log: when each step first reached any client. This can only understate staleness."""
        first: dict[int, float] = {}
        for asked in sorted(record.answered, key=lambda asked: asked.done):
            first.setdefault(asked.step, asked.done)
        step = sorted(first)
        time = np.minimum.accumulate(np.array([first[one] for one in step])[::-1])[::-1]
        return cls(np.array(step), time, np.zeros(len(step)))

    def stale(self, step: int, at: float) -> bool:
        """Whether, at that time, `step` was more than one step behind and had been superseded for over 100 ms."""
        later, two_later = np.searchsorted(self.step, [step + 1, step + 2])
        return bool(two_later < len(self.step) and self.time[two_later] < at and self.time[later] < at - STALE_S)

    def between(self, begin: float, end: float) -> tuple[int, int]:
        """The first and last step that finished in a span of time."""
        inside = self.step[(self.time >= begin) & (self.time <= end)]
        if len(inside) < 2:
            raise ValueError("fewer than two steps finished under load; make the load longer")
        return int(inside[0]), int(inside[-1])

    def mean_ms(self, first: int, last: int) -> float:
        begin, end = self.time[np.searchsorted(self.step, [first, last])]
        return float(end - begin) / (last - first) * 1e3


def percentile(waits: list[float], share: float) -> float:
    """By nearest rank, so that an infinite wait is never averaged away."""
    return sorted(waits)[math.ceil(share * len(waits)) - 1] if waits else math.nan


def spread(waits: list[float]) -> dict[str, float]:
    figures = {"p50_ms": 0.5, "p90_ms": 0.9, "p99_ms": 0.99, "max_ms": 1.0}
    return {"count": len(waits), "failed": waits.count(math.inf)} | {
        name: round(percentile(waits, share) * 1e3, 3) for name, share in figures.items()
    }


class Waits:
    """The waits of one or more loads, by kind of request."""

    def __init__(self) -> None:
        self.by_kind: dict[str, list[float]] = defaultdict(list)
        self.timed: list[tuple[float, float]] = []  # (due, wait) of each query
        self.failures: Counter[str] = Counter()
        self.duration_s = 0.0

    def add(self, record: Record, steps: Steps | None = None) -> Waits:
        steps = steps or Steps.seen(record)
        begin, _ = record.header.measured
        self.duration_s += record.header.load.duration_s
        upheavals = steps.time[steps.moved > 0.1]
        unrecorded = sum(plan.queries for plan in record.planned)
        for asked in record.asked:
            if asked.due < begin:
                continue
            if asked.client == record.header.load.runaway:
                self.by_kind["runaway"].append(asked.done - asked.due if asked.status == "ok" else math.inf)
                continue
            unrecorded -= 1
            wait = self._query_wait(asked, steps)
            kinds = ["queries", asked.question.kind] + ["whole domain"] * asked.question.whole
            kinds += ["large window"] * asked.question.large
            kinds += ["after upheaval"] * bool(((upheavals <= asked.due) & (asked.due < upheavals + 1)).any())
            for kind in kinds:
                self.by_kind[kind].append(wait)
            self.by_kind["late send"].append(asked.sent - asked.due)
            self.timed.append((asked.due, wait))
        self._lose(unrecorded, "queries")
        self._add_commands(record, begin)
        return self

    def _query_wait(self, asked: Asked, steps: Steps) -> float:
        if asked.status != "ok":
            self.failures[f"{asked.status}: {asked.error[:60]}"] += 1
        elif steps.stale(asked.step, asked.done):
            self.failures["stale"] += 1
        else:
            return asked.done - asked.due
        return math.inf

    def _add_commands(self, record: Record, begin: float) -> None:
        measured = [ordered for ordered in record.ordered if ordered.due >= begin]
        for ordered in measured:
            applied = ordered.confirmed if ordered.status in ("applied", "missed") else None
            self.by_kind["command ack"].append((ordered.acked or math.inf) - ordered.due)
            self.by_kind["command applied"].append((applied or math.inf) - ordered.due)
            if applied is None:
                self.failures[f"command {ordered.status}: {ordered.error[:60]}"] += 1
        self._lose(sum(plan.commands for plan in record.planned) - len(measured), "command ack", "command applied")

    def _lose(self, count: int, *kinds: str) -> None:
        if count > 0:
            self.failures["never recorded"] += count
            for kind in kinds:
                self.by_kind[kind] += [math.inf] * count

    @property
    def p99_ms(self) -> float:
        return percentile(self.by_kind["queries"], 0.99) * 1e3

    def within(self, begin: float, end: float) -> dict[str, float]:
        """Of the queries that were due in a span of Unix time, such as the seconds around a fault."""
        return spread([wait for due, wait in self.timed if begin <= due < end])

    def by_window(self, window_s: float) -> dict[str, dict[str, float]]:
        dues = [due for due, _ in self.timed]
        starts = np.arange(min(dues), max(dues), window_s) if dues else []
        return {f"{start - min(dues):.1f} s": self.within(start, start + window_s) for start in starts}

    def summary(self) -> dict[str, Any]:
        queries = self.by_kind["queries"]
        kinds = sorted(self.by_kind, key=lambda kind: (kind != "queries", " " in kind, kind))
        return {
            "p99_ms": round(self.p99_ms, 3),
            "served_per_s": round((len(queries) - queries.count(math.inf)) / self.duration_s, 1),
            "waits": {kind: spread(self.by_kind[kind]) for kind in kinds},
            "failures": dict(self.failures.most_common(8)),
        }
