"""Livesteer and the bare tree in turn, beside the running solver, on the same questions and with no commands.

A p99 of ten seconds varies threefold, so each side's waits are pooled over its turns, and a ratio's interval comes from
resampling whole rounds. The control sets the bare tree's even turns against its odd ones, and should include 1.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field, replace
from multiprocessing import get_context
from typing import Any

import msgspec
import numpy as np
import uvloop

from bench.check import Verdict, check
from bench.overhead import Span
from bench.phases import Driver
from bench.roofline import tree
from bench.roofline.demand import Demand
from bench.waits import Waits
from saltmarsh import Options

ROLES = ("gateway", "station", "agent")
DEMAND_RATE, DEMAND_S = 400, 5.0  # a faster or longer load repeats these queries at other times
LINE_NS = 8.0
RESAMPLES, ROUNDS_MIN = 400, 4


@dataclass
class Side:
    """One entry for each turn."""

    waits: list[np.ndarray] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)


@dataclass
class Comparison:
    driver: Driver
    options: Options  # Saltmarsh's
    nodes: int
    address: str  # of the bare tree's gateway
    token: bytes
    cpu_s: Callable[[Span], dict[str, float]]  # used in a span, by "gateway", "bare gateway" and so on
    paused: Callable[[], AbstractContextManager[Any]] = nullcontext  # keeps Livesteer out of the bare tree's way
    verdict: Verdict = field(default_factory=Verdict)

    def __post_init__(self) -> None:
        load = msgspec.structs.replace(self.driver.base, duration_s=DEMAND_S, warm_up_s=0, command_rate=0)
        self.demand = Demand.count(load, self.options, self.nodes)

    def run(self, rate: int, rounds: int, turn_s: float) -> dict[str, Any]:
        ours, bare = Side(), Side()
        for _ in range(rounds):
            phase = self.driver.steady(f"queries:{rate}", turn_s, seed=self.driver.base.seed)
            ours.waits.append(np.array(Waits().add(phase.record, self.driver.read_steps()).by_kind["queries"]))
            ours.spans.append(phase.span)
            self.verdict.add(check(phase.record))
            with self.paused():
                span, waits = self.bare_turn(self.demand, rate, turn_s)
            bare.waits.append(waits)
            bare.spans.append(span)
        stages = {name: _ratio(ours, bare, share) for name, share in (("median wait", 0.5), ("p99 wait", 0.99))}
        used = [self._cpu_us(ours, ""), self._cpu_us(bare, "bare ")]
        for name, (cost, floor) in zip([*ROLES, "tree"], np.array(used).transpose(1, 0, 2), strict=True):
            stages[f"{name} CPU"] = _figures(cost, floor, lambda some: float(np.mean(some)))
        served = float(np.isfinite(np.concatenate(ours.waits)).mean() * 100)
        return {"rate": rate, "seconds": rounds * turn_s, "served": round(served, 2), "stages": stages}

    def bare_turn(self, demand: Demand, rate: int, seconds: float) -> tuple[Span, np.ndarray]:
        """The demand is repeated, each time from a random point in its cycle, to fill the rate and the time."""
        random, lead_s = np.random.default_rng(), self.driver.base.warm_up_s
        cycles, layers = int(np.ceil((lead_s + seconds) / demand.seconds)), max(1, round(rate / DEMAND_RATE))
        shifted = (demand.due + random.uniform(0, demand.seconds, (cycles, layers, 1))) % demand.seconds
        due = (shifted + demand.seconds * np.arange(cycles)[:, None, None]).ravel()
        due[(due > lead_s + seconds) | (random.random(len(due)) > rate / DEMAND_RATE / layers)] = np.nan
        plan = np.stack([demand.bytes.T, demand.lines.T * LINE_NS], axis=2).astype(np.int32)
        asking = (self.address, self.token, plan, due, np.resize(demand.client, len(due)))
        with ProcessPoolExecutor(1, get_context("forkserver")) as apart:  # or this process's threads would delay it
            sent, waits = apart.submit(_ask, os.sched_getaffinity(0), *asking).result()
        begin = float(sent.min()) + lead_s
        return (begin, begin + seconds), waits[sent >= begin]

    def messages_alone(self, seconds: float) -> dict[str, float]:
        """The bare tree's waits when every part is one byte, which shows what the links allow."""
        hollow = replace(self.demand, bytes=self.demand.bytes.clip(0, 1), lines=0 * self.demand.lines)
        waits = [self.bare_turn(hollow, DEMAND_RATE, seconds)[1]]
        return {"median wait": _pooled_ms(waits, 0.5), "p99 wait": _pooled_ms(waits, 0.99)}

    def _cpu_us(self, side: Side, prefix: str) -> np.ndarray:
        """For a query, by role and turn. The last row is their sum."""
        by_turn = [[self.cpu_s(span)[prefix + role] for role in ROLES] for span in side.spans]
        each = np.transpose(by_turn) / [len(waits) for waits in side.waits] * 1e6
        return np.vstack([each, each.sum(axis=0)])


def _ask(cores: set[int], *arguments: Any) -> np.ndarray:
    os.sched_setaffinity(0, cores)  # the fork server may have been started on the ranks'
    return uvloop.run(tree.ask(*arguments))


def _pooled_ms(turns: Any, share: float) -> float:
    return float(np.quantile(np.concatenate(turns), share, method="inverted_cdf")) * 1e3


def _ratio(ours: Side, bare: Side, share: float) -> dict[str, Any]:
    return _figures(ours.waits, bare.waits, lambda turns: _pooled_ms(turns, share))


def _figures(ours: Any, bare: Any, pool: Callable[[Any], float]) -> dict[str, Any]:
    """A ratio is its estimate, and then the ends of its 95% interval if there were enough rounds for one."""

    def ratio(over: Any, under: Any) -> list[float]:
        count = min(len(over), len(under))
        draws = [range(count), *np.random.default_rng(0).integers(count, size=(RESAMPLES, count))]
        whole, *drawn = (pool([over[at] for at in it]) / max(pool([under[at] for at in it]), 1e-9) for it in draws)
        ends = np.quantile(drawn, [0.025, 0.975], method="inverted_cdf") if count >= ROUNDS_MIN else []
        return np.round([whole, *ends], 2).tolist()

    return {"bare": pool(bare), "cost": pool(ours), "ratio": ratio(ours, bare), "control": ratio(bare[::2], bare[1::2])}


def lines(row: dict[str, Any]) -> list[str]:
    """Waits are in ms, and CPU is in microseconds a query."""

    def number(figure: float | None) -> str:
        return "-" if figure is None else f"{figure:.2f}" if figure < 20 else f"{figure:.0f}"

    def spread(ratio: list[float] | None) -> str:
        return ("{:.2f} ({:.2f}-{:.2f})" if ratio[1:] else "{:.2f}").format(*ratio) if ratio else "-"

    form = "{:<15} {:>6} {:>6} {:>9} {:>10} {:>18} {:>17}".format
    printed = [
        f"{row['rate']}/s, {row['seconds']:g} s a side, {row['served']:g}% served. Waits in ms, CPU in us a query:"
    ]
    printed.append(form("", "limit", "bare", "Livesteer", "over limit", "over bare", "bare over bare"))
    for name, it in row["stages"].items():
        limit, over = it.get("limit"), it["cost"] / it["limit"] if it.get("limit") else None
        figures = map(number, (limit, it.get("bare"), it["cost"], over))
        printed.append(form(name, *figures, spread(it.get("ratio")), spread(it.get("control"))))
    return printed
